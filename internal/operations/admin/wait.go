package admin

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

// WaitUntil polls the status until isDone accepts one, and returns that one. It
// also offers isDone partial statuses, in which the processes that have not
// answered yet are unreachable, so that a frozen process does not delay it.
// When ctx ends, it returns the last complete status, which may be nil.
func (c *Client) WaitUntil(ctx context.Context, isDone func(*Status) bool) (*Status, error) {
	return c.pollStatus(ctx, isDone, func(*Status) {})
}

// WaitUntilWritable waits until the primary accepts appends.
func (c *Client) WaitUntilWritable(ctx context.Context) (*Status, error) {
	return c.WaitUntil(ctx, func(status *Status) bool { return status.Writable })
}

func (c *Client) pollStatus(ctx context.Context, isDone func(*Status) bool, observe func(*Status)) (*Status, error) {
	var last *Status
	problem := "no process answered"
	for {
		status, err := c.collectStatus(ctx, isDone)
		switch {
		case err == nil && isDone(status):
			return status, nil
		case err == nil:
			last, problem = status, status.Reason
			observe(status)
		case IsUnknownLog(err), IsForbidden(err):
			return last, err
		case ctx.Err() == nil:
			problem = err.Error()
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			if problem == "" {
				return last, err
			}
			return last, fmt.Errorf("%s: %w", problem, err)
		}
	}
}

// Progress is how far the data nodes are in carrying out a committed change.
type Progress struct {
	Done bool `json:"done"`
	// Abandoned is true if a later change undid this one.
	Abandoned bool `json:"abandoned,omitempty"`
	// OnlyPropagating is true if the goal is committed, and all that remains is
	// for a primary to learn of it.
	OnlyPropagating bool `json:"only_propagating,omitempty"`
	// Message says what was reached, or what the change waits for.
	Message string `json:"message"`
	// Copying is the member whose copy the change waits for, if any.
	Copying *MemberStatus `json:"-"`

	// isCurrent is true once a joining member follows the end of the log.
	isCurrent bool
	// skipsHistory is true if that is enough for the caller.
	skipsHistory bool
}

// WaitForChange waits until a change that Submit returned outcome for has taken
// full effect, or was abandoned. It calls report, which may be nil, after each
// poll. When ctx ends it returns the last progress with an error; the change
// continues.
func (c *Client) WaitForChange(ctx context.Context, change topology.Change, outcome *Outcome, report func(Progress)) (Progress, error) {
	if change.Kind == topology.KindDeleteLog {
		return c.waitForDeletion(ctx, report)
	}
	return c.waitForProgress(ctx, change, outcome, report, func(progress Progress) Progress { return progress })
}

// WaitUntilCurrent is WaitForChange, except that a member need only follow the end of the log to have joined.
func (c *Client) WaitUntilCurrent(ctx context.Context, change topology.Change, outcome *Outcome, report func(Progress)) (Progress, error) {
	return c.waitForProgress(ctx, change, outcome, report, func(progress Progress) Progress {
		if progress.isCurrent {
			progress = newDone("%s is current and serves reads; it goes on copying its history", progress.Copying.Name)
		}
		progress.skipsHistory = true
		return progress
	})
}

func (c *Client) waitForProgress(ctx context.Context, change topology.Change, outcome *Outcome,
	report func(Progress), adjust func(Progress) Progress,
) (Progress, error) {
	c.LearnConfiguration(outcome.Configuration)
	assess := func(status *Status) Progress {
		progress := adjust(assessProgress(status, change, outcome.Configuration))
		addLogFlags(c.logName, &progress.Message)
		return progress
	}
	progress, logs := Progress{Message: "waiting for the status of the cluster"}, &logListCache{client: c}
	status, err := c.pollStatus(ctx, func(status *Status) bool {
		current := assess(status)
		return current.Done || current.Abandoned
	}, func(status *Status) {
		if next := logs.explainWait(ctx, change, status, assess(status)); ctx.Err() == nil {
			progress = next
		}
		if report != nil {
			report(progress)
		}
	})
	switch {
	case IsUnknownLog(err):
		return newAbandoned("%v", err), nil
	case err != nil:
		return progress, err
	case assess(status).Abandoned:
		return assess(status), nil
	}
	return c.waitForLogs(ctx, change, outcome.Configuration, assess(status), report)
}

func newDone(format string, values ...any) Progress {
	return Progress{Done: true, Message: fmt.Sprintf(format, values...)}
}

func newAbandoned(format string, values ...any) Progress {
	return Progress{Abandoned: true, Message: fmt.Sprintf(format, values...)}
}

