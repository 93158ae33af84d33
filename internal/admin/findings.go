package admin

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/topology"
	"github.com/epochlog/epochlog/internal/units"
)

// Severity grades a Finding.
type Severity string

// SeverityOK marks work in progress that needs no action. SeverityUnknown grades
// a check that got no status.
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
}

// criticalTimeLeft is the forecast below which a growing hold or a filling disk
// is critical.
const criticalTimeLeft = time.Hour

type findingList []Finding

func (l *findingList) add(severity Severity, code, command, format string, values ...any) {
	*l = append(*l, Finding{Severity: severity, Code: code, Message: fmt.Sprintf(format, values...), Command: command})
}

func sortFindings(findings []Finding) []Finding {
	order := []Severity{SeverityCritical, SeverityWarning, SeverityOK}
	slices.SortStableFunc(findings, func(left, right Finding) int {
		return cmp.Compare(slices.Index(order, left.Severity), slices.Index(order, right.Severity))
	})
	return findings
}

// diagnoseStatus explains a status whose other fields are complete.
func diagnoseStatus(status *Status) []Finding {
	findings := findingList{}
	findings.diagnoseWrites(status)
	findings.diagnoseWitnesses(status)
	findings.diagnoseIntents(status)
	for index := range status.Members {
		findings.diagnoseReplication(status, &status.Members[index])
		findings.diagnoseDisk(status, &status.Members[index])
	}
	return findings
}

func (l *findingList) diagnoseWrites(status *Status) {
	switch {
	case status.Writable:
	case status.primary == nil:
		l.diagnoseFailover(status)
	case status.primary.FreeBytes <= 0:
		l.add(SeverityCritical, "disk_full", suggestSpaceCommand(status),
			"writes wait for free space on the primary %s", status.Primary)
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
		status.Reason, status.Configuration.Policy.FailureTimeout)
}

func (l *findingList) diagnoseWitnesses(status *Status) {
	if status.WitnessMajority {
		for _, witness := range status.Witnesses {
			l.diagnoseWitness(witness)
		}
		return
	}
	var command string
	for _, witness := range status.Witnesses {
		if witness.NeedsTrustDisks {
			command = witness.report.Command
		}
	}
	l.add(SeverityCritical, "no_witness_majority", command, "%s", describeMissingMajority(status))
}

func describeMissingMajority(status *Status) string {
	var unreachable []string
	for _, witness := range status.Witnesses {
		if !witness.Reachable {
			unreachable = append(unreachable, witness.Name)
		}
	}
	advice := "the witnesses cannot reach each other, or an election is in progress"
	if len(unreachable) > 0 {
		advice = "start or reconnect " + formatNames(unreachable)
	}
	configuration := status.Configuration
	return fmt.Sprintf("changes and failover wait for a witness majority (%d of %d voting, %d needed); %s",
		status.countVoting(configuration), configuration.CountVoters(), configuration.GetMajority(), advice)
}

func (l *findingList) diagnoseWitness(witness WitnessStatus) {
	switch {
	case witness.Learner && !witness.Reachable:
		l.add(SeverityWarning, "witness_learner", "epochlog witness --config "+witness.Name+"/config.toml",
			"witness %s has no vote until it runs at %s and catches up", witness.Name, witness.Address)
	case witness.Learner:
		l.add(SeverityOK, "witness_learner", "", "witness %s has no vote until it catches up", witness.Name)
	case !witness.Reachable:
		l.add(SeverityWarning, "witness_unreachable", "epochlog witness replace "+witness.Name+" NEW_NAME --address HOST:PORT",
			"witness %s is unreachable (%s); start it, or replace it", witness.Name, witness.Detail)
	case !witness.Voting:
		l.add(SeverityWarning, "witness_not_voting", witness.report.Command,
			"witness %s does not vote: %s", witness.Name, cmp.Or(witness.Detail, "it has no leader"))
	case witness.Leader && witness.report.Halted:
		l.add(SeverityCritical, "witnesses_halted", witness.report.Command, "%s", witness.Detail)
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
		if member.Retiring {
			l.add(SeverityWarning, "retiring", "", "%s is removed once a sync-eligible standby has caught up and replaced it", member.Name)
		} else if member.Role == topology.RoleSync && member.Site != primarySite && status.Writable {
			l.add(SeverityOK, "remote_sync_standby", "", "%s is synchronous, so every write waits for the link from %s to %s",
				member.Name, primarySite, member.Site)
		}
	}
}

