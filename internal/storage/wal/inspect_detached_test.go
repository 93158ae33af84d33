package wal

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

func TestInspectScansDetachedRanges(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 3, 2, 600)
	log.flipBit(t, 4, 100)
	firstPath := log.getPath(log.segments[0])
	require.NoError(t, log.Detach())
	log.addSegments(1, 2, 600)
	appendAndFlush(t, log.Log, log.addSegments(1, 2, 600))
	require.NoError(t, log.Close())
	require.NoError(t, log.memory.Remove(firstPath))

	var visitedIndexes []int
	report, err := Inspect(log.memory, testDirectory, func(batch record.Batch) error {
		visitedIndexes = append(visitedIndexes, log.countBatchesBefore(batch.Start.Position))
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, "visited batches", visitedIndexes, []int{3, 5, 6, 7, 8, 12, 13, 14})
	require.Equal(t, "damage", report.Damage, []Range{{0, log.getPoint(3).Position}, {log.getPoint(4).Position, log.getPoint(5).Position}})
	require.Equal(t, "end", report.End, log.getEnd())
}
