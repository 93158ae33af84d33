package wal

import (
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const testReserveBytes = 1 << 20

func (l *testLog) openWithReserve(t require.Test) {
	t.Helper()
	l.memory.Kill()
	options := newTestOptions(l.memory)
	options.ReserveBytes = testReserveBytes
	var err error
	l.Log, err = Open(options)
	require.NoError(t, err)
	maintainUntilIdle(t, l.Log)
}

func TestNewTermsStartOnAVolumeThatAnotherProgramHasFilled(t *testing.T) {
	t.Parallel()
	for _, isCopyOnWrite := range []bool{false, true} {
		log := newJournaledLog(t, 0)
		if log.openWithReserve(t); isCopyOnWrite {
			log.memory.SetCopyOnWrite()
		}
		appendAndJournal(t, log.Log, log.addRecords(20_000))
		require.NoError(t, log.discardSpares())
		for range 3 {
			log.memory.SetCapacity(0)
			log.openWithReserve(t)
			log.memory.SetCapacity(log.memory.GetUsedBytes())
			appendAndFlush(t, log.Log, log.addTermStart())
		}
		require.NoError(t, log.Append(log.addRecords(20_000)))
		require.ErrorIs(t, log.Flush(), ErrNoSpace)
	}
}

func TestStartCompletesATruncationOnAFullVolume(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 3, 2, 3000)
	log.openWithReserve(t)
	log.memory.SetFault(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRename || operation == vfs.OperationRemove {
			return syscall.EIO
		}
		return nil
	})
	log.batches = log.batches[:2]
	require.Equal(t, "the truncation is interrupted", log.Truncate(log.getEnd()) != nil, true)
	log.memory.SetFault(nil)
	log.memory.SetCopyOnWrite()
	log.memory.SetCapacity(log.memory.GetUsedBytes())
	log.openWithReserve(t)
	requireContent(t, log.Log, log.history)
}

func TestLogHasNoFreeBytesWhileAQuotaRefusesItsFlush(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 2, 3000)
	log.memory.SetFault(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationOpen && strings.Contains(path, sparePrefix) {
			return syscall.EDQUOT
		}
		return nil
	})
	require.NoError(t, log.Append(log.addCheckpoint()))
	require.ErrorIs(t, log.Flush(), ErrNoSpace)
	maintainUntilIdle(t, log.Log)
	require.Equal(t, "free bytes", log.GetFreeBytes(), 0)
	log.memory.SetFault(nil)
	require.NoError(t, log.Flush())
	require.Equal(t, "has free bytes", log.GetFreeBytes() > 0, true)
}

func TestDoublewriteFileDoesNotKeepAVolumeFull(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 1, 100)
	log.memory.SetCapacity(testReserveBytes + 1<<20)
	log.openWithReserve(t)
	for range 2 {
		appendAndFlush(t, log.Log, log.addRecords(200_000))
	}
	appendAndFlush(t, log.Log, log.addSegments(2, 1, 100))
	log.Release(noLimit)
	log.memory.SetCapacity(testReserveBytes + 200_000)
	maintainUntilIdle(t, log.Log)
	require.Equal(t, "has free bytes", log.GetFreeBytes() > 0, true)
	log.firstIndex = len(log.batches) - 2
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
}

func TestBallastShrinksWithTheReserve(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 1, 100)
	log.openWithReserve(t)
	usedBytes := log.memory.GetUsedBytes()
	log.memory.Kill()
	maintainUntilIdle(t, openLog(t, log.memory))
	require.Equal(t, "freed bytes", usedBytes-log.memory.GetUsedBytes(), testReserveBytes/ballastDivisor)
}
