package restore

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestDrillRemovesOnlyTheCopyOfAKilledOne(t *testing.T) {
	parent := t.TempDir()
	running, err := createDrillDirectory(parent)
	require.NoError(t, err)
	killed, err := createDrillDirectory(parent)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(getDrillDirectory(killed), "PG_VERSION"), nil, 0o600))
	require.NoError(t, killed.Close())
	listPaths := func() []string {
		paths, err := filepath.Glob(filepath.Join(parent, "*"))
		require.NoError(t, err)
		return paths
	}
	// A child that another test is starting shares the closed file until its exec.
	require.WaitUntil(t, time.Minute, "a copy is removed", func() bool {
		removeAbandonedDrills(parent)
		return len(listPaths()) < 4
	})
	require.Equal(t, "the remaining paths", listPaths(), []string{getDrillDirectory(running), running.Name()})
	require.NoError(t, removeDrillDirectory(running))
	require.Equal(t, "the paths after the drill", listPaths(), nil)
}
