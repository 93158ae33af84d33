package minversion

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func TestMinimumIsDurableAndNeverFalls(t *testing.T) {
	memory := vfs.NewMemory(1)
	require.NoError(t, CheckDirectory(memory, "/data", version.NewRange(1)))
	require.NoError(t, memory.MkdirAll("/data"))
	require.NoError(t, new(Writer).RaiseMinimum(memory, "/data", 3))
	memory.Crash()
	require.NoError(t, new(Writer).RaiseMinimum(memory, "/data", 2))
	require.ErrorContains(t, CheckDirectory(memory, "/data", version.NewRange(2)), "left unchanged: the cluster requires version 3")
	require.NoError(t, CheckDirectory(memory, "/data", version.NewRange(3)))
}

func TestDamagedFileStopsNoStartAndIsReplaced(t *testing.T) {
	memory := vfs.NewMemory(1)
	require.NoError(t, memory.MkdirAll("/data"))
	require.NoError(t, vfs.WriteFileAtomic(memory, "/data/"+FileName, []byte("damaged")))
	require.NoError(t, CheckDirectory(memory, "/data", version.NewRange(2)))
	require.NoError(t, new(Writer).RaiseMinimum(memory, "/data", 2))
	require.ErrorContains(t, CheckDirectory(memory, "/data", version.NewRange(1)), "requires version 2")
}
