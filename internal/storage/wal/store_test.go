package wal

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const secondLogID ids.LogID = 7

func openSecondLog(t require.Test, first *Log) *Log {
	t.Helper()
	log, err := first.store.CreateLog(secondLogID)
	require.NoError(t, err)
	return log
}

// fork returns a history whose next batches differ from those of h, and would chain to it.
func (h *history) fork() *history {
	forked := h.clone()
	forked.batchCount += 1000
	return forked
}

// newLogPair returns two logs of one store with an empty journal. They have the same batches.
func newLogPair(t testing.TB) (first, second *testLog) {
	t.Helper()
	first = newJournaledLog(t, 0)
	second = &testLog{openSecondLog(t, first.Log), first.fork(), first.memory}
	appendAndFlush(t, second.Log, second.getBytes(0, len(second.batches)))
	return first, second
}

func crashAndRequireBoth(t require.Test, first, second *testLog) {
	t.Helper()
	first.crashAndOpen(t)
	require.Equal(t, "count of recovered logs", len(first.store.ListLogs()), 2)
	second.Log = openSecondLog(t, first.Log)
	requireContent(t, first.Log, first.history)
	requireContent(t, second.Log, second.history)
}

// countJournalWrites journals single pages, and stores each, until the ring refuses or has wrapped around twice.
func (l *testLog) countJournalWrites(t require.Test) (writeCount int) {
	t.Helper()
	for ; writeCount < 2*testJournalBytes/pageBytes; writeCount++ {
		err := journalBatches(l.Log, l.addRecords(100))
		if require.NoError(t, l.Flush()); err != nil {
			require.ErrorIs(t, err, errNotJournaled)
			break
		}
	}
	return writeCount
}

// journalBoth makes a batch of each log durable with one write, unless the ring wraps around between them.
func (w *workload) journalBoth() error {
	second := w.second
	if err := cmp.Or(w.Append(w.addRecords(900)), second.Append(second.addRecords(5000))); err != nil {
		return err
	}
	write, next := w.StartJournalWrite(), second.StartJournalWrite()
	if write == nil || next == nil {
		return errNotJournaled
	}
	if !write.Includes(next) {
		return cmp.Or(w.requireEnd(write.Execute()), second.requireEnd(next.Execute()))
	}
	write.Seal()
	err := write.WriteAndSync()
	return cmp.Or(w.requireEnd(write.Finish(err)), second.requireEnd(next.Finish(err)))
}

func (w *workload) listTwoLogSteps() []func() error {
	second := &workload{testLog: testLog{history: &history{}, memory: w.memory}}
	w.second = second
	openSecond := func() error {
		log, err := w.store.CreateLog(secondLogID)
		second.Log = cmp.Or(log, second.Log)
		return err
	}
	steps := []func() error{
		func() error { return w.commit(w.addSegments(1, 2, 700)) }, w.maintain, openSecond,
		func() error {
			second.history = w.fork()
			return second.write(second.getBytes(0, len(second.batches)))
		},
	}
	for _, pair := range [][2]*workload{{w, second}, {second, w}} {
		busy, other := pair[0], pair[1]
		suspend, flushBusy, flushOther := func() error { return busy.Suspend() }, func() error { return busy.Flush() }, func() error { return other.Flush() }
		steps = append(steps,
			w.journalBoth, busy.fillJournal, flushOther, busy.cutAndRestore, suspend, w.journalBoth, w.journalBoth,
			func() error { return busy.cut(1, false) }, w.restart, openSecond, w.journalBoth, flushBusy, w.maintain,
			suspend, func() error { return busy.RecordSaved(busy.getEnd()) }, suspend, func() error { return busy.cut(2, true) },
			suspend, busy.reseed, flushOther, suspend, w.maintain,
		)
	}
	return steps
}

