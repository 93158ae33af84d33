package wal

import (
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func TestMaintainReportsThatItsFailedSyncIsFinal(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 8, 8000)
	log.StartJournalWrite() // It makes Maintain create the journal.
	log.memory.SetFault(failOperation(vfs.OperationSyncDirectory, syscall.EIO))
	var err error
	for more := true; more && err == nil; {
		more, err = log.Maintain()
	}
	require.ErrorIs(t, err, ErrFailed)
	require.ErrorIs(t, err, syscall.EIO)
}

// Spares that reach the reserve are deleted, which would make space for them again.
func TestSparesOfSeveralLogsLeaveTheReserveAlone(t *testing.T) {
	t.Parallel()
	logs := newSharingLogs(t, 4)
	first := logs[0]
	for _, log := range logs {
		require.NoError(t, log.discardSpares())
		_, err := log.runMaintenanceSteps([]maintenanceStep{(*Log).reclaimFiles})
		require.NoError(t, err)
	}
	first.memory.SetCapacity(first.memory.GetUsedBytes() + 3*blockSize)
	maintainUntilIdle(t, first.Log)
	require.Equal(t, "number of logs with a spare", first.store.spareOwnerCount, 2)
}
