package replication

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const metadataPath, legacyPath, ownerPath = "/" + wal.MetadataName, "/" + legacyFileName, "/log/owner.json"

// openIdentity does what the start of the node main-1 does, and releases the directory's lock.
func openIdentity(fileSystem vfs.FS, directory string, cluster ids.ClusterID, newDisk ids.DiskID) (*IdentityFile, error) {
	store, err := wal.OpenStore(wal.Options{FS: fileSystem, Directory: directory})
	if err != nil {
		return nil, err
	}
	file, err := LoadIdentity(store, cluster, "main-1", newDisk)
	return file, errors.Join(err, store.Close())
}

func requireIdentity(t *testing.T, file *IdentityFile, log ids.LogID) Identity {
	t.Helper()
	identity, err := file.GetIdentity(log)
	require.NoError(t, err)
	return identity
}

// corruptMetadata damages both copies of the first record.
func corruptMetadata(memory *vfs.Memory) error {
	return errors.Join(memory.FlipBit(metadataPath, 8*50), memory.FlipBit(metadataPath, 8*(vfs.MinBlockSize+50)))
}

func TestLogOfAnotherClusterIsRefused(t *testing.T) {
	own, foreign := t.TempDir(), t.TempDir()
	_, ownError := openIdentity(vfs.OS, own, "own", "new")
	_, foreignError := openIdentity(vfs.OS, foreign, "foreign", "new")
	require.NoError(t, errors.Join(ownError, foreignError, os.RemoveAll(filepath.Join(own, "log")),
		os.Rename(filepath.Join(foreign, "log"), filepath.Join(own, "log"))))
	for range 2 { // With the metadata, and without.
		_, err := openIdentity(vfs.OS, own, "own", "new")
		if err == nil || !strings.Contains(err.Error(), "holds the log of cluster foreign, not of cluster own") {
			t.Fatalf("error is %v, expected one that names both clusters", err)
		}
		require.NoError(t, os.RemoveAll(filepath.Join(own, wal.MetadataName)))
	}
}

func TestOneUnreadableIdentityFileIsReplaced(t *testing.T) {
	memory := vfs.NewMemory(0)
	_, err := openIdentity(memory, "/", "own", "new")
	require.NoError(t, err)
	damage := map[string]func() error{
		metadataPath: func() error {
			return errors.Join(memory.MarkUnreadable(metadataPath, 0), memory.MarkUnreadable(metadataPath, vfs.MinBlockSize))
		},
		ownerPath: func() error { return memory.MarkUnreadable(ownerPath, 0) },
	}
	for path, markUnreadable := range damage {
		require.NoError(t, markUnreadable())
		_, err := openIdentity(memory, "/", "own", "new")
		require.NoError(t, err)
		_, err = vfs.ReadFile(memory, path)
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(damage[metadataPath](), damage[ownerPath]()))
	_, err = openIdentity(memory, "/", "own", "new")
	require.ErrorIs(t, err, envelope.ErrCorrupt)
}

func TestIdentityFileKeepsEachLogsIdentity(t *testing.T) {
	memory := vfs.NewMemory(0)
	file, err := openIdentity(memory, "/", "own", "new")
	require.NoError(t, err)
	memberIDs := []ids.MemberID{5, 6, 7, 0} // The last log stores nothing.
	for log, member := range memberIDs[:3] {
		require.NoError(t, file.StoreIdentity(ids.LogID(log), Identity{Cluster: "own", Name: "main-1", Member: member}))
	}
	memory.Crash()
	file, err = openIdentity(memory, "/", "own", "new")
	require.NoError(t, err)
	for log, member := range memberIDs {
		require.Equal(t, "identity", requireIdentity(t, file, ids.LogID(log)), Identity{Cluster: "own", Name: "main-1", Member: member})
	}
}

func TestCorruptIdentityFileIsReplaced(t *testing.T) {
	memory := vfs.NewMemory(0)
	for range 2 {
		_, err := openIdentity(memory, "/", "own", "new")
		require.NoError(t, err)
		_, err = wal.ReadMetadata(memory, "/")
		require.NoError(t, errors.Join(err, corruptMetadata(memory)))
	}
}

func TestCrashAtEveryCallOfTheMigrationKeepsTheIdentity(t *testing.T) {
	const epoch = 7
	memory, seed := newReleasedDirectory(t, &topology.Configuration{Epoch: epoch}, false), uint64(0)
	memory.SetFault(func(vfs.Operation, string) error {
		for range 4 {
			seed++
			image := memory.Clone(seed)
			image.Crash()
			file, err := openIdentity(image, "/", "own", "new")
			require.NoError(t, err)
			require.Equal(t, "epoch", requireIdentity(t, file, ids.DefaultLog).Configuration.Epoch, epoch)
			require.Equal(t, "disk ID", file.GetDiskID(), ids.UpgradedDisk)
		}
		return nil
	})
	_, err := openIdentity(memory, "/", "own", "new")
	require.NoError(t, err)
	memory.SetFault(nil)
	_, err = vfs.ReadFile(memory, legacyPath)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestMigrationOnAFullVolumeEndsWithTheFirstWrite(t *testing.T) {
	memory := newReleasedDirectory(t, &topology.Configuration{Epoch: 7}, false)
	memory.SetCapacity(memory.GetUsedBytes())
	file, err := openIdentity(memory, "/", "own", "new")
	require.NoError(t, err)
	expected := requireIdentity(t, file, ids.DefaultLog)
	require.Equal(t, "epoch", expected.Configuration.Epoch, 7)
	memory.SetCapacity(vfs.DefaultMemoryCapacity)
	require.NoError(t, file.StoreIdentity(1, Identity{}))
	memory.Crash()
	file, err = openIdentity(memory, "/", "own", "new")
	require.NoError(t, err)
	require.Equal(t, "identity", requireIdentity(t, file, ids.DefaultLog), expected)
	require.Equal(t, "disk ID", file.GetDiskID(), ids.UpgradedDisk)
}
