package wal

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func runInReverse(tasks []func()) {
	for _, task := range slices.Backward(tasks) {
		task()
	}
}

// The first piece comes last, and so the copy of the partial block follows the other writes.
func TestCrashAtEveryCallOfAConcurrentFlush(t *testing.T) {
	t.Parallel()
	w := &workload{testLog: *newTestLog(t, 1, 2, 700)}
	require.NoError(t, w.write(w.addSegments(1, 2, 700)))
	w.runTasks = runInReverse
	callCount := 0
	w.memory.SetFault(func(operation vfs.Operation, path string) error {
		for seed := range 3 {
			callCount++
			image := w.memory.Clone(uint64(callCount))
			if seed > 0 {
				image.Crash()
			}
			w.recoverAndCheck(labeledTest{t, fmt.Sprintf("crash %d, %s %s", callCount, operation, path)}, image)
		}
		return nil
	})
	require.NoError(t, w.write(append(w.addRecords(maxConcurrentWriteBytes), w.addRecords(5000)...)))
	w.memory.SetFault(nil)
	w.crashAndOpen(t)
	requireContent(t, w.Log, w.history)
}

func TestConcurrentFlushStoresEveryPiece(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 2, 700)
	log.runTasks = RunConcurrently
	for _, recordBytes := range []int{100, 5*maxConcurrentWriteBytes + 1, maxConcurrentWriteBytes, 100} {
		appendAndFlush(t, log.Log, log.addRecords(recordBytes))
	}
	appendAndFlush(t, log.Log, append(log.addRecords(maxConcurrentWriteBytes), log.addSegments(1, 1, 100)...))
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
}

func TestFailedPieceIsFinalUnlessTheVolumeIsFull(t *testing.T) {
	t.Parallel()
	for _, last := range []error{syscall.ENOSPC, syscall.EIO} {
		log := newTestLog(t, 1, 2, 700)
		log.runTasks = func(tasks []func()) {
			for index, injected := range []error{syscall.ENOSPC, nil, last} {
				log.memory.SetFault(failOperation(vfs.OperationWrite, injected))
				tasks[index]()
			}
			log.memory.SetFault(nil)
		}
		require.NoError(t, log.Append(log.addRecords(2*maxConcurrentWriteBytes)))
		require.ErrorIs(t, log.Flush(), last)
		if log.runTasks = runInTurn; last == syscall.EIO { //nolint:errorlint // It is the injected value.
			require.ErrorIs(t, log.Flush(), last)
			continue
		}
		require.NoError(t, log.Flush())
		log.crashAndOpen(t)
		requireContent(t, log.Log, log.history)
	}
}

func TestAppendSplitTakesOnlyOneWholeBatch(t *testing.T) {
	log := newTestLog(t, 1, 1, 100)
	batch := log.addRecords(3 * chunkSize)
	require.ErrorIs(t, log.AppendSplit(batch[:100], batch[101:]), ErrDiscontinuous)
	require.ErrorIs(t, log.AppendSplit(batch[:10], batch[10:]), record.ErrTruncated)
	require.NoError(t, log.AppendSplit(batch[:100], batch[100:]))
	require.ErrorIs(t, log.AppendSplit(batch[:100], batch[100:]), ErrDiscontinuous)
	require.NoError(t, log.Flush())
	requireContent(t, log.Log, log.history)
}

func TestSplitBatchThatIsDamagedInMemoryFailsTheLog(t *testing.T) {
	for _, index := range []int{0, 200, chunkSize, 3 * chunkSize} {
		log := newTestLog(t, 1, 1, 100)
		durable := log.GetState().Durable
		require.NoError(t, log.Append(log.addRecords(10)))
		batch := slices.Clone(log.addRecords(3 * chunkSize))
		require.NoError(t, log.AppendSplit(batch[:100], batch[100:]))
		position := log.getEnd().Position - ids.Position(len(batch)-index)
		log.cache.chunks[log.cache.getChunkIndex(position)].data[position%chunkSize] ^= 1
		require.ErrorIs(t, log.Flush(), record.ErrCorrupt)
		require.ErrorIs(t, log.Append(log.addRecords(10)), record.ErrCorrupt)
		require.Equal(t, "durable end", log.GetState().Durable, durable)
	}
}

func TestCachedReadDoesNotWaitForTheMutex(t *testing.T) {
	log := newTestLog(t, 1, 1, 100)
	start := log.getEnd().Position
	batch := log.addRecords(3 * chunkSize)
	require.NoError(t, log.Append(batch))
	log.mutex.Lock()
	defer log.mutex.Unlock()
	actual, err := log.Read(nil, start, noLimit, 0)
	require.NoError(t, err)
	require.Equal(t, "match of the batch", log.IsCached(start) && slices.Equal(actual, batch), true)
}

func TestPinnedLogEqualsARead(t *testing.T) {
	log := newTestLog(t, 1, 1, 100)
	start := log.getEnd()
	for _, recordBytes := range []int{10, chunkSize, 500, 3 * chunkSize, 10} {
		require.NoError(t, log.Append(log.addRecords(recordBytes)))
	}
	var pins []*Pinned
	var expected [][]byte
	for _, maxBytes := range []int{0, 200, chunkSize + 1000, 1 << 20} {
		data, err := log.Read(nil, start.Position, noLimit, maxBytes)
		require.NoError(t, err)
		pins, expected = append(pins, log.Pin(start.Position, noLimit, maxBytes)), append(expected, data)
	}
	for _, position := range []ids.Position{start.Position + 1, log.getEnd().Position} {
		require.Equal(t, "the pin of no batch", log.Pin(position, noLimit, 1<<20), nil)
	}
	// Other log takes the same positions, and any recycled memory.
	require.NoError(t, log.Truncate(start))
	log.batches = log.batches[:log.countBatchesBefore(start.Position)]
	appendAndFlush(t, log.Log, log.addRecords(20*chunkSize))
	for index, pinned := range pins {
		require.Equal(t, "match of the pinned log", slices.Equal(slices.Concat(pinned.Parts...), expected[index]), true)
		require.Equal(t, "ByteCount", pinned.ByteCount, len(expected[index]))
		pinned.Release()
	}
	require.Equal(t, "the pin of evicted log", log.Pin(start.Position, noLimit, 0), nil)
}

func TestAllocatedSegmentSurvivesACrashAndShrinks(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 1, 100)
	for range 4 {
		appendAndFlush(t, log.Log, log.addRecords(4*bulkFlushBytes))
	}
	appendAndFlush(t, log.Log, log.addSegments(1, 1, 100))
	allocatedBytes := log.memory.GetUsedBytes()
	require.Equal(t, "allocation of the predicted length", allocatedBytes > 2*16*bulkFlushBytes, true)
	image := log.memory.Clone(1)
	image.Crash()
	requireContent(t, openLog(t, image), log.history)
	log.space.meanFlushBytes = 0
	appendAndFlush(t, log.Log, log.addSegments(1, 1, 100))
	found, err := log.shrinkSegment(nil)
	require.NoError(t, err)
	require.Equal(t, "release of the unused space", found && log.memory.GetUsedBytes() < allocatedBytes-15*bulkFlushBytes, true)
}
