package replication

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/backfill"
	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// This file tells package backfill what the node is missing, and adds to the log what that fetches.
// Nothing of it is stored but the log itself, so a restart or a new primary just continues.

const (
	// maxStripeSegments bounds the fetched segments that each review goes through.
	maxStripeSegments = 64
	// spareSegmentCount segments of free space are left for the end of the log.
	spareSegmentCount = 4
)

// A member's log starts at the newest checkpoint, and the member is current once it follows the
// end. It is complete once it also has what its windows and the holds cover.
type backfillState struct {
	fetcher backfill.Fetcher
	// stripeBytes is the history that one transfer asks for, unless a segment is longer.
	stripeBytes int64
	history.Needs
	mayAdopt bool
	rate     rateMeter
}

// Transfer is reported by HandlePiece and HandleTransferEnd. Its source is a member, unless Archive is set.
type Transfer struct {
	*backfill.Transfer
	Archive *archive.Log
}

// HandlePiece takes log that transfer has received.
func (n *Node) HandlePiece(now time.Time, transfer *backfill.Transfer, piece *backfill.Piece) {
	n.backfill.fetcher.HandlePiece(transfer, piece)
	n.reviewNeed(now, transfer.Request.Priority)
}

// HandleTransferEnd reports that the source has sent all that it has, or else why not.
func (n *Node) HandleTransferEnd(now time.Time, transfer *backfill.Transfer, err error) {
	n.backfill.fetcher.HandleEnd(now, transfer, err)
	n.reviewNeed(now, transfer.Request.Priority)
}

func (n *Node) reviewNeed(now time.Time, priority wire.Priority) {
	switch priority {
	case wire.PriorityRepair:
		n.reviewRepair(now)
	case wire.PriorityCatchUp:
		n.reviewCatchUp(now)
	case wire.PriorityBackfill:
		n.reviewBackfill(now)
	}
}

// fetch states the need of priority. A range of batches is cut so that the window is a link's credit.
func (n *Node) fetch(now time.Time, priority wire.Priority, from, to ids.Position, need backfill.Need) {
	if from < to {
		need.Request = wire.Fetch{Member: n.member.ID, From: from, To: to, IsCompressed: n.getPolicy().WANCompression}
	}
	if priority != wire.PriorityBackfill {
		need.Request.Term, need.StripeBytes = n.getLinkedTerm(), n.getBatchStripeBytes()
	}
	for _, started := range n.backfill.fetcher.Update(now, priority, need) {
		transfer := Transfer{Transfer: started}
		if started.Source.Member == topology.ArchiveHolder {
			transfer.Archive = n.archive.GetLog(n.GetConfiguration())
		}
		n.ready.Transfers = append(n.ready.Transfers, transfer)
	}
}

func (n *Node) getBatchStripeBytes() int64 { return max(1, n.creditBytes/backfill.WindowStripes) }

// getLinkedTerm returns the term that this node leads or is attached in, or 0. All such logs
// are prefixes of the primary's, and only grow, so each can supply the batches of any other.
func (n *Node) getLinkedTerm() ids.Term {
	switch {
	case n.primary != nil:
		return n.primary.term
	case n.follower.link != nil:
		return n.follower.term
	default:
		return 0
	}
}

// listLinkedSources returns the members that can supply batches.
func (n *Node) listLinkedSources() (sources []backfill.Source) {
	var logs []wire.MemberLog
	if f := &n.follower; n.primary != nil {
		logs = n.primary.listLogs(ids.UnboundedPoint.Position, func(*standby) bool { return true })
	} else if f.link != nil {
		logs = append(slices.Clip(f.offer.Logs), wire.MemberLog{Member: f.primary, From: f.primaryFirst, To: ids.UnboundedPoint.Position})
	}
	for _, log := range logs {
		ranges := ids.NewRangeSet(ids.Range{First: ids.Point{Position: log.From}, End: ids.Point{Position: log.To}})
		if source, found := backfill.NewSource(n.GetConfiguration(), n.member.Site, log.Member, ranges); found {
			sources = append(sources, source)
		}
	}
	return sources
}

func hasSourceOf(sources []backfill.Source, position ids.Position) bool {
	return slices.ContainsFunc(sources, func(source backfill.Source) bool {
		_, found := source.Ranges.Find(position)
		return found
	})
}

// reviewLinkedNeeds runs periodically, and when the node's link or its peers may have changed.
func (n *Node) reviewLinkedNeeds(now time.Time) {
	n.reviewRepair(now)
	n.reviewCatchUp(now)
}

// findSuppliedStart returns the first position in [from, to) that a source has, or to.
func findSuppliedStart(sources []backfill.Source, from, to ids.Position) ids.Position {
	for _, source := range sources {
		for _, supplied := range source.Ranges {
			if supplied.End.Position > from {
				to = min(to, max(from, supplied.First.Position))
			}
		}
	}
	return to
}

