package replication

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// holderTimeout is for how long a member that has lost its link is expected back. Until then
// nobody concludes that history which only it may have is gone.
const holderTimeout = 10 * time.Second

// holdingState is the primary's record of one standby's history.
type holdingState struct {
	holding wire.Holding
	// sentHoldings is what its current link was last sent.
	sentHoldings *wire.Holdings
	// start is where its log starts if it attached with an empty one, and otherwise zero.
	start ids.Point
	// isRestartDue is true if it is joining with a log that is far behind.
	isRestartDue bool
	// feeder is the peer from which it catches up, or nil.
	feeder *standby
}

// describeHolding returns what this node tells the others about its history.
func (n *Node) describeHolding() wire.Holding {
	b := &n.backfill
	holding := wire.Holding{
		Member: n.member.ID, First: n.log.GetState().First, LacksSharedHistory: n.sharedFirst != nil,
		NeedsHoldings: b.needsHoldings, IsImporting: b.isImporting(),
		IsProvisional: !n.caughtUp && n.follower.catchUpTarget == 0 && n.saved.Position < n.log.GetState().LastCheckpoint.Position,
	}
	_, _, holding.HasDamage = n.log.GetDamage()
	if !n.predatesOverride() {
		holding.Ranges = n.log.ListIntactRanges(n.saved.Position)
	}
	if len(b.missing) > 0 && !b.isStuck {
		holding.Backfill = b.missing[len(b.missing)-1].Range
	}
	return holding
}

// hasDetachedDamage reports whether a read has found damage in a detached range, which no peer repairs.
func (n *Node) hasDetachedDamage() bool {
	return !slices.Equal(n.log.ListIntactRanges(0), n.log.ListDetached())
}

// maintainHistory releases log, backfills, and tells the others of the result.
func (n *Node) maintainHistory(now time.Time) {
	if n.member == nil || n.follower.isDiscarding {
		n.stopBackfill()
		return
	}
	n.releaseLog(now)
	if n.primary != nil {
		n.primary.publishHoldings(now)
	}
	n.reviewBackfill(now)
	n.follower.reportHolding()
}

func (f *follower) reportHolding() {
	if f.link == nil {
		return
	}
	if holding := f.node.describeHolding(); !reflect.DeepEqual(holding, f.sentHolding) {
		f.sentHolding = holding
		f.link.send(&wire.Holdings{Holdings: []wire.Holding{holding}})
	}
}

// publishHoldings tells each member that needs it, this node included, who has earlier log.
func (p *primary) publishHoldings(now time.Time) {
	node := p.node
	if !node.backfill.needsHoldings && !slices.ContainsFunc(p.standbys, func(s *standby) bool { return s.attached && s.holding.NeedsHoldings }) {
		return
	}
	all := wire.Holdings{Holdings: []wire.Holding{node.describeHolding()}, IsSettled: true, IsExhaustive: true}
	for _, s := range p.standbys {
		if s.attached {
			all.Holdings = append(all.Holdings, s.holding)
			continue
		}
		all.IsExhaustive = false
		all.IsSettled = all.IsSettled && now.Sub(findLatest(s.ackedAt, p.startedAt)) >= holderTimeout
	}
	if node.backfill.needsHoldings {
		node.backfill.holdings = p.selectHoldings(&all, node.member, all.Holdings[0].First)
	}
	for _, s := range p.standbys {
		if !s.attached || !s.holding.NeedsHoldings {
			s.sentHoldings = nil
		} else if selected := p.selectHoldings(&all, s.member, s.holding.First); !reflect.DeepEqual(selected, s.sentHoldings) {
			s.sentHoldings = selected
			s.link.send(selected)
		}
	}
}

// selectHoldings keeps only what concerns a recipient whose log starts at first. So nothing is
// sent while the log grows and is released, unless someone has what the recipient lacks.
func (p *primary) selectHoldings(all *wire.Holdings, recipient *topology.Member, first ids.Point) *wire.Holdings {
	selected := &wire.Holdings{IsSettled: all.IsSettled, IsExhaustive: all.IsExhaustive}
	for _, holding := range all.Holdings {
		entry, arriving := wire.Holding{Member: holding.Member}, p.findArrivingRange(&holding, first)
		if holding.Member != recipient.ID && (holding.IsProvisional || arriving != ids.Range{}) {
			selected.IsSettled, selected.IsExhaustive = false, false // It is about to report more.
		}
		for _, stored := range holding.Ranges {
			if stored.First.Position < first.Position {
				entry.Ranges = append(entry.Ranges, ids.Range{First: stored.First, End: findEarliestPoint(stored.End, first)})
			}
		}
		if holder := p.node.GetConfiguration().FindMember(holding.Member); holder != nil && holder.Site == recipient.Site {
			entry.Backfill, entry.IsImporting = holding.Backfill, holding.IsImporting
			if entry.Backfill == (ids.Range{}) && arriving != (ids.Range{}) {
				entry.Backfill, entry.IsImporting = arriving, true
			}
		}
		if entry.Member != recipient.ID && (len(entry.Ranges) > 0 || entry.Backfill != ids.Range{}) {
			selected.Holdings = append(selected.Holdings, entry)
		}
	}
	return selected
}

