package archive

import (
	"bytes"
	"errors"
	"io"
	"math/bits"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// fixture is a saved log and its archive. Each batch has one record, and its time in seconds is its offset plus one.
type fixture struct {
	t       testing.TB
	archive *Archive
	log     *wal.Log
	term    ids.Term
	task    Task
	// clockOffset is added to the time of each batch.
	clockOffset time.Duration
}

func newFixture(t testing.TB, store Store) *fixture {
	a, err := Create(t.Context(), store, Identity{ID: "id", Cluster: "cluster"})
	require.NoError(t, err)
	f := &fixture{t: t, archive: a, term: 1, log: openLog(t), task: Task{Now: time.Unix(1e6, 0)}}
	f.appendCheckpoint()
	return f
}

func openLog(t testing.TB) *wal.Log {
	log, err := wal.Open(wal.Options{FS: vfs.NewMemory(1), Directory: "/data", CacheBytes: 4 << 30})
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	return log
}

func (f *fixture) appendBatch(kind record.Kind, recordCount int, encoded []byte) {
	state := f.log.GetState()
	require.NoError(f.t, f.log.Append(record.Seal(encoded, record.Header{
		PreviousChecksum: state.LastChecksum, RecordCount: recordCount, Term: f.term, Start: state.End, Kind: kind,
		UnixNano: int64(int(state.End.Offset)+recordCount)*1e9 + int64(f.clockOffset),
	}).Bytes))
}

func (f *fixture) appendCheckpoint() {
	checkpoint := record.Checkpoint{Terms: f.log.GetState().Terms}
	f.appendBatch(record.KindCheckpoint, 0, checkpoint.AppendTo(make([]byte, record.HeaderSize)))
}

func (f *fixture) appendSegments(segmentCount, recordCount, recordBytes int) {
	entry := record.Entry{RecordCount: 1, Payload: record.Payload{}.AppendRecord(makeContent(recordBytes))}
	for range segmentCount {
		for range recordCount {
			f.appendBatch(record.KindRecords, 1, entry.AppendTo(make([]byte, record.HeaderSize)))
		}
		f.appendCheckpoint()
	}
}

func (f *fixture) advance(uploader *Uploader) error {
	state := f.log.GetState()
	f.task.AuditInterval, f.task.ReadClock = time.Second, func() time.Time { return f.task.Now }
	require.NoError(f.t, f.log.Flush())
	f.task.Branch, f.task.Saved = Branch{Terms: state.Terms, Kind: topology.LogKindRecords}, state.End.Position
	for uploader.HasWork(f.log, &f.task) {
		if err := uploader.Advance(f.t.Context(), f.archive, f.log, &f.task); err != nil {
			return err
		}
	}
	if extent := uploader.GetExtent(); extent != nil && extent.ReleaseEpoch == f.task.ReleaseEpoch {
		f.task.Released = f.task.Released.Subtract(extent.Settled) // The primary commits this.
	}
	return nil
}

func (f *fixture) upload(uploader *Uploader) {
	f.t.Helper()
	require.NoError(f.t, f.advance(uploader))
	require.Equal(f.t, "the archive's end", uploader.GetExtent().End, f.log.GetState().LastCheckpoint)
}

func (f *fixture) getArchivedLog() *Log { return f.archive.GetLog(f.log.GetState().Terms) }

// read compares what the archive returns with the local log, and returns the error that ends the read.
func (f *fixture) read(log *Log, from, end ids.Offset) (ids.Offset, error) {
	budget := semaphore.NewWeighted(BudgetBytes)
	defer func() { require.Equal(f.t, "whether the budget was returned", budget.TryAcquire(BudgetBytes), true) }()
	reader := log.NewReader(f.t.Context(), from, end, budget)
	defer reader.Close()
	var expected []byte
	for {
		batches, err := reader.Next()
		if err != nil {
			return from, err
		}
		for batch := range record.CheckedBatches(batches) {
			expected, err = f.log.Read(expected[:0], batch.Start.Position, batch.End().Position, 0)
			if err != nil || !bytes.Equal(batch.Bytes, expected) || batch.Start.Offset > from {
				f.t.Fatalf("the archive's batch at %+v is not the log's at offset %d (%v)", batch.Start, from, err)
			}
			from = max(from, batch.End().Offset)
		}
	}
}

func (f *fixture) requireRead(log *Log, from, end ids.Offset) {
	f.t.Helper()
	reached, err := f.read(log, from, end)
	require.ErrorIs(f.t, err, io.EOF)
	require.Equal(f.t, "whether the read reached its end", reached >= end, true)
}

func (f *fixture) listSegments() (segments []Segment) {
	for segment, err := range f.getArchivedLog().ListSegments(f.t.Context(), 0) {
		require.NoError(f.t, err)
		segments = append(segments, segment)
	}
	return segments
}

func TestEveryOffsetAndTimeIsFound(t *testing.T) {
	f := newFixture(t, new(MemoryStore))
	f.appendSegments(40, 2, 10)
	f.appendSegments(2, 12, 70<<10)
	f.upload(new(Uploader))
	require.NoError(t, f.log.Flush())
	log, end := f.getArchivedLog(), f.log.GetState().End.Offset
	for offset := range end {
		f.requireRead(log, offset, min(offset+3, end))
		for _, unixNano := range []int64{int64(offset)*1e9 + 1, int64(offset+1) * 1e9} {
			archived, err := log.FindTime(t.Context(), unixNano)
			local, localError := f.log.SeekTime(unixNano)
			require.NoError(t, errors.Join(err, localError))
			require.Equal(t, "offsets of the time", [2]ids.Offset{archived, local}, [2]ids.Offset{offset, offset})
		}
	}
	_, err := f.read(log, end-1, end+1)
	require.ErrorIs(t, err, ErrNotFound)

	f.log.Release(f.log.FindReleaseLimit(10))
	_, err = f.log.SeekTime(10e9)
	require.ErrorIs(t, err, wal.ErrReleased)
	offset, err := f.log.SeekTime(10e9 + 1)
	require.NoError(t, err)
	require.Equal(t, "offset", offset, 10)
}

// The commits of consumers fill such segments on an idle log.
func TestRunOfSegmentsWithoutRecordsIsSearchedAndRead(t *testing.T) {
	for _, segmentCount := range []int{1, firstPageEntries} {
		f := newFixture(t, new(MemoryStore))
		f.appendSegments(segmentCount, 1, 10)
		f.appendSegments(3*firstPageEntries, 0, 0)
		f.upload(new(Uploader))
		last, err := f.getArchivedLog().FindLast(t.Context())
		require.NoError(t, err)
		require.Equal(t, "the end of the last segment", last.End, f.log.GetState().LastCheckpoint)

		f.appendSegments(1, 1, 10)
		f.upload(new(Uploader))
		f.requireRead(f.getArchivedLog(), 0, ids.Offset(segmentCount+1))
		offset, err := f.getArchivedLog().FindTime(t.Context(), int64(segmentCount+1)*1e9)
		require.NoError(t, err)
		require.Equal(t, "the offset of the last record's time", offset, ids.Offset(segmentCount))
	}
}

func TestLookupsTakeLogarithmicRequests(t *testing.T) {
	const segmentCount = 4096
	var requestCount atomic.Int64
	f := newFixture(t, &MemoryStore{Intercept: func(string, string) error { requestCount.Add(1); return nil }})
	f.appendSegments(segmentCount, 3, 1)
	f.upload(new(Uploader))
	for offset := ids.Offset(1); offset < 3*segmentCount; offset += 397 {
		requestCount.Store(0)
		found, err := f.getArchivedLog().FindTime(t.Context(), int64(offset+1)*1e9)
		require.NoError(t, err)
		require.Equal(t, "offset", found, offset)
		if limit := 2 * bits.Len(segmentCount); requestCount.Load() > int64(limit) {
			t.Fatalf("the search for offset %d took %d requests, expected at most %d", offset, requestCount.Load(), limit)
		}
	}
}

func TestNoChangedByteIsServed(t *testing.T) {
	store := new(MemoryStore)
	f := newFixture(t, store)
	f.appendSegments(3, 2, 10)
	f.upload(new(Uploader))
	middle := f.listSegments()[1]
	original := store.objects[middle.Key].content
	damaged := [][]byte{original[:len(original)/2], original[:len(original)-1], store.objects[f.listSegments()[0].Key].content}
	for index := range original {
		damaged = append(damaged, slices.Clone(original))
		damaged[len(damaged)-1][index] ^= 1
	}
	for _, content := range damaged {
		store.objects[middle.Key], f.archive.indexes = memoryObject{content: content}, nil
		_, err := f.read(f.getArchivedLog(), 0, 6)
		require.ErrorIs(t, err, ErrDamaged)
		check, err := f.getArchivedLog().Verify(t.Context(), f.log, 0, func() bool { return false })
		require.NoError(t, err)
		if len(check.Problems) != 1 || check.Problems[0].First != 2 || check.Problems[0].End != 4 || check.End != 6 {
			t.Fatalf("the check is %+v, expected damage in offsets 2 and 3", check)
		}
	}
	delete(store.objects, middle.Key)
	check, err := f.getArchivedLog().Verify(t.Context(), f.log, 2, func() bool { return true })
	require.NoError(t, err)
	require.Equal(t, "problem count", len(check.Problems), 1)
}

func TestExistingObjectCountsOnlyIfIdentical(t *testing.T) {
	store := new(MemoryStore)
	f := newFixture(t, store)
	first, second, third := new(Uploader), new(Uploader), new(Uploader)
	f.appendSegments(1, 2, 10)
	for _, uploader := range []*Uploader{first, second, third} {
		f.upload(uploader)
	}
	f.appendSegments(2, 2, 10)
	f.upload(first)
	f.upload(second)
	require.Equal(t, "duplicates", second.GetExtent().DuplicateCount, 2)

	last := f.listSegments()[2]
	store.objects[last.Key].content[60] ^= 1
	damaged := slices.Clone(store.objects[last.Key].content)
	require.ErrorIs(t, f.advance(third), ErrDamaged)
	f.upload(third)
	requireObject(t, store, last.Key, damaged)
	f.requireRead(f.getArchivedLog(), 0, 6)
}

func TestFailedUploadLeavesNoHole(t *testing.T) {
	store := new(MemoryStore)
	f := newFixture(t, store)
	f.appendSegments(5, 2, 10)
	store.Intercept = func(operation, key string) error {
		if operation == "commit" && strings.Contains(key, "/0000000000000006-") {
			return ErrFull
		}
		return nil
	}
	uploader := new(Uploader)
	require.ErrorIs(t, f.advance(uploader), ErrFull)
	require.Equal(t, "segment count", len(f.listSegments()), 2)
	store.Intercept = nil
	f.upload(uploader)
}

func TestReadersFollowTheNewestBranch(t *testing.T) {
	store := new(MemoryStore)
	old := newFixture(t, store)
	old.appendSegments(40, 4, 10)
	deposed := new(Uploader)
	old.upload(deposed)

	forkPoint, err := old.log.Seek(6)
	require.NoError(t, err)
	shared, err := old.log.Read(nil, 0, forkPoint.Position, 1<<20)
	require.NoError(t, err)
	forked := &fixture{t: t, archive: old.archive, term: 5, log: openLog(t), task: Task{ForcedTerm: 5}}
	require.NoError(t, forked.log.Append(shared))
	forked.appendBatch(record.KindTermStart, 0, make([]byte, record.HeaderSize))
	uploader := new(Uploader)
	forked.upload(uploader)
	require.Equal(t, "end of the abandoned log", uploader.GetExtent().Fork.End.Offset, 160)
	requireEnd := func(expected ids.Offset) {
		snapshot, err := ReadSnapshot(t.Context(), store, Selector{})
		require.NoError(t, err)
		require.Equal(t, "end", snapshot.Last.End.Offset, expected)
		forked.requireRead(snapshot.Log, 0, expected)
	}
	requireEnd(4)
	forked.appendSegments(3, 2, 10) // The first has the bounds of one of the old branch.
	forked.upload(uploader)
	old.appendSegments(1, 4, 10)
	old.upload(deposed)
	requireEnd(12)
	old.requireRead(old.getArchivedLog(), 0, 164)
}

func TestGapNeedsPermissionAndIsRecorded(t *testing.T) {
	f := newFixture(t, new(MemoryStore))
	f.appendSegments(1, 2, 10)
	uploader := new(Uploader)
	f.upload(uploader)
	f.appendSegments(3, 2, 10)
	require.NoError(t, f.log.Flush())
	f.log.Release(f.log.FindReleaseLimit(6))
	f.upload(uploader)
	requireOffsets(t, "missing log", uploader.GetExtent().Missing, 2, 6)
	f.commitRelease(6, uploader.GetExtent().Missing...)
	f.audit(uploader)
	requireOffsets(t, "missing log", uploader.GetExtent().Missing)
	log := f.getArchivedLog()
	check, err := log.Verify(t.Context(), f.log, 0, func() bool { return false })
	if err != nil || len(check.Problems) != 0 || len(check.Gaps) != 1 || check.Gaps[0].First != 2 || check.Gaps[0].End != 6 {
		t.Fatalf("the check is %+v (%v), expected a gap from offset 2 to 6", check, err)
	}
	_, err = f.read(log, 3, 8)
	require.ErrorIs(t, err, ErrNotFound)
	_, err = log.FindTime(t.Context(), 4e9)
	require.ErrorIs(t, err, ErrNotFound)
}

func TestExpiryNeedsBothClocksAndSparesHolds(t *testing.T) {
	storeTime := time.Unix(0, 0)
	f := newFixture(t, &MemoryStore{ReadClock: func() time.Time { return storeTime }})
	uploader := new(Uploader)
	requireFirstAfter := func(now time.Duration, expected ids.Offset) {
		t.Helper()
		f.task.Now, uploader.expiredAt = time.Unix(0, 0).Add(now), time.Time{}
		f.appendSegments(1, 1, 10)
		f.upload(uploader)
		require.Equal(t, "first offset", uploader.GetExtent().First.Offset, expected)
	}
	f.task.MaxAge, f.task.KeepFrom = time.Hour, 1<<60
	f.appendSegments(2*maxPassDeletions, 1, 10)
	requireFirstAfter(1000*time.Hour, 0)
	storeTime = storeTime.Add(1000 * time.Hour)
	requireFirstAfter(time.Minute, 0)
	f.task.KeepFrom = f.listSegments()[3].Start.Position + 1
	requireFirstAfter(1000*time.Hour, 3)
	f.task.KeepFrom = 1 << 60
	requireFirstAfter(1000*time.Hour, 2*maxPassDeletions+1)
}

func TestContinuationIgnoresAnAncestorThatGoesOn(t *testing.T) {
	store := new(MemoryStore)
	parent := newFixture(t, store)
	parent.appendSegments(3, 2, 10)
	parentUploader := new(Uploader)
	parent.upload(parentUploader)
	snapshot, err := ReadSnapshot(t.Context(), store, Selector{})
	require.NoError(t, err)
	continuation, err := snapshot.Continue(t.Context(), time.Unix(6, 0))
	require.NoError(t, err)

	child := &fixture{t: t, term: continuation.Term, log: openLog(t)}
	child.archive, err = Create(t.Context(), store, Identity{ID: "id", Cluster: "child", Ancestors: continuation.Ancestors})
	require.NoError(t, errors.Join(err, child.log.Append(continuation.Batches)))
	parent.term = child.term
	for _, f := range []*fixture{parent, child} {
		f.appendSegments(2, 2, 10)
		f.upload(new(Uploader))
	}
	parent.requireRead(parent.getArchivedLog(), 0, 10)
	parent.requireRead(child.getArchivedLog(), 0, 6)
	child.requireRead(child.getArchivedLog(), 4, 10)
	_, err = ReadSnapshot(t.Context(), store, Selector{})
	require.ErrorContains(t, err, "choose one")
}

func TestVersion1FixtureIsRead(t *testing.T) {
	directory, err := filepath.Abs("testdata/v1")
	require.NoError(t, err)
	snapshot, err := OpenSnapshot(t.Context(), "file://"+directory, StoreOptions{}, Selector{})
	require.NoError(t, err)
	check, err := snapshot.Verify(t.Context(), openLog(t), 0, func() bool { return false })
	require.NoError(t, err)
	require.Equal(t, "segments, gaps and problems", [3]int{check.SegmentCount, len(check.Gaps), len(check.Problems)}, [3]int{2, 1, 0})
	require.Equal(t, "bounds", [2]ids.Offset{snapshot.First, snapshot.Last.End.Offset}, [2]ids.Offset{0, 8})
	offset, err := snapshot.FindTime(t.Context(), 8e9)
	require.NoError(t, err)
	require.Equal(t, "offset of the time", offset, 7)
}
