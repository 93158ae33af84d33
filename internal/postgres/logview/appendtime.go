package logview

import (
	"context"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// FindAppendTime returns a time at which the log had the WAL before end, by the clock of its primary. It is that of a record soon after.
func (a *View) FindAppendTime(ctx context.Context, end walformat.Position) (time.Time, error) {
	_, endOffset, err := a.findSpan(ctx, walformat.Span{Timeline: end.Timeline, Begin: end.LSN - 1, End: end.LSN})
	if err != nil {
		return time.Time{}, err
	}
	reader := a.newReader(new(endOffset-1), 1)
	defer reader.Close()
	record, err := reader.Next(ctx)
	return record.Time, err
}
