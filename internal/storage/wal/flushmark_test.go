package wal

import (
	"fmt"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// requireRecoveredDamage checks that Inspect and two recoveries keep the whole log, with damage in the batches [fromIndex, toIndex).
func (l *testLog) requireRecoveredDamage(t require.Test, fromIndex, toIndex int) {
	t.Helper()
	l.memory.Crash()
	report, _ := inspectReadOnly(t, l.memory, testDirectory)
	require.Equal(t, "number of damaged ranges in the report", len(report.Damage), 1)
	for range 2 {
		l.crashAndOpen(t)
		require.Equal(t, "End", l.GetState().End, l.getEnd())
		scrubWholeLog(t, l.Log)
		l.requireDamage(t, fromIndex, toIndex)
	}
}

func TestDamageBeforeLaterFlushesIsNoTornTail(t *testing.T) {
	t.Parallel()
	for name, addDamaged := range map[string]func(*testLog) []byte{
		"records":    func(log *testLog) []byte { return log.addRecords(3 * blockSize) },
		"term start": (*testLog).addTermStart,
		"aligned":    (*testLog).addAlignedBatch,
	} {
		for _, laterSizes := range [][]int{{100}, {100, 100}, {2 * maxPatchBytes}} {
			t, log := labeledTest{t, fmt.Sprintf("%s before flushes of %v bytes", name, laterSizes)}, newTestLog(t, 1, 0, 0)
			appendAndFlush(t, log.Log, log.addRecords(100)) // To the doublewrite file, so the next flush has no copy there.
			appendAndFlush(t, log.Log, addDamaged(log))
			for _, recordBytes := range laterSizes {
				appendAndFlush(t, log.Log, log.addRecords(recordBytes))
			}
			log.flipBit(t, 2, 30)
			log.requireRecoveredDamage(t, 2, 3)
			require.Equal(t, "terms", log.GetState().Terms, log.getTerms())
			log.repairAll(t)
		}
	}
}

func TestZeroedEndOfASegmentIsDamageUpToTheLastFlush(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 1, 100)
	for range 5 {
		appendAndFlush(t, log.Log, log.addRecords(3*blockSize))
	}
	require.NoError(t, updateFile(log.memory, log.writer.path, func(file vfs.File) error { return writeZeros(file, blockSize, 20*blockSize) }))
	log.requireRecoveredDamage(t, 2, 6)
	log.repairAll(t)
}

func TestDamagedTermStartBeforeTheLastTermMakesTermsUncertain(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 1, 100)
	for range 3 {
		appendAndFlush(t, log.Log, log.addTermStart())
	}
	log.flipBit(t, 2, 30)
	log.requireRecoveredDamage(t, 2, 3)
	exactEnd, isUncertain := log.FindUncertainTerms()
	require.Equal(t, "is uncertain", isUncertain, true)
	require.Equal(t, "end of the exact terms", exactEnd, log.getPoint(2))
	log.repairAll(t)
}

// newLogWithJournalGap has records, a checkpoint and more records in the journal alone, one batch in each page.
func newLogWithJournalGap(t *testing.T, damagedPageIndex int) *testLog {
	t.Helper()
	log := newJournaledLog(t, 2)
	for _, batch := range [][]byte{log.addCheckpoint(), log.addRecords(3000), log.addRecords(3000)} {
		appendAndJournal(t, log.Log, batch)
	}
	require.NoError(t, log.memory.FlipBit(log.store.journal.path, 8*int64(damagedPageIndex*pageBytes+pageHeaderBytes)))
	return log
}

func TestGapInTheJournalIsDamage(t *testing.T) {
	t.Parallel()
	for pageIndex := range 4 {
		t, log := labeledTest{t, fmt.Sprintf("page %d", pageIndex)}, newLogWithJournalGap(t, pageIndex)
		image := log.memory.Clone(0)
		image.Crash()
		(&testLog{openLog(t, image), log.history, image}).requireDamage(t, 2+pageIndex, 3+pageIndex)
		log.requireRecoveredDamage(t, 2+pageIndex, 3+pageIndex)
		log.repairAll(t)
	}
}

func TestJournalRepairsDamageAfterTheSavedPoint(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 2)
	require.NoError(t, log.Flush())
	for range 2 {
		appendAndFlush(t, log.Log, log.addRecords(100))
	}
	log.flipBit(t, 2, 100)
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
}

func TestTruncationLowersTheFlushMark(t *testing.T) {
	t.Parallel()
	for batchCount := range 5 {
		t, log := labeledTest{t, fmt.Sprintf("%d batches", batchCount)}, newJournaledLog(t, 3)
		for range 2 {
			appendAndFlush(t, log.Log, log.addRecords(100))
		}
		require.NoError(t, log.Truncate(log.getPoint(batchCount)))
		if log.batches = log.batches[:max(1, batchCount)]; batchCount == 0 {
			appendAndFlush(t, log.Log, log.batches[0].Bytes) // The segment gets the same name again.
		}
		log.crashAndOpen(t)
		requireContent(t, log.Log, log.history)
	}
}

func TestFlushMarkOutlastsDamageToItsPatch(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 1, 100)
	for range 3 {
		appendAndFlush(t, log.Log, log.addRecords(100))
	}
	// The patch holds the last flush, and the rest of its block.
	offset := int64(log.getPoint(2).Position) + 100
	require.NoError(t, log.memory.FlipBit(log.writer.path, 8*offset))
	require.NoError(t, log.memory.FlipBit(log.doublewrite.path, 8*(patchHeaderSize+offset)))
	log.batches = log.batches[:4]
	log.requireRecoveredDamage(t, 2, 3)
	log.repairAll(t)
}

func TestJournalRepairsDamageBeforeABulkFlush(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 3)
	appendAndFlush(t, log.Log, log.addRecords(2*maxPatchBytes))
	log.flipBit(t, 2, 100)
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
}

func TestRecoveredLogHasAFlushMark(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 3)
	log.crashAndOpen(t)
	log.flipBit(t, 4, 100)
	log.requireRecoveredDamage(t, 4, 5)
	log.repairAll(t)
}

func TestLogWithAGapInTheJournalOpensOnAFullVolume(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 6)
	require.NoError(t, log.memory.FlipBit(log.store.journal.path, 0))
	log.memory.SetCapacity(log.memory.GetUsedBytes())
	log.crashAndOpen(t)
	require.Equal(t, "End", log.GetState().End, log.getEnd())
	log.memory.SetCapacity(vfs.DefaultMemoryCapacity)
	require.NoError(t, log.Flush())
	log.repairAll(t)
}
