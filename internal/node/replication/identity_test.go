package replication

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func TestLogOfAnotherClusterIsRefused(t *testing.T) {
	own, foreign := t.TempDir(), t.TempDir()
	_, ownError := LoadIdentity(vfs.OS, own, "own", "main-1", "new")
	_, foreignError := LoadIdentity(vfs.OS, foreign, "foreign", "main-1", "new")
	require.NoError(t, errors.Join(ownError, foreignError, os.RemoveAll(filepath.Join(own, "log")),
		os.Rename(filepath.Join(foreign, "log"), filepath.Join(own, "log"))))
	for range 2 { // With node.json, and without.
		_, err := LoadIdentity(vfs.OS, own, "own", "main-1", "new")
		if err == nil || !strings.Contains(err.Error(), "holds the log of cluster foreign, not of cluster own") {
			t.Fatalf("error is %v, expected one that names both clusters", err)
		}
		require.NoError(t, os.RemoveAll(filepath.Join(own, identityFileName)))
	}
}

func TestOneUnreadableIdentityFileIsReplaced(t *testing.T) {
	memory, paths := vfs.NewMemory(0), []string{"/node.json", "/log/owner.json"}
	_, err := LoadIdentity(memory, "/", "own", "main-1", "new")
	require.NoError(t, err)
	for _, path := range paths {
		require.NoError(t, memory.MarkUnreadable(path, 0))
		_, err := LoadIdentity(memory, "/", "own", "main-1", "new")
		require.NoError(t, err)
		_, err = vfs.ReadFile(memory, path)
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(memory.MarkUnreadable(paths[0], 0), memory.MarkUnreadable(paths[1], 0)))
	_, err = LoadIdentity(memory, "/", "own", "main-1", "new")
	require.ErrorIs(t, err, syscall.EIO)
}

func TestIdentityFileKeepsEachLogsIdentity(t *testing.T) {
	memory := vfs.NewMemory(0)
	file, err := LoadIdentity(memory, "/", "own", "main-1", "new")
	require.NoError(t, err)
	memberIDs := []ids.MemberID{5, 6, 7, 0} // The last log stores nothing.
	for log, member := range memberIDs[:3] {
		require.NoError(t, file.StoreIdentity(ids.LogID(log), Identity{Cluster: "own", Name: "main-1", Member: member}))
	}
	memory.Crash()
	file, err = LoadIdentity(memory, "/", "own", "main-1", "new")
	require.NoError(t, err)
	for log, member := range memberIDs {
		require.Equal(t, "identity", file.GetIdentity(ids.LogID(log)), Identity{Cluster: "own", Name: "main-1", Member: member})
	}
}

func TestCorruptIdentityFileIsReplaced(t *testing.T) {
	memory := vfs.NewMemory(0)
	for range 2 {
		_, err := LoadIdentity(memory, "/", "own", "main-1", "new")
		require.NoError(t, err)
		require.NoError(t, vfs.ReadDocument(memory, "/node.json", IdentityFormatVersion, new(Identity)))
		require.NoError(t, memory.FlipBit("/node.json", 8*50))
	}
}
