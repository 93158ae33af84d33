package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

var errNotJournaled = errors.New("the journal refused the log")

func createJournal(t require.Test, log *Log) {
	t.Helper()
	require.Equal(t, "write without a journal", log.StartJournalWrite(), nil)
	maintainUntilIdle(t, log)
	require.Equal(t, "the journal exists", log.store.journal.file != nil, true)
}

func journalBatches(log *Log, batches []byte) error {
	if err := log.Append(batches); err != nil {
		return err
	}
	if write := log.StartJournalWrite(); write != nil {
		return write.Execute()
	}
	return errNotJournaled
}

func appendAndJournal(t require.Test, log *Log, batches []byte) {
	t.Helper()
	require.NoError(t, journalBatches(log, batches))
	require.Equal(t, "Durable", log.GetState().Durable, log.GetState().End)
}

// newJournaledLog returns a log of two stored batches, and then pageCount that each fill a page of the journal alone.
func newJournaledLog(t testing.TB, pageCount int) *testLog {
	t.Helper()
	log := newTestLog(t, 1, 1, 100)
	createJournal(t, log.Log)
	for range pageCount {
		appendAndJournal(t, log.Log, log.addRecords(3000))
	}
	return log
}

func (w *workload) requireEnd(err error) error {
	if err == nil {
		w.required = w.getEnd().Position
	}
	return err
}

func (w *workload) journal(batches []byte) error { return w.requireEnd(journalBatches(w.Log, batches)) }

func (w *workload) commit(batches []byte) error {
	if err := w.Append(batches); err != nil {
		return err
	}
	return w.requireEnd(commitLog(w.Log))
}

// journalDuringFlush makes log durable in the journal while a Flush waits for its sync.
func (w *workload) journalDuringFlush() error {
	var journalError error
	w.beforeSync = func() { journalError = w.journal(w.addRecords(5000)) }
	err := w.Flush()
	w.beforeSync = nil
	return cmp.Or(err, journalError, w.checkAllDurable())
}

// flushDuringJournalWrite stores later log, in a new segment, before the write reaches the disk.
func (w *workload) flushDuringJournalWrite() error {
	if err := w.Append(w.addRecords(900)); err != nil {
		return err
	}
	write := w.StartJournalWrite()
	if write == nil {
		return errNotJournaled
	}
	if err := w.write(w.addSegments(1, 1, 900)); err != nil {
		return err
	}
	return cmp.Or(write.Execute(), w.checkAllDurable())
}

func (w *workload) checkAllDurable() error {
	if state := w.GetState(); state.Durable != state.End {
		return fmt.Errorf("the write that ended last lowered Durable: %+v", state)
	}
	return nil
}

// fillJournal journals more than the ring holds.
func (w *workload) fillJournal() (err error) {
	for index := 0; index < 6 && err == nil; index++ {
		err = w.commit(w.addRecords(2000 * (index + 1)))
	}
	return err
}

// restoreStart empties the log and appends its first batches again, to which the journal's would chain.
func (w *workload) restoreStart() error {
	kept := slices.Clone(w.batches[:len(w.batches)-2])
	if err := w.cut(len(w.batches), false); err != nil {
		return err
	}
	w.batches = kept
	return w.write(w.getBytes(w.firstIndex, len(kept)))
}

func (w *workload) restart() (err error) {
	w.memory.Kill()
	w.Log, err = Open(newTestOptions(w.memory))
	return err
}