func newPending(format string, values ...any) Progress {
	return Progress{Message: "waiting for " + fmt.Sprintf(format, values...)}
}

// assessProgress compares a status with the goal of change, whose result was
// committed. The status is never of an earlier epoch than committed.
func assessProgress(status *Status, change topology.Change, committed *topology.View) Progress {
	switch change.Kind {
	case topology.KindAddStandby:
		return assessJoin(status, change.Member.Name)
	case topology.KindResyncStandby:
		return assessJoin(status, change.Name)
	case topology.KindRemoveStandby:
		return assessRemoval(status, change.Name, committed)
	case topology.KindAddWitness:
		return assessNewWitness(status, change.Witness.Name)
	case topology.KindFinalizeUpgrade:
		return assessFinalization(status, change.Version)
	case topology.KindRebalance:
		if status.Configuration.IsRebalancing && committed.IsRebalancing {
			return newPending("the witnesses to finish the rebalance")
		}
		return newDone("the rebalance has ended")
	case topology.KindRemoveWitness, topology.KindPauseFailover, topology.KindSetPlacement:
		return newDone("epoch %d is in effect", committed.Epoch)
	case topology.KindRequestSwitchover:
		return assessSwitchover(status, committed)
	case topology.KindDrainNode:
		return assessDrain(status, change.Name, committed)
	case topology.KindTrustDisks, topology.KindAllowDataLoss:
		return assessWrites(status)
	case topology.KindGrantAccess, topology.KindRevokeAccess:
		return assessEnforcement(status, listEndpoints(status.Configuration), "the grants are", committed.Epoch, change.Kind == topology.KindRevokeAccess)
	case topology.KindRevoke:
		if RevokesActiveName(change, committed) {
			return assessEnforcement(status, listEndpoints(status.Configuration), "the revocation is", committed.Epoch, true)
		}
	case topology.KindSetDatabase:
		return assessDatabase(status, committed)
	case topology.KindSetMember:
		member := status.Configuration.FindMemberByName(change.Name)
		if change.Key == "sync_eligible" && member != nil && !member.SyncEligible && status.Configuration.IsInCommitSet(member.ID) {
			return newPending("another node to replace %s in the commit set", member.Name)
		}
	case topology.KindSetPolicy:
		if change.Key == "archive_key" { // Any member may become the uploader.
			return assessEnforcement(status, ListNodeEndpoints(status.Configuration), "archive_key is", committed.Epoch, true)
		}
		if missing := findUnprotectedLog(status); change.Key == "sync_sites" && missing != "" {
			return newPending("%s", missing)
		}
		switch requested, current := &committed.Archive, status.Configuration; {
		case change.Key != "archive_url" || requested.RetiringEpoch == 0:
		case current.Archive.RetiringEpoch == requested.RetiringEpoch:
			return newPending("the members to verify their copies of the archived log")
		case current.Policy.Archive.URL != requested.NextURL:
			return newAbandoned("the change of archive_url was canceled, or replaced by a later one; see 'epochlog history'")
		default:
			return assessAdoption(status, current.Archive.Generation)
		}
	case topology.KindTrim:
		return assessTrim(status, committed.Epoch)
	}
	if syncCount := len(status.Configuration.CommitSet) - 1; syncCount != status.Configuration.Policy.SyncStandbys {
		return newPending("the primary to go from %d to %d synchronous standbys", syncCount, status.Configuration.Policy.SyncStandbys)
	}
	return assessAdoption(status, committed.Epoch)
}

func assessAdoption(status *Status, epoch ids.Epoch) Progress {
	progress := newPending("the primary %s to learn of epoch %d", status.Primary, epoch)
	if status.primary == nil {
		progress = newPending("a primary to learn of epoch %d: %s", epoch, status.Reason)
	} else if status.primary.Report.Epoch >= epoch {
		return newDone("the primary %s has adopted epoch %d", status.Primary, epoch)
	}
	progress.OnlyPropagating = true
	return progress
}

// assessTrim waits for the members whose windows outlast the trim. Until one has reported, the others keep the trimmed log for it.
func assessTrim(status *Status, epoch ids.Epoch) Progress {
	adoption := assessAdoption(status, epoch)
	var names []string
	for _, member := range status.Configuration.Members {
		if view := status.findStandbyView(member.ID); view != nil && view.UnconfirmedBytes > 0 && view.ReportEpoch < epoch {
			names = append(names, member.Name)
		}
	}
	if !adoption.Done || len(names) == 0 {
		return adoption
	}
	return newPending("a report from %s, whose own history window covers trimmed records; "+
		"the other nodes keep those on disk until then, unless they are short of space", strings.Join(names, ", "))
}

