package receiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/lineage"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

var (
	errFenceBypassed = errors.New("the server's settings now let its commits return without the log")
	errUnchecked     = errors.New("its settings could not be checked")
)

// planStart returns the cursor for a log without WAL: the first byte of the oldest segment that the slot retains.
//
// The record before endOffset may be trimmed, so its cursor comes from primary. That reply must precede the read which
// found the log empty: a later one might describe records that an override has put there since.
func planStart(endOffset client.Offset, primary *wire.ReceiverStatus, source *pgserver.Server) (logview.Cursor, error) {
	if primary.SavedOffset != endOffset {
		err := fmt.Errorf("the log's end has moved from offset %d to %d", primary.SavedOffset, endOffset)
		return logview.Cursor{}, logview.LogError{Err: err}
	}
	source.UniqueLSN, source.UniqueEnd = 0, 0
	start := lineage.NewCursor(source, source.GetSegmentStart(cmp.Or(source.SlotStart, source.Flushed.LSN)), endOffset)
	start.StartAfter, start.Scanner = primary.LastCursor, walformat.ChangeScanner{Format: source.Format}
	return start, nil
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
	if err == nil {
		source.UniqueLSN, source.UniqueEnd, err = lineage.CompareWAL(ctx, a, source, shared, last.StartedAt)
	}
	if err == nil && source.UniqueLSN == 0 {
		err = lineage.CheckContinuation(ctx, a, source, shared)
	}
	if err == nil {
		err = r.checkSuccession(ctx, a, source, last)
	}
	if err == nil && source.UniqueLSN == 0 {
		err = lineage.CheckIdentity(ctx, a, source, shared, last)
	}
	if err != nil {
		return logview.Cursor{}, err
	}
	return lineage.ContinueAt(a, source, shared), nil
}
