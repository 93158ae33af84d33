package replication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	// maxTransferCount transfers run at once. That hides the round trips between two of them, and
	// keeps several reads and writes queued at each disk.
	maxTransferCount = 4
	// maxStripesAhead bounds what is fetched beyond a slow stripe, and lost in a restart.
	maxStripesAhead = 2 * maxTransferCount
	// maxStripeSegments bounds the fetched segments that each review goes through.
	maxStripeSegments = 64
	// spareSegmentCount segments of free space are left for the end of the log.
	spareSegmentCount = 4
	// A transfer may receive nothing for transferTimeout, and a source that failed rests for sourceRetryDelay.
	// The first doubles with each timeout of the source and the second with each failure, up to maxFailureDoublings times.
	transferTimeout     = 5 * time.Second
	sourceRetryDelay    = 100 * time.Millisecond
	maxFailureDoublings = 6
)

// distance orders holders, nearest first. The commit set's disks and links are the last to be loaded.
type distance int

const (
	distanceLocal distance = iota
	distanceLocalSync
	distanceArchive
	distanceRemote
	distanceRemoteSync
	distancePrimary
)

// holder is a member, or the archive, that has log before this node's.
type holder struct {
	member   ids.MemberID
	endpoint wire.Endpoint
	distance distance
	isLocal  bool
	ranges   ids.RangeSet
	// tail starts the log that it has not finished, if it is caught up. Otherwise it is unbounded.
	tail ids.Point
}

// sourceFailure describes the consecutive failures of one source.
type sourceFailure struct {
	count int
	// silenceCount is the part of count that was timeouts.
	silenceCount int
	retryAt      time.Time
	cause        error
}

// listHolders leaves out any that is no longer a member, and an archive that this node cannot read.
func (n *Node) listHolders() (holders []holder) {
	directory, configuration := n.backfill.directory, n.GetConfiguration()
	if directory == nil {
		return nil
	}
	for _, source := range directory.Sources {
		entry := holder{source.Member, wire.Endpoint{Name: "archive"}, distanceArchive, false, source.Ranges, ids.UnboundedPoint}
		if member := configuration.FindMember(source.Member); member != nil {
			entry.endpoint, entry.isLocal = wire.Endpoint{Name: member.Name, Address: member.Address}, member.Site == n.member.Site
			if entry.distance = distanceRemote; entry.isLocal {
				entry.distance = distanceLocal
			}
			if member.ID == configuration.Primary().Member {
				entry.distance = distancePrimary
			} else if configuration.IsInCommitSet(member.ID) {
				entry.distance++
			}
		} else if source.Member != topology.ArchiveHolder || n.getArchive() == nil || len(n.archive.terms) == 0 {
			continue
		}
		if source.IsCaughtUp {
			entry.tail = source.Tail
		}
		holders = append(holders, entry)
	}
	return holders
}

// getReadable returns the log that the holder can serve to a reader.
func (h *holder) getReadable() ids.RangeSet { return h.ranges.Union(ids.NewSuffix(h.tail)) }

// startTransfers asks for the newest stripes that nothing covers yet.
func (n *Node) startTransfers(now time.Time) {
	b := &n.backfill
	b.obstacle, b.isStuck = "", false
	frontier, found := n.getFrontier()
	if !found {
		if b.mayAdopt && b.missing.GetFirst().Position < n.log.GetState().First.Position {
			b.obstacle, b.isStuck = "only the archive has that log, and this node cannot read it", true
		}
		return
	}
	holders, segmentBytes := n.listHolders(), n.getPolicy().SegmentBytes
	stripe := ids.Position(max(min(b.stripeBytes, maxStripeSegments*segmentBytes), segmentBytes))
	for {
		runningCount, requestedBytes := b.measureRunning(func(*Transfer) bool { return true })
		from, to := b.findUncovered(frontier)
		if from >= to || runningCount >= maxTransferCount || frontier.End.Position-to >= maxStripesAhead*stripe {
			return
		}
		source, err := n.selectSource(now, holders, to)
		if err == nil {
			from = max(from, to-min(to, stripe), findStripeFloor(holders, source, to))
			if requiredBytes := requestedBytes + int64(to-from) + spareSegmentCount*segmentBytes; n.log.GetFreeBytes() < requiredBytes {
				err = fmt.Errorf("its disk has %d bytes above the reserve, and the next step needs %d", n.log.GetFreeBytes(), requiredBytes)
			}
		}
		if err != nil {
			if runningCount == 0 {
				b.obstacle, b.isStuck = err.Error(), !errors.Is(err, errAwaitsImporter)
			}
			return
		}
		transfer := &Transfer{
			Source: source.endpoint, Canceled: make(chan struct{}),
			Request: wire.Fetch{Member: n.member.ID, From: from, To: to, IsCompressed: !source.isLocal && n.getPolicy().WANCompression},
			source:  source.member, isLocal: source.isLocal, progressedAt: now,
		}
		if source.member == topology.ArchiveHolder {
			transfer.Archive = n.getArchive().GetLog(ids.DefaultLog, n.archive.terms)
		}
		b.transfers, n.ready.Transfers = append(b.transfers, transfer), append(n.ready.Transfers, transfer)
	}
}