func (w *workload) listJournalSteps() []func() error {
	flush := func() error { return w.Flush() }
	addSmall := func() error { return w.journal(w.addRecords(900)) }
	addSeveral := func() error {
		return w.journal(slices.Concat(w.addRecords(3000), w.addRecords(3000), w.addRecords(3000)))
	}
	addSegment := func() error { return w.journal(append(w.addTermStart(), w.addSegments(1, 2, 700)...)) }
	cut := func(batchCount int) func() error { return func() error { return w.cut(batchCount, false) } }
	return []func() error{
		func() error { return w.commit(w.addSegments(1, 2, 700)) }, w.maintain,
		addSmall, addSeveral, addSegment, w.journalDuringFlush, addSmall, w.flushDuringJournalWrite, w.fillJournal, flush,
		// Truncations between Stored and Durable, and then before Stored.
		addSeveral, addSmall, w.cutAndRestore, addSeveral, cut(1), cut(1), flush, addSmall, addSmall, w.restart,
		addSmall, addSegment, cut(2), w.restart, cut(4), addSeveral, w.restart, w.restart, w.cutAndRestore,
		addSegment, func() error { return w.RecordSaved(w.getEnd()) }, w.releaseAll, addSmall,
		func() error { return w.cut(2, true) }, addSeveral, w.restoreStart, addSmall, w.reseed, addSmall,
	}
}

func TestJournalWriteIsOneWriteAndOneSync(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 0)
	stored, usedBytes := log.GetState().Stored, log.memory.GetUsedBytes()
	calls := countCalls(log.memory, func() { appendAndJournal(t, log.Log, log.addRecords(10_000)) })
	require.Equal(t, "calls", calls, map[vfs.Operation]int{vfs.OperationWrite: 1, vfs.OperationSync: 1})
	require.Equal(t, "used bytes", log.memory.GetUsedBytes(), usedBytes)
	require.Equal(t, "Stored", log.GetState().Stored, stored)
	requireContent(t, log.Log, log.history)
}

// Writes of every size meet the oldest live one at every offset of the ring, on either side of it.
func TestJournalOverwritesOnlyStoredLog(t *testing.T) {
	t.Parallel()
	const ringPages = testJournalBytes / pageBytes
	for storedPages := range ringPages + 1 {
		for writePages := 1; writePages <= ringPages+1; writePages++ {
			t, log := labeledTest{t, fmt.Sprintf("%d stored pages, writes of %d", storedPages, writePages)}, newJournaledLog(t, storedPages)
			require.NoError(t, log.Flush())
			livePages, expected := 0, log.clone()
			for ; livePages <= ringPages && journalBatches(log.Log, log.addRecords(writePages*(pageBytes-pageHeaderBytes)-160)) == nil; livePages += writePages {
				expected = log.clone()
			}
			if livePages > ringPages || livePages <= ringPages-2*writePages+1 {
				t.Fatalf("the journal took %d pages, and has %d", livePages, ringPages)
			}
			log.crashAndOpen(t)
			requireContent(t, log.Log, expected)
		}
	}
}

func TestUnreadableOrFlippedJournalPageCostsOnlyItsOwnLog(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(memory *vfs.Memory, path string, offset int64) error{
		"unreadable":      (*vfs.Memory).MarkUnreadable,
		"flipped header":  func(memory *vfs.Memory, path string, offset int64) error { return memory.FlipBit(path, 8*(offset+21)) },
		"flipped payload": func(memory *vfs.Memory, path string, offset int64) error { return memory.FlipBit(path, 8*(offset+999)) },
	} {
		// Pages 0 and 1 are stored, and 2 to 4 are not. Page 4 is the last write.
		for page, batchCount := range []int{7, 7, 7, 7, 6, 7} {
			t, log := labeledTest{t, fmt.Sprintf("%s page %d", name, page)}, newJournaledLog(t, 2)
			require.NoError(t, log.Flush())
			for range 3 {
				appendAndJournal(t, log.Log, log.addRecords(3000))
			}
			require.NoError(t, damage(log.memory, log.store.journal.path, int64(page)*pageBytes))
			log.crashAndOpen(t)
			log.batches = log.batches[:batchCount]
			if page == 2 || page == 3 {
				log.requireDamage(t, 2+page, 3+page)
				log.repairAll(t)
			}
			requireContent(t, log.Log, log.history)
			for range testJournalBytes / pageBytes {
				appendAndJournal(t, log.Log, log.addRecords(3000))
			}
			log.crashAndOpen(t)
			requireContent(t, log.Log, log.history)
		}
	}
}

