package reads

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/node/archiver"
	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// readAheadTimeout is how long a reader may take over one message before it loses what was read ahead for it.
const readAheadTimeout = 250 * time.Millisecond

// archiveStallTimeout is how long a started read may stay stalled on the archive before it ends as unavailable.
const archiveStallTimeout = 7 * time.Second

// findFirstArchived returns the first offset that the archive should have, or UnboundedOffset if that cannot precede the node's.
func (s *Service) findFirstArchived(ctx context.Context, view *readview.View) (ids.Offset, error) {
	archived := s.replica.GetArchiveView()
	switch {
	case view.FirstOffset <= archived.TrimOffset || archived.Log == nil && archived.Refusal == nil:
		return ids.UnboundedOffset, nil
	case archived.Refusal != nil:
		return 0, archived.Refusal
	}
	first, err := archived.Log.FindFirstClaimed(ctx, archived.TrimOffset)
	if err != nil {
		return 0, s.explainArchiveFailure(ctx, &archived, view, err)
	}
	return first, nil
}

func (s *Service) findArchivedTime(ctx context.Context, since time.Time, view *readview.View) (ids.Offset, error) {
	archived := s.replica.GetArchiveView()
	if archived.Refusal != nil {
		return 0, archived.Refusal
	} else if archived.Log == nil {
		return 0, errNoHolder
	}
	offset, err := archived.Log.FindTime(ctx, convertToUnixNano(since))
	return offset, s.explainArchiveFailure(ctx, &archived, view, err)
}

