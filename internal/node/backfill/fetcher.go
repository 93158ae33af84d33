// Package backfill is a node's one fetcher of log that it is missing: it repairs damage, catches up
// and copies history. It decides what to request from whom, and has no file, socket or clock.
//
// The replica states a Need for each priority. The fetcher cuts the start of that range into stripes,
// asks the nearest source for each, and returns the pieces in the order in which the log takes them.
// After any failure it asks another source. See journal/backfill.md.
//
// History grows backward by segments, and other log forward by batches. The fetcher mirrors the
// positions of history, so that each of its rules is written once, for a range that is filled from its head.
package backfill

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	// maxTransferCount transfers run at once. The kernel's window limits each connection on a long link, and
	// a network hashes each to one of its paths, so that fewer would often leave a path idle.
	maxTransferCount = 8
	// WindowStripes bounds what is fetched beyond a slow stripe, and lost in a restart.
	WindowStripes = 2 * maxTransferCount
)

// Need is the log to fetch with one priority. Its zero value ends every transfer.
type Need struct {
	// Request has the range, and the other fields that each of its stripes is requested with.
	// The log adds history from Request.To, and other log from Request.From.
	Request wire.Fetch
	Sources []Source
	// Importers are the members of this site that need history too.
	Importers   []Importer
	StripeBytes int64
	// UnflushedBytes was taken and is still in memory, so it counts against the window.
	UnflushedBytes int64
	// FreeBytes bounds the history that is requested at once.
	FreeBytes int64
}

// Transfer is one stripe. The host sends Request to Source, reports each part of the answer with
// HandlePiece, and then calls HandleEnd.
type Transfer struct {
	Source  Source
	Request wire.Fetch
	// Canceled is closed once the fetcher has no use for the transfer.
	Canceled chan struct{}
	// ReceivedBytes is increased by the host, on any goroutine.
	ReceivedBytes atomic.Int64
	// CountArrivedBytes may be set by the host. Its result changes while a large frame is still arriving.
	CountArrivedBytes atomic.Pointer[func() int64]

	span      ids.Range
	startedAt time.Time
	hasEnded  bool
	idleTime  time.Duration
	// countedBytes is ReceivedBytes at the last Update, and deliveredBytes the size of its pieces.
	countedBytes, deliveredBytes int64
	// arrivedBytes is the result of CountArrivedBytes at the last Update.
	arrivedBytes int64
}

// IsDiskBound is true for history from the node's own site or the archive. More such transfers would only lengthen queues.
func (t *Transfer) IsDiskBound() bool {
	return t.Request.Priority == wire.PriorityBackfill && t.Source.Distance < distanceRemote
}

// Piece is verified log: a Segment of history, or else whole Batches.
type Piece struct {
	Range   ids.Range
	Segment *wal.Import
	Batches []byte

	span     ids.Range
	transfer *Transfer
}

// Discard frees a piece that the log has not added.
func (p *Piece) Discard() {
	if p.Segment != nil {
		p.Segment.Discard()
	}
}

// Progress describes the work of one priority, as of its last Update.
type Progress struct {
	// Sources names the holders from which transfers run.
	Sources []string
	// CopiedBytes counts all that has been received, and PendingBytes what the log has yet to add of that.
	CopiedBytes, PendingBytes int64
	// Taken is the log that Take returned, until Finish.
	Taken ids.RangeSet
	// IsImporting is true while it copies from another site.
	IsImporting bool
	// BlockedReason says why no transfer runs. IsStuck is true unless a peer is about to end that.
	BlockedReason string
	IsStuck       bool
}

// Fetcher is not safe for concurrent use. Its zero value is idle.
type Fetcher struct {
	// ReportFailure, if set, is called once for each failure of a source.
	ReportFailure func(source *Source, err error)

	queues [wire.PriorityCount]queue
}

// queue is the state of one priority. Its spans are mirrored for history.
type queue struct {
	need Need
	span ids.Range
	// transfers holds those that run, and those that ended well until the head has passed them.
	transfers []*Transfer
	// pieces wait for their predecessors, and taken for the log.
	pieces, taken []*Piece
	failures      map[ids.MemberID]failure
	reportFailure func(source *Source, err error)

	updatedAt   time.Time
	copiedBytes int64
	blockedBy   error
}