// reviewRepair fetches the lowest damaged log that a peer can supply.
func (n *Node) reviewRepair(now time.Time) {
	var need backfill.Need
	from, to, found := n.log.GetDamage()
	if found {
		need.Sources = n.listLinkedSources()
	}
	for ; found; from, to, found = n.log.GetDamageAfter(to) {
		if from = findSuppliedStart(need.Sources, from, to); from < to {
			break
		}
	}
	n.fetch(now, wire.PriorityRepair, from, to, need)
	for _, piece := range n.backfill.fetcher.Take(wire.PriorityRepair, 1) {
		n.startRepair(piece)
	}
}

// startRepair makes flushes wait only for the last step, which is short.
func (n *Node) startRepair(piece *backfill.Piece) {
	finish := func(now time.Time, err error) {
		n.follower.isRepairRejected = errors.Is(err, wal.ErrDiscontinuous)
		if n.backfill.fetcher.Finish(now, wire.PriorityRepair, err); err == nil {
			n.logger.Warn("repaired damaged log from a peer", "offset", piece.Range.First.Offset, "bytes", len(piece.Batches))
		} else if !errors.Is(err, wal.ErrDiscontinuous) && !errors.Is(err, wal.ErrNoSpace) {
			n.halt(now, err) // Like a failed flush, a failed write is final.
		}
		n.reviewRepair(now)
	}
	var prepared *wal.PreparedRepair
	request := &DiskRequest{Kind: DiskPrepareRepair, complete: func(now time.Time, err error) {
		if err != nil {
			finish(now, err)
			return
		}
		n.disk.queue = append(n.disk.queue, &DiskRequest{Kind: DiskRepair, run: func(*Disk) error { return prepared.Finish() }, complete: finish})
	}}
	request.run = func(disk *Disk) (err error) {
		prepared, err = disk.Log.PrepareRepair(piece.Batches, request.Throttle)
		return err
	}
	n.startDiskRequest(request)
}

// reviewCatchUp fetches the log that the primary has offered, in order. It draws no conclusion from
// log that does not fit: only the primary may make this node discard its log or halt.
func (n *Node) reviewCatchUp(now time.Time) {
	f, fetcher := &n.follower, &n.backfill.fetcher
	for {
		state := n.log.GetState()
		from, need := cmp.Or(state.End.Position, f.offer.From), backfill.Need{UnflushedBytes: n.getUnflushedBytes()}
		if from < f.offer.To {
			need.Sources = slices.DeleteFunc(n.listLinkedSources(), func(source backfill.Source) bool { return source.Member == f.primary })
		}
		to := f.offer.To
		if n.log.GetFreeBytes() <= 0 {
			to = from
		}
		n.fetch(now, wire.PriorityCatchUp, from, to, need)
		pieces := fetcher.Take(wire.PriorityCatchUp, 1)
		if len(pieces) == 0 {
			return
		}
		fetcher.Finish(now, wire.PriorityCatchUp, n.log.Append(f.skipStoredBatches(pieces[0].Batches)))
		state = n.log.GetState()
		f.requestFlushIfDue(&state)
		if f.acknowledge(); state.End.Position >= f.offer.To {
			n.requestFlush()
		}
	}
}

// reviewBackfill runs after each release of log, and whenever a part of the backfill ends.
func (n *Node) reviewBackfill(now time.Time) {
	b, state, directory := &n.backfill, n.log.GetState(), n.keeper.GetDirectory()
	if n.member == nil || directory == nil || n.follower.isDiscarding {
		n.stopBackfill()
		return
	}
	b.Needs = n.keeper.UpdateNeeds(new(n.describeReplica(now)))
	n.updateCatalog()
	// Older segments are checked against the log that follows them.
	b.mayAdopt = (n.caughtUp || n.primary != nil) && state.Stored != state.First && n.member.State != topology.StateNeedsResync
	b.IsComplete = b.IsComplete && b.mayAdopt && !n.isDamaged()

	segmentBytes := n.getPolicy().SegmentBytes
	need := backfill.Need{
		Sources: n.listHolders(), FreeBytes: n.log.GetFreeBytes() - spareSegmentCount*segmentBytes,
		StripeBytes: max(min(b.stripeBytes, maxStripeSegments*segmentBytes), segmentBytes),
	}
	for _, peer := range directory.Sources {
		if member := n.GetConfiguration().FindMember(peer.Member); member != nil {
			need.Importers = append(need.Importers, backfill.Importer{Name: member.Name, Member: peer.Member, Range: peer.Backfill, HasBegun: peer.IsImporting})
		}
	}
	next := n.findNextHistory(need.Sources)
	n.fetch(now, wire.PriorityBackfill, next.First.Position, next.End.Position, need)
	n.adoptSegments()
	b.rate.observe(now, ids.Position(b.fetcher.GetProgress(wire.PriorityBackfill).CopiedBytes+1))
}

