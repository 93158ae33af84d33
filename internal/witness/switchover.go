package witness

import (
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// pendingSwitchover is the proposal of a primary that cannot tell whether its successor runs. The leader asks that for it.
type pendingSwitchover struct {
	change topology.Change
	// proposedAt is when the primary last repeated it.
	proposedAt time.Time
	round      *round
}

// holdSwitchover reports whether change waits for the leader's own evidence. The primary repeats it meanwhile.
func (c *Core) holdSwitchover(change topology.Change) bool {
	isReported := change.Kind == topology.KindSwitchover && change.NeedsReport
	if !isReported && (change.Kind != topology.KindOfferSwitchover || change.Value != topology.FaultLink) {
		return false
	}
	current := c.replica.findConfiguration(change.Log)
	if !c.isLeader() || current == nil || current.Epoch != change.IfEpoch {
		return true
	}
	if !isReported {
		return !c.confirmLinkFault(current, change.Name)
	}
	pending := c.leadership.switchovers[change.Log]
	if pending == nil {
		pending = &pendingSwitchover{}
		c.leadership.switchovers[change.Log] = pending
	}
	pending.change, pending.proposedAt = change, c.now
	return true
}

func (c *Core) tickSwitchovers() {
	switchovers := c.leadership.switchovers
	for _, log := range slices.Sorted(maps.Keys(switchovers)) {
		pending, current := switchovers[log], c.replica.findConfiguration(log)
		if current == nil || current.Epoch != pending.change.IfEpoch || current.FindMember(pending.change.Successor.Member) == nil ||
			c.hasElapsed(pending.proposedAt, roundLifetime) {
			delete(switchovers, log)
			continue
		}
		pending.round = c.renewRound(log, pending.round)
		c.tickRound(pending.round)
		c.decideSwitchover(current, pending)
	}
}

// decideSwitchover commits the switchover or its cancellation. A silent successor is left to the primary's timeout.
func (c *Core) decideSwitchover(current *topology.Configuration, pending *pendingSwitchover) {
	change, name := pending.change, current.FindMember(pending.change.Successor.Member).Name
	change.Evidence = c.collectEvidence(pending.round)
	_, hasReported := pending.round.reports[name]
	if !hasReported && !pending.round.refused[name] {
		return
	}
	if err := current.CheckSuccessorReport(change); err != nil {
		change.Kind, change.Reason, change.Evidence = topology.KindCancelSwitchover, err.Error(), nil
	}
	c.proposeChanges(change)
}
