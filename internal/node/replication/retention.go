package replication

import (
	"reflect"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxCopyStaleness is the staleness above which a node measures no window from the end of the log.
const maxCopyStaleness = 500 * time.Millisecond

// retentionState is a node's part in retention: it reports what it has, and releases what the primary allows.
type retentionState struct {
	// limits and ledger are the latest from a primary, this node or another. ledger may be nil.
	limits wire.Limits
	ledger *wire.Ledger
	// ages describes the local log, and primaryAges the log that has yet to arrive.
	ages, primaryAges ageIndex
	// windowFirst is the first offset of its windows, as of the last release of log.
	windowFirst ids.Offset
	// retentionStoredAt is when Identity.Retention was last replaced.
	retentionStoredAt time.Time
}

// maintainHistory releases log, backfills, and reports the result.
func (n *Node) maintainHistory(now time.Time) {
	if n.member != nil && !n.follower.isDiscarding {
		n.updateAges(now)
		if n.primary != nil {
			n.primary.updatePlan(now)
		}
		start := n.listWindows(now).GetStart()
		if n.windowFirst = start.Offset; n.limits.Epoch == n.getEpoch() { // A newer epoch may have a further claim.
			n.log.Release(min(n.limits.KeepFrom, n.saved.Position, start.Position))
		}
		n.updateStoredRetention(now)
	}
	n.reviewBackfill(now)
	n.follower.reportHolding()
}

// findWindowPosition returns a lower bound for the start of window in a log that ends at end.
func (n *Node) findWindowPosition(now time.Time, end ids.Position, window topology.HistoryWindow) ids.Position {
	switch {
	case window.Bytes > 0:
		return end - min(end, ids.Position(window.Bytes))
	case window.Age > 0:
		return n.ages.findLimit(now.Add(-window.Age))
	default:
		return 0
	}
}

// locateWindow returns the start of a window that begins at position, or else at trimOffset.
func (n *Node) locateWindow(position ids.Position, trimOffset ids.Offset) ids.Point {
	if n.GetConfiguration().LogKind == topology.LogKindUnknown {
		return ids.Point{} // It may be WAL, to which no window applies.
	}
	return ids.Point{Position: max(position, n.log.FindReleaseLimit(trimOffset)), Offset: max(n.findOffsetBefore(position), trimOffset)}
}

func (n *Node) newLocator(now time.Time, end ids.Position) retention.Locator {
	return func(window topology.HistoryWindow, trimOffset ids.Offset) ids.Point {
		return n.locateWindow(n.findWindowPosition(now, end, window), trimOffset)
	}
}

// listWindows returns the log that this node keeps for its windows: what they cover by its own
// measure or by the primary's. So a node never releases log that the primary counts on.
func (n *Node) listWindows(now time.Time) retention.Claim {
	return n.combineWindows(now, func(own, primary ids.Position) ids.Position { return min(own, primary) })
}

// listCoveredWindows returns the log that the primary expects this node to have.
func (n *Node) listCoveredWindows(now time.Time) retention.Claim {
	return n.combineWindows(now, func(_, primary ids.Position) ids.Position { return primary })
}

func (n *Node) combineWindows(now time.Time, combine func(own, primary ids.Position) ids.Position) retention.Claim {
	limits := []ids.Position{n.limits.PolicyFrom, n.limits.OwnFrom}
	return retention.ListWindows(n.GetConfiguration(), n.member, func(window topology.HistoryWindow, trimOffset ids.Offset) ids.Point {
		position := n.findWindowPosition(now, n.saved.Position, window)
		if n.limits.Epoch >= max(1, n.member.WindowsEpoch) {
			position = combine(position, limits[0])
		}
		limits = limits[1:]
		return n.locateWindow(position, trimOffset)
	})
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

// describeHolding returns what this node tells the primary about its history.
func (n *Node) describeHolding() *wire.Holding {
	b, state := &n.backfill, n.log.GetState()
	limit := min(n.saved.Position, state.Stored.Position)
	holding := &wire.Holding{Epoch: n.getEpoch(), Ranges: ids.NewRangeSet(n.log.ListIntactRanges(limit)...), Tail: n.log.FindSegmentStart(limit), IsImporting: b.isImporting()}
	if len(b.missing) > 0 && !b.isStuck {
		holding.Backfill = b.missing[len(b.missing)-1]
	}
	if holding.Pending = ids.NewRangeSet(append(n.log.ListSuspected(), b.adopting)...); b.mayAdopt {
		holding.Pending = holding.Pending.Union(b.missing)
	}
	return holding
}

// getIntactRanges returns the log that this node has, up to end.
func (n *Node) getIntactRanges(end ids.Point) ids.RangeSet {
	holding := n.describeHolding()
	return holding.Ranges.Union(ids.NewRangeSet(ids.Range{First: holding.Tail, End: end}))
}

func (f *follower) reportHolding() {
	if f.link == nil {
		return
	}
	if holding := f.node.describeHolding(); !reflect.DeepEqual(holding, f.sentHolding) {
		f.sentHolding = holding
		f.link.send(holding)
	}
}

// describeCopy returns this member's evidence for a change. A window in bytes is measured from
// the primary's end, however far behind this node is.
func (n *Node) describeCopy(now time.Time) topology.Copy {
	configuration, state := n.GetConfiguration(), n.log.GetState()
	end := max(n.saved.Position, n.follower.primarySaved.Position)
	windows := retention.ListWindows(configuration, n.member, n.newLocator(now, end))
	described := topology.Copy{
		Member: n.member.ID, Epoch: configuration.Epoch, Ranges: n.getIntactRanges(state.End), Saved: n.saved,
		IsCurrent: n.isInCommitSet(), PolicyStart: windows[0], OwnStart: windows[len(windows)-1],
	}
	if described.Held = described.Ranges; n.limits.Epoch == configuration.Epoch {
		described.Held = described.Ranges.SelectFrom(ids.Point{Position: n.limits.KeepFrom})
	}
	end = max(end, state.End.Position) // Its last batches may be saved before it hears of that.
	described.LatestPolicyStart = n.newLocator(now, end)(configuration.Policy.History, configuration.TrimOffset)
	oldest := min(described.Ranges.GetFirst().Position, state.First.Position)
	described.Span = topology.HistoryWindow{Bytes: measureDistance(oldest, end), Age: n.ages.measureAge(now, oldest)}
	if n.GetReadView(now).Lag.Staleness > maxCopyStaleness || !n.caughtUp {
		described.Span.Bytes = int64(topology.UnboundedOffset)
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
	return max(first, configuration.GetTrimOffset(n.member), min(configuration.TrimOffset, n.windowFirst))
}
