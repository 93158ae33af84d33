package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const commandFinalize = "epochlog upgrade finalize"

// UpgradeStage says how far an upgrade has come.
type UpgradeStage string

// The stages of an upgrade, in order.
const (
	// StageNone means that the reachable processes run one build, whose newest cluster version is active.
	StageNone UpgradeStage = "none"
	// StageMixed means that they run different builds.
	StageMixed UpgradeStage = "mixed"
	// StageUnfinalized means that they run one build, which supports a later version.
	StageUnfinalized UpgradeStage = "unfinalized"
	// StageFinalizing means that the first phase is committed, and the second is not.
	StageFinalizing UpgradeStage = "finalizing"
)

// UpgradeStatus describes the builds of all processes.
type UpgradeStatus struct {
	ActiveVersion version.Cluster `json:"active_version"`
	// MinVersion is the version that a build must support to start.
	MinVersion version.Cluster `json:"min_version"`
	// CommonVersion is the newest that all reachable processes support.
	CommonVersion version.Cluster `json:"common_version"`
	Stage         UpgradeStage    `json:"stage"`
	// WaitingFor names the processes for which the second phase waits, if the witnesses' leader has answered.
	WaitingFor []string       `json:"waiting_for,omitempty"`
	Processes  []ProcessBuild `json:"processes"`
}

// ProcessBuild is one process of an UpgradeStatus.
type ProcessBuild struct {
	Name      string `json:"name"`
	IsWitness bool   `json:"witness"`
	// Build is nil if the process is unreachable, or its release precedes cluster versions.
	Build *version.Build `json:"build"`
	// MayRestart is true if the cluster can do without this one process now. Otherwise RestartBlocker says why not.
	MayRestart     bool   `json:"may_restart"`
	RestartBlocker string `json:"restart_blocker,omitempty"`
}

// findBuild returns nil unless the process has reported one.
func (s *Status) findBuild(name, address string) *version.Build {
	if process := s.replies[wire.Endpoint{Name: name, Address: address}].process; process != nil {
		return process.Build
	}
	return nil
}

// describeUpgrade covers the witnesses and the members of the log, and leaves MayRestart unset.
func (s *Status) describeUpgrade() *UpgradeStatus {
	cluster := &s.Configuration.Cluster
	upgrade := &UpgradeStatus{ActiveVersion: cluster.GetActiveVersion(), MinVersion: cluster.GetMinVersion(), Stage: StageNone}
	for _, witness := range s.Witnesses {
		upgrade.Processes = append(upgrade.Processes, ProcessBuild{Name: witness.Name, IsWitness: true, Build: witness.Build})
		if witness.Leader {
			upgrade.WaitingFor = witness.report.UnpreparedProcesses
		}
	}
	for _, member := range s.Members {
		upgrade.Processes = append(upgrade.Processes, ProcessBuild{Name: member.Name, Build: member.Build})
	}
	for _, process := range upgrade.Processes {
		if process.Build != nil {
			upgrade.CommonVersion = min(cmp.Or(upgrade.CommonVersion, process.Build.Versions.Newest), process.Build.Versions.Newest)
		}
	}
	switch {
	case cluster.IsFinalizing():
		upgrade.Stage = StageFinalizing
	case len(upgrade.describeBuilds()) > 1:
		upgrade.Stage = StageMixed
	case upgrade.CommonVersion > upgrade.ActiveVersion:
		upgrade.Stage = StageUnfinalized
	}
	return upgrade
}

// describeBuilds returns each build that runs, with its processes.
func (u *UpgradeStatus) describeBuilds() (groups []string) {
	namesByBuild := map[string][]string{}
	for _, process := range u.Processes {
		if process.Build != nil {
			namesByBuild[process.Build.String()] = append(namesByBuild[process.Build.String()], process.Name)
		}
	}
	for _, build := range slices.Sorted(maps.Keys(namesByBuild)) {
		groups = append(groups, build+" on "+formatNames(namesByBuild[build]))
	}
	return groups
}

// DescribeReleases names the build of each reachable process. It is empty if none has reported one.
func (s *Status) DescribeReleases() string {
	upgrade := s.describeUpgrade()
	if groups := upgrade.describeBuilds(); len(groups) != 1 {
		return strings.Join(groups, "; ")
	}
	index := slices.IndexFunc(upgrade.Processes, func(process ProcessBuild) bool { return process.Build != nil })
	return upgrade.Processes[index].Build.String() + " on every reachable process"
}

