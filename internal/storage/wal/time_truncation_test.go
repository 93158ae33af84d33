package wal

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

// addTruncatedBatch appends a batch with a later time than any other, and truncates it.
func (l *testLog) addTruncatedBatch(t require.Test) {
	t.Helper()
	diverged := l.clone()
	diverged.batchCount = 1000
	appendAndFlush(t, l.Log, diverged.addRecords(10))
	require.NoError(t, l.Truncate(l.getEnd()))
}

func TestTruncatedBatchLeavesNoTimeInASegmentName(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 2, 10)
	log.addTruncatedBatch(t)
	appendAndFlush(t, log.Log, log.addSegments(1, 2, 10))
	require.Equal(t, "segments", log.segments, newTestLog(t, 2, 2, 10).segments)
}

func TestSeekTimeIsExactDespiteANameWithTooLateATime(t *testing.T) {
	t.Parallel()
	const segmentCount = 7
	for wrongIndex := 1; wrongIndex < segmentCount; wrongIndex++ {
		log := newTestLog(t, wrongIndex, 2, 10)
		log.indexes[len(log.indexes)-1].latestUnixNano = 1000 // As a truncation by an earlier build left it.
		appendAndFlush(t, log.Log, log.addSegments(segmentCount-wrongIndex, 2, 10))
		for _, firstIndex := range []int{0, 3 * wrongIndex} {
			log.Release(log.getPoint(firstIndex).Position)
			for _, batch := range log.batches[firstIndex+1:] {
				offset, err := log.SeekTime(batch.UnixNano)
				require.NoError(t, err)
				require.Equal(t, "offset", offset, batch.Start.Offset)
			}
		}
	}
}
