package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// verdictTimeout is how long after failure_timeout the witnesses get to fail a log over, or to ask for an override.
	verdictTimeout = 10 * time.Second
	// maxConcurrentRecoveries is high because an override mostly waits for the reports of lost nodes.
	maxConcurrentRecoveries = 64
	// logsPollInterval is the pause between two collections of the statuses of many logs.
	logsPollInterval = 300 * time.Millisecond
)

var errLogsUnlisted = errors.New("the witnesses have no leader that knows every log; 'epochlog status' says what they wait for")

// RecoveryPlan is an override of many logs, with the changes that their writes need afterwards. See journal/site-recovery.md.
type RecoveryPlan struct {
	Cluster ids.ClusterID `json:"cluster"`
	Kind    topology.Kind `json:"kind"`
	// Logs has the logs that the plan changes.
	Logs []LogRecovery `json:"logs"`
	// Blocked has the logs that take no writes, and that the plan does not change.
	Blocked []BlockedLog `json:"blocked"`
	// WritableCount is the number of logs that take writes already.
	WritableCount int `json:"writable_count"`
}

// BlockedLog is a log that takes no writes.
type BlockedLog struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
}

// LogRecovery is the part of one log in a RecoveryPlan.
type LogRecovery struct {
	Name  string    `json:"name"`
	LogID ids.LogID `json:"log_id"`
	Epoch ids.Epoch `json:"epoch"`
	// Override is nil if the log has a primary.
	Override *PlannedOverride `json:"override,omitempty"`
	// SyncStandbys, if set, replaces PreviousSyncStandbys.
	SyncStandbys         *int `json:"sync_standbys,omitempty"`
	PreviousSyncStandbys int  `json:"previous_sync_standbys"`
	// Error says why the log takes no writes after the plan was executed.
	Error string `json:"error,omitempty"`
}

// PlannedOverride is an appointment, and what it may lose.
type PlannedOverride struct {
	Appointee string `json:"appointee"`
	// EndOffset is where the appointee's log ends. KnownSavedOffset is a lower bound on what was saved.
	EndOffset        ids.Offset `json:"end_offset"`
	KnownSavedOffset ids.Offset `json:"known_saved_offset"`
	// MissingRanges holds the records before EndOffset that must be kept, and that neither a reachable node nor the archive has.
	MissingRanges []topology.OffsetRange `json:"missing_ranges,omitempty"`
	// LostAfter is a time before which every saved record is kept. It is zero if unknown, or if there are MissingRanges.
	LostAfter time.Time `json:"lost_after,omitzero"`
	// LostAfterLSN is the same for the WAL of a database. PlanRecovery leaves it to a caller that can read the log.
	LostAfterLSN string `json:"lost_after_lsn,omitempty"`
	// Warning says that FormerPrimary may still run.
	FormerPrimary string `json:"former_primary"`
	Warning       string `json:"warning,omitempty"`

	// HasDatabase is true for a log of WAL. ReadableOffset is the end of what the appointee serves before the override.
	HasDatabase    bool       `json:"-"`
	ReadableOffset ids.Offset `json:"-"`
}

// PlanRecovery plans an override of kind for the logs that match pattern, with two requests to each process for each poll.
// It first waits until the witnesses have failed over each log that they can.
func (c *Client) PlanRecovery(ctx context.Context, pattern string, kind topology.Kind) (*RecoveryPlan, error) {
	for startedAt := time.Now(); ; {
		requestedAt := time.Now()
		cluster, statuses, err := c.getAllLogStatuses(ctx, pattern)
		if cluster == nil {
			return nil, err
		}
		isLate := requestedAt.Sub(startedAt) > cluster.Configuration.FailureTimeout+verdictTimeout
		if err != nil && isLate {
			return nil, err
		}
		if err == nil && (isLate || !slices.ContainsFunc(statuses, isVerdictPending)) {
			return buildRecoveryPlan(cluster.Cluster, statuses, kind, requestedAt), nil
		}
		if err := wait.Sleep(ctx, logsPollInterval); err != nil {
			return nil, err
		}
	}
}

// isVerdictPending reports whether the log may still resume by itself, or get another candidate.
func isVerdictPending(status *Status) bool {
	if status.primary != nil {
		syncStandbys, syncSites := fitPolicy(status, status.Primary)
		return !status.Writable && syncStandbys == nil && syncSites == nil && !status.isAtMaxBytes()
	}
	leader := findWitnessLeader(status)
	isUnconfirmed := func(member MemberStatus) bool { return member.node != nil && !member.node.Report.Confirmed }
	return leader == nil || leader.report.Command == "" || slices.ContainsFunc(status.Members, isUnconfirmed)
}

func fitPolicy(status *Status, primary string) (syncStandbys, syncSites *int) {
	return status.Configuration.FitPolicy(status.Configuration.FindMemberByName(primary), func(member *topology.Member) bool {
		found := status.FindMember(member.Name)
		return isMemberRunning(found) && !status.getReadiness(found).IsFull
	})
}

