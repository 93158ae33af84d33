package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/witness"
)

// Severity grades a Finding.
type Severity string

// SeverityOK marks work in progress that needs no action. SeverityUnknown grades
// a check that received no status.
const (
	SeverityOK       Severity = "ok"
	SeverityWarning  Severity = "warning"
	SeverityCritical Severity = "critical"
	SeverityUnknown  Severity = "unknown"
)

// Finding is something that the cluster waits for or that needs attention.
type Finding struct {
	Severity Severity `json:"severity"`
	// Code names the kind of finding, for scripts.
	Code    string `json:"code"`
	Message string `json:"message"`
	// Command is the command that helps, if there is one.
	Command string `json:"command,omitempty"`
	// Logs, in a report of several logs, names those that have the finding. It is empty for a finding of the cluster.
	Logs []string `json:"logs,omitempty"`
}

// criticalTimeLeft is the forecast below which a growing hold or a filling disk
// is critical.
const criticalTimeLeft = time.Hour

type findingList []Finding

func (l *findingList) add(severity Severity, code, command, format string, values ...any) {
	*l = append(*l, Finding{Severity: severity, Code: code, Message: fmt.Sprintf(format, values...), Command: command})
}

func rankSeverity(severity Severity) int {
	return slices.Index([]Severity{SeverityCritical, SeverityWarning, SeverityOK}, severity)
}

func sortFindings(findings []Finding) []Finding {
	rankFinding := func(finding Finding) int {
		if strings.Contains(finding.Code, "backup") { // It can last for days, and must not keep another log's from the first line.
			return 2*rankSeverity(finding.Severity) + 1
		}
		return 2 * rankSeverity(finding.Severity)
	}
	slices.SortStableFunc(findings, func(left, right Finding) int { return rankFinding(left) - rankFinding(right) })
	return findings
}

// diagnoseStatus explains a status whose other fields are complete.
func diagnoseStatus(status *Status) []Finding {
	findings := findingList{}
	findings.diagnoseWrites(status)
	findings.diagnoseWriteRate(status)
	findings = append(findings, diagnoseDatabase(status)...)
	findings.diagnoseWitnesses(status)
	findings.diagnoseIntents(status)
	findings.diagnoseDrains(status)
	findings.diagnoseMove(status)
	findings.diagnoseUpgrade(status)
	findings.diagnoseReusedOffsets(status)
	findings.diagnoseMembers(status)
	findings.diagnoseLatency(status)
	findings.diagnoseArchive(status)
	findings.diagnoseConsumers(status)
	return findings
}

func (l *findingList) diagnoseWrites(status *Status) {
	switch {
	case status.Writable:
		l.diagnoseSuspicion(status)
	case status.primary == nil:
		if status.isAppointeeFull { // Commands that release log need a primary.
			l.add(SeverityCritical, "disk_full", "", "%s is appointed as the primary, and has no free space above its reserve; "+
				"free space on the volume of its data_directory, so that it can start term %d", status.Primary, status.Term)
		}
		l.diagnoseFailover(status)
	case status.primary.HasConflict:
		l.add(SeverityCritical, "not_writable", "", "writes wait for the primary %s: %s", status.Primary, status.Reason)
	case status.isAtMaxBytes():
		l.add(SeverityCritical, "max_bytes", "epochlog policy set max_bytes SIZE", "appends are refused: %s", status.Reason)
	case status.primary.FreeBytes <= 0:
		l.addDiskFull(status, status.primary, "writes wait for free space on the primary "+status.Primary)
	case isPrimaryIsolated(status) && hasRecentStandby(status):
		l.add(SeverityCritical, "not_writable", "",
			"writes wait for the primary %s to connect to its standbys, which takes a moment after a failover", status.Primary)
	case isPrimaryIsolated(status):
		l.add(SeverityCritical, "primary_isolated", "epochlog switchover",
			"writes wait because the primary %s reaches too few of the running standbys; repair its network, "+
				"or let a synchronous standby take over without loss", status.Primary)
	case countMissingSites(status, status.Configuration) > 0:
		siteCount := max(1, countUsableSites(status, status.Configuration))
		l.add(SeverityCritical, "sync_set_unmet", fmt.Sprintf("epochlog policy set sync_sites %d", siteCount),
			"writes wait for sync-eligible members in %d sites, and only %s can serve; "+
				"start or reconnect one in another site, or accept fewer sites",
			status.Configuration.Policy.SyncSites, formatNames(listUsableMembers(status, status.Configuration)))
	case countSpareMembers(status, status.Configuration) < 0:
		usable := listUsableMembers(status, status.Configuration)
		l.add(SeverityCritical, "sync_set_unmet", fmt.Sprintf("epochlog policy set sync_standbys %d", max(len(usable)-1, 0)),
			"writes wait for %d sync-eligible members, and only %s can serve; start or reconnect another, or accept fewer copies",
			status.Configuration.Policy.SyncStandbys+1, formatNames(usable))
	case !status.WitnessMajority:
		l.add(SeverityCritical, "not_writable", "",
			"writes wait for a synchronous standby, and replacing it needs a witness majority")
	default:
		l.add(SeverityCritical, "not_writable", "", "writes wait for the primary %s: %s", status.Primary, status.Reason)
	}
}

