package logview

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// Bounds of the WAL that one comparison or search reads.
const (
	// MinComparedBytes is a walsender's largest message. Windows that are aligned to it never make
	// the server open the next segment.
	MinComparedBytes = 128 << 10
	MaxComparedBytes = 16 << 20
)

const (
	// MaxCommitSearchBytes bounds the search for the last commit before a checkpoint.
	MaxCommitSearchBytes = 256 << 20
)

// FindTimeBefore passes windows of WAL to findTime, backward from end, and returns its first result that is not zero.
func (a *View) FindTimeBefore(ctx context.Context, line walformat.History, end walformat.LSN, findTime func(begin walformat.LSN, wal []byte) time.Time) (found time.Time, err error) {
	// Each window includes the start of the next, where its last record may end.
	var wal []byte
	for to := end; err == nil && found.IsZero() && to > 0 && end-to < MaxCommitSearchBytes; {
		from, overlap := max(a.GetSegmentStart(to-1), (to-1)&^(MaxComparedBytes-1)), wal[:min(len(wal), walformat.MinPageBytes)]
		if wal, err = a.ReadWAL(ctx, line, from, to); err == nil {
			wal, to = append(wal, overlap...), from
			found = findTime(from, wal)
		}
	}
	return found, err
}

// ReadFormat reads the page size from the segment of lsn.
func (a *View) ReadFormat(ctx context.Context, line walformat.History, lsn walformat.LSN) (walformat.Format, error) {
	start := a.GetSegmentStart(lsn)
	header, err := a.ReadWAL(ctx, line, start, start+walformat.LongPageHeaderBytes)
	format, isValid := a.ParseFormat(header)
	if err == nil && !isValid {
		err = fmt.Errorf("%w: the segment at %s has a page size of %d bytes", walformat.ErrMismatch, start, format.PageBytes)
	}
	return format, err
}

// HasRecordAfter reports whether the log's last timeline has more after lsn, at
// which a WAL record starts, than an incomplete record.
func (a *View) HasRecordAfter(ctx context.Context, lsn, pageBytes walformat.LSN) (bool, error) {
	return a.HasRecordBetween(ctx, lsn, a.Last.GetEnd(), pageBytes)
}

// HasRecordBetween is HasRecordAfter for the timeline that ends at timelineEnd.
func (a *View) HasRecordBetween(ctx context.Context, lsn walformat.LSN, timelineEnd walformat.Position, pageBytes walformat.LSN) (bool, error) {
	format, end := walformat.Format{Database: a.Database, PageBytes: pageBytes}, timelineEnd.LSN
	line := walformat.History{{Timeline: timelineEnd.Timeline, End: walformat.OpenEnd}} // The log may have released its history.
	lsn += format.GetPageHeaderBytes(lsn)
	if end < lsn+walformat.RecordLengthBytes {
		return false, nil
	}
	length, err := a.ReadWAL(ctx, line, lsn, lsn+walformat.RecordLengthBytes)
	if err != nil {
		return false, err
	}
	if format.SkipBytes(lsn, walformat.LSN(binary.NativeEndian.Uint32(length))) <= end {
		return true, nil
	}
	// A server that crashed in the middle of a record continues with new records
	// on a page that is not marked as a continuation.
	for page := lsn - lsn%pageBytes + pageBytes; page+walformat.PageHeaderBytes <= end; {
		pages, err := a.ReadWAL(ctx, line, page, min(end, a.GetSegmentStart(page)+a.SegmentBytes))
		if err != nil {
			return false, err
		}
		for index := 0; index+walformat.PageHeaderBytes <= len(pages); index, page = index+int(pageBytes), page+pageBytes {
			if binary.NativeEndian.Uint16(pages[index+walformat.PageFlagsIndex:])&walformat.FlagContinuation == 0 {
				return true, nil
			}
		}
	}
	return false, nil
}