// buildRecoveryPlan needs statuses whose reports were all made after requestedAt.
func buildRecoveryPlan(cluster ids.ClusterID, statuses []*Status, kind topology.Kind, requestedAt time.Time) *RecoveryPlan {
	plan := &RecoveryPlan{Cluster: cluster, Kind: kind, Logs: []LogRecovery{}, Blocked: []BlockedLog{}}
	for _, status := range statuses {
		if status.Writable && !NeedsOverride(status, kind) {
			plan.WritableCount++
			continue
		}
		recovery, err := planLogRecovery(status, kind, requestedAt)
		if err != nil {
			reason := err.Error()
			addLogFlags(status.Log, &reason)
			plan.Blocked = append(plan.Blocked, BlockedLog{status.Log, reason})
			continue
		}
		plan.Logs = append(plan.Logs, recovery)
	}
	return plan
}

func planLogRecovery(status *Status, kind topology.Kind, requestedAt time.Time) (recovery LogRecovery, err error) {
	policy, primary := status.Configuration.Policy, status.Primary
	recovery = LogRecovery{Name: status.Log, LogID: status.LogID, Epoch: status.Epoch, PreviousSyncStandbys: policy.SyncStandbys}
	if status.primary != nil && NeedsOverride(status, kind) {
		return recovery, fmt.Errorf("the witnesses cannot reach the primary %s, but it still runs; reconnect or stop it", primary)
	}
	if status.primary == nil {
		if recovery.Override, err = planOverride(status, kind, requestedAt); err != nil {
			return recovery, err
		}
		primary = recovery.Override.Appointee
	}
	var syncSites *int
	recovery.SyncStandbys, syncSites = fitPolicy(status, primary)
	switch {
	case syncSites != nil:
		return recovery, fmt.Errorf("sync_sites is %d, which no override lowers; start a standby in another site, "+
			"or run 'epochlog policy set sync_sites %d' and repeat this command", policy.SyncSites, *syncSites)
	case recovery.Override == nil && recovery.SyncStandbys == nil:
		return recovery, errors.New(status.Reason)
	}
	return recovery, nil
}

// planOverride makes the witnesses' choice from the same reports. They refuse the override if theirs turns out to be another.
func planOverride(status *Status, kind topology.Kind, requestedAt time.Time) (*PlannedOverride, error) {
	view, leader := status.Configuration, findWitnessLeader(status)
	if leader == nil {
		return nil, errors.New(status.Reason)
	}
	if !NeedsOverride(status, kind) || leader.report.Halted || leader.report.IsRecovering {
		reason := cmp.Or(leader.Detail, status.Reason+", but the witnesses ask for no override")
		if leader.report.Command != "" {
			reason += "; run '" + leader.report.Command + "'"
		}
		return nil, errors.New(reason)
	}
	evidence := &topology.Evidence{RecordedSaved: leader.report.RecordedSavedOffset}
	for _, member := range status.Members {
		if member.node != nil {
			evidence.Reports = append(evidence.Reports, member.node.Report)
		}
	}
	best, err := view.ChooseBestLog(kind, evidence)
	if err != nil {
		return nil, err
	}
	appointee := status.FindMember(view.FindMember(best.Process.Member).Name)
	_, recoveryRefusal := view.ChooseBestLog(topology.KindRecover, evidence)
	if recoveryRefusal == nil || slices.Contains(view.CommitSet, best.Process) && best.CanLead() {
		return nil, fmt.Errorf("%s can take over without loss once the witnesses reach it", appointee.Name)
	}
	planned := &PlannedOverride{
		Appointee: appointee.Name, EndOffset: best.End.Offset, KnownSavedOffset: evidence.GetKnownSaved(&view.Configuration),
		FormerPrimary: status.Primary, Warning: cmp.Or(describeLivePrimary(status), describeSilentPrimary(status)),
		MissingRanges: status.findMissingAfterOverride(appointee.ID),
		HasDatabase:   view.LogKind == topology.LogKindPostgres, ReadableOffset: min(best.End.Offset, best.Saved.Offset),
	}
	if status.LogID != ids.DefaultLog { // Its reports follow the round of `default`, which may have waited for a lost node.
		requestedAt = status.Time
	}
	if len(planned.MissingRanges) == 0 && appointee.LagSeconds != nil && best.End == appointee.node.Report.End { // A cut at damage loses older records.
		planned.LostAfter = requestedAt.Add(-appointee.node.Lag.Staleness).UTC().Truncate(time.Millisecond)
	}
	return planned, nil
}

