package wal

import (
	"errors"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func failReads(operation vfs.Operation, _ string) error {
	if operation == vfs.OperationRead {
		return syscall.EIO
	}
	return nil
}

func TestStartOnADiskThatFailsEveryReadChangesNoLog(t *testing.T) {
	t.Parallel()
	logs := newSharingLogs(t, 2)
	appendAndJournalTogether(t, 100, logs...)
	memory := logs[0].memory
	memory.Crash()
	memory.SetFault(failReads)
	_, err := OpenStore(Options{FS: memory, Directory: testDirectory})
	require.ErrorContains(t, err, "cannot read back a new block")
	memory.SetFault(nil)
	requireContents(t, recoverLogs(t, memory, logs))
}

func TestReopeningOnADiskThatFailsEveryReadChangesNoLog(t *testing.T) {
	t.Parallel()
	logs := newSharingLogs(t, 2)
	store, memory, closed := logs[0].store, logs[0].memory, []ids.LogID{logs[1].id}
	store.CloseLogs(closed)
	memory.SetFault(failReads)
	_, logErrors := store.OpenLogs(closed)
	require.ErrorContains(t, logErrors[0], "cannot read back a new block")
	memory.SetFault(nil)
	requireContents(t, crashAndRecoverLogs(t, logs))
}

func TestTruncationOnADiskThatFailsEveryReadErasesNoKeptByte(t *testing.T) {
	t.Parallel()
	logs := newSharingLogs(t, 2)
	log, memory := logs[1], logs[0].memory
	appendAndJournalTogether(t, 100, log)
	end := log.getEnd()
	appendAndJournalTogether(t, 100, log)
	require.NoError(t, log.Flush())
	memory.SetFault(failReads)
	require.ErrorContains(t, log.Truncate(end), "cannot read back a new block")
	memory.SetFault(nil)
	requireContents(t, crashAndRecoverLogs(t, logs))
}

func TestReopeningFindsDamageInTheLastStoredBatch(t *testing.T) {
	t.Parallel()
	logs := newSharingLogs(t, 2)
	log, store := logs[1], logs[0].store
	appendAndJournalTogether(t, 100, log)
	for log.getEnd().Position < 2*maxPatchBytes { // A smaller flush would write only to the doublewrite file.
		require.NoError(t, log.Append(log.addRecords(10000)))
	}
	require.NoError(t, errors.Join(log.Flush(), journalTogether(log)))
	last := log.writer.segment
	path, offset := log.getPath(last), last.getFileOffset(2*pageBytes)
	store.CloseLogs([]ids.LogID{log.id})
	require.NoError(t, log.memory.FlipBit(path, 8*offset))
	reopened, logErrors := store.OpenLogs([]ids.LogID{log.id})
	require.NoError(t, logErrors[0])
	require.Equal(t, "End", reopened[0].GetState().End, log.getEnd())
}
