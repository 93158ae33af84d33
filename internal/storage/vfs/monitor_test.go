package vfs

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestOnlyTheEndOfTheOldestCallIsProgress(t *testing.T) {
	t.Parallel()
	monitor := &Monitor{FS: NewMemory(1)}
	hungID := monitor.StartCall()
	count := monitor.GetProgressCount()
	require.NoError(t, WriteFileAtomic(monitor, "/file", []byte("content")))
	require.Equal(t, "progress count beside a hung call", monitor.GetProgressCount(), count)
	monitor.StartCall()
	monitor.FinishCall(hungID)
	require.Equal(t, "progress count with a queued call", monitor.GetProgressCount(), count+1)
}