func (b *backfillState) measureRunning(matches func(*Transfer) bool) (count int, requestedBytes int64) {
	for _, transfer := range b.transfers {
		if !transfer.hasEnded && matches(transfer) {
			count, requestedBytes = count+1, requestedBytes+measureDistance(transfer.Request.From, transfer.Request.To)
		}
	}
	return count, requestedBytes
}

// findUncovered returns the newest part of frontier that is neither fetched nor requested.
func (b *backfillState) findUncovered(frontier ids.Range) (from, to ids.Position) {
	covered := []ids.Range{b.adopting}
	for _, transfer := range b.transfers {
		covered = append(covered, ids.Range{First: ids.Point{Position: transfer.Request.From}, End: ids.Point{Position: transfer.Request.To}})
	}
	for _, segment := range b.fetched {
		covered = append(covered, segment.GetRange())
	}
	uncovered := ids.RangeSet{frontier}.Subtract(ids.NewRangeSet(covered...))
	if len(uncovered) == 0 {
		return 0, 0
	}
	return uncovered[len(uncovered)-1].First.Position, uncovered.GetEnd().Position
}

// findStripeFloor returns where source's range starts, or where that of a nearer holder ends.
func findStripeFloor(holders []holder, source *holder, to ids.Position) ids.Position {
	own, _ := source.ranges.Find(to - 1)
	floor := own.First.Position
	for _, other := range holders {
		for _, stored := range other.ranges {
			if other.distance < source.distance && stored.End.Position < to {
				floor = max(floor, stored.End.Position)
			}
		}
	}
	return floor
}

var (
	errAwaitsImporter = errors.New("it waits for a member of its site that copies the range")
	errSilentSource   = errors.New("nothing arrived")
)

// selectSource returns the nearest and least busy holder of the log that ends at to.
func (n *Node) selectSource(now time.Time, holders []holder, to ids.Position) (best *holder, err error) {
	b := &n.backfill
	countTransfers := func(h *holder) int {
		count, _ := b.measureRunning(func(transfer *Transfer) bool { return transfer.source == h.member })
		return count
	}
	maxDistance := distancePrimary
	for index := range holders {
		candidate := &holders[index]
		if _, found := candidate.ranges.Find(to - 1); !found {
			continue
		}
		if failure := b.failures[candidate.member]; now.Before(failure.retryAt) {
			if err = fmt.Errorf("the copy from %s failed: %w", candidate.endpoint.Name, failure.cause); failure.count == 1 && !errors.Is(failure.cause, errSilentSource) {
				maxDistance = min(maxDistance, candidate.distance) // One refusal does not justify a farther source.
			}
		} else if best == nil || cmp.Or(cmp.Compare(candidate.distance, best.distance), cmp.Compare(countTransfers(candidate), countTransfers(best))) < 0 {
			best = candidate
		}
	}
	if best == nil || best.distance > maxDistance {
		return nil, err
	}
	for _, nearer := range holders {
		if nearer.isLocal && nearer.tail.Position < to && best.distance > distanceLocalSync && nearer.distance <= distanceLocalSync {
			return nil, fmt.Errorf("%w, %s", errAwaitsImporter, nearer.endpoint.Name) // It is about to flush that segment.
		}
	}
	if importer := n.findImporter(to); best.distance > distanceArchive && importer != "" {
		return nil, fmt.Errorf("%w, %s", errAwaitsImporter, importer)
	}
	return best, nil
}

// findImporter names the member that brings the log before to into this site, unless that is
// this node. Whoever has begun goes on, and otherwise the lowest ID begins.
func (n *Node) findImporter(to ids.Position) string {
	isImporting := n.backfill.isImporting()
	for _, peer := range n.backfill.directory.Sources {
		member := n.GetConfiguration().FindMember(peer.Member)
		hasPriority := peer.IsImporting && !isImporting || peer.IsImporting == isImporting && peer.Member < n.member.ID
		if member != nil && hasPriority && peer.Backfill.Contains(to-1) {
			return member.Name
		}
	}
	return ""
}

