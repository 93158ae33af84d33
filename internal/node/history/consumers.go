package history

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// findHeldOffset returns wire.Directory.HeldOffset. It is exact only below a trim, so that few commits change a directory.
func (p *Planner) findHeldOffset(c *Cluster) *ids.Offset {
	hold := c.ConsumerHold
	switch {
	case hold == nil || hold.IsUnknown:
		return nil
	case hold.Offset == ids.UnboundedOffset:
		return new(hold.Offset)
	}
	segment := p.keeper.log.FindSegmentStart(p.keeper.log.FindReleaseLimit(hold.Offset))
	return new(min(hold.Offset, max(segment.Offset, c.Configuration.TrimOffset)))
}

// findConsumerDrop ends the holds of the slowest consumers at max_hold_bytes, or before they fill a disk.
// It takes an epoch, not an entry, because a log whose disk is full can save nothing.
func (p *Planner) findConsumerDrop(c *Cluster) (change topology.Change, isFound bool) {
	if c.ConsumerHold == nil || len(p.plan.ConsumerHeld) == 0 || c.ConsumerHold.IsUnknown && c.Now.Before(p.reportDeadline) {
		return change, false
	}
	change.Kind = topology.KindDropConsumerHolds
	// A hold inside the policy's window costs nothing, and a new consumer may start anywhere in that.
	log, policyStart := p.keeper.log, p.plan.Find(c.Member.ID).Windows[0].Position
	mayDropBefore := func(end ids.Point) bool {
		return end.Position <= policyStart && end.Offset > c.ConsumerHold.Offset && end.Offset > c.Configuration.ConsumerFloor
	}
	if limit := ids.Position(c.Configuration.Policy.MaxHoldBytes); limit > 0 && !c.ConsumerHold.IsUnknown {
		if end := log.FindSegmentStart(min(policyStart, c.Saved.Position-min(c.Saved.Position, limit))); mayDropBefore(end) &&
			measureDistance(end.Position, c.Saved.Position) >= int64(limit) {
			change.Offset, change.Reason = end.Offset, "their holds passed max_hold_bytes"
			return change, true
		}
	}
	for index := range p.plan.Assignments {
		node := &p.plan.Assignments[index]
		pin := p.plan.ConsumerHeld.Intersect(node.Has).GetFirst().Position
		if _, isFreeing := p.freeingUntil[node.Member]; isFreeing || pin == ids.UnboundedPoint.Position || !p.isFilling(c, node.Member) {
			continue
		}
		end := log.GetState().First
		if segment, isFinished := log.FindSegment(pin); isFinished {
			end = segment.End
		}
		if pin < end.Position && end.Position <= min(node.KeepFromForHolders, node.Windows.GetStart().Position) && mayDropBefore(end) {
			change.Offset, change.Reason = end.Offset, "their holds would fill the disk of "+c.Configuration.FindMember(node.Member).Name
			return change, true
		}
	}
	return change, false
}

// observeConsumerFloor gives the space of dropped holds the time to return, before any further hold is dropped.
func (p *Planner) observeConsumerFloor(c *Cluster) {
	if p.configuration != nil && c.Configuration.ConsumerFloor > p.configuration.ConsumerFloor {
		for _, member := range c.Configuration.Members {
			p.freeingUntil[member.ID] = c.Now.Add(deletionDelay)
		}
	}
}

// MeasureConsumerHold returns the saved log from the segment of offset on, or 0 if the policy's window keeps that segment.
// policyStart is the result of Keeper.FindPolicyStart. The size of log that the primary has yet to copy is an estimate.
func (p *Planner) MeasureConsumerHold(r *Replica, policyStart ids.Position, offset ids.Offset) int64 {
	k := p.keeper
	if first := k.log.GetState().First; offset < first.Offset {
		if stored, isFound := p.plan.Available.Subtract(ids.NewSuffix(first)).FindOffset(offset); isFound {
			start := stored.EstimatePosition(offset)
			if offset >= r.Configuration.TrimOffset && start >= k.locatePolicyWindow(r) {
				return 0
			}
			return measureDistance(start, r.Saved.Position)
		}
	}
	if offset >= k.log.FindSegmentStart(policyStart).Offset {
		return 0
	}
	return measureDistance(max(k.log.FindReleaseLimit(offset), k.log.GetState().First.Position), r.Saved.Position)
}

// applyConsumerHold makes the held records readable by offset, although a trim or the windows have passed them.
func (k *Keeper) applyConsumerHold(r *Replica, c *Catalog, first ids.Offset) {
	c.heldFrom = ids.UnboundedOffset
	if r.Member == nil {
		return
	}
	floor, isKnown := r.Configuration.GetConsumerFloor(), k.directory != nil && k.directory.HeldOffset != nil
	if isKnown {
		c.heldFrom = max(*k.directory.HeldOffset, floor)
		c.trimOffset, c.storedFirst = min(c.trimOffset, c.heldFrom), max(first, min(c.storedFirst, c.heldFrom))
	}
	if r.Configuration.HasConsumers && (!isKnown || k.directory.Epoch < r.Configuration.Epoch) {
		c.heldFrom = floor // A consumer may have been created since.
	}
}
