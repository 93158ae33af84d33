package postgres

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/wait"
)

// recoveryEndName, in pg_wal, holds the offset at which the running server's recovery ends.
const recoveryEndName = "epochlog_recovery_end"

// mayLag reports whether the nodes of the source may lack records before the end that the primary confirms.
func (s Source) mayLag() bool { return !s.AllowStale && s.Node+s.Site != "" }

// isAheadOfSource reports whether the source is not known to have the records before end.
func (a *archive) isAheadOfSource(end client.Offset) bool {
	return a.source.mayLag() && end > a.sourceEnd
}

// newProbeReader is newReader for the few records that locate WAL. It takes them from any node if the source lags.
func (a *archive) newProbeReader(start, end client.Offset) recordReader {
	options := a.getReadOptions(&start, uint64(end-start))
	if a.isAheadOfSource(end) {
		options.Node, options.Site = "", ""
	}
	return a.log.NewReader(options)
}

// laggingReader reads records as the source receives them, and fails once it has received none for its timeout.
// It asks only for records that a node has, because a client's reader would wait for the others without a limit.
type laggingReader struct {
	recordReader
	archive *archive
	// next is nil for the source's first record.
	next           *client.Offset
	remainingCount uint64
}

func (a *archive) newLaggingReader(from *client.Offset, count uint64) *laggingReader {
	r := &laggingReader{archive: a, next: from, remainingCount: count}
	r.openRange(a.sourceEnd)
	return r
}

func (r *laggingReader) openRange(sourceEnd client.Offset) {
	count := uint64(1)
	if r.next != nil && sourceEnd > *r.next {
		count = min(r.remainingCount, uint64(sourceEnd-*r.next))
	}
	r.recordReader = r.archive.log.NewReader(r.archive.getReadOptions(r.next, count))
}

func (r *laggingReader) Next(ctx context.Context) (client.Record, error) {
	for startedAt, timeout := time.Now(), r.archive.source.Timeout; r.remainingCount > 0; {
		record, err := r.recordReader.Next(ctx)
		sourceEnd := r.GetSavedOffset()
		switch {
		case err == nil:
			if r.next != nil && record.Offset >= r.archive.sourceEnd && r.archive.onLag != nil {
				r.archive.onLag()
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

// boundedLog is a log without the records from end on.
type boundedLog struct {
	logReader
	end client.Offset
}

func (l boundedLog) GetBounds(ctx context.Context) (client.Bounds, error) {
	bounds, err := l.logReader.GetBounds(ctx)
	bounds.SavedOffset = min(bounds.SavedOffset, l.end)
	return bounds, err
}

// openForRecovery is openArchiveOf for the server in directory. A recovery ends only at a partial segment, and
// each segment may be complete by the time that a lagging source has the previous one. So once it has caught up
// with its source, it keeps the log's end of that moment.
func openForRecovery(ctx context.Context, log logReader, source Source, directory string) (*archive, error) {
	if !source.mayLag() || !isArchiveRecovery(directory) {
		return openArchiveOf(ctx, log, source)
	}
	var end client.Offset
	if readServerFile(directory, recoveryEndName, &end) {
		return openArchiveOf(ctx, boundedLog{log, end}, source)
	}
	a, err := openArchiveOf(ctx, log, source)
	if err == nil {
		a.onLag = sync.OnceFunc(func() { _ = writeServerFile(directory, recoveryEndName, a.endOffset) }) // Without the file, the recovery only ends later.
	}
	return a, err
}