// Update replaces the need of priority, and returns the transfers to start. It must follow each
// of the other calls that change state, and run periodically.
func (f *Fetcher) Update(now time.Time, priority wire.Priority, need Need) (started []*Transfer) {
	q := &f.queues[priority]
	need.Request.Priority = priority
	if need.Request.Term != q.need.Request.Term { // That term's log may have been truncated.
		q.span = ids.Range{}
		q.retire(now)
	}
	q.need, q.reportFailure = need, f.ReportFailure
	q.span = q.orient(need.Request.From, need.Request.To)
	q.retire(now)

	// A lower priority keeps one transfer, since other members may wait for the history that it imports.
	limit := maxTransferCount
	if slices.ContainsFunc(f.queues[priority+1:], func(urgent queue) bool { return len(urgent.transfers) > 0 }) {
		limit = 1
	}
	for q.blockedBy = nil; ; {
		running := q.listRunning()
		transfer, err := q.planTransfer(now, running)
		if len(running) == 0 {
			q.blockedBy = err
		}
		if transfer == nil || len(running) >= limit || transfer.IsDiskBound() && len(running) >= maxTransferCount/2 {
			return started
		}
		q.transfers, started = append(q.transfers, transfer), append(started, transfer)
	}
}

// HandlePiece takes log that transfer has received.
func (f *Fetcher) HandlePiece(transfer *Transfer, piece *Piece) {
	q := &f.queues[transfer.Request.Priority]
	piece.span, piece.transfer = q.orient(piece.Range.First.Position, piece.Range.End.Position), transfer
	transfer.deliveredBytes += ids.RangeSet{piece.Range}.CountBytes()
	if !slices.Contains(q.transfers, transfer) || slices.ContainsFunc(q.pieces, func(other *Piece) bool { return other.span == piece.span }) {
		piece.Discard()
		return
	}
	q.pieces = append(q.pieces, piece)
}

// HandleEnd reports that the source has sent all that it has, or else why not.
func (f *Fetcher) HandleEnd(now time.Time, transfer *Transfer, err error) {
	q := &f.queues[transfer.Request.Priority]
	if transfer.hasEnded = true; err != nil && slices.Contains(q.transfers, transfer) {
		q.recordFailure(now, transfer, err)
		q.dropTransfers(func(other *Transfer) bool { return other == transfer })
	}
}

// Take returns up to maxCount pieces that continue the log, in order. The first may start with
// batches that the log has. It returns no more until Finish.
func (f *Fetcher) Take(priority wire.Priority, maxCount int) []*Piece {
	q := &f.queues[priority]
	if len(q.taken) > 0 {
		return nil
	}
	for head := q.span.First.Position; head < q.span.End.Position && len(q.taken) < maxCount; {
		index := slices.IndexFunc(q.pieces, func(piece *Piece) bool { return q.continuesFrom(piece, head) })
		if index < 0 {
			break
		}
		q.taken, head = append(q.taken, q.pieces[index]), q.pieces[index].span.End.Position
		q.pieces = slices.Delete(q.pieces, index, index+1)
	}
	return q.taken
}

// Finish reports whether the log has added the pieces from Take.
func (f *Fetcher) Finish(now time.Time, priority wire.Priority, err error) {
	q := &f.queues[priority]
	for _, piece := range q.taken {
		if piece.Discard(); err != nil {
			q.recordFailure(now, piece.transfer, err)
			q.dropTransfers(func(transfer *Transfer) bool { return transfer == piece.transfer })
		} else {
			q.recordSuccess(piece.transfer)
		}
	}
	q.taken = nil
}

// GetProgress describes the work of priority.
func (f *Fetcher) GetProgress(priority wire.Priority) Progress {
	q := &f.queues[priority]
	progress := Progress{CopiedBytes: q.copiedBytes, IsImporting: q.isImporting()}
	for _, transfer := range q.listRunning() {
		progress.Sources = append(progress.Sources, transfer.Source.Name)
		progress.PendingBytes += max(0, transfer.countedBytes-transfer.deliveredBytes)
	}
	for _, piece := range slices.Concat(q.pieces, q.taken) {
		progress.PendingBytes += ids.RangeSet{piece.Range}.CountBytes()
	}
	slices.Sort(progress.Sources)
	progress.Sources = slices.Compact(progress.Sources)
	for _, piece := range q.taken {
		progress.Taken = progress.Taken.Union(ids.RangeSet{piece.Range})
	}
	if q.blockedBy != nil {
		progress.BlockedReason, progress.IsStuck = q.blockedBy.Error(), !isWaitingForPeer(q.blockedBy)
	}
	return progress
}

func (q *queue) isHistory() bool { return q.need.Request.Priority == wire.PriorityBackfill }

// orient converts between the positions of the log and those of the queue, in either direction.
func (q *queue) orient(from, to ids.Position) ids.Range {
	if q.isHistory() {
		from, to = ids.UnboundedPoint.Position-to, ids.UnboundedPoint.Position-from
	}
	return ids.Range{First: ids.Point{Position: from}, End: ids.Point{Position: to}}
}

// continuesFrom is true only for a segment's exact bound, because the log cannot add part of one.
func (q *queue) continuesFrom(piece *Piece, head ids.Position) bool {
	return piece.span.Contains(head) && (!q.isHistory() || piece.span.First.Position == head)
}

