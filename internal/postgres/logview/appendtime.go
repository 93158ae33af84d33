package logview

import (
	"context"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// FindAppendTime returns a time at which the log had the WAL before end, by the clock of its primary. It is that of a record soon after.
func (a *View) FindAppendTime(ctx context.Context, end walformat.Position) (time.Time, error) {
	_, endOffset, err := a.findSpan(ctx, walformat.Span{Timeline: end.Timeline, Begin: end.LSN - 1, End: end.LSN})
	if err != nil {
		return time.Time{}, err
	}
	return a.ReadAppendTime(ctx, endOffset-1)
}

// FindSectionTime returns when the log got the start of the section that holds position, or the zero value if it has none.
func (a *View) FindSectionTime(ctx context.Context, position walformat.Position) (time.Time, error) {
	offset, isFound, err := a.FindSection(ctx, position)
	if err != nil || !isFound {
		return time.Time{}, err
	}
	return a.ReadAppendTime(ctx, offset)
}

// ReadAppendTime returns that of the record at offset.
func (a *View) ReadAppendTime(ctx context.Context, offset client.Offset) (time.Time, error) {
	reader := a.newReader(&offset, 1)
	defer reader.Close()
	record, err := reader.Next(ctx)
	return record.Time, err
}
