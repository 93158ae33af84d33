package wal

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func TestMaintainReportsThatItsFailedSyncIsFinal(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 8, 8000)
	log.memory.SetFault(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationSync && filepath.Base(path) != manifestName { // The manifest can be stored again.
			return syscall.EIO
		}
		return nil
	})
	var err error
	for more := true; more && err == nil; {
		more, err = log.Maintain()
	}
	require.ErrorIs(t, err, ErrFailed)
	require.ErrorIs(t, err, syscall.EIO)
}
