package logview

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/wait"
)

// MayLag reports whether the nodes of the source may lack records before the end that the primary confirms.
func (s Source) MayLag() bool { return !s.AllowStale && s.Node+s.Site != "" }

// isAheadOfSource reports whether the source is not known to have the records before end.
func (a *View) isAheadOfSource(end client.Offset) bool {
	return a.source.MayLag() && end > a.sourceEnd
}

// newProbeReader is newReader for the few records that locate WAL. It takes them from any node if the source lags.
func (a *View) newProbeReader(start, end client.Offset) RecordReader {
	options := a.getReadOptions(&start, uint64(end-start))
	if a.isAheadOfSource(end) {
		options.Node, options.Site = "", ""
	}
	return a.Log.NewReader(options)
}

// laggingReader reads records as the source receives them, and fails once it has received none for its timeout.
// It asks only for records that a node has, because a client's reader would wait for the others without a limit.
type laggingReader struct {
	RecordReader
	archive *View
	// next is nil for the source's first record.
	next           *client.Offset
	remainingCount uint64
}

func (a *View) newLaggingReader(from *client.Offset, count uint64) *laggingReader {
	r := &laggingReader{archive: a, next: from, remainingCount: count}
	r.openRange(a.sourceEnd)
	return r
}

func (r *laggingReader) openRange(sourceEnd client.Offset) {
	count := uint64(1)
	if r.next != nil && sourceEnd > *r.next {
		count = min(r.remainingCount, uint64(sourceEnd-*r.next))
	}
	r.RecordReader = r.archive.Log.NewReader(r.archive.getReadOptions(r.next, count))
}

func (r *laggingReader) Next(ctx context.Context) (client.Record, error) {
	for startedAt, timeout := time.Now(), r.archive.source.Timeout; r.remainingCount > 0; {
		record, err := r.RecordReader.Next(ctx)
		sourceEnd := r.GetSavedOffset()
		switch {
		case err == nil:
			if r.next != nil && record.Offset >= r.archive.sourceEnd && r.archive.OnLag != nil {
				r.archive.OnLag()
			}
			r.next, r.remainingCount = new(record.Offset+1), r.remainingCount-1
			return record, nil
		case errors.Is(err, client.ErrLagging) && (timeout <= 0 || time.Since(startedAt) < timeout) && wait.Sleep(ctx, minRetryDelay) == nil:
			sourceEnd = 0
		case !errors.Is(err, io.EOF):
			return record, err
		}
		r.Close()
		r.openRange(sourceEnd)
	}
	return client.Record{}, io.EOF
}

// BoundedLog is a log without the records from End on.
type BoundedLog struct {
	LogReader
	End client.Offset
}

// GetBounds implements LogReader.
func (l BoundedLog) GetBounds(ctx context.Context) (client.Bounds, error) {
	bounds, err := l.LogReader.GetBounds(ctx)
	bounds.SavedOffset = min(bounds.SavedOffset, l.End)
	return bounds, err
}