func (l *findingList) diagnoseReplication(status *Status, member *MemberStatus) {
	removeCommand := "epochlog standby remove " + member.Name
	severity := SeverityWarning
	if member.HoldSecondsLeft != nil && *member.HoldSecondsLeft < criticalTimeLeft.Seconds() {
		severity = SeverityCritical
	}
	switch {
	case member.Role == topology.RolePrimary:
	case member.Role == topology.RoleNeedsResync:
		l.add(SeverityWarning, "needs_resync", removeCommand,
			"no log is held for %s; it copies the log again once it is connected, or you can retire it", member.Name)
	case member.Role == topology.RoleJoining && !member.Reachable && !member.Connected:
		l.add(severity, "joining_unreachable", "epochlog node --config "+member.Name+"/config.toml",
			"%s joins once it runs at %s%s", member.Name, member.Address, describeHold(member))
	case !member.Reachable:
		l.add(severity, "member_unreachable", removeCommand,
			"%s is unreachable (%s)%s; start it, or retire it", member.Name, member.Detail, describeHold(member))
	case status.primary == nil:
	case !member.Connected:
		l.add(severity, "member_disconnected", removeCommand,
			"%s runs, but the primary is not connected to it%s; repair the link, or retire it", member.Name, describeHold(member))
	case member.CatchUpSeconds != nil:
		l.add(SeverityOK, "catching_up", "", "%s has %s to copy at %s, and catches up in about %s", member.Name,
			units.FormatBytes(int64(*member.LagBytes)), FormatRate(*member.ReceiveBytesPerSecond), FormatSeconds(*member.CatchUpSeconds))
	case status.isBehind(member) && *member.ReceiveBytesPerSecond == 0:
		// The rate of a new connection is not measured yet, so it forecasts nothing.
		l.add(SeverityWarning, "no_progress", "", "%s has %s to copy, and no progress has been measured yet",
			member.Name, units.FormatBytes(int64(*member.LagBytes)))
	case status.isBehind(member):
		l.add(severity, "not_gaining", removeCommand,
			"%s cannot gain on the primary: it receives %s while the log grows by %s%s; give it a faster link or disk, or retire it",
			member.Name, FormatRate(*member.ReceiveBytesPerSecond), FormatRate(*status.WriteBytesPerSecond), describeHold(member))
	}
}

// describeHold returns a clause about the log held for member, or "".
func describeHold(member *MemberStatus) string {
	if member.HeldBytes == nil || *member.HeldBytes == 0 {
		return ""
	}
	clause := "; " + units.FormatBytes(*member.HeldBytes) + " is held for it"
	if member.HoldSecondsLeft != nil {
		clause += ", with " + FormatSeconds(*member.HoldSecondsLeft) + " left before it needs a resync"
	}
	return clause
}

func (l *findingList) diagnoseDisk(status *Status, member *MemberStatus) {
	if !member.Reachable {
		return
	}
	if member.node.Report.Damaged {
		l.add(SeverityWarning, "damaged", "epochlog verify", "%s has damaged log, which it repairs from a peer", member.Name)
	}
	if member.node.HasDamagedHistory {
		l.add(SeverityWarning, "damaged", "epochlog verify", "%s has damage in history that a peer has released, so it may be beyond repair", member.Name)
	}
	if *member.FreeBytes <= 0 && member.Role != topology.RolePrimary {
		l.add(SeverityCritical, "disk_full", suggestSpaceCommand(status), "%s has no free space above its reserve", member.Name)
	}
}

// suggestSpaceCommand names the command that frees the most log: the removal of
// the standby with the largest hold if that hold covers most of the retained
// log, and otherwise a shorter history.
func suggestSpaceCommand(status *Status) string {
	var largest *MemberStatus
	for index := range status.Members {
		member := &status.Members[index]
		if member.HeldBytes != nil && (largest == nil || *member.HeldBytes > *largest.HeldBytes) {
			largest = member
		}
	}
	window := status.Configuration.Policy.History
	switch {
	case window.UntilTrim:
		return "epochlog trim OFFSET"
	case largest != nil && *largest.HeldBytes > max(window.Bytes, getRetainedBytes(status.primary)/2):
		return "epochlog standby remove " + largest.Name
	default:
		return "epochlog policy set history_bytes SIZE"
	}
}
