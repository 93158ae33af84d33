package wal

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func TestFileThatCannotBeDeletedCostsOnlyItsOwnSpace(t *testing.T) {
	t.Parallel()
	for _, isImmutable := range []bool{false, true} {
		log := newTestLog(t, 200, 1, 4000)
		log.memory.SetCapacity(2 * log.memory.GetUsedBytes())
		protectedPath := log.getPath(log.segments[5])
		log.memory.SetFault(func(operation vfs.Operation, path string) error {
			if path == protectedPath && (isImmutable || operation == vfs.OperationOpen) {
				return syscall.EPERM
			}
			return nil
		})
		log.Release(noLimit)
		for more := true; more; {
			more, _ = log.Maintain()
		}
		segments, _, err := listFiles(log.memory, log.directory)
		require.NoError(t, err)
		if isImmutable {
			require.Equal(t, "number of segment files", len(segments), 2)
			require.Equal(t, "the error names the file", strings.Contains(log.GetMaintenanceError().Error(), protectedPath), true)
			require.Equal(t, "unused bytes that count as free", log.getSpace().unusedBytes, 0)
			log.memory.SetFault(nil)
			maintainUntilIdle(t, log.Log)
			segments, _, err = listFiles(log.memory, log.directory)
		}
		require.NoError(t, errors.Join(err, log.GetMaintenanceError()))
		require.Equal(t, "segment files", segments, log.segments)
	}
}

func TestWriteErrorOfTheManifestIsFinal(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 3, 1, 4000)
	log.memory.SetFault(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationWrite && strings.HasSuffix(path, manifestName) {
			return syscall.EIO
		}
		return nil
	})
	log.Release(noLimit)
	_, err := log.Maintain()
	require.ErrorIs(t, err, ErrFailed)
}

func TestReleasedFileThatCannotBeRenamedPreventsNoDetach(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 3, 1, 4000)
	protectedPath := log.getPath(log.segments[0])
	log.memory.SetFault(func(_ vfs.Operation, path string) error {
		if path == protectedPath {
			return syscall.EPERM
		}
		return nil
	})
	log.Release(log.getPoint(2).Position)
	require.NoError(t, log.Detach())
	log.crashAndOpen(t)
	log.firstIndex = len(log.batches)
	appendAndFlush(t, log.Log, log.addSegments(1, 1, 100))
	requireContent(t, log.Log, log.history)
	_, err := log.Maintain()
	require.ErrorIs(t, err, syscall.EPERM)
}
