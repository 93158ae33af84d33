package wal

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// The entry before the truncation remains valid, and names the segment in which its write ended.
func TestTruncatedSegmentDoesNotReturnWhenRecoveryMendsDamage(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 0)
	require.NoError(t, log.Append(log.addRecords(100)))
	keptCount := len(log.batches)
	require.NoError(t, log.Append(log.addRecords(100)))
	appendAndJournal(t, log.Log, log.addSegments(1, 1, 100))
	require.NoError(t, log.Truncate(log.getPoint(keptCount)))
	log.batches = log.batches[:keptCount]
	appendAndFlush(t, log.Log, log.addTermStart())
	for range 5 {
		appendAndFlush(t, log.Log, log.addRecords(3000))
	}
	log.flipBit(t, keptCount+2, 100)
	log.requireRecoveredDamage(t, keptCount+2, keptCount+3)
	require.Equal(t, "number of segments", len(log.ListSegments()), 1)
	log.repairAll(t)
}

// newLogsWithLastPage returns two logs. The last page of the journal has the only copy of the last batch of the second,
// and the page before it has no entry of that log.
func newLogsWithLastPage(t *testing.T) (logs []*testLog, lastPageOffset int64) {
	t.Helper()
	logs = newSharingLogs(t, 3)
	appendAndJournalTogether(t, 100, logs...)
	appendAndJournalTogether(t, 100, logs[1])
	require.NoError(t, logs[1].store.DeleteLog(logs[1].id))
	appendAndJournalTogether(t, 100, logs[2])
	return []*testLog{logs[0], logs[2]}, 2 * pageBytes
}

func TestUnreadableLastPageIsATornTailOfItsLog(t *testing.T) {
	t.Parallel()
	logs, offset := newLogsWithLastPage(t)
	require.NoError(t, logs[0].memory.MarkUnreadable(logs[0].store.journal.path, offset))
	require.Equal(t, "number of torn tails", len(crashAndRecoverLogs(t, logs)[1].ListTornTails()), 1)
}

func TestOverwrittenLastPageIsATornTailOfItsLog(t *testing.T) {
	t.Parallel()
	logs, offset := newLogsWithLastPage(t)
	require.NoError(t, updateFile(logs[0].memory, logs[0].store.journal.path, func(file vfs.File) error {
		_, err := file.WriteAt([]byte(strings.Repeat("x", pageBytes)), offset)
		return err
	}))
	require.Equal(t, "number of torn tails", len(crashAndRecoverLogs(t, logs)[1].ListTornTails()), 1)
}

func TestLastPageWithAWrongLogIDIsATornTailOfItsLog(t *testing.T) {
	t.Parallel()
	logs, offset := newLogsWithLastPage(t)
	require.NoError(t, logs[0].memory.FlipBit(logs[0].store.journal.path, 8*(offset+envelope.HeaderSize+1)))
	logs = crashAndRecoverLogs(t, logs)
	var err error
	if len(logs[1].ListTornTails()) == 0 {
		err = errors.New("the log reports no torn tail")
	}
	knownbug.ExpectFailure(t, "A destroyed page of a shared journal may be reported for the wrong logs", "no torn tail", err)
}

// The wrong bit is in the entry's log ID, so the page seems to concern no log.
func TestTransientFaultInTheReadOfASharedPageLosesNothing(t *testing.T) {
	t.Parallel()
	logs, offset := newLogsWithLastPage(t)
	memory, journalPath, syncCount := logs[0].memory, logs[0].store.journal.path, 0
	memory.Crash()
	memory.SetFault(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationSync && path == journalPath && syncCount < 2 { // One precedes each read of the file.
			syncCount++
			return memory.FlipBit(path, 8*(offset+envelope.HeaderSize+1))
		}
		return nil
	})
	requireContents(t, recoverLogs(t, memory, logs))
}

// Each entry of the copy has the mark of the closed log's end, and the removal of the copy is not synced.
func TestCopiedPagesDoNotUndoATruncation(t *testing.T) {
	t.Parallel()
	logs := newSharingLogs(t, 2)
	log, store, memory := logs[1], logs[0].store, logs[0].memory
	log.journal.generation = 1 << 30 // As after the deletion of a long log. A start's fence then keeps the generation.
	for range 3 {
		appendAndJournalTogether(t, 100, log)
	}
	store.CloseLogs([]ids.LogID{log.id})
	maintainUntilIdle(t, logs[0].Log)
	copied, err := vfs.ReadFile(memory, store.getCopiedPagesPath(log.id))
	require.NoError(t, err)
	log.Log, err = store.CreateLog(log.id)
	require.NoError(t, err)
	log.batches = log.batches[:len(log.batches)-1]
	require.NoError(t, errors.Join(log.Truncate(log.getEnd()), vfs.WriteFileAtomic(memory, store.getCopiedPagesPath(log.id), copied)))
	requireContents(t, crashAndRecoverLogs(t, logs))
}

func TestInspectionHasTheSavedPointOfTheJournal(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 3)
	log.SetJournalSaved(log.getEnd())
	require.NoError(t, journalTogether(log))
	log.memory.Crash()
	report, _ := inspectReadOnly(t, log.memory, testDirectory)
	require.Equal(t, "saved point", report.Saved, log.getEnd())
}

// The manifest's terms count as exact up to its saved point.
func TestSavedPointOfTheJournalDoesNotMakeUncertainTermsExact(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 0)
	appendAndJournal(t, log.Log, log.addTermStart())
	appendAndJournal(t, log.Log, log.addTermStart())
	log.SetJournalSaved(log.getEnd())
	appendAndJournal(t, log.Log, log.addRecords(100))
	require.NoError(t, log.memory.MarkUnreadable(log.store.journal.path, 0))
	for range 2 {
		log.crashAndOpen(t)
		exactEnd, isUncertain := log.FindUncertainTerms()
		require.Equal(t, "whether the terms are uncertain", isUncertain, true)
		require.Equal(t, "end of the exact terms", exactEnd, log.getPoint(2))
	}
	log.repairAll(t)
}

func TestNewerJournalDoesNotVouchForAnOlderCopyOfALogsDirectory(t *testing.T) {
	t.Parallel()
	logs := newSharingLogs(t, 2)
	log, memory, keptCount := logs[1], logs[0].memory, len(logs[1].batches)
	appendAndFlush(t, log.Log, log.addRecords(100))
	copiedEnd, copied := log.GetState(), map[string][]byte{}
	names, err := memory.List(log.directory)
	require.NoError(t, err)
	for _, name := range names {
		path := filepath.Join(log.directory, name)
		copied[path], err = vfs.ReadFile(memory, path)
		require.NoError(t, err)
	}

	logs = crashAndRecoverLogs(t, logs)
	log = logs[1]
	require.NoError(t, log.Truncate(log.getPoint(keptCount)))
	log.batches = log.batches[:keptCount]
	appendAndFlush(t, log.Log, log.addTermStart())
	maintainUntilIdle(t, logs[0].Log)
	for range 3 {
		log.SetJournalSaved(log.getEnd())
		appendAndJournalTogether(t, 300, log)
	}
	memory.Crash()
	for path, content := range copied {
		require.NoError(t, vfs.WriteFileAtomic(memory, path, content))
	}

	recovered := recoverLogs(t, memory, logs)[1]
	require.Equal(t, "End", recovered.GetState().End, copiedEnd.End)
	require.Equal(t, "Terms", recovered.GetState().Terms, copiedEnd.Terms)
	require.Equal(t, "whether the discarded batch counts as saved", recovered.GetSaved().Position >= copiedEnd.End.Position, false)
}
