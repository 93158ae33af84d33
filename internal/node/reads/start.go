package reads

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

// freshnessPollInterval is the period at which a read of the future looks at the node's staleness.
const freshnessPollInterval = 20 * time.Millisecond

// openCursor resolves where a read starts. It may replace view. A read that another member has
// forwarded gets only this node's log, so it is never passed on again.
func (s *Service) openCursor(ctx context.Context, request wire.ReadRequest, view *readview.View, isForwarded bool) (_ *Cursor, err error) {
	switch {
	case request.From != nil:
	case !request.Since.IsZero():
		err = s.findTime(ctx, &request, view, isForwarded)
	case request.IncludeArchive && isForwarded:
		request.From = new(view.GetOldestStored())
	case request.IncludeArchive:
		err = s.findOldest(ctx, &request, view)
	}
	if err != nil {
		return nil, err
	}
	start := view
	if !isForwarded {
		start = view.IncludeAllHolders()
	}
	cursor, refusal := NewCursor(s.log, start, request)
	if refusal != nil {
		return nil, refusal
	}
	return cursor, nil
}

// findOldest sets request.From to the oldest record of any holder. It refuses to skip one that only an unreachable member has.
func (s *Service) findOldest(ctx context.Context, request *wire.ReadRequest, view *readview.View) error {
	first, err := s.findFirstArchived(ctx, view)
	if err != nil {
		return err
	}
	first = min(first, view.FirstOffset, view.GetOldestStored())
	starts, unreachable := view.ListHolderStarts(), view.GetOldestClaimed()
	if len(starts) == 0 && request.AllowUnconfirmed || len(starts) > 0 && starts[0].First <= unreachable {
		unreachable = ids.UnboundedOffset
	}
	for _, start := range starts {
		if start.First >= first {
			break
		}
		// The holder's window may have moved since its report.
		switch found, err := s.findStartAtHolder(ctx, []history.Forward{start.Forward}, wire.ReadRequest{IncludeArchive: true}); {
		case err == nil:
			first = min(first, max(found, start.First))
		case ctx.Err() != nil || errors.Is(err, &wire.Error{Code: wire.CodeOverloaded}):
			return err
		default:
			unreachable = min(unreachable, start.First)
		}
	}
	if unreachable < first {
		refusal := wire.NewError(wire.CodeUnavailable, "the node reaches no holder of offsets %d to %d, which a history window may still cover", unreachable, first-1)
		if len(starts) > 0 { // Otherwise the primary has yet to say who holds what.
			refusal.NextOffset = first
		}
		return refusal
	}
	request.From = &first
	return nil
}

// findTime sets request.From. A read that follows may start at the log's end only once the node
// has every record from before that time, or it would deliver those that arrive later.
func (s *Service) findTime(ctx context.Context, request *wire.ReadRequest, view *readview.View, isForwarded bool) error {
	for deadline := time.Now().Add(minOffsetTimeout); ; *view = s.getView() {
		isFresh := view.Lag.Staleness != wire.UnknownStaleness && time.Since(request.Since) >= view.Lag.Staleness
		offset, err := s.seekTime(ctx, request.Since)
		if errors.Is(err, errReleased) && !isForwarded {
			offset, err = s.findEarlierTime(ctx, request.Since, view, err)
		}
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

func (s *Service) seekTime(ctx context.Context, since time.Time) (ids.Offset, error) {
	if err := s.limits.diskReads.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	offset, err := s.log.SeekTime(convertToUnixNano(since))
	s.limits.diskReads.Release(1)
	switch {
	case err == nil:
		return offset, nil
	case errors.Is(err, wal.ErrDamaged):
		return 0, wire.NewError(wire.CodeDamaged, "the node's log of that time awaits repair: %v", err)
	case errors.Is(err, wal.ErrReleased):
		return 0, wire.NewError(wire.CodeReleased, "%v", err)
	default:
		return 0, wire.NewError(wire.CodeInternal, "cannot search the log by time: %v", err)
	}
}

// convertToUnixNano saturates, unlike UnixNano.
func convertToUnixNano(since time.Time) int64 {
	return min(int64(since.Sub(time.Unix(0, 0))), math.MaxInt64-1)
}

// findEarlierTime asks the other holders for a time before the local log, which absence reports.
func (s *Service) findEarlierTime(ctx context.Context, since time.Time, view *readview.View, absence error) (ids.Offset, error) {
	first, oldest := s.log.GetState().First.Offset, min(view.GetOldestClaimed(), view.FirstOffset)
	oldestHolders := view.ListForwards(oldest)
	forwards := append(view.ListForwards(max(first, 1)-1), oldestHolders...)
	offset, forwardError := s.findStartAtHolder(ctx, forwards, wire.ReadRequest{Since: since})
	if forwardError == nil {
		return offset, nil
	}
	offset, archiveError := s.findArchivedTime(ctx, since, view)
	if archiveError == nil {
		return offset, nil
	}
	// A time is released only if a holder of the oldest claimed record has said so.
	if oldest < first {
		if absence = view.ExplainAbsence(oldest); errors.Is(forwardError, errReleased) && len(oldestHolders) > 0 {
			absence = forwardError
		}
	}
	return 0, chooseRefusal(absence, forwardError, archiveError)
}