func assessWrites(status *Status) Progress {
	leader, remainder := findWitnessLeader(status), ""
	switch {
	case leader != nil && leader.report.IsRecovering:
		return newPending("the witnesses to adopt the records of the data nodes")
	case status.isAtMaxBytes() && status.SavedOffset != nil:
		return newDone("%s is the primary of term %d, but %s", status.Primary, status.Term, status.Reason)
	case !status.Writable:
		return newPending("the primary to accept writes: %s", status.Reason)
	case leader != nil && leader.report.Halted:
		remainder = "; " + leader.Detail
	}
	return newDone("%s is the primary of term %d and accepts writes%s", status.Primary, status.Term, remainder)
}

func assessJoin(status *Status, name string) Progress {
	member := status.FindMember(name)
	switch {
	case member == nil:
		return newAbandoned("%s was removed before it joined", name)
	case member.Role != topology.RoleJoining && member.Role != topology.RoleNeedsResync && member.Readable:
		if member.Complete {
			return newDone("%s has joined as %s and serves reads%s", name, member.Role, describeMissingHistory(member))
		}
		progress := newPending("%s to copy its history", name)
		progress.Copying, progress.isCurrent = member, true
		return progress
	case !member.Reachable:
		return newPending("%s to start at %s (%s)", name, member.Address, member.Detail)
	case status.primary == nil:
		return newPending("a primary: %s", status.Reason)
	case !member.Connected:
		return newPending("the primary %s to connect to %s", status.Primary, name)
	case member.RejoinObstacle != "":
		return newPending("%s to join again: %s", name, member.RejoinObstacle)
	}
	progress := newPending("%s to reach the end of the log", name)
	if member.Role != topology.RolePrimary {
		progress.Copying = member
	}
	return progress
}

func assessRemoval(status *Status, name string, committed *topology.View) Progress {
	if member := status.FindMember(name); member != nil && member.Retiring {
		switch {
		case status.Configuration.FindMember(member.ID).IsDraining && !status.Configuration.IsInCommitSet(member.ID):
			return newPending("the other logs to leave %s", name)
		case !status.Configuration.IsInCommitSet(member.ID), status.isHistoryBeingCopied():
			return newPending("the other members to copy and verify the log of %s", name)
		case !status.Writable:
			return newPending("%s to be replaced: %s", name, status.Reason)
		case member.Role == topology.RolePrimary:
			return newPending("the primary %s to switch over", name)
		default:
			return newPending("another standby to catch up and replace %s in the synchronous set%s", name, describeDrainedSpare(status))
		}
	}
	// Without a tombstone the name was added again, after its removal.
	epoch, id := committed.Epoch, ids.MemberID(0)
	if tombstone := status.Configuration.FindTombstone(name); tombstone != nil {
		epoch, id = tombstone.Removed, tombstone.Member.ID
	}
	if adoption := assessAdoption(status, epoch); !adoption.Done || status.findStandbyView(id) != nil {
		message := fmt.Sprintf("the removal of %s is committed, but no primary has confirmed that it dropped the hold; %s", name, adoption.Message)
		return Progress{OnlyPropagating: true, Message: message}
	}
	return newDone("%s is removed, and the primary %s holds no log for it", name, status.Primary)
}

func assessNewWitness(status *Status, name string) Progress {
	switch witness := status.FindWitness(name); {
	case witness == nil:
		return newAbandoned("witness %s was removed before it had a vote", name)
	case witness.Voting:
		return newDone("witness %s has caught up and votes", name)
	case !witness.Reachable:
		return newPending("witness %s to start at %s (%s)", name, witness.Address, witness.Detail)
	default:
		return newPending("witness %s to catch up: %s", name, cmp.Or(witness.Detail, "it is a learner"))
	}
}

func assessSwitchover(status *Status, committed *topology.View) Progress {
	target := committed.FindMember(committed.SwitchoverTarget)
	switch {
	case target == nil || status.Configuration.Primary().Member == target.ID:
		return assessWrites(status)
	case status.Configuration.SwitchoverTarget != target.ID:
		return newAbandoned("the switchover to %s was canceled, and %s is the primary; see 'epochlog history'", target.Name, status.Primary)
	case !status.Configuration.IsInCommitSet(target.ID):
		return newPending("%s to catch up and become synchronous", target.Name)
	default:
		return newPending("the primary %s to hand over to %s", status.Primary, target.Name)
	}
}
