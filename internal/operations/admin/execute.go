package admin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
	"github.com/epochlog/epochlog/internal/witness"
)

// epochPropagationTimeout is how long the members get to learn of the newest epoch
// before their copies of the log count as missing.
const epochPropagationTimeout = 500 * time.Millisecond

// slowReplyTimeout replaces ReplyTimeout in the last status round before a refusal. All rounds fit in a witness's timeout for a change.
const slowReplyTimeout = 3 * time.Second

// ErrStatusTimeout means that a change was not proposed, because its request ended before the nodes had reported.
var ErrStatusTimeout = errors.New("the witness did not get the status of the nodes within the request's timeout; repeat the request")

// Committer commits changes. A witness.Server is one.
type Committer interface {
	Submit(context.Context, witness.Request) (witness.Result, error)
	SubmitAll(context.Context, []witness.Request) []witness.Outcome
	ListLogs() []*topology.View
	NewPlanner() *placement.Planner
}

// ExecuteChange is the server's side of Submit and PlanChange: it plans request,
// applies the guards to the status that c collects, and commits it. Its errors
// are those of committer.
//
// The commit is conditional on the epoch that the guards saw. Otherwise two
// operators could each remove a standby that the other's guard counted on.
func (c *Client) ExecuteChange(ctx context.Context, committer Committer, request ChangeRequest) (*Outcome, error) {
	unlock, err := c.lockChanges(ctx, request)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if request.Boot, err = c.findDrainedBoot(ctx, request.Change); err != nil {
		return nil, err
	}
	// A change that needs a round of the witnesses has no time for a second attempt.
	for defersTrims := request.Kind.IsOverride() || request.Kind == topology.KindRemoveWitness; ; defersTrims = true {
		change := request.Change
		change.Copies = nil // Only evidence that this process collects is trusted.
		// That evidence needs the plan's epoch, so the plan skips the check for it.
		planned := change
		planned.AllowHistoryLoss = change.AllowHistoryLoss || change.Kind != topology.KindTrim
		result, err := committer.Submit(ctx, witness.Request{Change: planned, DryRun: true, DefersTrims: defersTrims && !request.DryRun})
		if err != nil {
			return nil, err
		}
		if result.Previous == nil {
			return newRepeatedDeletion(request), nil
		}
		if member := result.Previous.FindMemberByName(change.Name); change.Kind == topology.KindRemoveStandby && member != nil && member.Retiring && !change.AllowHistoryLoss {
			result.AlreadyDone, result.Current = true, result.Previous // Only the plan's permission was new.
		}
		var status *Status
		if !result.AlreadyDone {
			if err := checkOtherLogs(committer, change, result.Current); err != nil {
				return nil, err
			}
			if status, err = c.guardChange(ctx, committer, change, result); err != nil {
				return nil, err
			}
			change = attachCopies(status, result.Previous, change)
		}
		if !result.AlreadyDone && !request.DryRun {
			change.IfEpoch = result.Previous.Epoch
			result, err = committer.Submit(ctx, witness.Request{Change: change})
			if refusal, found := errors.AsType[*topology.RefusalError](err); found && refusal.EpochMismatch {
				continue // The next dry run refuses it if the caller set IfEpoch.
			} else if err != nil {
				return nil, err
			} else if result.Previous == nil {
				return newRepeatedDeletion(request), nil
			}
		}
		outcome := buildOutcome(status, change, result)
		outcome.DryRun = request.DryRun
		planner{Outcome: outcome, status: status, change: change, previous: result.Previous, next: result.Current}.describeOtherLogs(ctx, c, committer)
		return outcome.addLogFlags(c.logName), nil
	}
}

// newRepeatedDeletion returns the only Outcome that has no configuration.
func newRepeatedDeletion(request ChangeRequest) *Outcome {
	return &Outcome{DryRun: request.DryRun, AlreadyDone: true}
}

// lacksReplies reports whether a process that the guards of change consider is unreachable.
func lacksReplies(status *Status, change topology.Change) bool {
	return slices.ContainsFunc(status.Members, func(member MemberStatus) bool { return !member.Reachable }) ||
		change.Kind == topology.KindFinalizeUpgrade &&
			slices.ContainsFunc(status.Witnesses, func(witness WitnessStatus) bool { return !witness.Reachable })
}

func (c *Client) guardChange(ctx context.Context, committer Committer, change topology.Change, planned witness.Result) (*Status, error) {
	c.LearnConfiguration(planned.Previous)
	if change.Kind == topology.KindRevoke {
		if err := c.guardRevocation(ctx, change, planned.Previous); err != nil {
			return nil, err
		}
	}
	isSufficient := func(status *Status) bool { return isDecided(status, change, planned.Previous, planned.Current) }
	status, err := c.collectStatus(ctx, isSufficient)
	deadline := time.Now().Add(epochPropagationTimeout) // A slow first round must leave time for a second.
	mayPassSoon := func() bool {
		return len(findHistoryLoss(status, planned.Previous, change)) > 0 || findRaiseObstacle(status, planned.Previous, planned.Current) != ""
	}
	for err == nil && mayPassSoon() && time.Now().Before(deadline) && wait.Sleep(ctx, pollInterval) == nil {
		status, err = c.collectStatus(ctx, isSufficient)
	}
	// A member that misses ReplyTimeout may only be busy, which is no reason to refuse.
	if err == nil && lacksReplies(status, change) && isRefused(status, change, planned.Previous, planned.Current) {
		retryCtx, cancel := context.WithTimeout(ctx, slowReplyTimeout+c.ReplyTimeout)
		defer cancel()
		retried, _ := c.collectStatusWithin(retryCtx, slowReplyTimeout, isSufficient) // Without it, the refusal stands.
		status = cmp.Or(retried, status)
	}
	if err != nil {
		return nil, ErrStatusTimeout // With a configuration, only the end of ctx fails it.
	}
	if obstacle := findObstacle(status, change, planned.Previous, planned.Current); obstacle != "" {
		return nil, topology.Refuse("%s", obstacle)
	}
	return status, c.checkPlacementSpace(ctx, committer, status, change, planned.Current)
}