func (q *queue) listRunning() []*Transfer {
	return slices.DeleteFunc(slices.Clone(q.transfers), func(transfer *Transfer) bool { return transfer.hasEnded })
}

// planTransfer returns a transfer for the first stripe of the window that nothing covers. If there is
// such a stripe and it cannot be requested, it returns why.
func (q *queue) planTransfer(now time.Time, running []*Transfer) (*Transfer, error) {
	var covered []ids.Range
	for _, transfer := range q.transfers {
		covered = append(covered, transfer.span)
	}
	for _, piece := range slices.Concat(q.pieces, q.taken) {
		covered = append(covered, piece.span)
	}
	uncovered := ids.NewRangeSet(q.span).Subtract(ids.NewRangeSet(covered...))
	if len(uncovered) == 0 {
		return nil, nil
	}
	from := uncovered[0].First.Position
	if int64(from-q.span.First.Position)+q.need.UnflushedBytes >= WindowStripes*q.need.StripeBytes {
		return nil, nil
	}
	source, sourceEnd, err := q.selectSource(now, from, running)
	if err != nil {
		return nil, err
	}
	to := min(uncovered[0].End.Position, from+ids.Position(q.need.StripeBytes), sourceEnd)
	transfer := &Transfer{Source: *source, Request: q.need.Request, Canceled: make(chan struct{}), startedAt: now}
	transfer.span.First.Position, transfer.span.End.Position = from, to
	requested := q.orient(from, to)
	transfer.Request.From, transfer.Request.To = requested.First.Position, requested.End.Position
	transfer.Request.IsCompressed = transfer.Request.IsCompressed && !source.IsLocal

	requiredBytes := int64(to - from)
	for _, other := range running {
		requiredBytes += int64(other.Request.To - other.Request.From)
	}
	if q.isHistory() && requiredBytes > q.need.FreeBytes {
		return nil, fmt.Errorf("its disk has %d bytes free for history, and the next step needs %d", max(0, q.need.FreeBytes), requiredBytes)
	}
	return transfer, nil
}

// retire ends the transfers that cannot succeed or are not needed, and drops such pieces.
func (q *queue) retire(now time.Time) {
	head, end := q.span.First.Position, q.span.End.Position
	q.pieces = slices.DeleteFunc(q.pieces, func(piece *Piece) bool {
		first := piece.span.First.Position
		isNeeded := head < end && first < end && (first >= head || q.continuesFrom(piece, head))
		if !isNeeded {
			piece.Discard()
		}
		return !isNeeded
	})
	hasHead := len(q.taken) > 0 || slices.ContainsFunc(q.pieces, func(piece *Piece) bool { return q.continuesFrom(piece, head) })
	// A pause of this process is no silence of a source.
	elapsed := min(now.Sub(q.updatedAt), transferTimeouts.Min/4)
	q.updatedAt = now
	q.dropTransfers(func(transfer *Transfer) bool {
		if transfer.idleTime += min(elapsed, now.Sub(transfer.startedAt)); q.countProgress(transfer) {
			transfer.idleTime = 0
		}
		from, to := transfer.span.First.Position, transfer.span.End.Position
		switch timeout := q.getTimeout(transfer); {
		case head >= end || to <= head || from >= end:
		case transfer.hasEnded && (from > head || hasHead):
			return false
		case transfer.hasEnded:
			q.recordFailure(now, transfer, fmt.Errorf("its answer lacks the log at position %d", q.orient(head, head).First.Position))
		case !slices.ContainsFunc(q.need.Sources, func(source Source) bool { return source.Member == transfer.Source.Member }):
		case !transfer.Source.IsLocal && q.findImporter(max(from, head)) != "":
		case transfer.idleTime > timeout:
			q.recordFailure(now, transfer, fmt.Errorf("%w of %v without data", errTimeout, timeout))
		default:
			return false
		}
		return true
	})
	// The other stripes of a source that has timed out would wait for the doubled timeout.
	q.dropTransfers(func(transfer *Transfer) bool { return !transfer.hasEnded && q.predatesTimeout(transfer) })
}

func (q *queue) countProgress(transfer *Transfer) bool {
	addedBytes := transfer.ReceivedBytes.Load() - transfer.countedBytes
	transfer.countedBytes, q.copiedBytes = transfer.countedBytes+addedBytes, q.copiedBytes+addedBytes
	arrivedBytes := transfer.arrivedBytes
	if count := transfer.CountArrivedBytes.Load(); count != nil {
		transfer.arrivedBytes = (*count)()
	}
	return addedBytes > 0 || transfer.arrivedBytes != arrivedBytes
}

func (q *queue) dropTransfers(isDropped func(*Transfer) bool) {
	q.transfers = slices.DeleteFunc(q.transfers, func(transfer *Transfer) bool {
		if !isDropped(transfer) {
			return false
		}
		q.countProgress(transfer)
		close(transfer.Canceled)
		return true
	})
}