// addReleases ends the summary of a check with the result of DescribeReleases.
func (s *Status) addReleases(summary string) string {
	if releases := s.DescribeReleases(); releases != "" {
		return summary + "; release " + releases
	}
	return summary
}

// FindFinding returns what the stage asks of the operator, or nil.
func (u *UpgradeStatus) FindFinding() *Finding {
	var findings findingList
	switch u.Stage {
	case StageMixed:
		findings.add(SeverityWarning, "release_mismatch", "epochlog upgrade status",
			"the processes run different releases: %s", strings.Join(u.describeBuilds(), "; "))
	case StageUnfinalized:
		findings.add(SeverityOK, "upgrade_unfinalized", commandFinalize,
			"every reachable process supports cluster version %d; version %d stays active, and a rollback possible, until it is finalized",
			u.CommonVersion, u.ActiveVersion)
	case StageFinalizing:
		findings.add(SeverityWarning, "upgrade_finalizing", "epochlog upgrade status",
			"cluster version %d waits for %s; start or remove a process that is down, or skip it with '%s --skip NAME'",
			u.MinVersion, u.describeWait(), commandFinalize)
	default:
		return nil
	}
	return &findings[0]
}

func (u *UpgradeStatus) describeWait() string {
	if len(u.WaitingFor) == 0 {
		return "the witnesses"
	}
	return formatNames(u.WaitingFor)
}

func (l *findingList) diagnoseUpgrade(status *Status) {
	// Only `default` is on every node. A cluster with thousands of logs also needs this once, not for each.
	if status.LogID != ids.DefaultLog {
		return
	}
	if finding := status.describeUpgrade().FindFinding(); finding != nil {
		*l = append(*l, *finding)
	}
}

// GetUpgradeStatus returns each process's build, and whether it may restart next.
func (c *Client) GetUpgradeStatus(ctx context.Context) (*UpgradeStatus, error) {
	cluster, statuses, err := c.GetLogStatuses(ctx, "*")
	if err != nil {
		return nil, err
	}
	if refusal := cluster.findRefusal(); refusal != nil {
		return nil, refusal
	}
	upgrade, blockers := cluster.describeUpgrade(), findRestartBlockers(cluster, statuses)
	for index := range upgrade.Processes {
		process := &upgrade.Processes[index]
		process.RestartBlocker = blockers[process.Name]
		process.MayRestart = process.RestartBlocker == ""
	}
	return upgrade, nil
}

// findRestartBlockers returns, by name, why a running process must not restart now. A cluster
// that has no spare witness or standby cannot avoid a pause, so there it is enough that nothing else is down.
func findRestartBlockers(cluster *Status, statuses *LogStatuses) map[string]string {
	blockers, configuration := map[string]string{}, cluster.Configuration
	votingCount := cluster.countVoting(configuration)
	for _, witness := range cluster.Witnesses {
		if witness.Voting && votingCount <= configuration.GetMajority() && votingCount < configuration.CountVoters() {
			blockers[witness.Name] = fmt.Sprintf("only %d of %d witnesses vote", votingCount, configuration.CountVoters())
		}
	}
	for _, member := range cluster.Members {
		if member.Reachable && !cluster.WitnessMajority {
			blockers[member.Name] = "the witnesses have no majority"
		} else if member.Reachable && (!statuses.isComplete || len(statuses.findings) > 0) {
			blockers[member.Name] = "the state of some logs is unknown; run 'epochlog check'"
		}
	}
	for _, status := range statuses.Logs {
		addLogBlockers(blockers, cluster, status)
	}
	return blockers
}

