package reads

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

// freshnessPollInterval is the period at which a read of the future looks at the node's staleness.
const freshnessPollInterval = 20 * time.Millisecond

// openCursor resolves where a read starts, and reports whether that is in the archive. It may replace view.
func (s *Service) openCursor(ctx context.Context, request wire.ReadRequest, view *replication.ReadView) (_ *replication.Cursor, isArchived bool, err error) {
	switch {
	case request.From != nil:
	case !request.Since.IsZero():
		err = s.findTime(ctx, &request, view)
	case request.IncludeArchive:
		err = s.findFirstArchived(ctx, &request, view)
	}
	if err != nil {
		return nil, false, err
	}
	start := view
	if request.From != nil && *request.From < view.FirstOffset {
		log, minOffset, err := s.findArchive()
		if err != nil {
			return nil, false, err
		}
		if isArchived = log != nil && *request.From >= minOffset; isArchived {
			start = view.IncludeArchive()
		}
	}
	cursor, refusal := replication.NewCursor(s.log, start, request)
	if refusal != nil {
		return nil, false, refusal
	}
	return cursor, isArchived, nil
}

// findTime sets request.From. A read that follows may start at the log's end only once the node
// has every record from before that time, or it would deliver those that arrive later.
func (s *Service) findTime(ctx context.Context, request *wire.ReadRequest, view *replication.ReadView) error {
	for deadline := time.Now().Add(minOffsetTimeout); ; *view = s.getView() {
		isFresh := view.Lag.Staleness != wire.UnknownStaleness && time.Since(request.Since) >= view.Lag.Staleness
		offset, err := s.seekTime(ctx, request.Since, view)
		switch {
		case err != nil:
			return err
		case offset < view.Saved.Offset || !request.Follow || isFresh:
			request.From = new(min(offset, view.Saved.Offset))
			return nil
		case request.Since.After(deadline) || time.Now().After(deadline):
			return wire.NewError(wire.CodeLagging, "the node's log has not reached %s: that time is in the future, or the node lags", request.Since.UTC().Format(time.RFC3339Nano))
		}
		if err := wait.Sleep(ctx, freshnessPollInterval); err != nil {
			return err
		}
	}
}

func (s *Service) seekTime(ctx context.Context, since time.Time, view *replication.ReadView) (ids.Offset, error) {
	unixNano := int64(since.Sub(time.Unix(0, 0))) // Unlike UnixNano, it saturates.
	if err := s.limits.diskReads.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	offset, err := s.log.SeekTime(min(unixNano, math.MaxInt64-1))
	s.limits.diskReads.Release(1)
	switch {
	case err == nil:
		return offset, nil
	case errors.Is(err, wal.ErrDamaged):
		return 0, wire.NewError(wire.CodeDamaged, "the node's log of that time awaits repair: %v", err)
	case !errors.Is(err, wal.ErrReleased):
		return 0, wire.NewError(wire.CodeInternal, "cannot search the log by time: %v", err)
	}
	log, _, refusal := s.findArchive()
	if log == nil {
		return 0, cmp.Or(refusal, error(wire.NewError(wire.CodeReleased, "%v", err)))
	}
	offset, err = log.FindTime(ctx, unixNano)
	return offset, s.explainArchiveFailure(ctx, err, view)
}
