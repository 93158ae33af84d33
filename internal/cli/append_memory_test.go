package cli

import (
	"io"
	"runtime"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/client/clienttest"
	"github.com/epochlog/epochlog/internal/cli/framing"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestAtomicAppendAllocatesNothingForEachRecord(t *testing.T) {
	const recordCount = 4 << 20
	cluster := clienttest.NewCluster(t)
	logClient := cluster.NewClient()
	for _, name := range []string{"witness-1", "node-1", "node-2", "node-3", "node-4"} {
		cluster.StopNode(name) // Its allocations would count too.
	}
	job := &appendJob{format: framing.Lines, isAtomic: true, pipeline: logClient.NewPipeline(t.Context()), results: newAppendResults()}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, job.submitInput(io.LimitReader(emptyLines{}, recordCount)))
	runtime.ReadMemStats(&after)
	logClient.Close()
	require.ErrorIs(t, job.pipeline.Close(), client.ErrClosed)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 16*recordCount {
		t.Fatalf("%d empty records allocated %d bytes, expected at most 16 for each", recordCount, allocatedBytes)
	}
}
