package reads

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// findArchive returns the archive, and the first offset that it may serve. Without an error, nil
// means that the node has none, so that log which it lacks counts as released.
func (s *Service) findArchive() (log *archive.Log, minOffset ids.Offset, err error) {
	view := s.replica.GetArchiveView()
	if view.Refusal != nil {
		return nil, 0, view.Refusal
	}
	return view.GetLog(), view.TrimOffset, nil
}

// findFirstArchived makes a read start at the archive's first record, if that precedes the node's.
func (s *Service) findFirstArchived(ctx context.Context, request *wire.ReadRequest, view *replication.ReadView) error {
	log, minOffset, err := s.findArchive()
	if log == nil {
		return err
	}
	first, err := log.FindFirstOffset(ctx, minOffset)
	if errors.Is(err, archive.ErrNotFound) {
		return nil
	} else if err == nil && first < view.FirstOffset {
		request.From = &first
	}
	return s.explainArchiveFailure(ctx, err, view)
}

// explainArchiveFailure returns the refusal for err, which may be nil, and tells the replica.
func (s *Service) explainArchiveFailure(ctx context.Context, err error, view *replication.ReadView) error {
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case errors.Is(err, archive.ErrNotFound):
		return wire.NewError(wire.CodeReleased, "%v; the node's first retained offset is %d", err, view.FirstOffset)
	}
	s.replica.ReportArchiveRead(err)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, archive.ErrDamaged):
		return wire.NewError(wire.CodeDamaged, "the archive has a %v", err)
	default:
		return wire.NewError(wire.CodeUnavailable, "cannot read the archive: %v", err)
	}
}

// runWithArchive takes from the archive whatever the node has released, or releases during the read.
func (r *readStream) runWithArchive(ctx context.Context, view replication.ReadView, startsInArchive bool) error {
	var refusal error
	for isInArchive := startsInArchive; ; isInArchive = true {
		if next, end := r.cursor.GetRange(); isInArchive {
			log, minOffset, err := r.service.findArchive()
			if log == nil || next < minOffset || next >= view.FirstOffset {
				return cmp.Or(err, refusal, error(wire.NewError(wire.CodeUnavailable, "the node has lost its access to offset %d of the archive", next)))
			}
			if err := r.sendArchived(ctx, log.NewReader(ctx, next, min(end, view.FirstOffset), r.service.limits.ArchiveBudget), refusal != nil); err != nil {
				return err
			}
		}
		if isInArchive {
			view = r.service.getView()
		}
		refusal = r.run(ctx, view)
		if view = r.service.getView(); !errors.Is(refusal, &wire.Error{Code: wire.CodeReleased}) {
			return refusal
		}
	}
}

// sendArchived sends nothing before the archive has answered, unless hasStarted,
// so that a read of released log is refused like any other.
func (r *readStream) sendArchived(ctx context.Context, reader *archive.Reader, hasStarted bool) error {
	type result struct {
		batches []byte
		err     error
	}
	results := make(chan result, 1)
	heartbeat := time.NewTicker(wire.ReadHeartbeatInterval)
	defer heartbeat.Stop()
	r.sink.isRecent.Store(false)
	defer reader.Close()
	for {
		go func() {
			batches, err := reader.Next()
			results <- result{batches, err}
		}()
		var next result
		for next.batches == nil && next.err == nil {
			select {
			case next = <-results:
			case <-heartbeat.C:
				if !hasStarted {
					continue
				}
				if err := r.sendHeartbeat(new(r.service.getView())); err != nil {
					reader.Interrupt()
					<-results
					return err
				}
			}
		}
		view := r.service.getView()
		if errors.Is(next.err, io.EOF) {
			return r.service.explainArchiveFailure(ctx, nil, &view)
		} else if next.err != nil {
			return r.service.explainArchiveFailure(ctx, next.err, &view)
		}
		if !hasStarted {
			if err := r.sendHeartbeat(&view); err != nil {
				return err
			}
		}
		hasStarted = true
		if err := r.sendBatches(next.batches); err != nil {
			return err
		}
	}
}

// sendBatches sends the batches that have records of the read, in messages of about readChunkBytes.
func (r *readStream) sendBatches(batches []byte) error {
	start, end := 0, 0
	for batch := range record.CheckedBatches(batches) {
		next, _ := r.cursor.GetRange()
		if end += batch.Length; r.cursor.IsFinished() || batch.End().Offset <= next && end-start == batch.Length {
			start = end
		} else if end-start >= readChunkBytes || end == len(batches) {
			message, refusal := r.cursor.Deliver(new(r.service.getView()), batches[start:end])
			if refusal != nil {
				return refusal
			}
			r.service.metrics.Bytes.Add(float64(len(message.Batches)))
			if err := r.output.finish(r.output.encode(&message, readLease{})); err != nil {
				return err
			}
			start = end
		}
	}
	return nil
}