// RestrictTo sets the Error of each log for which p goes further than current, a plan that was made after the confirmation of p.
// The epoch cannot show that, because a site that returns with its processes changes none.
func (p *RecoveryPlan) RestrictTo(current *RecoveryPlan) {
	needs, blockers := map[string]*LogRecovery{}, map[string]string{}
	for index := range current.Logs {
		needs[current.Logs[index].Name] = &current.Logs[index]
	}
	for _, log := range current.Blocked {
		blockers[log.Name] = log.Reason
	}
	for index := range p.Logs {
		log := &p.Logs[index]
		switch needed := needs[log.Name]; {
		case needed == nil:
			log.Error = cmp.Or(blockers[log.Name], "it accepts writes without this plan, or was deleted")
		case needed.LogID != log.LogID:
			log.Error = fmt.Sprintf("the plan has log_id %d, but the log of that name has %d", log.LogID, needed.LogID)
		case log.Override != nil && needed.Override == nil:
			log.Error = "it has a primary, and needs no override"
		case log.SyncStandbys != nil && (needed.SyncStandbys == nil || *needed.SyncStandbys > *log.SyncStandbys):
			log.Error = fmt.Sprintf("the plan lowers sync_standbys to %d, but more standbys run now", *log.SyncStandbys)
		case log.Override != nil && needed.Override.KnownSavedOffset > max(log.Override.KnownSavedOffset, needed.Override.EndOffset):
			log.Error = fmt.Sprintf("the plan has known_saved_offset %d, but offset %d is now known to be saved",
				log.Override.KnownSavedOffset, needed.Override.KnownSavedOffset)
		case log.Override != nil && !includesRanges(log.Override.MissingRanges, needed.Override.MissingRanges):
			log.Error = fmt.Sprintf("no reachable node has %s, which is more than the plan's missing_ranges", topology.FormatRanges(needed.Override.MissingRanges))
		}
	}
}

func includesRanges(ranges, included []topology.OffsetRange) bool {
	return !slices.ContainsFunc(included, func(part topology.OffsetRange) bool {
		return !slices.ContainsFunc(ranges, func(whole topology.OffsetRange) bool { return whole.First <= part.First && part.End <= whole.End })
	})
}

// ExecuteRecovery commits the logs of plan that have no Error. It sets the Error of each log that fails, and returns those errors.
func (c *Client) ExecuteRecovery(ctx context.Context, plan *RecoveryPlan, reason string) error {
	failures := make([]error, len(plan.Logs))
	var group errgroup.Group
	group.SetLimit(maxConcurrentRecoveries)
	for index := range plan.Logs {
		if plan.Logs[index].Error != "" {
			continue
		}
		group.Go(func() error {
			recovery := &plan.Logs[index]
			failures[index] = c.ForLogID(recovery.Name, recovery.LogID).recoverLog(ctx, recovery, plan.Kind, reason)
			if failures[index] != nil {
				recovery.Error = failures[index].Error()
			}
			return nil
		})
	}
	_ = group.Wait() // No function fails.
	return errors.Join(failures...)
}

func (c *Client) recoverLog(ctx context.Context, recovery *LogRecovery, kind topology.Kind, reason string) error {
	var changes []topology.Change
	if planned := recovery.Override; planned != nil {
		changes = append(changes, topology.Change{Kind: kind, Name: planned.Appointee, Offset: planned.EndOffset})
	}
	if count := recovery.SyncStandbys; count != nil {
		changes = append(changes, topology.Change{
			Kind: topology.KindSetPolicy, Key: "sync_standbys", Value: strconv.Itoa(*count), IsTemporary: true,
		})
	}
	for index, change := range changes {
		submit := c.Submit
		if index == 0 { // Only the first follows the plan's epoch: an appointee commits epochs of its own.
			change.IfEpoch, submit = recovery.Epoch, c.SubmitAcrossTrims
		}
		change.Reason = reason
		if _, err := submit(ctx, change); err != nil {
			return err
		}
	}
	return nil
}

// WaitForRecovery waits until each log of plan that has no Error accepts writes. If ctx ends first, it sets the Error of the others.
func (c *Client) WaitForRecovery(ctx context.Context, pattern string, plan *RecoveryPlan, report func(pendingCount int)) error {
	pending := map[ids.LogID]*LogRecovery{}
	for index := range plan.Logs {
		if recovery := &plan.Logs[index]; recovery.Error == "" {
			pending[recovery.LogID], recovery.Error = recovery, "its status is unknown"
		}
	}
	for len(pending) > 0 {
		report(len(pending))
		_, statuses, _ := c.getAllLogStatuses(ctx, pattern) // The next poll repeats it.
		for _, status := range statuses {
			recovery, progress := pending[status.LogID], assessWrites(status)
			switch {
			case recovery == nil:
			case progress.Done:
				recovery.Error = ""
				delete(pending, status.LogID)
			default:
				recovery.Error = strings.TrimPrefix(progress.Message, "waiting for the primary to accept writes: ")
			}
		}
		if len(pending) > 0 && wait.Sleep(ctx, logsPollInterval) != nil {
			return ctx.Err()
		}
	}
	return nil
}
