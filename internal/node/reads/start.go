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

// freshnessPollInterval is the period at which a waiting read looks at the node's staleness.
const freshnessPollInterval = 20 * time.Millisecond

// openCursor resolves where a read starts. It may replace view. A read that another member has
// forwarded gets only this node's log, so it is never passed on again.
func (r *readStream) openCursor(ctx context.Context, request wire.ReadRequest, view *readview.View, isForwarded bool) (_ *Cursor, err error) {
	s := r.service
	switch {
	case request.From != nil:
	case !request.Since.IsZero():
		err = r.findTime(ctx, &request, view, isForwarded)
	case request.IncludeArchive && isForwarded:
		request.From = new(view.GetOldestStored())
	case request.IncludeArchive:
		err = r.findOldest(ctx, &request, view)
	case request.PrefersStored && view.FirstOffset < view.GetStoredFirst() && view.GetStoredFirst() < view.Saved.Offset:
		request.From = new(view.GetStoredFirst())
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
func (r *readStream) findOldest(ctx context.Context, request *wire.ReadRequest, view *readview.View) error {
	s, stopWait := r.service, r.disk.startArchiveWait()
	first, err := s.findFirstArchived(ctx, view)
	if stopWait(); err != nil {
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

// findTime sets request.From. A read that follows waits for a saved record of that time: it cannot start at
// the log's end, because a record that is saved later may have been sequenced earlier.
func (r *readStream) findTime(ctx context.Context, request *wire.ReadRequest, view *readview.View, isForwarded bool) error {
	s, deadline := r.service, time.Now().Add(minOffsetTimeout)
	var reportedAt time.Time
	for searchedEnd := ids.UnboundedOffset; ; *view = s.getView() {
		if end := view.Saved.Offset; end != searchedEnd {
			offset, err := r.seekTime(ctx, request.Since)
			if errors.Is(err, errReleased) && !isForwarded {
				offset, err = r.findEarlierTime(ctx, request.Since, err)
			}
			if searchedEnd = end; err != nil || offset < end || !request.Follow {
				request.From = new(min(offset, end))
				return err
			}
		}
		isFresh := view.Lag.Staleness != wire.UnknownStaleness && time.Since(request.Since) >= view.Lag.Staleness
		var err error
		switch refusal := view.CheckRequest(request); {
		case refusal != nil:
			return refusal
		case request.Since.After(deadline):
			return wire.NewError(wire.CodeLagging, "the node's log has not reached %s: that time is in the future", request.Since.UTC().Format(time.RFC3339Nano))
		case !isFresh && time.Now().After(deadline):
			return wire.NewError(wire.CodeUnavailable, "the log of %s has not reached %s", view.Name, request.Since.UTC().Format(time.RFC3339Nano))
		case isFresh && time.Since(reportedAt) >= wire.ReadHeartbeatInterval-freshnessPollInterval:
			reportedAt = time.Now()
			heartbeat := wire.ReadData{Log: request.Log, From: searchedEnd, To: searchedEnd, SavedOffset: searchedEnd, Lag: view.Lag}
			if err = r.output.finish(r.output.encode(&heartbeat, readLease{})); err == nil {
				err = s.checkIdleRead(ctx, request, view)
			}
		default:
			err = wait.Sleep(ctx, freshnessPollInterval)
		}
		if err != nil {
			return err
		}
	}
}

func (r *readStream) seekTime(ctx context.Context, since time.Time) (offset ids.Offset, err error) {
	storedBefore := r.service.listStored()
	err = r.disk.runOperation(ctx, true, func() (err error) {
		offset, err = r.service.log.SeekTime(convertToUnixNano(since))
		return err
	})
	switch {
	case err == nil, ctx.Err() != nil:
		return offset, ctx.Err()
	case errors.Is(err, wal.ErrDamaged):
		return 0, wire.NewError(wire.CodeDamaged, "the node's log of that time awaits repair: %v", err)
	case errors.Is(err, wal.ErrReleased):
		// offset ends the stored log before that time. Log may be released or backfilled during the search.
		findEnd := func(stored ids.RangeSet) ids.Offset {
			return stored.SelectFrom(ids.Point{Offset: offset}).GetFirst().Offset
		}
		return 0, newGapError(wire.OffsetRange{First: offset, End: max(findEnd(storedBefore), findEnd(r.service.listStored()))}, err)
	default:
		return 0, wire.NewError(wire.CodeInternal, "cannot search the log by time: %v", err)
	}
}

func (s *Service) listStored() ids.RangeSet {
	return ids.NewRangeSet(s.log.ListDetached()...).Union(ids.NewSuffix(s.log.GetState().First))
}

func newGapError(gap wire.OffsetRange, cause error) *wire.Error {
	return &wire.Error{Code: wire.CodeReleased, Message: cause.Error(), Gap: &gap}
}

// narrowGap intersects gap with that of answer, if it has one.
func narrowGap(gap wire.OffsetRange, answer error) wire.OffsetRange {
	if refusal, isRefusal := errors.AsType[*wire.Error](answer); isRefusal && refusal.Gap != nil {
		return wire.OffsetRange{First: max(gap.First, refusal.Gap.First), End: min(gap.End, refusal.Gap.End)}
	}
	return gap
}

// convertToUnixNano saturates, unlike UnixNano.
func convertToUnixNano(since time.Time) int64 {
	return min(int64(since.Sub(time.Unix(0, 0))), math.MaxInt64-1)
}

// findEarlierTime asks the other holders for a time that the local log lacks, which absence reports. Each answer
// narrows the gap in which the time is. It is released only if none of that is claimed: a holder's report may be outdated.
func (r *readStream) findEarlierTime(ctx context.Context, since time.Time, absence error) (ids.Offset, error) {
	s := r.service
	if first := s.log.GetState().First.Offset; first > s.replica.GetReadView().GetStoredFirst() {
		if err := s.awaitRelease(ctx, first-1); err != nil {
			return 0, err
		}
	}
	view, forwardError := s.getView(), errNoHolder
	gap := narrowGap(wire.OffsetRange{End: ids.UnboundedOffset}, absence)
	for _, holder := range view.ListHolders() {
		if _, isNeeded := view.FindInGap(holder.Ranges, gap); !isNeeded {
			continue
		}
		switch offset, err := s.findStartAtHolder(ctx, []history.Forward{holder.Forward}, wire.ReadRequest{Since: since}); {
		case err == nil:
			return offset, nil
		case errors.Is(err, errReleased):
			gap = narrowGap(gap, err)
		default:
			forwardError = err
		}
	}
	stopWait := r.disk.startArchiveWait()
	offset, archiveError := s.findArchivedTime(ctx, since, &view)
	if stopWait(); archiveError == nil {
		return offset, nil
	}
	var searched ids.RangeSet
	if extent := s.replica.GetArchiveView().Extent; extent != nil && errors.Is(archiveError, errReleased) {
		searched = extent.Ranges
	}
	if unsearched, isFound := view.FindUnsearched(searched, gap); isFound && view.IsStored(unsearched) {
		return 0, newReleasingError(unsearched)
	} else if isFound {
		return 0, chooseRefusal(view.ExplainAbsence(unsearched), forwardError, archiveError)
	}
	return 0, chooseRefusal(absence, errNoHolder, archiveError)
}