func TestPageAfterATornOneDoesNotReturn(t *testing.T) {
	t.Parallel()
	for _, isFull := range []bool{false, true} {
		log := newJournaledLog(t, 0)
		wholePage := log.addBatch(record.KindRecords, 0, make([]byte, pageBytes-pageHeaderBytes-record.HeaderSize))
		appendAndJournal(t, log.Log, slices.Concat(wholePage, log.addRecords(3000)))
		require.NoError(t, log.memory.FlipBit(log.store.journal.path, 0))
		if isFull {
			log.memory.SetCopyOnWrite()
			log.memory.SetCapacity(0)
		}
		log.crashAndOpen(t)
		log.memory.SetCapacity(vfs.DefaultMemoryCapacity)
		maintainUntilIdle(t, log.Log)
		log.batches = log.batches[:3]
		require.NoError(t, log.Append(log.batches[2].Bytes))
		log.StartJournalWrite() // It never reaches the disk.
		require.NoError(t, log.Flush())
		log.crashAndOpen(t)
		requireContent(t, log.Log, log.history)
	}
}

// The old generation's pages are intact, come first in the ring, and chain to the segments.
func TestOlderGenerationIsNotReplayed(t *testing.T) {
	t.Parallel()
	for _, isManifestLost := range []bool{false, true} {
		log := newJournaledLog(t, 2)
		for range 2 { // The second fence replaces the first.
			require.NoError(t, log.Truncate(log.getPoint(2)))
			log.batches = log.batches[:2]
			appendAndJournal(t, log.Log, log.addRecords(3000))
		}
		if isManifestLost {
			require.NoError(t, errors.Join(log.memory.Remove(filepath.Join(log.directory, manifestName)), log.memory.SyncDirectory(log.directory)))
		}
		log.crashAndOpen(t)
		requireContent(t, log.Log, log.history)
	}
}

func TestNewJournalStartsAfterTheFence(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 1)
	log.batches = log.batches[:2]
	require.NoError(t, errors.Join(log.Truncate(log.getEnd()), log.Close(), log.memory.Remove(log.store.journal.path)))
	log.Log = openLog(t, log.memory)
	createJournal(t, log.Log)
	appendAndJournal(t, log.Log, log.addRecords(100))
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
}

// On a full volume, the journal remains the only copy of what recovery calls durable.
func TestPageThatAKilledProcessDidNotSyncIsSyncedAtTheStart(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 0)
	require.NoError(t, log.Append(log.addRecords(20_000)))
	write := log.StartJournalWrite()
	write.Seal()
	_, err := write.File.WriteAt(write.Data, write.Offset)
	require.NoError(t, err)
	log.memory.SetCapacity(0)
	for seed := range uint64(10) {
		image := log.memory.Clone(seed)
		require.Equal(t, "Durable", openLog(t, image).GetState().Durable, log.getEnd())
		image.Crash()
		requireContent(t, openLog(t, image), log.history)
	}
}

// A journal may come from a copy of another log's directory.
func TestJournalThatDoesNotContinueTheSegmentsIsNotReplayed(t *testing.T) {
	t.Parallel()
	log, other := newJournaledLog(t, 0), newTestLog(t, 0, 0, 0)
	other.batchCount = 100
	appendAndFlush(t, other.Log, other.addSegments(1, 1, 100))
	createJournal(t, other.Log)
	appendAndJournal(t, other.Log, other.addRecords(100))
	require.Equal(t, "start of the other batch", other.batches[2].Start, log.getEnd())
	data, err := vfs.ReadFile(other.memory, other.store.journal.path)
	require.NoError(t, errors.Join(err, vfs.WriteFileAtomic(log.memory, log.store.journal.path, data)))
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
}

