package postgres

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/protocol/record"
	objectarchive "github.com/epochlog/epochlog/internal/storage/archive"
)

// errArchiveEnd aborts a recovery that would otherwise open the database without the commits after the archive's end.
var errArchiveEnd = errors.New("the archive ends here, and the log may have later commits; " +
	"restore from a node of the cluster if there is one, or pass --allow-stale to give them up")

// offlineLog is an archived log that is read without a cluster.
type offlineLog struct {
	snapshot *objectarchive.Snapshot
	budget   *semaphore.Weighted
}

// openLog returns the log that options select. logClient is nil if that is an archive.
func (o *RestoreOptions) openLog(ctx context.Context, logClient *client.Client) (logReader, error) {
	if o.ArchiveURL == "" {
		return remoteLog{logClient}, nil
	}
	snapshot, err := objectarchive.OpenSnapshot(ctx, o.ArchiveURL, objectarchive.StoreOptions{SettingsPath: o.ArchiveSettingsPath}, o.Cluster)
	return offlineLog{snapshot, semaphore.NewWeighted(objectarchive.BudgetBytes)}, err
}

// checkArchiveEnd refuses a segment that an archive has not in full, unless its end may count as the log's.
func (o *RestoreOptions) checkArchiveEnd(a *archive, start Position) error {
	if o.ArchiveURL == "" || o.AllowStale || start.Timeline < a.last.Timeline || start.LSN+a.segmentBytes <= a.last.getEnd().LSN {
		return nil
	}
	return fmt.Errorf("WAL at %s: %w", a.last.getEnd(), errArchiveEnd)
}

func (l offlineLog) GetBounds(context.Context) (client.Bounds, error) {
	return client.Bounds{FirstOffset: l.snapshot.First, SavedOffset: l.snapshot.Last.End.Offset}, nil
}

func (l offlineLog) NewReader(options client.ReadOptions) recordReader {
	r := &offlineReader{offlineLog: l, next: l.snapshot.First, end: l.snapshot.Last.End.Offset}
	if options.From != nil {
		r.next = *options.From
	}
	if options.Count > 0 {
		r.end = min(r.end, r.next+client.Offset(options.Count))
	}
	return r
}

// offlineReader is the recordReader of an offlineLog. The context of the first Next covers the whole read.
type offlineReader struct {
	offlineLog
	next, end client.Offset
	pull      func() (client.Record, error, bool)
	stop      func()
}

func (r *offlineReader) Next(ctx context.Context) (client.Record, error) {
	if r.next < r.snapshot.First {
		return client.Record{}, fmt.Errorf("%w: the archive's first offset is %d", client.ErrReleased, r.snapshot.First)
	}
	if r.pull == nil {
		r.pull, r.stop = iter.Pull2(r.listRecords(ctx))
	}
	if next, err, isFound := r.pull(); isFound {
		return next, err
	}
	return client.Record{}, io.EOF
}

// listRecords repeats an error, so that no failure passes for the end of the read.
func (r *offlineReader) listRecords(ctx context.Context) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		reader := r.snapshot.NewReader(ctx, r.next, r.end, r.budget)
		defer reader.Close()
		for {
			batches, err := reader.Next()
			if errors.Is(err, io.EOF) || err != nil && !yield(client.Record{}, err) {
				return
			}
			for batch := range record.CheckedBatches(batches) {
				for offset, data := range batch.Records() {
					if offset >= r.next && offset < r.end && !yield(client.Record{Offset: offset, Term: batch.Term, Time: time.Unix(0, batch.UnixNano), Data: data}, nil) {
						return
					}
				}
			}
		}
	}
}

func (r *offlineReader) GetNode() string { return "" }

func (r *offlineReader) GetSavedOffset() client.Offset { return r.snapshot.Last.End.Offset }

func (r *offlineReader) Close() {
	if r.stop != nil {
		r.stop()
	}
}