func TestLogOverwritesOnlyTheStoredPagesOfAnother(t *testing.T) {
	t.Parallel()
	const ringPages = testJournalBytes / pageBytes
	truncate := func(log *testLog, batchCount int) error {
		log.batches = log.batches[:batchCount]
		return log.Truncate(log.getEnd())
	}
	for name, test := range map[string]struct {
		change             func(*testLog) error
		expectedWriteCount int
	}{
		"unstored":         {func(*testLog) error { return nil }, ringPages - 2},
		"partly truncated": {func(log *testLog) error { return truncate(log, 3) }, ringPages - 2},
		"stored":           {func(log *testLog) error { return log.Flush() }, 2 * ringPages},
		"truncated":        {func(log *testLog) error { return truncate(log, 2) }, 2 * ringPages},
		"emptied":          {func(log *testLog) error { return truncate(log, 0) }, 2 * ringPages},
		"next generation": {func(log *testLog) error {
			return errors.Join(truncate(log, 2), journalBatches(log.Log, log.addRecords(100)))
		}, ringPages - 1},
	} {
		first, second := newLogPair(t)
		t := labeledTest{t, name}
		for range 2 {
			appendAndJournal(t, second.Log, second.addRecords(3000))
		}
		require.NoError(t, test.change(second))
		require.Equal(t, "write count", first.countJournalWrites(t), test.expectedWriteCount)
		crashAndRequireBoth(t, first, second)
	}
}

func TestJournalTakesNothingWhileAnotherLogsReplayIsUnstored(t *testing.T) {
	t.Parallel()
	first, second := newLogPair(t)
	appendAndJournal(t, second.Log, second.addSegments(1, 3, 4000))
	first.memory.SetCapacity(0)
	crashAndRequireBoth(t, first, second)
	first.memory.SetCapacity(vfs.DefaultMemoryCapacity)
	maintainUntilIdle(t, first.Log)
	require.Equal(t, "write count", first.countJournalWrites(t), 0)
	require.NoError(t, second.Flush())
	appendAndJournal(t, first.Log, first.addRecords(100))
	crashAndRequireBoth(t, first, second)
}

func TestJoinedWritesAreOneWriteAndOneSync(t *testing.T) {
	t.Parallel()
	first := newTestLog(t, 1, 1, 100)
	first.store.journal.size = 1 << 20
	createJournal(t, first.Log)
	second := &testLog{openSecondLog(t, first.Log), &history{}, first.memory}
	appendAndFlush(t, second.Log, second.addCheckpoint())
	for _, recordBytes := range []int{100, maxSmallStagingBytes / 2, 100} { // Two of the second size exceed one buffer.
		require.NoError(t, errors.Join(first.Append(first.addRecords(recordBytes)), second.Append(second.addRecords(recordBytes))))
		write, next := first.StartJournalWrite(), second.StartJournalWrite()
		require.Equal(t, "whether one write serves both logs", write.Includes(next), true)
		calls := countCalls(first.memory, func() { require.NoError(t, errors.Join(write.Execute(), next.Finish(nil))) })
		require.Equal(t, "calls", calls, map[vfs.Operation]int{vfs.OperationWrite: 1, vfs.OperationSync: 1})
	}
	crashAndRequireBoth(t, first, second)
}

// The pages of a deleted directory have a higher generation than a new log would start with.
func TestRecreatedLogStartsAfterItsOldPages(t *testing.T) {
	t.Parallel()
	first := newJournaledLog(t, 0)
	ring := slices.Concat(make([]byte, testJournalBytes-pageBytes), encodePage(secondLogID, 9, 0, []byte("old")), make([]byte, pageBytes))
	require.NoError(t, vfs.WriteFileAtomic(first.memory, first.store.journal.path, ring))
	first.crashAndOpen(t)
	second := &testLog{openSecondLog(t, first.Log), &history{}, first.memory}
	appendAndFlush(t, second.Log, second.addCheckpoint())
	appendAndJournal(t, second.Log, second.addRecords(100))
	crashAndRequireBoth(t, first, second)
}

func TestLogsShareTheFreeSpace(t *testing.T) {
	t.Parallel()
	first, second := newLogPair(t)
	maintainUntilIdle(t, first.Log)
	freeBytes, batch := first.GetFreeBytes(), second.addRecords(1<<20)
	require.NoError(t, second.Append(batch))
	require.Equal(t, "free bytes after the append", first.GetFreeBytes(), freeBytes-int64(len(batch)))
	maintainUntilIdle(t, first.Log)
	require.Equal(t, "whether a refresh counts the unflushed log", first.GetFreeBytes() <= freeBytes-int64(len(batch))+blockSize, true)
}

