package replication

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// A member's log starts at the newest checkpoint, and the member is current once it follows the
// end. It is complete once it also has what its windows and the holds cover. Backfill closes the
// difference, on any member and at any time. See journal/backfill.md.
//
//  1. The primary says who has which ranges (holdings.go).
//  2. The newest missing range is cut into stripes, and the host fetches several at once, each
//     from the nearest holder (sources.go, transfer.go).
//  3. The log adopts the fetched segments, newest first, once they chain to what it has.
//
// Nothing of it is stored but the log itself, so a restart or a new primary just continues.
type backfillState struct {
	// stripeBytes is the log that one transfer asks for, unless a segment is longer.
	stripeBytes int64
	// needsHoldings is true if the windows or the holds reach before the log. holdings is nil until the primary has answered.
	needsHoldings bool
	holdings      *wire.Holdings
	// missing is the log to copy, in order.
	missing    []missingRange
	isComplete bool
	// obstacle says why nothing is being copied. isStuck is true unless that is by design.
	obstacle string
	isStuck  bool

	// transfers holds those that run, and those that ended well until the log has passed them.
	transfers []*Transfer
	// fetched holds the segments that wait for their successor.
	fetched []fetchedSegment
	// adopting is the range of the disk request in progress, or zero.
	adopting ids.Range
	failures map[ids.MemberID]sourceFailure

	// copiedBytes counts what transfers have received, up to the last review.
	copiedBytes int64
	rate        rateMeter
	// earlier is what readers are told about the log before its first offset, or nil.
	earlier *earlierLog
}

// missingRange is log that a holder has. Only its segments that end after floor are required.
type missingRange struct {
	ids.Range
	floor ids.Position
}

type fetchedSegment struct {
	*wal.Import
	source ids.MemberID
}

// requiredStarts holds the starts of a node's windows, and that of the holds.
type requiredStarts []ids.Point

// listRequiredStarts returns those that apply to every member, and then the node's own.
func (n *Node) listRequiredStarts(now time.Time) (shared, all requiredStarts) {
	configuration, end := n.GetConfiguration(), n.saved.Position
	shared = requiredStarts{{Position: n.minRetainedPosition}, n.findStartOfWindow(now, end, configuration.Policy.History, configuration.TrimOffset)}
	if own := n.member.History; own != nil {
		return shared, append(shared, n.findStartOfWindow(now, end, *own, configuration.GetTrimOffset(n.member)))
	}
	return shared, shared
}

// findFloor reports whether the segment that ends at end is required, and down to which position
// that may go on. A required segment is never one that releaseLog would release.
func (starts requiredStarts) findFloor(end ids.Point) (floor ids.Position, isRequired bool) {
	floor = end.Position
	for _, start := range starts {
		if start.Offset < end.Offset {
			floor = min(floor, start.Position)
		}
	}
	return floor, floor < end.Position
}

// reviewBackfill runs after each release of log, and whenever a part of the backfill ends.
func (n *Node) reviewBackfill(now time.Time) {
	b, state := &n.backfill, n.log.GetState()
	if n.member == nil || !n.caughtUp && n.primary == nil || n.follower.isDiscarding || state.Durable == state.First {
		n.stopBackfill()
		return
	}
	shared, all := n.listRequiredStarts(now)
	if _, b.needsHoldings = all.findFloor(state.First); !b.needsHoldings {
		b.holdings = nil
	}
	b.missing = n.listMissing(all, state.First)
	isSettled := b.holdings != nil && (b.holdings.IsSettled || b.isComplete)
	b.isComplete = len(b.missing) == 0 && (!b.needsHoldings || isSettled)
	if _, isRequired := shared.findFloor(state.First); n.sharedFirst != nil &&
		(!isRequired || state.First.Position <= n.sharedFirst.Position || b.isComplete && b.holdings.IsExhaustive) {
		n.setSharedFirst(now, nil)
	}

	n.retireTransfers(now)
	n.adoptSegments()
	n.startTransfers(now)
	b.rate.observe(now, ids.Position(b.copiedBytes+1))
	b.earlier = n.describeEarlierLog(state.First)
}

func (n *Node) stopBackfill() {
	b := &n.backfill
	b.missing, b.holdings, b.earlier, b.needsHoldings, b.isComplete = nil, nil, nil, false, false
	b.dropTransfers(func(*Transfer) bool { return true })
	b.dropFetched(func(fetchedSegment) bool { return true })
}