// explainArchiveFailure returns the refusal for err, which may be nil, and tells the replica.
func (s *Service) explainArchiveFailure(ctx context.Context, archived *archiver.View, view *readview.View, err error) error {
	if absent, isAbsent := errors.AsType[*archive.AbsentError](err); isAbsent {
		var claim archive.Claim
		if claim, err = archived.Log.ReadClaim(ctx); err == nil {
			return explainAbsence(ctx, archived, view, absent, &claim)
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	isDurable := s.replica.ReportArchiveRead(err)
	switch unreadable, isUnreadable := errors.AsType[*archive.UnreadableError](err); {
	case err == nil:
		return nil
	case !isDurable: // A retry reads the object again, so no reader acts on a failure that the cluster may forget.
		return wire.NewError(wire.CodeUnavailable, "the node has yet to store the result of a read of the archive")
	case !isUnreadable || errors.Is(err, archive.ErrNotFound): // The next attempt lists the store again.
		refusal := wire.NewError(wire.CodeUnavailable, "cannot read the archive: %v", err)
		if missing, isMissing := errors.AsType[*archive.MissingKeyError](err); isMissing {
			refusal.NextOffset = missing.Next
		}
		return refusal
	default:
		refusal := wire.NewError(wire.CodeUnavailable, "the archive cannot serve offsets %d to %d: %v", unreadable.Segment.GetServedRange().First.Offset, unreadable.Segment.End.Offset-1, err)
		if refusal.NextOffset = unreadable.Segment.End.Offset; errors.Is(err, archive.ErrDamaged) && !errors.Is(err, archive.ErrRefused) {
			refusal.Code = wire.CodeDamaged
		}
		return refusal
	}
}

// explainAbsence says released only of log that the archive has given up.
func explainAbsence(ctx context.Context, archived *archiver.View, view *readview.View, absent *archive.AbsentError, claim *archive.Claim) *wire.Error {
	refusal := wire.NewError(wire.CodeReleased, "%v; the node's first retained offset is %d", absent, view.FirstOffset)
	if refusal.NextOffset = absent.Next; view.FirstOffset > absent.Offset && (absent.Next == 0 || view.FirstOffset < absent.Next) {
		refusal.NextOffset = view.FirstOffset
	}
	if _, isClaimed := claim.GetRanges().FindOffset(absent.Offset); !isClaimed {
		return refusal
	}
	refusal.Code, refusal.Message = wire.CodeUnavailable, refusal.Message+"; the archive should have that record, so its object is lost or not uploaded yet"
	extent := cmp.Or(archived.Extent, new(wire.ArchiveExtent))
	if _, isReported := extent.Ranges.FindOffset(absent.Offset); isReported {
		archived.Log.ReportAbsent(ctx, absent.Offset)
	} else if _, isMissing := extent.Missing.FindOffset(absent.Offset); !isMissing && absent.Next == 0 {
		refusal.NextOffset = 0
	}
	return refusal
}

// explainNoAccess serves a node that cannot read the archive, but may have heard what that has given up.
func explainNoAccess(archived *archiver.View, offset ids.Offset) error {
	if extent := archived.Extent; extent != nil && !extent.IsPartial && offset < extent.End.Offset {
		if _, isClaimed := extent.GetListed().Union(extent.Missing).FindOffset(offset); !isClaimed {
			return errNoHolder
		}
	}
	return archived.Refusal
}

// sendArchived sends archived records, up to the node's own or until the reader proves slow.
func (r *readStream) sendArchived(ctx context.Context, view *readview.View) error {
	archived := r.service.replica.GetArchiveView()
	next, end := r.cursor.GetRange()
	switch {
	case next < archived.TrimOffset || archived.Log == nil && archived.Refusal == nil:
		return errNoHolder
	case archived.Log == nil:
		return explainNoAccess(&archived, next)
	}
	if view.FirstOffset > next {
		end = min(end, view.FirstOffset)
	} else if first := r.service.log.GetState().First.Offset; first > next {
		end = min(end, first)
	}
	reader := &archiveReader{reader: archived.Log.NewReader(ctx, next, end, r.service.limits.ArchiveBudget)}
	defer reader.close()
	for {
		batches, err := r.awaitArchived(reader.reader)
		if errors.Is(err, io.EOF) {
			return r.service.explainArchiveFailure(ctx, &archived, view, nil)
		} else if _, isBroken := errors.AsType[*brokenStreamError](err); isBroken {
			return err
		} else if err != nil {
			defer r.disk.startArchiveWait()()
			return r.service.explainArchiveFailure(ctx, &archived, view, err)
		}
		for piece := r.cutMessage(&batches); len(piece) > 0; piece = r.cutMessage(&batches) {
			if err := r.sendArchivedMessage(ctx, archived.Log, reader, piece); err != nil {
				return &brokenStreamError{err}
			}
			if reader.isClosed {
				return nil
			}
		}
	}
}

// awaitArchived sends nothing before the archive has answered, unless the read has
// started, so that a read of released log is refused like any other.
func (r *readStream) awaitArchived(reader *archive.Reader) (batches []byte, err error) {
	defer r.disk.startArchiveWait()()
	done := make(chan struct{})
	go func() {
		defer close(done)
		batches, err = reader.Next()
	}()
	heartbeat := time.NewTicker(wire.ReadHeartbeatInterval)
	defer heartbeat.Stop()
	for isDone, workingAt := false, time.Now(); !isDone; {
		select {
		case <-done:
			isDone = true
		case <-heartbeat.C:
		}
		if reader.IsQueued() {
			r.disk.recordArchiveProgress()
		}
		switch {
		case isDone || !r.hasStarted || !r.disk.isStalled():
			workingAt = time.Now()
		case time.Since(workingAt) < archiveStallTimeout:
			continue // Without heartbeats, a native reader moves to another node.
		default:
			reader.Interrupt()
			<-done
			return nil, fmt.Errorf("the store has sent nothing for %s", diskStallTimeout+archiveStallTimeout)
		}
		if isDone && !r.hasStarted && err == nil || !isDone && r.hasStarted {
			if sendError := r.sendHeartbeat(new(r.service.getView())); sendError != nil {
				reader.Interrupt()
				<-done
				return nil, &brokenStreamError{sendError}
			}
		}
	}
	return batches, err
}

// cutMessage takes about readChunkBytes from batches, starting with the batch that has the read's next record.
func (r *readStream) cutMessage(batches *[]byte) (message []byte) {
	next, _ := r.cursor.GetRange()
	start, end := 0, 0
	for batch := range record.CheckedBatches(*batches) {
		if r.cursor.IsFinished() || start < end && end-start+batch.Length > readChunkBytes {
			break
		}
		if end += batch.Length; batch.End().Offset <= next {
			start = end
		}
	}
	message, *batches = (*batches)[start:end], (*batches)[end:]
	return message
}

// archiveReader may be closed by a timer while its stream sends.
type archiveReader struct {
	reader   *archive.Reader
	once     sync.Once
	isClosed bool
}

func (a *archiveReader) close() {
	a.once.Do(func() {
		a.isClosed = true
		a.reader.Close()
	})
}

// sendArchivedMessage copies batches to a lease, so a slow reader holds no more than it would of the node's own log.
func (r *readStream) sendArchivedMessage(ctx context.Context, log *archive.Log, reader *archiveReader, batches []byte) error {
	first, err := record.ParseHeader(batches)
	if err != nil {
		return err
	}
	var timer *time.Timer
	var batchBytes int
	err = r.encodeLeased(ctx, len(batches), func(buffer []byte) error {
		err := r.deliver(buffer[:copy(buffer, batches)])
		batchBytes, timer = len(r.message.Batches), time.AfterFunc(readAheadTimeout, reader.close)
		return err
	})
	for errors.Is(err, errLeaseRevoked) {
		if err = r.output.awaitSend(); err == nil {
			err = r.encodeLeased(ctx, batchBytes, func(buffer []byte) error {
				ctx, cancel := context.WithTimeout(ctx, forwardTimeout) // Other readers wait for this lease.
				defer cancel()
				r.message.Batches = make([]byte, len(buffer)) // After a failure the store may still write to it, so it cannot be pooled.
				return log.Reread(ctx, first.Start, r.message.Batches)
			})
		}
	}
	if err = r.output.finish(err); timer != nil && !timer.Stop() {
		reader.close() // It waits for the timer's call.
	}
	return err
}