func encodePage(log ids.LogID, generation journalGeneration, position ids.Position, data []byte) []byte {
	var pages pageBuffer
	pages.addEntry(log, &journalEntry{generation: generation, position: position}, len(data), func(destination []byte, _ ids.Position) bool {
		return copy(destination, data) == len(data)
	})
	return pages.seal(1)
}

func TestIntactPageWithWrongContentIsNotReplayed(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 0)
	expected, batch := log.clone(), log.addRecords(100)
	corrupt := slices.Clone(batch)
	corrupt[len(corrupt)-1] ^= 1
	for name, page := range map[string][]byte{
		"another log":   encodePage(ids.DefaultLog+1, 1, expected.getEnd().Position, batch),
		"corrupt batch": encodePage(ids.DefaultLog, 1, expected.getEnd().Position, corrupt),
	} {
		t, image := labeledTest{t, name}, log.memory.Clone(0)
		require.NoError(t, vfs.WriteFileAtomic(image, log.store.journal.path, page))
		requireContent(t, openLog(t, image), expected)
	}
}

func TestRecordThatHoldsJournalPagesIsOnlyARecord(t *testing.T) {
	t.Parallel()
	page := encodePage(ids.DefaultLog, 99, 0, nil) // As a page, it would void all others.
	for shift := range page {
		log := newJournaledLog(t, 0)
		appendAndJournal(t, log.Log, log.addBatch(record.KindRecords, 0, append(make([]byte, shift), bytes.Repeat(page, 3*pageBytes/len(page))...)))
		log.crashAndOpen(t)
		requireContent(t, log.Log, log.history)
	}
}

func TestJournalRefusesABatchThatIsDamagedInMemory(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 0)
	batch := slices.Clone(log.addRecords(100))
	batch[len(batch)-1] ^= 1
	require.NoError(t, log.AppendSplit(batch[:record.HeaderSize], batch[record.HeaderSize:]))
	require.ErrorIs(t, commitLog(log.Log), record.ErrCorrupt)
}

func TestDetachKeepsTheJournalsLogAfterACrashAtEveryCall(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 2)
	appendAndJournal(t, log.Log, log.addSegments(1, 1, 100))
	seed := uint64(0)
	check := func(vfs.Operation, string) error {
		for range *crashSeedCount {
			seed++
			recovered := &testLog{history: log.history, memory: log.memory.Clone(seed)}
			if recovered.crashAndOpen(t); len(recovered.ListDetached()) == 0 {
				requireContent(t, recovered.Log, log.history)
				continue
			}
			recovered.requireRanges(t, 0, len(log.batches))
			require.Equal(t, "state", recovered.GetState(), State{})
		}
		return nil
	}
	log.memory.SetFault(check)
	require.NoError(t, errors.Join(log.Detach(), check("", "")))
	log.memory.SetFault(nil)

	log.firstIndex = len(log.batches)
	require.NoError(t, errors.Join(log.Append(log.addCheckpoint()), commitLog(log.Log)))
	appendAndJournal(t, log.Log, log.addRecords(100))
	log.crashAndOpen(t)
	log.requireRanges(t, 0, log.firstIndex)
	requireContent(t, log.Log, log.history)
}

func TestJournalKeepsWhatAFullVolumeCannotStore(t *testing.T) {
	t.Parallel()
	for _, isCopyOnWrite := range []bool{false, true} {
		log := newJournaledLog(t, 2)
		appendAndJournal(t, log.Log, log.addSegments(1, 3, 4000))
		if log.memory.SetCapacity(0); isCopyOnWrite {
			log.memory.SetCopyOnWrite()
		}
		for range 2 {
			require.NoError(t, log.Close())
			log.crashAndOpen(t)
			requireContent(t, log.Log, log.history)
			require.Equal(t, "Durable", log.GetState().Durable, log.getEnd())
			require.ErrorIs(t, log.Flush(), ErrNoSpace)
		}

		// A new generation would void the pages that the segments still lack.
		log.memory.SetCapacity(vfs.DefaultMemoryCapacity)
		maintainUntilIdle(t, log.Log)
		require.NoError(t, errors.Join(log.Append(log.addRecords(100)), commitLog(log.Log)))
		log.crashAndOpen(t)
		requireContent(t, log.Log, log.history)
	}
}

