package admin

import (
	"context"
	"errors"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/witness"
)

// Committer commits changes. A witness.Server is one.
type Committer interface {
	Submit(context.Context, witness.Request) (witness.Result, error)
}

// ExecuteChange is the server's side of Submit and PlanChange: it plans request,
// applies the guards to the status that c collects, and commits it. Its errors
// are those of committer.
//
// The commit is conditional on the epoch that the guards saw. Otherwise two
// operators could each remove a standby that the other's guard counted on.
func (c *Client) ExecuteChange(ctx context.Context, committer Committer, request ChangeRequest) (*Outcome, error) {
	for {
		change := request.Change
		result, err := committer.Submit(ctx, witness.Request{Change: change, DryRun: true})
		if err != nil {
			return nil, err
		}
		var status *Status
		if !result.AlreadyDone {
			if status, err = c.guardChange(ctx, change, result); err != nil {
				return nil, err
			}
		}
		if !result.AlreadyDone && !request.DryRun {
			change.IfEpoch = result.Previous.Epoch
			result, err = committer.Submit(ctx, witness.Request{Change: change})
			if refusal, found := errors.AsType[*topology.RefusalError](err); found && refusal.EpochMismatch {
				continue // The next dry run refuses it if the caller set IfEpoch.
			} else if err != nil {
				return nil, err
			}
		}
		outcome := buildOutcome(status, change, result)
		outcome.DryRun = request.DryRun
		return outcome, nil
	}
}

func (c *Client) guardChange(ctx context.Context, change topology.Change, planned witness.Result) (*Status, error) {
	c.LearnConfiguration(planned.Previous)
	status, err := c.collectStatus(ctx, func(status *Status) bool { return isDecided(status, change, planned.Previous, planned.Current) })
	if err != nil {
		return nil, witness.ErrUnavailable // With a configuration, only the end of ctx fails it.
	}
	if obstacle := findObstacle(status, change, planned.Previous, planned.Current); obstacle != "" {
		return nil, topology.Refuse("%s", obstacle)
	}
	return status, nil
}