func (b *backfillState) isImporting() bool {
	return slices.ContainsFunc(b.transfers, func(transfer *Transfer) bool { return !transfer.isLocal })
}

// retireTransfers ends the transfers that cannot succeed or are not needed, and drops such segments.
func (n *Node) retireTransfers(now time.Time) {
	b := &n.backfill
	frontier, found := n.getFrontier()
	holders, end := n.listHolders(), frontier.End.Position
	b.dropFetched(func(segment fetchedSegment) bool {
		return !found || segment.GetRange().End.Position > end || segment.GetRange().End.Position <= frontier.First.Position
	})
	hasNextSegment := b.adopting != (ids.Range{}) || slices.ContainsFunc(b.fetched, func(segment fetchedSegment) bool { return segment.GetRange().End == frontier.End })
	b.dropTransfers(func(transfer *Transfer) bool {
		if b.countProgress(transfer) {
			transfer.progressedAt = now
		}
		from, to := transfer.Request.From, transfer.Request.To
		var err error
		failure := b.failures[transfer.source]
		switch timeout := transferTimeout << min(failure.silenceCount, maxFailureDoublings); {
		case !found || from >= end || to <= frontier.First.Position:
		case transfer.hasEnded && (to < end || hasNextSegment):
			return false
		case transfer.hasEnded:
			err = fmt.Errorf("it has no segment that ends at position %d", end)
		case !slices.ContainsFunc(holders, func(h holder) bool { return h.member == transfer.source }):
		case !transfer.isLocal && n.findImporter(min(to, end)) != "":
		case errors.Is(failure.cause, errSilentSource) && now.Before(failure.retryAt): // Its stripe would wait for the doubled timeout.
		case now.Sub(transfer.progressedAt) > timeout:
			err = fmt.Errorf("%w for %v", errSilentSource, timeout)
		default:
			return false
		}
		if err != nil {
			n.recordOutcome(now, transfer.source, err)
		}
		return true
	})
}

func (b *backfillState) countProgress(transfer *Transfer) bool {
	addedBytes := transfer.receivedBytes.Load() - transfer.countedBytes
	transfer.countedBytes, b.copiedBytes = transfer.countedBytes+addedBytes, b.copiedBytes+addedBytes
	return addedBytes > 0
}

func (b *backfillState) dropTransfers(isDropped func(*Transfer) bool) {
	b.transfers = slices.DeleteFunc(b.transfers, func(transfer *Transfer) bool {
		if !isDropped(transfer) {
			return false
		}
		b.countProgress(transfer)
		close(transfer.Canceled)
		return true
	})
}

// recordOutcome counts the failures of transfers that ran together as one.
func (n *Node) recordOutcome(now time.Time, source ids.MemberID, err error) {
	failure := n.backfill.failures[source]
	if err == nil {
		if !now.Before(failure.retryAt) {
			delete(n.backfill.failures, source)
		}
	} else if !now.Before(failure.retryAt) {
		n.logger.Warn("a copy of history failed", "source_member_id", source, "error", err)
		delay := sourceRetryDelay << min(failure.count, maxFailureDoublings)
		if errors.Is(err, errSilentSource) {
			// Otherwise silent sources would take turns, and keep the others from the newest stripe.
			delay = 2 * transferTimeout << min(failure.silenceCount, maxFailureDoublings)
			failure.silenceCount++
		}
		n.backfill.failures[source] = sourceFailure{failure.count + 1, failure.silenceCount, now.Add(delay), err}
	}
}

// HandleSegment takes a segment that transfer has received.
func (n *Node) HandleSegment(now time.Time, transfer *Transfer, segment *wal.Import) {
	b := &n.backfill
	isDuplicate := slices.ContainsFunc(b.fetched, func(other fetchedSegment) bool { return other.GetRange().End == segment.GetRange().End })
	if isDuplicate || !slices.Contains(b.transfers, transfer) {
		segment.Discard()
		return
	}
	if b.fetched = append(b.fetched, fetchedSegment{segment, transfer.source}); b.adopting == (ids.Range{}) {
		n.reviewBackfill(now)
	}
}

// HandleTransferEnd reports that the source has sent all that it has, or else why not.
func (n *Node) HandleTransferEnd(now time.Time, transfer *Transfer, err error) {
	if !slices.Contains(n.backfill.transfers, transfer) {
		return
	}
	if transfer.hasEnded = true; err != nil {
		n.recordOutcome(now, transfer.source, err)
		n.backfill.dropTransfers(func(other *Transfer) bool { return other == transfer })
	}
	n.reviewBackfill(now)
}
