package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// blockerSettleTime is how long a new leader must give one reason for appointing nobody. Its first may only be that reports are late.
const blockerSettleTime = 1500 * time.Millisecond

// TrustDisksRequest is the body of a POST to PathTrustDisks.
type TrustDisksRequest struct {
	// Restore is set if every witness's disk is empty.
	Restore *RestoreSource `json:"restore,omitempty"`
}

// TrustDisksResult is the response of PathTrustDisks.
type TrustDisksResult struct {
	// WasWaiting is false if the witness did not need the override.
	WasWaiting bool `json:"was_waiting"`
}

// PlanWitnessOverride describes what OverrideWitnesses would do, or returns nil
// if no restarted witness waits for another. This override spends no epoch.
func PlanWitnessOverride(status *Status, allowsDataLoss bool) (outcome *Outcome, err error) {
	switch {
	case status.LogID != ids.DefaultLog && slices.ContainsFunc(status.Witnesses, needsTrustDisks) && !status.WitnessMajority:
		return nil, errors.New("the witnesses need an override themselves, which concerns all logs; " +
			"run 'epochlog failover --log default --trust-disks' first, and then 'epochlog status'")
	case status.LogID != ids.DefaultLog:
	case AreWitnessDisksEmpty(status):
		outcome, err = planRestore(status, allowsDataLoss)
	default:
		outcome = planWaiver(status)
	}
	if outcome != nil {
		plan := planner{Outcome: outcome, status: status}
		plan.warnOfProtocolMismatch()
		plan.describeLaterAppointment(allowsDataLoss)
		outcome.addLogFlags(status.hintLogName)
	}
	return outcome, err
}

func needsTrustDisks(witness WitnessStatus) bool { return witness.NeedsTrustDisks }

// DescribeOtherLogs adds to plan, a result of PlanWitnessOverride, what becomes of the logs other than `default`.
func (c *Client) DescribeOtherLogs(ctx context.Context, plan *Outcome) {
	list, err := c.ListLogs(ctx, "*")
	if err != nil {
		plan.Notes = append(plan.Notes, "the other logs continue from the data nodes' records too, and cannot be listed now: "+err.Error())
		return
	}
	var names, waiting []string
	for _, log := range list.Logs {
		if log.ID == ids.DefaultLog {
			continue
		}
		names = append(names, log.Name)
		if log.Reports[log.Primary] == nil {
			waiting = append(waiting, log.Name)
		}
	}
	if len(names) > 0 {
		plan.Notes = append(plan.Notes, "these logs continue from the newest record on a reachable process: "+formatNames(names))
	}
	if len(waiting) > 0 {
		plan.Notes = append(plan.Notes, "these may then wait for their primary's node, or for a further override: "+formatNames(waiting))
	}
}

// describeLaterAppointment describes the override's second step, which witnesses without a majority cannot plan.
func (p planner) describeLaterAppointment(allowsDataLoss bool) {
	var logs []string
	for _, member := range p.status.Members {
		if member.node != nil && (allowsDataLoss || p.status.Configuration.IsInCommitSet(member.ID)) {
			logs = append(logs, fmt.Sprintf("%s ends at offset %d in term %d", member.Name, member.node.Report.End.Offset, member.node.Report.LastTerm))
		}
	}
	p.addRisk("if the witnesses then reach no primary and can appoint none, this command also forces the appointment of the best log, "+
		"and any record saved after its end is lost; candidates: %s", formatNames(logs))
	p.addNote("if a commit set member stays silent, conditional appends that name an offset instead of a cursor are refused " +
		"from the next change on, until 'epochlog trust-offsets'")
	var saved ids.Offset
	for _, witness := range listReachableWitnesses(p.status) {
		saved = max(saved, witness.report.RecordedSavedOffset)
	}
	if saved > 0 {
		p.addNote("offset %d is known to have been saved", saved)
	}
	if warning := cmp.Or(describeLivePrimary(p.status), describeSilentPrimary(p.status)); warning != "" {
		p.addRisk("if it comes to that appointment: %s", warning)
	}
}

