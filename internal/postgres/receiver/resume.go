package receiver

import (
	"cmp"
	"context"
	"errors"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/lineage"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
)

var (
	errFenceBypassed = errors.New("the server's settings now let its commits return without the log")
	errUnchecked     = errors.New("its settings could not be checked")
)

// planStart returns the cursor for an empty log: the first byte of the oldest
// segment that the slot retains.
func planStart(endOffset client.Offset, source *pgserver.Server) logview.Cursor {
	source.UniqueLSN = 0
	return lineage.NewCursor(source, source.GetSegmentStart(cmp.Or(source.SlotStart, source.Flushed.LSN)), endOffset)
}

// planResume returns the cursor after the log's last record, or an error if
// the server may not continue the log. last is the log's sourceState.
func (r *receiver) planResume(ctx context.Context, a *logview.View, source *pgserver.Server, last logview.SourceState) (logview.Cursor, error) {
	if err := lineage.CheckDatabase(a, source); err != nil {
		return logview.Cursor{}, err
	}
	shared, err := lineage.FindSharedEnd(ctx, a, source)
	if err == nil && !r.options.AllowFork {
		err = lineage.CheckAbandonedWAL(ctx, a, shared, source.PageBytes)
	}
	if err == nil {
		err = source.ReadSlot(ctx, quoteSlot(r.options.Slot))
	}
	// The last source itself is on a new timeline if it has sent only WAL of the parent so far.
	isLastSource := source.Flushed.Timeline == last.Timeline && !source.HasMovedFrom(last.Host)
	source.IsSlotOwn = source.Flushed.Timeline == a.Last.Timeline || isLastSource
	if err == nil {
		source.UniqueLSN, err = lineage.CompareWAL(ctx, a, source, shared)
	}
	if err == nil && source.UniqueLSN == 0 {
		err = lineage.CheckContinuation(ctx, a, source, shared)
	}
	if err == nil {
		err = r.checkSuccession(ctx, a, source, last.Host)
	}
	if err == nil && source.UniqueLSN == 0 {
		err = lineage.CheckIdentity(ctx, a, source, shared, last)
	}
	if err != nil {
		return logview.Cursor{}, err
	}
	return lineage.ContinueAt(a, source, shared), nil
}
