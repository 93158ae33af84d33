package restore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	objectarchive "github.com/epochlog/epochlog/internal/storage/archive"
)

// errArchiveEnd aborts a recovery that would otherwise open the database without the commits after the archive's end.
var errArchiveEnd = errors.New("the archive ends here, and the log may have later commits; " +
	"restore from a node of the cluster if there is one, or pass --allow-stale to give them up")

var errCutOff = errors.New("a gap or a start-over follows, and the log has later commits; only a recovery to a target before it is possible")

// offlineLog is an archived log that is read without a cluster.
type offlineLog struct {
	snapshot *objectarchive.Snapshot
	budget   *semaphore.Weighted
	// first and end select a part of it.
	first, end client.Offset
}

func (o *Options) getStoreOptions() objectarchive.StoreOptions {
	return objectarchive.StoreOptions{SettingsPath: o.ArchiveSettingsPath, Timeout: o.Timeout}
}

func (o *Options) openSnapshot(ctx context.Context) (*objectarchive.Snapshot, error) {
	selector := objectarchive.Selector{Cluster: o.Cluster, Name: o.LogName, ID: o.ArchiveLogID}
	if o.source != nil {
		selector = objectarchive.Selector{Cluster: o.source.cluster, ID: o.source.log}
	}
	return objectarchive.OpenSnapshot(ctx, o.ArchiveURL, o.getStoreOptions(), selector)
}

// openGeneration opens the WAL that snapshot has from the start-over at the offset generation to the next.
// If its end cannot be read, the view ends with the last range that can.
func (o *Options) openGeneration(ctx context.Context, snapshot *objectarchive.Snapshot, generation client.Offset) (*logview.View, error) {
	log := offlineLog{snapshot, semaphore.NewWeighted(objectarchive.BudgetBytes), snapshot.First, snapshot.Last.End.Offset}
	limit, failure := log.end, logview.ErrEmptyLog
	if generation >= snapshot.Branch.TrimOffset {
		a, err := logview.OpenViewOf(ctx, log, o.Source)
		if failure = err; !hasNoUsableEnd(err) || errors.Is(err, objectarchive.ErrNoKey) || !snapshot.HasSegment() {
			return a, err
		}
	} else if generations, err := snapshot.ListGenerations(ctx); err != nil {
		return nil, err
	} else {
		limit = min(limit, generations[slices.IndexFunc(generations, func(next client.Offset) bool { return next > generation })])
	}
	ranges, _, err := snapshot.ListRanges(ctx)
	if err != nil {
		return nil, err
	}
	ranges = slices.DeleteFunc(slices.Clone(ranges), func(run ids.Range) bool { return run.End.Offset <= generation || run.First.Offset >= limit })
	for _, run := range slices.Backward(ranges) {
		log.first, log.end = max(ranges[0].First.Offset, generation), min(run.End.Offset, limit)
		a, err := logview.OpenViewOf(ctx, log, o.Source)
		if err == nil {
			a.IsCutOff = true
		}
		if !hasNoUsableEnd(err) || errors.Is(err, objectarchive.ErrNoKey) {
			return a, err
		}
	}
	return nil, failure
}

func hasNoUsableEnd(err error) bool {
	return errors.Is(err, logview.ErrEmptyLog) || errors.Is(err, logview.ErrNoWholeSection) || logview.FindGapEnd(err) != 0
}

// checkArchiveEnd refuses a segment that an archive has not in full, unless its end may count as the log's.
func (o *Options) checkArchiveEnd(a *logview.View, start walformat.Position) error {
	switch {
	case o.ArchiveURL == "" || start.Timeline < a.Last.Timeline || start.LSN+a.SegmentBytes <= a.Last.GetEnd().LSN:
		return nil
	case a.IsCutOff:
		return fmt.Errorf("WAL at %s: %w", a.Last.GetEnd(), errCutOff)
	case !o.AllowStale:
		return fmt.Errorf("WAL at %s: %w", a.Last.GetEnd(), errArchiveEnd)
	}
	return nil
}

func (l offlineLog) GetBounds(context.Context) (client.Bounds, error) {
	return client.Bounds{FirstOffset: l.first, SavedOffset: l.end}, nil
}

func (l offlineLog) NewReader(options client.ReadOptions) logview.RecordReader {
	r := &offlineReader{offlineLog: l, next: l.first, end: l.end}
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
	if r.next < r.first {
		return client.Record{}, fmt.Errorf("%w: the archive's first offset is %d", client.ErrReleased, r.first)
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

func (r *offlineReader) GetSavedOffset() client.Offset { return r.offlineLog.end }

func (r *offlineReader) Close() {
	if r.stop != nil {
		r.stop()
	}
}