func (n *Node) stopBackfill() {
	b := &n.backfill
	b.Needs, b.mayAdopt = history.Needs{}, false
	b.fetcher.Update(n.tickedAt, wire.PriorityBackfill, backfill.Need{})
	n.updateCatalog()
}

// updateCatalog lets readers be forwarded to the nearest member that has what this node lacks.
func (n *Node) updateCatalog() {
	var peers []history.Peer
	for _, source := range slices.SortedStableFunc(slices.Values(n.listHolders()), func(left, right backfill.Source) int { return cmp.Compare(left.Distance, right.Distance) }) {
		if offered := n.keeper.GetDirectory().Sources; source.Member != topology.ArchiveHolder {
			index := slices.IndexFunc(offered, func(other wire.Source) bool { return other.Member == source.Member })
			peers = append(peers, history.Peer{Endpoint: source.Endpoint, Readable: source.GetReadable(), Damaged: offered[index].Damaged})
		}
	}
	n.keeper.UpdateCatalog(new(n.describeReplica(n.tickedAt)), peers)
}

// listHolders returns the sources of history. It leaves out an archive that this node cannot read.
func (n *Node) listHolders() (holders []backfill.Source) {
	directory := n.keeper.GetDirectory()
	if directory == nil || n.member == nil {
		return nil
	}
	for _, offered := range directory.Sources {
		source, found := backfill.NewSource(n.GetConfiguration(), n.member.Site, offered.Member, offered.Ranges)
		if offered.IsCaughtUp {
			source.Tail = offered.Tail
		}
		if found && (offered.Member != topology.ArchiveHolder || n.archive.GetLog(n.GetConfiguration()) != nil) {
			holders = append(holders, source)
		}
	}
	return holders
}

// findNextHistory returns the newest missing range that a holder can supply, or an empty one.
func (n *Node) findNextHistory(holders []backfill.Source) ids.Range {
	var supplied ids.RangeSet
	for _, source := range holders {
		supplied = supplied.Union(source.Ranges)
	}
	// Damage in the log that replication depends on is repaired batch by batch.
	repaired := ids.NewSuffix(ids.Point{Position: max(n.log.GetState().First.Position, n.findSharedStart())})
	if candidates := n.backfill.Missing.Intersect(supplied).Subtract(repaired); len(candidates) > 0 && n.backfill.mayAdopt {
		return candidates[len(candidates)-1]
	}
	return ids.Range{}
}

func (n *Node) adoptSegments() {
	var segments []*wal.Import
	for _, piece := range n.backfill.fetcher.Take(wire.PriorityBackfill, math.MaxInt) {
		segments = append(segments, piece.Segment)
	}
	if len(segments) == 0 {
		return
	}
	n.startDiskRequest(&DiskRequest{
		Kind: DiskAdopt,
		run:  func(disk *Disk) error { return disk.Log.Adopt(segments, true) },
		complete: func(now time.Time, err error) {
			n.backfill.fetcher.Finish(now, wire.PriorityBackfill, err)
			n.reviewBackfill(now)
		},
	})
}

// getBackfillProgress also explains history for which the fetcher was given no source.
func (n *Node) getBackfillProgress() backfill.Progress {
	b := &n.backfill
	progress := b.fetcher.GetProgress(wire.PriorityBackfill)
	if b.mayAdopt && b.Missing.GetFirst().Position < n.log.GetState().First.Position && n.findNextHistory(n.listHolders()) == (ids.Range{}) {
		progress.BlockedReason, progress.IsStuck = "only the archive has that log, and this node cannot read it", true
	}
	return progress
}

func (n *Node) getBackfillStatus() wire.BackfillStatus {
	b, progress := &n.backfill, n.getBackfillProgress()
	status := wire.BackfillStatus{
		IsComplete: b.IsComplete && n.member != nil, CopiedBytes: progress.CopiedBytes,
		CatchUpSources: b.fetcher.GetProgress(wire.PriorityCatchUp).Sources,
	}
	if status.IsComplete {
		status.PolicyWindow, status.OwnWindow = n.getPolicy().History, n.member.History
		return status
	}
	status.Missing, status.Unavailable, status.RemainingBytes = b.Missing, b.Unavailable, max(0, b.Missing.CountBytes()-progress.PendingBytes)
	status.Sources, status.BytesPerSecond = progress.Sources, b.rate.bytesPerSecond
	status.Obstacle, status.IsStuck = progress.BlockedReason, progress.IsStuck && len(b.Missing) > 0
	if len(b.Missing) == 0 && len(b.Unavailable) > 0 {
		status.Obstacle = "no reachable holder has " + topology.FormatRanges(topology.ListOffsetRanges(b.Unavailable))
	}
	return status
}
