package replication

import (
	"errors"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const manifestPath = "/log/hint"

// loadDiskID starts a node after a power cut, and stores a configuration as it would.
func loadDiskID(t *testing.T, memory *vfs.Memory, newDisk ids.DiskID) ids.DiskID {
	t.Helper()
	memory.Crash()
	file, err := openIdentity(memory, "/", "own", newDisk)
	require.NoError(t, err)
	require.NoError(t, file.StoreIdentity(ids.DefaultLog, Identity{Cluster: "own", Name: "main-1", Configuration: &topology.Configuration{}}))
	return file.GetDiskID()
}

func storeSegment(memory *vfs.Memory) error {
	log, err := wal.Open(wal.Options{FS: memory, Directory: "/"})
	if err != nil {
		return err
	}
	batch := record.Seal(new(record.Checkpoint).AppendTo(make([]byte, record.HeaderSize)), record.Header{Kind: record.KindCheckpoint, Term: 1})
	return errors.Join(log.Append(batch.Bytes), log.Flush(), log.Close())
}

func TestDiskIDChangesOnlyIfTheLogDirectoryMayHaveBeenReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*vfs.Memory) error
		expected ids.DiskID
	}{
		"no change":          {func(*vfs.Memory) error { return nil }, "first"},
		"deleted metadata":   {func(m *vfs.Memory) error { return m.Remove(metadataPath) }, "first"},
		"corrupt metadata":   {corruptMetadata, "first"},
		"corrupt owner.json": {func(m *vfs.Memory) error { return m.FlipBit(ownerPath, 8*50) }, "first"},
		"deleted log":        {func(m *vfs.Memory) error { return m.Remove(ownerPath) }, "second"},
		"deleted owner.json": {func(m *vfs.Memory) error { return errors.Join(storeSegment(m), m.Remove(ownerPath)) }, "first"},
		"only owner.json":    {func(m *vfs.Memory) error { return m.Remove(manifestPath) }, "second"},
		"deleted manifest":   {func(m *vfs.Memory) error { return errors.Join(storeSegment(m), m.Remove(manifestPath)) }, "first"},
		"log of a peer":      {func(m *vfs.Memory) error { return wal.StoreOwner(m, "/", wal.Owner{Cluster: "own", Disk: "peer"}) }, "peer"},
	} {
		memory := vfs.NewMemory(0)
		require.Equal(t, "the ID of an empty directory", loadDiskID(t, memory, "first"), "first")
		require.NoError(t, test.change(memory))
		require.NoError(t, memory.SyncDirectory("/"))
		require.NoError(t, memory.SyncDirectory("/log"))
		require.Equal(t, "the ID after "+name, loadDiskID(t, memory, "second"), test.expected)
		require.NoError(t, memory.FlipBit(ownerPath, 8*50))
		require.Equal(t, "the copy of the ID after "+name, loadDiskID(t, memory, "third"), test.expected)
	}
}

func newReleasedDirectory(t *testing.T, configuration *topology.Configuration, hasLostLog bool) *vfs.Memory {
	t.Helper()
	memory := vfs.NewMemory(0)
	identity := map[string]any{"cluster": "own", "name": "main-1", "configuration": configuration, "has_lost_log": hasLostLog}
	log, err := wal.Open(wal.Options{FS: memory, Directory: "/"})
	require.NoError(t, err)
	require.NoError(t, log.Close())
	require.NoError(t, vfs.WriteDocument(memory, legacyPath, 4, identity))
	require.NoError(t, vfs.WriteDocument(memory, ownerPath, 1, map[string]any{"cluster": "own"}))
	return memory
}

func TestUpgradeKeepsAnEmptiedDirectoryApartFromAnIntactOne(t *testing.T) {
	for name, test := range map[string]struct {
		memory   *vfs.Memory
		expected ids.DiskID
	}{
		"an intact directory":               {newReleasedDirectory(t, &topology.Configuration{}, false), ids.UpgradedDisk},
		"a partial copy":                    {newReleasedDirectory(t, &topology.Configuration{}, true), "first"},
		"a directory with no configuration": {newReleasedDirectory(t, nil, false), "first"},
	} {
		for _, newDisk := range []ids.DiskID{"first", "second"} {
			require.Equal(t, "the ID of "+name, loadDiskID(t, test.memory, newDisk), test.expected)
		}
	}
}

func TestOnlyANewDiskIDNeedsFreeSpace(t *testing.T) {
	intact, partial := newReleasedDirectory(t, &topology.Configuration{}, false), newReleasedDirectory(t, &topology.Configuration{}, true)
	intact.SetCapacity(intact.GetUsedBytes())
	partial.SetCapacity(partial.GetUsedBytes())
	file, err := openIdentity(intact, "/", "own", "new")
	require.NoError(t, err)
	require.Equal(t, "the ID", file.GetDiskID(), ids.UpgradedDisk)
	_, err = openIdentity(partial, "/", "own", "new")
	require.ErrorIs(t, err, syscall.ENOSPC)
}
