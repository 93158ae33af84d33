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
