package wal

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// callbackThrottle calls a function before each operation.
type callbackThrottle func()

func (c callbackThrottle) AcquireBytes(maxBytes int) int {
	c()
	return min(maxBytes, vfs.MaxBlockSize)
}

func (callbackThrottle) ObserveOperation(int, time.Duration) {}

func TestFlushesRunDuringTheRepairOfALargeBatch(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 2, 3, 1<<20)
	log.flipBit(t, 2, 500_000)
	scrubWholeLog(t, log.Log)
	flushCount := 0
	prepared, err := log.PrepareRepair(log.batches[2].Bytes, callbackThrottle(func() {
		flushCount++
		appendAndFlush(t, log.Log, log.addRecords(100))
	}))
	require.NoError(t, err)
	require.Equal(t, "flushes during the repair", flushCount, 1<<20/vfs.MaxBlockSize)
	require.NoError(t, prepared.Finish())
	require.Equal(t, "bytes of the last patch", len(log.doublewrite.stored.data), blockSize)
	log.repairAll(t)
}

func TestTruncationDuringARepairEndsIt(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 2, 3, 1<<20)
	log.flipBit(t, 2, 500_000)
	scrubWholeLog(t, log.Log)
	prepared, err := log.PrepareRepair(log.batches[2].Bytes, callbackThrottle(func() {
		log.batches = log.batches[:2]
		require.NoError(t, log.Truncate(log.getEnd()))
		appendAndFlush(t, log.Log, log.addRecords(1<<20))
	}))
	require.NoError(t, err)
	require.NoError(t, prepared.Finish())
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
}

func TestRepairStartsAtACheckpointInsideMissingFiles(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 6)
	for _, missing := range log.segments[2:5] {
		require.NoError(t, log.memory.Remove(log.getPath(missing)))
	}
	require.NoError(t, log.memory.SyncDirectory(log.directory))
	log.crashAndOpen(t)
	require.NoError(t, log.Repair(log.getBytes(16, 24)))
	log.requireDamage(t, 8, 16)
	log.crashAndOpen(t)
	log.requireDamage(t, 8, 16)
	log.repairAll(t)
}

func TestScanReadsALargeBatchInPieces(t *testing.T) {
	t.Parallel()
	const pieceCount = 8
	log := newTestLog(t, 1, 1, pieceCount*scanWindowBytes)
	calls := countCalls(log.memory, func() {
		view := log.getSnapshot()
		_, err := log.checkSegment(&view, view.getExtent(0))
		require.NoError(t, err)
	})
	if count := calls[vfs.OperationRead]; count < pieceCount {
		t.Fatalf("the scan made %d reads, expected at least %d", count, pieceCount)
	}
}