func planWaiver(status *Status) *Outcome {
	var waiting, missing, epochs []string
	for _, witness := range status.Witnesses {
		if witness.NeedsTrustDisks {
			waiting = append(waiting, witness.Name)
		}
		if witness.Reachable {
			epochs = append(epochs, fmt.Sprintf("%s has epoch %d", witness.Name, *witness.Epoch))
		} else {
			missing = append(missing, witness.Name)
		}
	}
	if len(waiting) == 0 || status.WitnessMajority {
		return nil
	}
	return &Outcome{
		PreviousEpoch: status.Epoch, Epoch: status.Epoch,
		Summary: fmt.Sprintf("let %s vote without comparing disks with the processes that do not answer", formatNames(waiting)),
		Notes: []string{
			strings.Join(epochs, ", "),
			fmt.Sprintf("the newest epoch on any reachable process is %d; unreachable witnesses: %s", status.Epoch, formatNames(missing)),
		},
		Risks: []string{"if one of these disks is empty or was restored from an older image, the newest epochs may be lost"},
	}
}

// OverrideWitnesses waives the restart rule on each witness that waits in status, or starts to
// wait before the group has a majority. It returns once the group has one, and has either
// found a primary or said why it cannot appoint one.
func (c *Client) OverrideWitnesses(ctx context.Context, status *Status) (*Status, error) {
	var request TrustDisksRequest
	if AreWitnessDisksEmpty(status) {
		request.Restore = findRestoreSource(status)
	}
	if err := c.sendTrustDisks(ctx, status, request); err != nil {
		return nil, err
	}
	var blocker string
	var blockedSince time.Time
	isSettled := func(status *Status) bool {
		leader := findWitnessLeader(status)
		if !status.WitnessMajority || leader == nil || leader.report.IsRecovering {
			return false
		}
		if current := leader.Detail + leader.report.Command; current != blocker {
			blocker, blockedSince = current, status.Time
		}
		return status.primary != nil || leader.report.Halted || blocker != "" && status.Time.Sub(blockedSince) >= blockerSettleTime
	}
	settled, err := c.pollStatus(ctx, isSettled, func(status *Status) {
		if !status.WitnessMajority && request.Restore == nil {
			_ = c.sendTrustDisks(ctx, status, request) // The next poll repeats it.
		}
	})
	if err != nil {
		if settled != nil && !settled.WitnessMajority {
			err = fmt.Errorf("%s: %w", describeMissingMajority(settled), ctx.Err())
		}
		return nil, fmt.Errorf("the override was delivered, but %w", err)
	}
	if complete, err := c.GetStatus(ctx); err == nil && isSettled(complete) {
		return complete, nil
	}
	return settled, nil
}

func (c *Client) sendTrustDisks(ctx context.Context, status *Status, request TrustDisksRequest) error {
	for _, witness := range listReachableWitnesses(status) {
		if !witness.NeedsTrustDisks && request.Restore == nil {
			continue
		}
		if err := c.callEndpoint(ctx, requestTimeout, witness.Address, PathTrustDisks, request, &TrustDisksResult{}); err != nil {
			return fmt.Errorf("witness %s: %w", witness.Name, err)
		}
	}
	return nil
}

// NeedsOverride reports whether the witness leader asks for an override that kind covers.
func NeedsOverride(status *Status, kind topology.Kind) bool {
	leader := findWitnessLeader(status)
	return leader != nil && (strings.HasSuffix(leader.report.Command, "--trust-disks") ||
		kind == topology.KindAllowDataLoss && strings.HasSuffix(leader.report.Command, "--allow-data-loss"))
}

func findWitnessLeader(status *Status) *WitnessStatus {
	if index := slices.IndexFunc(status.Witnesses, func(witness WitnessStatus) bool { return witness.Leader }); index >= 0 {
		return &status.Witnesses[index]
	}
	return nil
}

// SubmitAcrossTrims is Submit, except that the trims and writer fences which follow change.IfEpoch do not make it fail.
func (c *Client) SubmitAcrossTrims(ctx context.Context, change topology.Change) (*Outcome, error) {
	for {
		outcome, err := c.Submit(ctx, change)
		if !errors.Is(err, ErrRefused) {
			return outcome, err
		}
		history, _ := c.GetHistory(ctx) // Without it, the refusal stands.
		refusedEpoch := change.IfEpoch
		for _, entry := range history {
			if entry.Change.IfEpoch == change.IfEpoch && entry.Change.Kind.IsRoutine() {
				change.IfEpoch = entry.Epoch
			}
		}
		if change.IfEpoch == refusedEpoch {
			return nil, err
		}
	}
}
