package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxCopyStaleness is the staleness above which a node measures no window from the end of the log.
const maxCopyStaleness = 500 * time.Millisecond

// retentionState decides which log a node keeps.
type retentionState struct {
	// minRetainedPosition is the position from which some member still needs the log.
	minRetainedPosition ids.Position
	// sharedFirst is where the cluster's log started when this node's did. It is nil once the
	// node has the part of that which every member should keep.
	sharedFirst *ids.Point
	// holds is what a primary, this node or another, last published.
	holds []wire.Hold
	// ages describes the local log, and primaryAges the log that has yet to arrive.
	ages, primaryAges ageIndex
	// logCopy is the result of describeCopy after the last release of log.
	logCopy topology.Copy
	// retentionStoredAt is when Identity.Retention was last replaced.
	retentionStoredAt time.Time
}

// releaseLog releases the log that no member needs and that is outside the
// history windows. Every node keeps the log from the lowest hold, so any new
// primary can supply every member.
func (n *Node) releaseLog(now time.Time) {
	n.updateAges(now)
	if n.primary != nil {
		n.primary.publishHolds()
	}
	n.log.Release(min(n.minRetainedPosition, n.saved.Position, n.findWindowStart(now, n.saved.Position).Position))
	n.logCopy = n.describeCopy(now)
	n.updateStoredRetention(now)
}

// findWindowStart returns where this node's history begins in a log that ends at
// end: the position up to which it may release, and the first offset that it must
// keep. Both are lower bounds, and may precede the local log.
func (n *Node) findWindowStart(now time.Time, end ids.Position) ids.Point {
	configuration := n.GetConfiguration()
	if configuration.LogKind == topology.LogKindUnknown {
		return ids.Point{} // It may be WAL, to which no window applies.
	}
	start := n.findStartOfWindow(now, end, configuration.Policy.History, configuration.TrimOffset)
	if own := n.member.History; own != nil {
		ownStart := n.findStartOfWindow(now, end, *own, configuration.GetTrimOffset(n.member))
		start = ids.Point{Position: min(start.Position, ownStart.Position), Offset: min(start.Offset, ownStart.Offset)}
	}
	return start
}

func (n *Node) findStartOfWindow(now time.Time, end ids.Position, window topology.HistoryWindow, trimOffset ids.Offset) ids.Point {
	var position ids.Position
	if window.Bytes > 0 {
		position = end - min(end, ids.Position(window.Bytes))
	} else if window.Age > 0 {
		position = n.ages.findLimit(now.Add(-window.Age))
	}
	return ids.Point{Position: max(position, n.log.FindReleaseLimit(trimOffset)), Offset: max(n.findOffsetBefore(position), trimOffset)}
}

// findOffsetBefore returns an offset below which every record precedes position.
func (n *Node) findOffsetBefore(position ids.Position) ids.Offset {
	switch start := n.log.FindSegmentStart(position); {
	case position < start.Position:
		return 0
	case position < n.saved.Position:
		return start.Offset
	default:
		return n.saved.Offset
	}
}

// describeCopy returns the saved log that this member keeps for its windows. A
// window in bytes is measured from the primary's end, however far behind this node is.
func (n *Node) describeCopy(now time.Time) topology.Copy {
	configuration, state := n.GetConfiguration(), n.log.GetState()
	first, end, oldest := state.First, max(n.saved.Position, n.follower.primarySaved.Position), state.First.Position
	start := n.findWindowStart(now, end).Offset
	var detached, storedDetached []topology.OffsetRange
	for _, stored := range slices.Backward(n.log.ListDetached()) {
		oldest = stored.First.Position
		storedDetached = slices.Insert(storedDetached, 0, topology.OffsetRange{First: stored.First.Offset, End: stored.End.Offset})
		if covered := (topology.OffsetRange{First: max(stored.First.Offset, start), End: stored.End.Offset}); !covered.IsEmpty() {
			detached = slices.Insert(detached, 0, covered)
		}
	}
	latestEnd := max(end, state.End.Position) // Its last batches may be saved before it hears of that.
	described := topology.Copy{
		Detached:       detached,
		IsBackfilling:  n.sharedFirst != nil || state.End.Position == 0,
		Member:         n.member.ID,
		Epoch:          configuration.Epoch,
		OffsetRange:    topology.OffsetRange{First: max(first.Offset, start), End: n.saved.Offset},
		StoredFirst:    first.Offset,
		StoredDetached: storedDetached,
		StoredEnd:      state.End.Offset,
		IsComplete:     start >= first.Offset && state.End.Position > 0,
		IsCurrent:      slices.Contains(configuration.CommitSet, n.getProcess()),
		PolicyFirst:    max(first.Offset, n.findStartOfWindow(now, latestEnd, configuration.Policy.History, configuration.TrimOffset).Offset),
		Span:           topology.HistoryWindow{Bytes: measureDistance(oldest, latestEnd), Age: n.ages.measureAge(now, oldest)},
	}
	if n.GetReadView(now).Lag.Staleness > maxCopyStaleness || !n.caughtUp {
		described.PolicyFirst, described.Span.Bytes = topology.UnboundedOffset, int64(topology.UnboundedOffset)
	}
	return described
}

// getFirstOffset hides trimmed records at once, although their segments are released later.
func (n *Node) getFirstOffset() ids.Offset {
	first := n.log.GetState().First.Offset
	if n.member == nil {
		return first
	}
	configuration := n.GetConfiguration()
	return max(first, configuration.GetTrimOffset(n.member), min(configuration.TrimOffset, n.logCopy.First))
}
