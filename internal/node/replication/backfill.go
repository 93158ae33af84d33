package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// A member's log starts at the newest checkpoint, and the member is current once it follows the
// end. It is complete once it also has what its windows and the holds cover. Backfill closes the
// difference, on any member and at any time. See journal/backfill.md.
//
//  1. The primary says who has which ranges (accounts.go).
//  2. The newest missing range is cut into stripes, and the host fetches several at once, each
//     from the nearest holder (sources.go, transfer.go).
//  3. The log adopts the fetched segments, newest first, once they chain to what it has.
//
// Nothing of it is stored but the log itself, so a restart or a new primary just continues.
type backfillState struct {
	// stripeBytes is the log that one transfer asks for, unless a segment is longer.
	stripeBytes int64
	// directory is the primary's latest, or nil.
	directory *wire.Directory
	// missing is the log to copy, and unavailable the rest of its windows, which no reachable holder has.
	missing, unavailable ids.RangeSet
	isComplete, mayAdopt bool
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
	// earlier is what readers are told about the log before its first offset.
	earlier earlierLog
}

type fetchedSegment struct {
	*wal.Import
	source ids.MemberID
}

// reviewBackfill runs after each release of log, and whenever a part of the backfill ends.
func (n *Node) reviewBackfill(now time.Time) {
	b, state := &n.backfill, n.log.GetState()
	if n.member == nil || b.directory == nil || n.follower.isDiscarding {
		n.stopBackfill()
		return
	}
	var offered ids.RangeSet
	for _, source := range b.directory.Sources {
		offered = offered.Union(source.Ranges)
	}
	windows, stored := n.listCoveredWindows(now), n.getIntactRanges(ids.UnboundedPoint)
	b.missing = append(windows, ids.Point{Position: b.directory.SharedFrom}).Select(offered.Subtract(stored))
	b.unavailable = windows.Select(b.directory.Unavailable.Subtract(stored)).SelectRecords()
	b.earlier = n.describeEarlierLog()
	// Older segments are checked against the log that follows them.
	if b.mayAdopt = (n.caughtUp || n.primary != nil) && state.Stored != state.First; n.member.State == topology.StateNeedsResync {
		b.mayAdopt = false
	}
	b.isComplete = b.mayAdopt && len(b.missing) == 0 && len(b.unavailable) == 0 && n.hasWholeWindows(windows, stored)

	n.retireTransfers(now)
	n.adoptSegments()
	n.startTransfers(now)
	b.rate.observe(now, ids.Position(b.copiedBytes+1))
}

// hasWholeWindows reports whether the primary has said that nobody has what stored lacks of this node's windows.
// That the directory offers none of it proves nothing: it may predate a skip, a join or damage.
func (n *Node) hasWholeWindows(windows retention.Claim, stored ids.RangeSet) bool {
	directory := n.backfill.directory
	lacked := windows.Select(ids.NewSuffix(ids.Point{}).Subtract(stored).Subtract(directory.Absent)).SelectRecords()
	return len(lacked) == 0 && directory.Epoch >= n.member.WindowsEpoch && !n.isDamaged()
}

func (n *Node) stopBackfill() {
	b := &n.backfill
	b.missing, b.unavailable, b.isComplete, b.mayAdopt = nil, nil, false, false
	b.dropTransfers(func(*Transfer) bool { return true })
	b.dropFetched(func(fetchedSegment) bool { return true })
	b.earlier = n.describeEarlierLog()
}

// getFrontier returns the range that is copied next: the newest that a source can supply.
// Only its segments that end after its first position are required.
func (n *Node) getFrontier() (ids.Range, bool) {
	var supplied ids.RangeSet
	for _, source := range n.listHolders() {
		supplied = supplied.Union(source.ranges)
	}
	// Damage in the log that the primary can supply is repaired on the link, batch by batch.
	repaired := ids.NewSuffix(ids.Point{Position: max(n.log.GetState().First.Position, n.findSharedStart())})
	if candidates := n.backfill.missing.Intersect(supplied).Subtract(repaired); len(candidates) > 0 && n.backfill.mayAdopt {
		return candidates[len(candidates)-1], true
	}
	return ids.Range{}, false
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
	for start.Position > frontier.First.Position {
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
	status := wire.BackfillStatus{IsComplete: b.isComplete && n.member != nil, CopiedBytes: b.copiedBytes}
	if status.IsComplete {
		status.PolicyWindow, status.OwnWindow = n.getPolicy().History, n.member.History
		return status
	}
	status.Missing, status.Unavailable, status.RemainingBytes = b.missing, b.unavailable, b.missing.CountBytes()
	for _, transfer := range b.transfers {
		// What it has received, less what the log has adopted of that.
		adoptedBytes := measureDistance(b.missing.GetEnd().Position, transfer.Request.To)
		status.RemainingBytes -= max(0, transfer.countedBytes-adoptedBytes)
		if !transfer.hasEnded && !slices.Contains(status.Sources, transfer.Source.Name) {
			status.Sources = append(status.Sources, transfer.Source.Name)
		}
	}
	slices.Sort(status.Sources)
	status.RemainingBytes, status.BytesPerSecond, status.Obstacle = max(0, status.RemainingBytes), b.rate.bytesPerSecond, b.obstacle
	status.IsStuck = b.isStuck && len(b.missing) > 0
	if len(b.missing) == 0 && len(b.unavailable) > 0 {
		status.Obstacle = "no reachable holder has " + topology.FormatRanges(topology.ListOffsetRanges(b.unavailable))
	}
	return status
}