// isPrimaryIsolated reports whether the primary has no synchronous standby, but
// one of those could meet the synchronous set with the other running standbys.
// The witnesses still reach such a primary, so they do not replace it.
func isPrimaryIsolated(status *Status) bool {
	configuration := status.Configuration
	runningCount, hasSuccessor := 0, false
	for _, member := range configuration.Members {
		found := status.FindMember(member.Name)
		if found == nil || found.node == nil || member.Name == status.Primary || !member.SyncEligible || member.State != topology.StateActive {
			continue
		}
		runningCount++
		if slices.Contains(configuration.CommitSet, found.node.Report.Process) {
			if found.Connected {
				return false
			}
			hasSuccessor = true
		}
	}
	return hasSuccessor && runningCount > configuration.Policy.SyncStandbys && status.WitnessMajority && countSpareMembers(status, configuration) < 0
}

// hasRecentStandby reports whether a standby has heard from a primary so recently
// that a failover may still be finishing.
func hasRecentStandby(status *Status) bool {
	return slices.ContainsFunc(status.Members, func(member MemberStatus) bool {
		return member.node != nil && member.Name != status.Primary && member.Role == topology.RoleSync &&
			member.node.Lag.Staleness < status.Configuration.FailureTimeout+time.Second
	})
}

// diagnoseSuspicion reports a working primary that is cut off from witnesses, or has reported a fault to them.
func (l *findingList) diagnoseSuspicion(status *Status) {
	var suspicious, informed []string
	for _, entry := range status.Witnesses {
		switch {
		case !entry.Reachable || entry.report.PrimaryUnreachable == "" || entry.report.Term != status.Term:
		case entry.report.PrimaryUnreachable == witness.ReasonUnhealthy:
			informed = append(informed, entry.Name)
		default:
			suspicious = append(suspicious, entry.Name)
		}
	}
	if len(informed) > 0 {
		l.add(SeverityWarning, "primary_suspected", "epochlog switchover", "the primary %s has told %s that %s; writes can stall, so repair its disk, or move the primary",
			status.Primary, formatNames(informed), witness.ReasonUnhealthy)
	}
	if len(suspicious) > 0 {
		l.add(SeverityWarning, "primary_suspected", "", "the primary %s accepts writes, but is unreachable from %s; repair the network",
			status.Primary, formatNames(suspicious))
	}
}

// diagnoseFailover explains a cluster without a leading process. The witness
// leader decides on failover, so its account is preferred.
func (l *findingList) diagnoseFailover(status *Status) {
	if status.Configuration.IsFailoverPaused(status.Time) {
		l.add(SeverityCritical, "no_primary", "epochlog failover resume", "there is no primary, and failover is paused")
		return
	}
	if !status.WitnessMajority {
		l.add(SeverityCritical, "no_primary", "", "no primary answers, and appointing one needs a witness majority")
		return
	}
	if leader := findWitnessLeader(status); leader != nil && leader.Detail != "" && !leader.report.Halted {
		l.add(SeverityCritical, "no_primary", leader.report.Command, "%s", leader.Detail)
		return
	}
	l.add(SeverityCritical, "no_primary", "", "%s; the witnesses appoint a successor once a majority has not reached it for %s",
		status.Reason, status.Configuration.FailureTimeout)
}

func (l *findingList) diagnoseWitnesses(status *Status) {
	if !status.WitnessMajority {
		var command string
		for _, witness := range status.Witnesses {
			if witness.NeedsTrustDisks {
				command = witness.report.Command
			}
		}
		l.add(SeverityCritical, "no_witness_majority", command, "%s", describeMissingMajority(status))
		return
	}
	var unreachable []string
	for _, witness := range status.Witnesses {
		if witness.Reachable || witness.Learner {
			l.diagnoseWitness(witness)
		} else {
			unreachable = append(unreachable, witness.Name)
		}
	}
	if len(unreachable) > 0 {
		configuration := status.Configuration
		l.add(SeverityWarning, "witness_unreachable", "epochlog witness replace "+unreachable[0]+" NEW_NAME --address HOST:PORT",
			"%d of %d witnesses vote, and %d are needed; start or replace %s",
			status.countVoting(configuration), configuration.CountVoters(), configuration.GetMajority(), formatNames(unreachable))
	}
}

