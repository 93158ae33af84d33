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
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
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
	return objectarchive.OpenSnapshot(ctx, o.ArchiveURL, o.getStoreOptions(), selector)
}

// openOffline opens the archived WAL. If that does not reach back to start, which is where a recovery
// begins or nil, or if its end cannot be read, it opens the newest earlier part that can serve the recovery.
func (o *Options) openOffline(ctx context.Context, start *datadir.RecoveryStart) (*logview.View, error) {
	snapshot, err := o.openSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return o.openOfflineIn(ctx, snapshot, start)
}

func (o *Options) openOfflineIn(
	ctx context.Context, snapshot *objectarchive.Snapshot, start *datadir.RecoveryStart,
) (*logview.View, error) {
	log := offlineLog{snapshot, semaphore.NewWeighted(objectarchive.BudgetBytes), snapshot.First, snapshot.Last.End.Offset}
	a, err := logview.OpenViewOf(ctx, log, o.Source)
	if err == nil && (reachesBackTo(a, start) || snapshot.Branch.TrimOffset == 0) || err != nil && !hasNoUsableEnd(err) {
		return a, err
	}
	earlier, earlierErr := log.openEarlierPart(ctx, o.Source, start)
	if earlier == nil && earlierErr == nil {
		return a, err
	}
	return earlier, earlierErr
}

func hasNoUsableEnd(err error) bool {
	return errors.Is(err, logview.ErrEmptyLog) || errors.Is(err, logview.ErrNoWholeSection) || logview.FindGapEnd(err) != 0
}

func reachesBackTo(a *logview.View, start *datadir.RecoveryStart) bool {
	return start == nil || start.SystemID == a.SystemID && a.First.Compare(start.Position) <= 0
}

// openEarlierPart returns nil if no part reaches back to start. A part never spans a
// start-over, after which the WAL may be of another database, or repeat positions.
func (l offlineLog) openEarlierPart(ctx context.Context, source logview.Source, start *datadir.RecoveryStart) (*logview.View, error) {
	ranges, _, err := l.snapshot.ListRanges(ctx)
	startOvers, trimErr := l.snapshot.ListTrimOffsets(ctx)
	if err = errors.Join(err, trimErr); err != nil {
		return nil, err
	}
	limit := l.end
	for _, startOver := range append(startOvers, 0) {
		var runs [][2]client.Offset
		for _, run := range ranges {
			if first, end := max(run.First.Offset, startOver), min(run.End.Offset, limit); first < end {
				runs = append(runs, [2]client.Offset{first, end})
			}
		}
		for _, run := range slices.Backward(runs) {
			l.first, l.end = runs[0][0], run[1]
			a, err := logview.OpenViewOf(ctx, l, source)
			if hasNoUsableEnd(err) {
				continue
			} else if err != nil {
				return nil, err
			} else if a.IsCutOff = true; reachesBackTo(a, start) {
				return a, nil
			}
			break
		}
		limit = startOver
	}
	return nil, nil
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
