package wal

import (
	"bytes"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// addAlignedBatch adds a batch that ends a block of the last segment, so that
// no padding overwrites what follows it.
func (l *testLog) addAlignedBatch() []byte {
	length := int(l.getEnd().Position-l.getState().LastCheckpoint.Position) + record.HeaderSize
	return l.addBatch(record.KindRecords, 0, make([]byte, blockSize-length%blockSize))
}

func TestBatchAfterATornOneDoesNotReturn(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 1, 100)
	torn := log.addAlignedBatch()
	expected := log.clone()
	appendAndFlush(t, log.Log, append(torn, log.addRecords(100)...))
	log.flipBit(t, 2, 100)
	log.crashAndOpen(t)
	appendAndFlush(t, log.Log, torn)
	log.crashAndOpen(t)
	requireContent(t, log.Log, expected)
}

// After damage there is no chain to check, so only the position rejects the
// valid batch that the recycled file still holds.
func TestBatchOfARecycledFileIsNotLog(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 0, 0, 0)
	for range 2 {
		appendAndFlush(t, log.Log, bytes.Join([][]byte{log.addCheckpoint(), log.addAlignedBatch(), log.addRecords(100)}, nil))
	}
	log.Release(noLimit)
	maintainUntilIdle(t, log.Log)
	log.firstIndex = 3
	appendAndFlush(t, log.Log, append(log.addCheckpoint(), log.addAlignedBatch()...))
	data, err := vfs.ReadFile(log.memory, log.getPath(log.segments[1]))
	require.NoError(t, err)
	require.Equal(t, "stale batch is present", bytes.HasPrefix(data[blockSize:], log.batches[2].Bytes), true)
	require.NoError(t, log.RecordSaved(log.getEnd()))
	log.flipBit(t, 7, 100)
	log.crashAndOpen(t)
	log.requireDamage(t, 7, 8)
	log.repairAll(t)
}

// The log restarts at a position whose former segment has become a spare.
func TestReleasedSegmentDoesNotReturnAfterReseeding(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 3, 5, 4000)
	log.Release(noLimit)
	maintainUntilIdle(t, log.Log)
	require.NoError(t, log.Truncate(ids.Point{}))
	appendAndFlush(t, log.Log, log.batches[0].Bytes)
	requireNotInLastSegment(t, log, log.batches[3])
}

func requireNotInLastSegment(t *testing.T, log *testLog, stale record.Batch) {
	t.Helper()
	data, err := vfs.ReadFile(log.memory, log.getPath(log.segments[len(log.segments)-1]))
	require.NoError(t, err)
	if bytes.Contains(data, stale.Bytes) {
		t.Fatal("the new segment holds an old batch at its own position")
	}
}

// A spare may be written while its rename from a released segment is not durable.
func TestUnnamedSegmentIsNotRecycledAfterCrash(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		log := newTestLog(t, 2, 5, 4000)
		log.Release(noLimit)
		maintainUntilIdle(t, log.Log)
		var image *vfs.Memory
		log.memory.SetFault(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationRename {
				image = log.memory.Clone(seed)
			}
			return nil
		})
		count := len(log.batches)
		appendAndFlush(t, log.Log, log.addSegments(1, 5, 4000))
		log.memory = image
		log.crashAndOpen(t)
		maintainUntilIdle(t, log.Log)
		appendAndFlush(t, log.Log, log.batches[count].Bytes)
		requireNotInLastSegment(t, log, log.batches[count+3])
	}
}