func describeMissingMajority(status *Status) string {
	var unreachable, waiting []string
	for _, witness := range status.Witnesses {
		if !witness.Reachable {
			unreachable = append(unreachable, witness.Name)
		} else if witness.NeedsTrustDisks {
			waiting = append(waiting, witness.Name)
		}
	}
	advice := "the witnesses cannot reach each other, or an election is in progress"
	switch {
	case len(unreachable) > 0:
		advice = "start or reconnect " + formatNames(unreachable)
	case AreWitnessDisksEmpty(status):
		advice = "every witness has an empty disk, so the configuration must be restored from the data nodes"
	case len(waiting) > 0:
		advice = status.FindWitness(waiting[0]).Detail
	}
	configuration := status.Configuration
	return fmt.Sprintf("changes and failover wait for a witness majority (%d of %d voting, %d needed); %s",
		status.countVoting(configuration), configuration.CountVoters(), configuration.GetMajority(), advice)
}

func (l *findingList) diagnoseWitness(entry WitnessStatus) {
	switch {
	case entry.Learner && !entry.Reachable:
		l.add(SeverityWarning, "witness_learner", "epochlog witness --config "+entry.Name+"/config.toml",
			"witness %s has no vote until it runs at %s and catches up", entry.Name, entry.Address)
	case entry.Learner:
		l.add(SeverityOK, "witness_learner", "", "witness %s has no vote until it catches up, and most data nodes are reachable", entry.Name)
	case !entry.report.Quorum && entry.report.State == witness.StateFollower:
		l.add(SeverityWarning, "witness_not_voting", "", "witness %s runs, but cannot reach the leader of the witnesses", entry.Name)
	case entry.NeedsTrustDisks && *entry.Epoch == 0: // The others have a majority, so no override applies.
		l.add(SeverityWarning, "witness_not_voting", "",
			"witness %s has an empty disk, and reaches no other witness that its config.toml lists; repair the network, or list the current ones under [[witnesses]] and restart it", entry.Name)
	case !entry.Voting:
		l.add(SeverityWarning, "witness_not_voting", entry.report.Command,
			"witness %s does not vote: %s", entry.Name, cmp.Or(entry.Detail, "it has no leader"))
	case entry.Leader && entry.report.Halted:
		l.add(SeverityCritical, "witnesses_halted", entry.report.Command, "%s", entry.Detail)
	}
}

// diagnoseIntents lists the committed requests that are not carried out yet.
func (l *findingList) diagnoseIntents(status *Status) {
	configuration := status.Configuration
	if until := configuration.FailoverPausedUntil; until.After(status.Time) {
		l.add(SeverityWarning, "failover_paused", "epochlog failover resume",
			"failover is paused for another %s, until %s", FormatSeconds(until.Sub(status.Time).Seconds()), until.UTC().Format(time.RFC3339))
	}
	if target := configuration.FindMember(configuration.SwitchoverTarget); target != nil {
		l.add(SeverityOK, "switchover_pending", "", "a switchover to %s is in progress", target.Name)
	}
	if syncCount := len(configuration.CommitSet) - 1; syncCount != configuration.Policy.SyncStandbys {
		l.add(SeverityWarning, "sync_set_resizing", "", "sync_standbys is %d, and %d are synchronous until the primary changes the set",
			configuration.Policy.SyncStandbys, syncCount)
	}
	primarySite := configuration.FindMember(configuration.Primary().Member).Site
	for _, member := range status.Members {
		if recorded := configuration.FindMember(member.ID); recorded != nil && recorded.IsDraining {
			l.add(SeverityWarning, "retiring", "epochlog log list", "%s is removed once its replicas of the other logs have moved", member.Name)
		} else if member.Retiring {
			l.add(SeverityWarning, "retiring", "", "%s is removed once it has been replaced in the synchronous set, and other members have copied and verified its log", member.Name)
		} else if member.Role == topology.RoleSync && member.Site != primarySite && status.Writable && configuration.Policy.SyncSites <= 1 {
			l.add(SeverityOK, "remote_sync_standby", "", "%s is synchronous, so every write waits for the link from %s to %s",
				member.Name, primarySite, member.Site)
		}
	}
}