func TestLogsShareTheCache(t *testing.T) {
	t.Parallel()
	first, second := newLogPair(t)
	capacity := first.store.cacheBytes
	requireCached := func(expected ...ids.Position) {
		t.Helper()
		maintainUntilIdle(t, first.Log)
		require.Equal(t, "cached bytes", []ids.Position{first.cache.end - first.cache.start, second.cache.end - second.cache.start}, expected)
	}
	appendAndFlush(t, first.Log, first.addRecords(5000))
	appendAndFlush(t, second.Log, second.addRecords(5000))
	requireCached(capacity/2, capacity/2)
	require.NoError(t, second.Suspend())
	requireCached(capacity/2, capacity/2)
	appendAndFlush(t, first.Log, first.addRecords(5000))
	requireCached(capacity, 0)
}

func TestSuspendedLogNoticesThatItsFileWasReplaced(t *testing.T) {
	t.Parallel()
	for name, getPath := range map[string]func(*Log) string{
		"segment":  func(log *Log) string { return log.writer.path },
		"manifest": func(log *Log) string { return filepath.Join(log.directory, manifestName) },
	} {
		log, err := Open(Options{Directory: t.TempDir()})
		t, source := labeledTest{t, name}, &history{}
		require.NoError(t, err)
		appendAndFlush(t, log, source.addCheckpoint())
		data, err := os.ReadFile(getPath(log))
		require.NoError(t, errors.Join(err, log.Suspend(), vfs.WriteFileAtomic(vfs.OS, getPath(log), data), log.Append(source.addRecords(100))))
		require.ErrorIs(t, log.Flush(), vfs.ErrDetached)
		require.NoError(t, log.Close())
	}
}

// The check of a journal write covers the doublewrite file only while that is open.
func TestSuspendedLogNeedsNoDoublewriteFile(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 0)
	appendAndFlush(t, log.Log, log.addRecords(100))
	require.NoError(t, errors.Join(log.Suspend(), log.memory.Remove(log.doublewrite.path), log.memory.SyncDirectory(log.directory)))
	appendAndJournal(t, log.Log, log.addRecords(100))
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
}

func TestJournalWriteDoesNotAllocate(t *testing.T) {
	options, source := newTestOptions(vfs.OS), &history{}
	options.Directory, options.JournalBytes = t.TempDir(), 1<<20
	log, err := Open(options)
	require.NoError(t, err)
	defer log.Close()
	appendAndFlush(t, log, source.addCheckpoint())
	createJournal(t, log)
	require.NoError(t, log.Append(source.addRecords(100)))
	require.Equal(t, "allocation count", testing.AllocsPerRun(100, func() {
		log.state.Durable = log.state.Stored
		write := log.StartJournalWrite()
		write.Seal()
		err = cmp.Or(err, write.Finish(nil))
	}), 0)
	require.NoError(t, err)
}

func TestReopeningFilesKeepsTheFreeSpace(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 1, 100)
	maintainUntilIdle(t, log.Log)
	expected := log.GetFreeBytes()
	require.NoError(t, errors.Join(log.Suspend(), log.Flush()))
	maintainUntilIdle(t, log.Log)
	require.Equal(t, "free bytes", log.GetFreeBytes(), expected)
}

func TestPagesOfAnEndedGenerationAreFree(t *testing.T) {
	t.Parallel()
	first, second := newLogPair(t)
	appendAndJournal(t, first.Log, first.addRecords(100)) // It keeps the later writes in journal.live.
	appendAndJournal(t, second.Log, second.addRecords(3000))
	second.batches = second.batches[:2]
	require.NoError(t, second.Truncate(second.getEnd()))
	appendAndJournal(t, second.Log, second.addRecords(100))
	require.NoError(t, first.Flush())
	require.Equal(t, "write count", first.countJournalWrites(t), testJournalBytes/pageBytes-1)
}