func TestJournalTakesNoLogThatTheSegmentsHaveNoRoomFor(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 0)
	log.memory.SetCapacity(log.memory.GetUsedBytes())
	maintainUntilIdle(t, log.Log)
	require.ErrorIs(t, journalBatches(log.Log, log.addRecords(20_000)), errNotJournaled)
}

func TestJournalWriteIsRepeatedOnAFullCopyOnWriteVolume(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 1)
	durable := log.getEnd()
	log.memory.SetCopyOnWrite()
	log.memory.SetCapacity(log.memory.GetUsedBytes())
	require.ErrorIs(t, journalBatches(log.Log, log.addRecords(100)), ErrNoSpace)
	require.Equal(t, "Durable", log.GetState().Durable, durable)
	log.memory.SetCapacity(vfs.DefaultMemoryCapacity)
	appendAndJournal(t, log.Log, log.addRecords(100))
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
}

func TestFailedSyncOfTheJournalIsFinal(t *testing.T) {
	t.Parallel()
	for _, injected := range []error{syscall.EIO, syscall.ENOSPC} {
		log := newJournaledLog(t, 1)
		durable := log.getEnd()
		log.memory.SetFault(failOperation(vfs.OperationSync, injected))
		require.ErrorIs(t, journalBatches(log.Log, log.addRecords(100)), injected)
		log.memory.SetFault(nil)
		require.ErrorIs(t, commitLog(log.Log), injected)
		require.Equal(t, "Durable", log.GetState().Durable, durable)
	}
}

func TestJournalWriteFailsWithTheFlushBesideIt(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 1)
	durable := log.getEnd()
	require.NoError(t, log.Append(log.addRecords(100)))
	write := log.StartJournalWrite()
	log.memory.SetFault(failOperation(vfs.OperationSync, syscall.EIO))
	require.ErrorIs(t, log.Flush(), syscall.EIO)
	log.memory.SetFault(nil)
	require.ErrorIs(t, write.Execute(), syscall.EIO)
	require.Equal(t, "Durable", log.GetState().Durable, durable)
}

func TestJournalIsCreatedOnlyWhenUsedAndWithSpaceToSpare(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 1, 100)
	maintainUntilIdle(t, log.Log)
	require.Equal(t, "an unused journal exists", log.store.journal.file != nil, false)
	log.store.journal.size = 3 * maxFillBytes
	requiredBytes := log.memory.GetUsedBytes() + log.reserveBytes + journalSpaceDivisor*log.store.journal.size
	log.memory.SetCapacity(requiredBytes - 1)
	log.StartJournalWrite()
	maintainUntilIdle(t, log.Log)
	require.Equal(t, "the journal exists on a small volume", log.store.journal.file != nil, false)
	log.memory.SetCapacity(requiredBytes) // Its own zeros must not stop it.
	createJournal(t, log.Log)
}

func TestInspectCountsTheJournalApartFromTheSegments(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 2)
	log.memory.Kill()
	report, _ := inspectReadOnly(t, log.memory, testDirectory)
	require.Equal(t, "segment count", len(report.Segments), 1)
	require.Equal(t, "bytes in the journal alone", report.JournalBytes, int64(len(log.getBytes(2, 4))))
}

func TestCloseLeavesNothingInTheJournalAlone(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 3)
	require.NoError(t, errors.Join(log.Close(), log.memory.Remove(log.store.journal.path)))
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
}

