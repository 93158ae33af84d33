package wal

import (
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