// addLogBlockers blocks each member without which the log would lack its synchronous standbys, their sites, or a primary that can serve.
func addLogBlockers(blockers map[string]string, cluster, status *Status) {
	configuration := status.Configuration
	var ready, unready, unfitSuccessors []string
	hasSuccessor := false
	for _, member := range configuration.Members {
		found := status.FindMember(member.Name)
		readiness := status.getReadiness(found)
		node := cluster.FindMember(member.Name)
		readiness.IsDraining = node != nil && node.Drain != nil && !configuration.IsInCommitSet(member.ID)
		switch obstacle := readiness.FindSyncObstacle(); {
		case member.Retiring || !member.SyncEligible && member.Name != status.Primary:
		case member.State != topology.StateActive || !found.Current || readiness.IsDisconnected || readiness.IsDraining:
			unready = append(unready, member.Name)
		case obstacle != "" && !configuration.IsInCommitSet(member.ID):
			unready = append(unready, member.Name+" ("+obstacle+")")
		default:
			if ready = append(ready, member.Name); member.Name == status.Primary {
				continue
			} else if obstacle := readiness.FindHandoverObstacle(); obstacle != "" {
				unfitSuccessors = append(unfitSuccessors, member.Name+" "+obstacle)
			} else {
				hasSuccessor = true
			}
		}
	}
	isCommitSetWhole := countRunningCommitSet(status) > configuration.Policy.SyncStandbys
	for _, member := range configuration.Members {
		name := member.Name
		isOtherReady := func(other *topology.Member) bool { return other.Name != name && slices.Contains(ready, other.Name) }
		// The restart of any other member may be what the log waits for.
		isNeeded := slices.Contains(ready, name) || status.FindMember(name).Reachable && (configuration.IsInCommitSet(member.ID) || status.primary == nil)
		switch {
		case blockers[name] != "" || !isNeeded:
		case !status.Writable:
			blockers[name] = fmt.Sprintf("log %s accepts no writes", status.Log)
		case !isCommitSetWhole:
			blockers[name] = fmt.Sprintf("log %s lacks a synchronous standby", status.Log)
		case len(unready) > 0 && !configuration.CanFillCommitSet(isOtherReady):
			blockers[name] = fmt.Sprintf("log %s needs it while it waits for %s", status.Log, formatNames(unready))
		case name == status.Primary && !hasSuccessor && len(unfitSuccessors) > 0:
			blockers[name] = fmt.Sprintf("log %s has no successor for it: %s", status.Log, strings.Join(unfitSuccessors, ", "))
		}
	}
}

// countRunningCommitSet omits a member that has restarted since the commit set named it.
func countRunningCommitSet(status *Status) (count int) {
	for _, process := range status.Configuration.CommitSet {
		member := status.FindMember(status.Configuration.FindMember(process.Member).Name)
		if member.node != nil && member.node.Report.Process.IsSameOpening(process) {
			count++
		}
	}
	return count
}

// findFinalizationObstacle returns why the first phase must be refused: it ends every process whose build lacks the version.
// Once it is committed, a repetition may skip any process, and waits for the others.
func findFinalizationObstacle(status *Status, change topology.Change, previous *topology.View) string {
	if previous.IsFinalizing() {
		return ""
	}
	var absent, outdated []string
	for _, endpoint := range listEndpoints(previous) {
		process := status.replies[endpoint].process
		switch {
		case process == nil && !slices.Contains(change.Skipped, endpoint.Name):
			absent = append(absent, endpoint.Name)
		case process != nil && (process.Build == nil || !process.Build.Versions.Contains(change.Version)):
			outdated = append(outdated, endpoint.Name)
		}
	}
	switch {
	case len(outdated) > 0:
		return fmt.Sprintf("the build of %s does not support cluster version %d; first restart every process with the new release",
			formatNames(outdated), change.Version)
	case len(absent) > 0:
		return fmt.Sprintf("the build of %s is unknown, for lack of an answer; start or remove a process that is down, "+
			"or skip it with --skip %s", formatNames(absent), strings.Join(absent, ","))
	}
	return ""
}

func assessFinalization(status *Status, target version.Cluster) Progress {
	upgrade := status.describeUpgrade()
	if upgrade.ActiveVersion >= target {
		return newDone("cluster version %d is active", upgrade.ActiveVersion)
	}
	return newPending("%s to raise the minimum cluster version to %d", upgrade.describeWait(), target)
}

func (p planner) describeFinalization() {
	if !p.previous.IsFinalizing() {
		p.addRisk("this ends the rollback: no release whose newest cluster version is below %d starts again", p.change.Version)
	}
	if len(p.change.Skipped) > 0 {
		p.addRisk("the cluster does not wait for %s, which can return only with the new release", formatNames(p.change.Skipped))
	}
}

// FindProcess returns the process with the given name, or nil.
func (u *UpgradeStatus) FindProcess(name string) *ProcessBuild {
	if index := slices.IndexFunc(u.Processes, func(process ProcessBuild) bool { return process.Name == name }); index >= 0 {
		return &u.Processes[index]
	}
	return nil
}

// FindNewestVersion returns the newest cluster version that the cluster requires, or any reachable process supports.
func (c *Client) FindNewestVersion(ctx context.Context) (version.Cluster, error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return 0, err
	}
	upgrade := status.describeUpgrade()
	newest := upgrade.MinVersion
	for _, process := range upgrade.Processes {
		if process.Build != nil && upgrade.Stage != StageFinalizing {
			newest = max(newest, process.Build.Versions.Newest)
		}
	}
	return newest, nil
}