func (n *Node) setSharedFirst(now time.Time, first *ids.Point) {
	n.sharedFirst = first
	n.storeRetention(now)
}

// listMissing returns the required log before first that a holder has and this node has not.
func (n *Node) listMissing(starts requiredStarts, first ids.Point) (missing []missingRange) {
	var offered []ids.Range
	for _, holder := range n.listHolders() {
		offered = append(offered, holder.ranges...)
	}
	if len(offered) == 0 {
		return nil
	}
	offered = mergeRanges(offered)
	for _, stored := range append(n.log.ListDetached(), ids.Range{First: first, End: ids.Point{Position: math.MaxUint64}}) {
		offered = subtractRange(offered, stored)
	}
	for _, lacked := range offered {
		if floor, isRequired := starts.findFloor(lacked.End); isRequired {
			missing = append(missing, missingRange{lacked, max(floor, lacked.First.Position)})
		}
	}
	return missing
}

// getFrontier returns the range that is copied next. If it does not adjoin stored log, nobody
// seems to have what follows it. It then waits for the members that may be about to return.
func (n *Node) getFrontier() (missingRange, bool) {
	b := &n.backfill
	if len(b.missing) == 0 {
		return missingRange{}, false
	}
	newest := b.missing[len(b.missing)-1]
	startsAtEnd := func(stored ids.Range) bool { return stored.First == newest.End }
	return newest, b.holdings.IsSettled || newest.End == n.log.GetState().First || slices.ContainsFunc(n.log.ListDetached(), startsAtEnd)
}

// adoptSegments adds to the log the fetched segments that continue it backward.
func (n *Node) adoptSegments() {
	b := &n.backfill
	frontier, found := n.getFrontier()
	if !found || b.adopting != (ids.Range{}) {
		return
	}
	var imports []*wal.Import
	var sources []ids.MemberID
	start := frontier.End
	for start.Position > frontier.floor {
		index := slices.IndexFunc(b.fetched, func(segment fetchedSegment) bool { return segment.GetRange().End == start })
		if index < 0 {
			break
		}
		segment := b.fetched[index]
		imports, sources, start = append(imports, segment.Import), append(sources, segment.source), segment.GetRange().First
		b.fetched = slices.Delete(b.fetched, index, index+1)
	}
	if len(imports) == 0 {
		return
	}
	b.adopting = ids.Range{First: start, End: frontier.End}
	n.startDiskRequest(&DiskRequest{
		Kind: DiskAdopt,
		run:  func(disk *Disk) error { return disk.Log.Adopt(imports, true) },
		complete: func(now time.Time, err error) {
			for _, adopted := range imports {
				adopted.Discard()
			}
			slices.Sort(sources)
			for _, source := range slices.Compact(sources) {
				n.recordOutcome(now, source, err)
			}
			b.adopting = ids.Range{}
			n.reviewBackfill(now)
		},
	})
}

func (b *backfillState) dropFetched(isDropped func(fetchedSegment) bool) {
	b.fetched = slices.DeleteFunc(b.fetched, func(segment fetchedSegment) bool {
		if !isDropped(segment) {
			return false
		}
		segment.Discard()
		return true
	})
}

func (n *Node) getBackfillStatus() wire.BackfillStatus {
	b := &n.backfill
	status := wire.BackfillStatus{IsComplete: b.isComplete, CopiedBytes: b.copiedBytes}
	if b.isComplete {
		return status
	}
	for _, lacked := range b.missing {
		status.Missing = append(status.Missing, lacked.Range)
		status.RemainingBytes += measureDistance(lacked.floor, lacked.End.Position)
	}
	for _, transfer := range b.transfers {
		// What it has received, less what the log has adopted of that.
		adoptedBytes := measureDistance(b.missing[len(b.missing)-1].End.Position, transfer.Request.To)
		status.RemainingBytes -= max(0, transfer.countedBytes-adoptedBytes)
		if !transfer.hasEnded && !slices.Contains(status.Sources, transfer.Source.Name) {
			status.Sources = append(status.Sources, transfer.Source.Name)
		}
	}
	slices.Sort(status.Sources)
	status.RemainingBytes, status.BytesPerSecond, status.Obstacle = max(0, status.RemainingBytes), b.rate.bytesPerSecond, b.obstacle
	status.IsStuck = b.isStuck && len(b.missing) > 0
	if len(b.missing) == 0 && b.holdings != nil {
		status.Obstacle = fmt.Sprintf("no connected member has the log before offset %d, and one that may has just disconnected", n.log.GetState().First.Offset)
	}
	return status
}