// findArrivingRange returns the log before end that a standby which follows the end is about to
// flush and report, or zero. It is worth waiting for, rather than loading the WAN or the primary.
func (p *primary) findArrivingRange(holding *wire.Holding, end ids.Point) ids.Range {
	arriving := ids.Range{First: holding.First, End: end}
	if count := len(holding.Ranges); count > 0 && holding.Ranges[count-1].End.Position > arriving.First.Position {
		arriving.First = holding.Ranges[count-1].End
	}
	if s := p.findStandby(holding.Member); s == nil || s.ack.Impaired || holding.HasDamage || !p.isCaughtUp(s) || holding.First.Position < s.start.Position && holding.Ranges == nil ||
		arriving.First.Position >= end.Position || !p.isSavedKnown() {
		return ids.Range{}
	}
	return arriving
}

// describeCopy returns the standby's last report. An Ack has no room for detached ranges.
func (s *standby) describeCopy() topology.Copy {
	described := s.ack.Copy
	for _, stored := range s.holding.Ranges {
		if stored.End.Position < s.holding.First.Position {
			described.Detached = append(described.Detached, topology.OffsetRange{First: stored.First.Offset, End: stored.End.Offset})
		}
	}
	described.StoredFirst, described.StoredDetached = s.ack.First.Offset, described.Detached
	return described
}

// findStart returns the newest checkpoint that is saved, at which an empty log starts.
func (p *primary) findStart() ids.Point {
	if saved := p.node.saved.Position; saved > p.copyStart.Position {
		return p.node.log.FindSegmentStart(saved - 1)
	}
	return p.copyStart
}

// getSharedFirst returns where the log starts that every member should keep, even if this node lacks some of it.
func (n *Node) getSharedFirst() ids.Point {
	if n.sharedFirst != nil {
		return findEarliestPoint(*n.sharedFirst, n.log.GetState().First)
	}
	return n.log.GetState().First
}

// awaitsBackfill reports whether this primary may yet get the log that s lacks, which is until every member has
// reported that it has none. Only blocked writes limit the wait, if a resync of s may unblock them.
func (p *primary) awaitsBackfill(now time.Time, s *standby) bool {
	received := s.ack.Received.Position
	return s.hasLogGap && p.node.getSharedFirst().Position <= received && received < p.node.log.GetState().First.Position &&
		(p.refusal == nil || !s.member.SyncEligible || now.Sub(p.blockedSince) < holderTimeout)
}

// resumeShipping ends the gaps that this primary's backfill has closed.
func (p *primary) resumeShipping() {
	for _, s := range p.standbys {
		if s.attached && s.hasLogGap && s.member.State != topology.StateNeedsResync && s.ack.Received.Position >= p.copyStart.Position {
			s.hasLogGap = false
		}
	}
}

// mergeRanges returns the union of ranges, in order. It reorders its argument.
func mergeRanges(ranges []ids.Range) (merged []ids.Range) {
	slices.SortFunc(ranges, func(left, right ids.Range) int { return cmp.Compare(left.First.Position, right.First.Position) })
	for _, next := range ranges {
		if last := len(merged) - 1; last < 0 || merged[last].End.Position < next.First.Position {
			merged = append(merged, next)
		} else if merged[last].End.Position < next.End.Position {
			merged[last].End = next.End
		}
	}
	return merged
}

// subtractRange returns the parts of ranges that are outside removed.
func subtractRange(ranges []ids.Range, removed ids.Range) (remaining []ids.Range) {
	for _, current := range ranges {
		if current.First.Position < removed.First.Position {
			remaining = append(remaining, ids.Range{First: current.First, End: findEarliestPoint(current.End, removed.First)})
		}
		if current.End.Position > removed.End.Position {
			if current.First.Position < removed.End.Position {
				current.First = removed.End
			}
			remaining = append(remaining, current)
		}
	}
	return remaining
}
