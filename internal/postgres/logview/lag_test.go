package logview_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logtest"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// growingLog saves one record a second. Every site has each record after lagSeconds.
type growingLog struct {
	records    gappedLog
	startedAt  time.Time
	lagSeconds client.Offset
}

type siteReader struct {
	logview.RecordReader
	log       *growingLog
	minOffset client.Offset
}

func (l *growingLog) getSavedOffset() client.Offset {
	return min(client.Offset(time.Since(l.startedAt)/time.Second), client.Offset(len(l.records)))
}

func (l *growingLog) GetBounds(context.Context) (client.Bounds, error) {
	return client.Bounds{SavedOffset: l.getSavedOffset()}, nil
}

func (l *growingLog) NewReader(options client.ReadOptions) logview.RecordReader {
	if options.Site == "" {
		return l.records.NewReader(options)
	}
	return siteReader{l.records.NewReader(options), l, *options.MinOffset}
}

func (r siteReader) GetSavedOffset() client.Offset { return r.log.getSavedOffset() - r.log.lagSeconds }

func (r siteReader) Next(ctx context.Context) (client.Record, error) {
	if r.minOffset >= r.GetSavedOffset() {
		return client.Record{}, wire.NewError(wire.CodeLagging, "min_offset is %d", r.minOffset)
	}
	return r.RecordReader.Next(ctx)
}

func TestRecoveryFromALaggingSiteGetsEveryCommitAndEnds(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, datadir.WALDirectory), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, datadir.RecoverySignalName), nil, 0o600))
	synctest.Test(t, func(t *testing.T) {
		wal, records := newLargeRecordLog(20 << 20)
		log := &growingLog{records: records, startedAt: time.Now(), lagSeconds: 20}
		time.Sleep(40 * time.Second)
		// recoverDatabase reads segments until one is partial, as PostgreSQL does.
		recoverDatabase := func(postmasterIdentity string) (walformat.LSN, error) {
			require.NoError(t, os.WriteFile(filepath.Join(directory, "postmaster.pid"), []byte(postmasterIdentity+"\n\n\n"), 0o600))
			var replayed bytes.Buffer
			for start := walformat.LSN(largeRecordStart); ; start += logtest.Database.SegmentBytes {
				a, err := restore.OpenForRecovery(t.Context(), log, logview.Source{Site: "east", Timeout: 3 * time.Second}, directory)
				require.NoError(t, err)
				reached, err := a.CopySpan(t.Context(), walformat.Span{Timeline: 1, Begin: start, End: start + a.SegmentBytes}, &replayed)
				if require.Equal(t, "the WAL is a prefix", bytes.HasPrefix(wal, replayed.Bytes()), true); reached < start+a.SegmentBytes {
					return reached, err
				}
			}
		}
		for _, postmasterIdentity := range []string{"first", "second"} {
			atStart, err := logview.OpenViewOf(t.Context(), log, logview.Source{})
			require.NoError(t, err)
			if reached, err := recoverDatabase(postmasterIdentity); err != nil || reached < atStart.Last.GetEnd().LSN {
				t.Fatalf("the %s recovery ended at %s with error %v, expected at least %s", postmasterIdentity, reached, err, atStart.Last.GetEnd())
			}
		}
		time.Sleep(time.Hour) // The site then never gets the last records.
		_, err := recoverDatabase("stalled")
		require.ErrorIs(t, err, client.ErrLagging)
	})
}

// backfillingLog is a primary that stores only the records from firstStoredOffset on, and reaches no holder of the others.
type backfillingLog struct {
	logview.ReceiverLog
	t                 *testing.T
	records           gappedLog
	firstStoredOffset client.Offset
}

func (l backfillingLog) GetBounds(ctx context.Context) (client.Bounds, error) {
	return l.records.GetBounds(ctx)
}

func (l backfillingLog) DescribePrimary(context.Context) (*wire.ReceiverStatus, error) {
	return &wire.ReceiverStatus{FirstStoredOffset: l.firstStoredOffset}, nil
}

func (l backfillingLog) NewReader(options client.ReadOptions) logview.RecordReader {
	if options.From == nil || *options.From < l.firstStoredOffset {
		l.t.Fatalf("a read starts before offset %d, so it needs another node", l.firstStoredOffset)
	}
	return l.records.NewReader(options)
}

func TestReceiverFindsTheLogsEndWithoutItsOldestRecord(t *testing.T) {
	wal, records := newLargeRecordLog(3<<20 + 500<<10)
	for first := 1; first < len(records); first++ {
		log := backfillingLog{t: t, records: records, firstStoredOffset: client.Offset(first)}
		bounds, primary, err := logview.DescribeLog(t.Context(), log)
		require.NoError(t, err)
		a, err := logview.OpenSuffix(t.Context(), log, bounds, primary.FirstStoredOffset)
		require.NoError(t, err)
		a.Log = slices.Concat(make(gappedLog, first), records[first:]) // The state is asked for, but not needed.
		_, _, err = a.ReadSourceState(t.Context())
		require.NoError(t, err)
		require.Equal(t, "the end", a.Last.GetEnd().LSN, largeRecordStart+walformat.LSN(len(wal)))
	}
}

// partialLog is a node that stores only the records from firstStoredOffset on, and may reach a holder of the others.
type partialLog struct {
	gappedLog
	firstStoredOffset client.Offset
	hasHolder         bool
}

type unavailableReader struct{ logview.RecordReader }

func (unavailableReader) Next(context.Context) (client.Record, error) {
	return client.Record{}, &wire.Error{Code: wire.CodeUnavailable}
}

func (l partialLog) NewReader(options client.ReadOptions) logview.RecordReader {
	if options.From == nil && options.PrefersStored && !options.IncludeArchive {
		options.From = &l.firstStoredOffset
	}
	reader := l.gappedLog.NewReader(options)
	if !l.hasHolder && (options.From == nil || *options.From < l.firstStoredOffset) {
		return unavailableReader{reader}
	}
	return reader
}

func TestViewNeedsAHolderOnlyForTheWALThatItsSourceLacks(t *testing.T) {
	wal, records := newLargeRecordLog(3<<20 + 500<<10)
	end := largeRecordStart + walformat.LSN(len(wal))
	lastSegment := logtest.Database.GetSegmentStart(end)
	for _, source := range []logview.Source{{}, {Node: "east-1", AllowStale: true}} {
		for _, hasHolder := range []bool{false, true} {
			view, err := logview.OpenViewOf(t.Context(), partialLog{records, client.Offset(len(records) / 2), hasHolder}, source)
			require.NoError(t, err)
			if !source.AllowStale {
				require.Equal(t, "RetainedOffset", view.RetainedOffset, 0)
			}
			actual, err := view.ReadWAL(t.Context(), view.History, lastSegment, end)
			require.NoError(t, err)
			require.Equal(t, "the last segment is equal", bytes.Equal(actual, wal[lastSegment-largeRecordStart:]), true)
			if actual, err = view.ReadWAL(t.Context(), view.History, largeRecordStart, end); hasHolder {
				require.NoError(t, err)
				require.Equal(t, "all WAL is equal", bytes.Equal(actual, wal), true)
			} else {
				require.ErrorIs(t, err, &wire.Error{Code: wire.CodeUnavailable})
			}
		}
	}
}