// The saved point says that the segments have the log before it.
func TestSavedPointAndReleaseStayWithinTheSegments(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 0)
	stored := log.getEnd()
	appendAndJournal(t, log.Log, log.addSegments(1, 1, 100))
	require.NoError(t, log.RecordSaved(log.getEnd()))
	require.Equal(t, "saved point", log.GetSaved(), stored)
	require.Equal(t, "intact ranges", log.ListIntactRanges(noLimit), []ids.Range{{End: stored}})
	exported, _ := log.FindSegmentEndingBy(noLimit)
	require.Equal(t, "exported segment", exported.First, ids.Point{})
	log.Release(noLimit)
	maintainUntilIdle(t, log.Log)
	scrubWholeLog(t, log.Log)
	requireContent(t, log.Log, log.history)
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
}

func TestSegmentWhoseEndIsOnlyInTheJournalIsNotOffered(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 1)
	appendAndJournal(t, log.Log, log.addSegments(1, 1, 100))
	require.Equal(t, "the number of intact ranges", len(log.ListIntactRanges(noLimit)), 0)
	_, isFound := log.FindSegmentEndingBy(noLimit)
	require.Equal(t, "whether a segment is exported", isFound, false)
}

func TestJournalBoundsTheSegmentsThatAFlushMustCreate(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 1, 100)
	log.store.journal.size = 2 * maxJournaledSegments * pageBytes
	createJournal(t, log.Log)
	for range maxJournaledSegments - 1 {
		appendAndJournal(t, log.Log, log.addSegments(1, 1, 100))
	}
	require.ErrorIs(t, journalBatches(log.Log, log.addSegments(1, 1, 100)), errNotJournaled)
	require.NoError(t, log.Flush())
	require.ErrorIs(t, journalBatches(log.Log, log.addSegments(2, 1, 100)), errNotJournaled) // Its entries could name only one.
}

func TestJournalMovesToAVolumeWithAnotherBlockSize(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 3)
	for _, size := range []int{16 << 10, vfs.MaxBlockSize, vfs.MinBlockSize} {
		log.memory.SetBlockSize(size)
		log.crashAndOpen(t)
		requireContent(t, log.Log, log.history)
		for range 2 {
			require.NoError(t, errors.Join(log.Append(log.addRecords(100)), commitLog(log.Log)))
		}
	}
}

func TestJournalWriteFailsOnceTheStorageIsGone(t *testing.T) {
	t.Parallel()
	replaceFile := func(path string) error {
		data, err := os.ReadFile(path)
		return errors.Join(err, vfs.WriteFileAtomic(vfs.OS, path, data))
	}
	for name, detach := range map[string]func(*Log) error{
		"data directory deleted": func(log *Log) error { return os.RemoveAll(log.dataDirectory) },
		"journal deleted":        func(log *Log) error { return os.Remove(log.store.journal.path) },
		"journal replaced":       func(log *Log) error { return replaceFile(log.store.journal.path) },
		"segment deleted":        func(log *Log) error { return os.Remove(log.writer.path) },
		"segment replaced":       func(log *Log) error { return replaceFile(log.writer.path) },
		// It has the only copy of the batch to which the journal's next one chains.
		"doublewrite file deleted": func(log *Log) error { return os.Remove(log.doublewrite.path) },
	} {
		options, source := newTestOptions(vfs.OS), &history{}
		options.Directory = filepath.Join(t.TempDir(), "data")
		t := labeledTest{t, name}
		log, err := Open(options)
		require.NoError(t, err)
		appendAndFlush(t, log, source.addCheckpoint())
		createJournal(t, log)
		appendAndFlush(t, log, source.addRecords(100))
		durable := source.getEnd()
		require.NoError(t, detach(log))
		require.ErrorIs(t, journalBatches(log, source.addRecords(100)), vfs.ErrDetached)
		require.Equal(t, "Durable", log.GetState().Durable, durable)
		require.ErrorIs(t, log.Flush(), vfs.ErrDetached)
		require.NoError(t, log.Close())
	}
}
