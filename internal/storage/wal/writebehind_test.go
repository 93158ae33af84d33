package wal

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// listWriteBehindSteps starts a write behind from a partial block in the segment, one in the doublewrite file, and an earlier write.
func (w *workload) listWriteBehindSteps() []func() error {
	addLarge := func() []byte { return slices.Concat(w.addRecords(3000), w.addRecords(3000), w.addRecords(3000)) }
	writeBehind := func() error { return cmp.Or(w.Append(addLarge()), w.WriteBehind(nil)) }
	journalAndWriteBehind := func() error {
		if err := w.commit(addLarge()); err != nil {
			return err
		}
		return w.WriteBehind(nil)
	}
	flushSmall := func() error { return w.write(w.addRecords(900)) }
	endSegment := func() error { return cmp.Or(w.Append(w.addSegments(1, 2, 700)), w.WriteBehind(nil)) }
	return []func() error{
		endSegment, w.maintain, writeBehind, writeBehind, flushSmall, flushSmall, writeBehind, endSegment,
		journalAndWriteBehind, journalAndWriteBehind, w.cutAndRestore, journalAndWriteBehind, w.restart,
		flushSmall, journalAndWriteBehind, func() error { return w.cut(4, false) }, journalAndWriteBehind, flushSmall,
	}
}

func TestWriteBehindNeitherSyncsNorRepeatsAWrite(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 1, 100)
	stored := log.GetState().Stored
	writeBehind := func() {
		require.NoError(t, log.Append(log.addRecords(10*blockSize)))
		require.NoError(t, log.WriteBehind(nil))
	}
	writeBehind() // Only the first overwrites a durable block.
	require.Equal(t, "calls", countCalls(log.memory, writeBehind), map[vfs.Operation]int{vfs.OperationWrite: 1})
	require.Equal(t, "Durable", log.GetState().Durable, stored)

	throttle := new(countingThrottle)
	calls := countCalls(log.memory, func() { require.NoError(t, log.FlushThrottled(throttle)) })
	require.Equal(t, "calls of the flush", calls, map[vfs.Operation]int{vfs.OperationWrite: 1, vfs.OperationSync: 1})
	require.Equal(t, "bytes that the flush wrote", throttle.byteCount, blockSize)
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
}

type countingThrottle struct{ byteCount int }

func (*countingThrottle) AcquireBytes(maxBytes int) int { return maxBytes }

func (t *countingThrottle) ObserveOperation(byteCount int, _ time.Duration) { t.byteCount += byteCount }
