package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/consumers"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// This file decides where a consumer can start, and from where it can have a hold.

// findConsumerStart returns the first offset of a new consumer. replaced is the one that a reset replaces, or nil.
func (p *primary) findConsumerStart(now time.Time, settings *wire.ConsumerSettings, replaced *record.Consumer) (start ids.Offset, isHoldDropped bool, refusal *wire.Error) {
	node, hold := p.node, ids.UnboundedOffset
	if replaced != nil {
		hold = consumers.GetHold(replaced, node.GetConfiguration())
	}
	switch {
	case settings.AtEnd:
		start = node.saved.Offset
	case settings.From != nil:
		start = *settings.From
	case settings.After != wire.Cursor{}:
		start, refusal = settings.After.Offset+1, p.checkSavedCursor(settings.After)
	case replaced != nil && settings.Owner != "": // A change of the owner alone.
		return replaced.NextOffset, replaced.NextOffset < min(hold, p.findFirstHoldable(now)), nil
	case node.getUntrimmedOffset() >= node.log.GetState().First.Offset:
		start = min(hold, p.findPolicyFirst(now))
	default:
		start = min(hold, node.getUntrimmedOffset())
	}
	switch {
	case refusal != nil:
	case start > node.saved.Offset:
		refusal = wire.NewError(wire.CodeOutOfRange, "offset %d is beyond the saved offset, which is %d", start, node.saved.Offset)
	case start < p.findFirstHoldable(now):
		isHoldDropped, refusal = true, p.checkUnheldStart(now, start)
	}
	return start, isHoldDropped, refusal
}

// checkUnheldStart accepts a start before findFirstHoldable if the archive serves it. The consumer then has no hold until it reaches the nodes' log.
func (p *primary) checkUnheldStart(now time.Time, start ids.Offset) *wire.Error {
	node, first := p.node, p.findFirstHoldable(now)
	switch isInWindow := start >= p.findPolicyFirst(now); {
	case isInWindow && p.canRestoreHolds():
		p.isRestoringHolds, p.hasMaintenanceChange = true, true
		return wire.NewError(wire.CodeUnavailable, "a hold at offset %d waits for a majority of the witnesses, because the holds before offset %d were dropped", start, first)
	case isInWindow:
		return wire.NewError(wire.CodeReleased, "the holds before offset %d were dropped, and no consumer can start at offset %d until `epochlog upgrade finalize`", first, start)
	case start >= node.getUntrimmedOffset() && start < node.log.GetState().First.Offset:
		return wire.NewError(wire.CodeUnavailable, "%s has yet to copy offset %d", node.self.Name, start)
	}
	if archive := p.planner.GetPlan().Find(topology.ArchiveHolder); archive != nil && start >= node.GetConfiguration().ForcedTrimOffset {
		if _, isArchived := archive.Has.FindOffset(start); isArchived {
			return nil
		} else if archive.Contact == retention.Unknown {
			return wire.NewError(wire.CodeUnavailable, "the nodes do not keep offset %d any more, and none has listed the archive yet", start)
		}
	}
	return wire.NewError(wire.CodeReleased, "the nodes do not keep offset %d any more; a consumer can start at offset %d or later", start, first)
}

// findPolicyFirst returns the first offset of the policy's window. No limit that this primary has sent lets a node release that.
func (p *primary) findPolicyFirst(now time.Time) ids.Offset {
	node := p.node
	start := node.log.FindSegmentStart(node.keeper.FindPolicyStart(new(node.describeReplica(now))))
	return min(node.saved.Offset, max(node.getUntrimmedOffset(), start.Offset))
}

// findFirstHoldable returns the lowest offset at which a hold can start.
func (p *primary) findFirstHoldable(now time.Time) ids.Offset {
	floor := min(p.node.saved.Offset, p.node.GetConfiguration().GetConsumerFloor())
	return min(max(p.findPolicyFirst(now), floor), p.findConsumerHold())
}

func (p *primary) canRestoreHolds() bool {
	return version.GateRestoredHolds.IsOpen(p.node.cluster.GetActiveVersion())
}

// findHoldRestoration lowers the consumers' floor to a window that has grown past it. Unless a request
// waits, that follows the backfill, so that it takes one epoch and not one for each segment.
func (p *primary) findHoldRestoration(now time.Time) (change topology.Change, isFound bool) {
	floor := p.node.GetConfiguration().ConsumerFloor
	if floor > 0 && (p.isRestoringHolds || p.node.backfill.IsComplete) && p.hasSavedConsumers() && p.canRestoreHolds() {
		change = topology.Change{Kind: topology.KindRestoreConsumerHolds, Offset: p.findPolicyFirst(now), Reason: "the history window covers that log"}
		isFound = change.Offset < floor
	}
	p.isRestoringHolds = p.isRestoringHolds && isFound
	return change, isFound
}

// restoreCommittedHolds is for the consumers whose own state says that they have no hold, which no floor changes.
func (p *primary) restoreCommittedHolds(now time.Time) {
	isDropped := func(consumer record.Consumer) bool { return consumer.IsHoldDropped }
	if p.refusal != nil || !p.hasSavedConsumers() || !slices.ContainsFunc(p.sequencer.producers.Consumers.List(), isDropped) {
		return
	}
	first := p.findFirstHoldable(now)
	for _, consumer := range p.sequencer.producers.Consumers.List() {
		if consumer.IsHoldDropped && consumer.NextOffset >= first && !p.sequencer.isBatchFull(p.node.getPolicy().SegmentBytes) {
			p.node.Wake(now)
			consumer.IsHoldDropped = false
			p.sequencer.addConsumer(consumer)
		}
	}
}
