package wal

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// emptyDoublewrite leaves the segments with the only copy of the log.
func (l *testLog) emptyDoublewrite(t require.Test) {
	t.Helper()
	l.storedMark = l.doublewrite.mark // The last flush stays without a proof.
	require.NoError(t, l.stageBytes(patch{}))
}

// crashAtEverySync calls check with crash images from before each sync of change.
func (l *testLog) crashAtEverySync(t *testing.T, change func(), check func(require.Test, *Log)) {
	t.Helper()
	var seed uint64
	l.memory.SetFault(func(operation vfs.Operation, path string) error {
		for count := 0; operation == vfs.OperationSync && count < 20; count++ {
			seed++
			image, t := l.memory.Clone(seed), labeledTest{t, fmt.Sprintf("seed %d, sync %s", seed, path)}
			image.Crash()
			check(t, openLog(t, image))
		}
		return nil
	})
	change()
	l.memory.SetFault(nil)
	require.Equal(t, "a sync was reached", seed > 0, true)
}

func (l *testLog) requireBatches(t require.Test, log *Log, fromIndex, toIndex int) {
	t.Helper()
	actual, err := readRange(log, l.getPoint(fromIndex).Position, l.getPoint(toIndex).Position)
	require.NoError(t, err)
	require.Equal(t, "batches are intact", string(actual) == string(l.getBytes(fromIndex, toIndex)), true)
}

func TestFlushIsOneWriteAndOneSync(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 1, 100)
	for _, recordBytes := range []int{0, 72, 72, 8200, 1000, 40_000, maxPatchBytes - 200, maxPatchBytes - 200, 72} {
		calls := countCalls(log.memory, func() { appendAndFlush(t, log.Log, log.addRecords(recordBytes)) })
		require.Equal(t, "calls of a flush", calls, map[vfs.Operation]int{vfs.OperationWrite: 1, vfs.OperationSync: 1})
	}
}

func TestTornFlushDamagesNoEarlierBatch(t *testing.T) {
	t.Parallel()
	for _, size := range []int{vfs.MinBlockSize, 16 << 10, vfs.MaxBlockSize} {
		log := &testLog{history: &history{}, memory: vfs.NewMemory(0)}
		log.memory.SetBlockSize(size)
		log.Log = openLog(t, log.memory)
		appendAndFlush(t, log.Log, log.addCheckpoint())
		for _, recordBytes := range []int{72, 72, 8200, 72, maxWriteBytes + 1, 72} {
			durableCount := len(log.batches)
			log.crashAtEverySync(t, func() { appendAndFlush(t, log.Log, log.addRecords(recordBytes)) },
				func(t require.Test, recovered *Log) { log.requireBatches(t, recovered, 0, durableCount) })
		}
	}
}

func TestTornRepairDamagesNoNeighbor(t *testing.T) {
	t.Parallel()
	for _, index := range []int{2, 6} { // In a complete segment, and in the last one.
		log := newSavedLog(t, 2)
		log.flipBit(t, index, 0)
		scrubWholeLog(t, log.Log)
		log.crashAtEverySync(t, func() { require.NoError(t, log.Repair(log.batches[index].Bytes)) }, func(t require.Test, recovered *Log) {
			log.requireBatches(t, recovered, 0, index)
			log.requireBatches(t, recovered, index+1, len(log.batches))
		})
	}
}

func TestTornIndexDamagesNoBatch(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 2)
	log.flipBit(t, 3, log.batches[3].Length+20)
	log.crashAtEverySync(t, func() { scrubWholeLog(t, log.Log) },
		func(t require.Test, recovered *Log) { requireContent(t, recovered, log.history) })
}

// Recovery mends one copy of the manifest, and must not tear the other.
func TestTornRecoveryKeepsTheLastCopyOfTheManifest(t *testing.T) {
	t.Parallel()
	for copyIndex := range int64(2) {
		log := newSavedLog(t, 1)
		require.NoError(t, log.memory.FlipBit(filepath.Join(log.directory, manifestName), 8*copyIndex*blockSize))
		log.crashAtEverySync(t, func() { log.crashAndOpen(t) },
			func(t require.Test, recovered *Log) {
				require.Equal(t, "saved point", recovered.GetSaved(), log.getEnd())
			})
	}
}

func TestPatchDoesNotApplyToALaterSegmentOfTheSameName(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 0, 0)
	appendAndFlush(t, log.Log, log.addRecords(100))
	require.NoError(t, log.Truncate(ids.Point{}))
	log.batches = log.batches[:1]
	log.addRecords(200)
	appendAndFlush(t, log.Log, log.getBytes(0, 2))
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
}

// A flush that starts a block goes straight to the segment, and replaces no patch.
func TestPatchOfAnIndexDoesNotApplyToLaterBatches(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 0, 0)
	appendAndFlush(t, log.Log, log.addAlignedBatch())
	expected := log.clone()
	appendAndFlush(t, log.Log, log.addCheckpoint())
	log.flipBit(t, 1, log.batches[1].Length+20)
	scrubWholeLog(t, log.Log)
	next := expected.addRecords(100)
	checkContinuation := func(t require.Test, truncated *Log) {
		if truncated.GetState().End == expected.getPoint(2) {
			appendAndFlush(t, truncated, next)
			image, _ := truncated.fs.FS.(*vfs.Memory)
			image.Crash()
			requireContent(t, openLog(t, image), expected)
		}
	}
	log.crashAtEverySync(t, func() { require.NoError(t, log.Truncate(expected.getPoint(2))) }, checkContinuation)
	checkContinuation(t, log.Log)
}

func TestInspectIncludesThePendingPatch(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 0, 0)
	appendAndFlush(t, log.Log, log.addRecords(10_000))
	require.Equal(t, "a patch is pending", log.pending.data != nil, true)
	log.memory.Crash()
	_, batches := inspectReadOnly(t, log.memory, testDirectory)
	require.Equal(t, "batches", batches, log.getBytes(0, 2))
}

// The volume has no space for the block that holds only the batch's trailing zeros, so the segment's file ends before them.
func TestPatchThatEndsInZerosSurvivesAFullVolume(t *testing.T) {
	t.Parallel()
	for _, lastByte := range []byte{1, 0} {
		log := newTestLog(t, 1, 1, 100)
		data := make([]byte, vfs.MinBlockSize)
		data[len(data)-1] = lastByte
		entry := record.Entry{RecordCount: 1, Payload: record.Payload(nil).AppendRecord(data)}
		appendAndFlush(t, log.Log, log.addBatch(record.KindRecords, 1, entry.AppendTo(nil)))
		log.memory.SetCapacity(log.memory.GetUsedBytes())
		require.NoError(t, log.Close())
		require.Equal(t, "end of the recovered log", openLog(t, log.memory).GetState().End, log.getEnd())
	}
}
