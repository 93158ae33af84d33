package wal

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func TestFlushOverwritesRecycledFiles(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 2, 30, 8000)
	for range 2 { // The doublewrite file grows to the size of a flush.
		appendAndFlush(t, log.Log, log.addRecords(3*blockSize))
	}
	for range 8 {
		log.Release(noLimit)
		calls := countCalls(log.memory, func() { maintainUntilIdle(t, log.Log) })
		require.Equal(t, "writes of Maintain, which are the manifest's", calls[vfs.OperationWrite], 2)
		usedBytes := log.memory.GetUsedBytes()
		calls = countCalls(log.memory, func() {
			appendAndFlush(t, log.Log, log.addCheckpoint())
			for range 29 {
				appendAndFlush(t, log.Log, log.addRecords(8000))
			}
		})
		require.Equal(t, "files opened by Flush", calls[vfs.OperationOpen], 0)
		if allocatedBytes := log.memory.GetUsedBytes() - usedBytes; allocatedBytes > blockSize {
			t.Fatalf("Flush allocated %d bytes, expected at most a block for the previous segment's index", allocatedBytes)
		}
	}
}

func TestIdleLogStaysSmall(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 3, 100)
	maintainUntilIdle(t, log.Log)
	if usedBytes := log.memory.GetUsedBytes(); usedBytes > 24<<10 {
		t.Fatalf("the log uses %d bytes, expected at most 24 KiB", usedBytes)
	}
	calls := countCalls(log.memory, func() { maintainUntilIdle(t, log.Log) })
	require.Equal(t, "calls of an idle Maintain", calls, map[vfs.Operation]int{vfs.OperationGetFreeBytes: 1})
}

func TestReleaseIsPacedAndReturnsSpace(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 500, 1, 4000)
	maintainUntilIdle(t, log.Log)
	freeBytes := log.GetFreeBytes()
	calls := countCalls(log.memory, func() { log.Release(noLimit) })
	require.Equal(t, "calls of Release", len(calls), 0)
	require.Equal(t, "bytes freed by Release", log.GetFreeBytes()-freeBytes, int64(log.GetState().First.Position))

	calls = countCalls(log.memory, func() {
		more, err := log.Maintain()
		require.NoError(t, err)
		require.Equal(t, "more", more, true)
	})
	require.Equal(t, "files removed or recycled in one step", calls[vfs.OperationRemove]+calls[vfs.OperationRename], maxDeletedFiles)

	log.crashAndOpen(t)
	log.firstIndex = len(log.batches) - 2
	requireContent(t, log.Log, log.history)
	maintainUntilIdle(t, log.Log)
	names, err := log.memory.List(log.directory)
	require.NoError(t, err)
	if len(names) > 3+maxSpareCount {
		t.Fatalf("files are %s, expected a segment, the manifest, the doublewrite file and spares", strings.Join(names, ", "))
	}
}

func TestFullVolumeIsRetryable(t *testing.T) {
	t.Parallel()
	for _, batchCount := range []int{0, 1} { // The next write extends a segment, or starts one.
		log := newTestLog(t, 4, 4, 8000)
		durable := log.GetState().Durable
		log.memory.SetCapacity(log.memory.GetUsedBytes() + 5000)
		require.NoError(t, log.Append(append(log.addSegments(batchCount, 0, 0), log.addRecords(40_000)...)))
		for range 3 {
			require.ErrorIs(t, log.Flush(), ErrNoSpace)
		}
		_, err := log.Quarantine(log.getPoint(2), "full")
		require.ErrorIs(t, err, ErrNoSpace)
		require.NoError(t, log.RecordSaved(log.getEnd()))
		require.Equal(t, "manifest", log.GetSaved(), durable)
		maintainUntilIdle(t, log.Log)
		if freeBytes := log.GetFreeBytes(); freeBytes > 0 {
			t.Fatalf("%d bytes are free, expected none", freeBytes)
		}

		log.Release(durable.Position)
		log.firstIndex = 15
		maintainUntilIdle(t, log.Log)
		require.NoError(t, log.Flush())
		log.crashAndOpen(t)
		requireContent(t, log.Log, log.history)
	}
}

func TestFullVolumeCanBeOpenedAndTruncated(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 2, 4, 8000)
	expected := log.clone()
	log.memory.SetCapacity(log.memory.GetUsedBytes() + 5000)
	require.NoError(t, log.Append(append(log.addRecords(10), log.addRecords(40_000)...)))
	require.ErrorIs(t, log.Flush(), ErrNoSpace)
	require.NoError(t, log.Truncate(expected.getEnd()))
	log.memory.Kill()
	requireContent(t, openLog(t, log.memory), expected)
}

func TestWritesWithinFreeBytesLeaveTheReserve(t *testing.T) {
	t.Parallel()
	const capacityBytes, reserveBytes = 4 << 20, 1 << 20
	memory, expected := vfs.NewMemory(0), &history{}
	memory.SetCapacity(capacityBytes)
	log, err := Open(Options{FS: memory, Directory: testDirectory, ReserveBytes: reserveBytes})
	require.NoError(t, err)
	for index := 0; log.GetFreeBytes() > 0; index++ {
		if index%50 == 0 {
			appendAndFlush(t, log, expected.addCheckpoint())
		}
		appendAndFlush(t, log, expected.addRecords(8000))
		maintainUntilIdle(t, log)
	}
	const toleranceBytes = 64 << 10
	if storedBytes := expected.getEnd().Position; storedBytes < capacityBytes-reserveBytes-toleranceBytes {
		t.Fatalf("the log was full after %d bytes, expected about %d", storedBytes, capacityBytes-reserveBytes)
	}
	ballastContent, err := vfs.ReadFile(memory, filepath.Join(log.directory, ballastName))
	require.NoError(t, err)
	require.Equal(t, "bytes of the ballast", len(ballastContent), reserveBytes/ballastDivisor)
	if freeBytes := capacityBytes - memory.GetUsedBytes() + int64(len(ballastContent)); freeBytes < reserveBytes-toleranceBytes {
		t.Fatalf("the volume has %d free bytes, expected about %d", freeBytes, reserveBytes)
	}
}

func TestLargeFileIsDeletedInSteps(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 3, MaxDeletedBytes-1000)
	require.NoError(t, log.Truncate(log.getPoint(0)))
	for range 3 {
		usedBytes := log.memory.GetUsedBytes()
		_, err := log.Maintain()
		require.NoError(t, err)
		require.Equal(t, "deleted bytes", usedBytes-log.memory.GetUsedBytes(), MaxDeletedBytes)
	}
	require.Equal(t, "used bytes", log.memory.GetUsedBytes(), 4*blockSize) // The manifest and the doublewrite file.
}

// On a slow volume, the writer can take each spare before the next one is ready.
func TestReleasedFilesAreDeletedWhileTheWriterTakesEachSpare(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 40, 1, 4000)
	maintainUntilIdle(t, log.Log)
	log.Release(noLimit)
	usedBytes, isWriting := log.memory.GetUsedBytes(), false
	log.memory.SetFault(func(operation vfs.Operation, _ string) error {
		if !isWriting && operation == vfs.OperationRename {
			isWriting = true
			for range len(log.getSpace().spares) {
				appendAndFlush(t, log.Log, log.addSegments(1, 1, 4000))
			}
			isWriting = false
		}
		return nil
	})
	_, err := log.Maintain()
	require.NoError(t, err)
	if actual := log.memory.GetUsedBytes(); actual > usedBytes/2 {
		t.Fatalf("the log uses %d bytes after Maintain, expected at most half of %d", actual, usedBytes)
	}
}
