package backup

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

type testRepository struct {
	*Repository
	t    *testing.T
	root string
}

func newTestRepository(t *testing.T) testRepository {
	root := t.TempDir()
	store, err := archive.OpenStore("file://"+root, archive.StoreOptions{})
	require.NoError(t, err)
	configuration := &topology.Configuration{Cluster: "0123456789abcdef", Archive: topology.Archive{ID: "archive"}}
	_, err = archive.Create(t.Context(), store, archive.Identity{ID: configuration.Archive.ID, Cluster: configuration.Cluster})
	require.NoError(t, err)
	snapshot, err := archive.ReadOwnSnapshot(t.Context(), store, configuration)
	require.NoError(t, err)
	return testRepository{&Repository{Snapshot: snapshot}, t, root}
}

func (r testRepository) storeFiles(files map[string][]byte) *Backup {
	b := r.newBackup(time.Now())
	parts, err := r.newPartWriter(r.t.Context(), b, 2)
	require.NoError(r.t, err)
	for name, content := range files {
		require.NoError(r.t, parts.addFile(name, int64(len(content)), bytes.NewReader(content), make([]byte, copyBufferBytes), func() {}))
	}
	require.NoError(r.t, parts.finish(nil))
	return b
}

func (r testRepository) readFiles(b *Backup) (map[string][]byte, error) {
	var mutex sync.Mutex
	files := map[string][]byte{}
	return files, r.ReadExtents(r.t.Context(), b, 3, func(int64, int64) {}, func(extent Extent) error {
		mutex.Lock()
		defer mutex.Unlock()
		content := files[extent.Name]
		content = append(content, make([]byte, max(0, int(extent.Offset)+len(extent.Data)-len(content)))...)
		copy(content[extent.Offset:], extent.Data)
		files[extent.Name] = content
		return nil
	})
}

func (r testRepository) getPartPath(b *Backup, index int) string {
	return filepath.Join(r.root, b.getPartKey(index))
}

func generateContent(byteCount int) []byte {
	content := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It cannot fail.
	return content
}

func TestPartsHoldAnyFilesWithinTheirBound(t *testing.T) {
	r := newTestRepository(t)
	expected := map[string][]byte{
		"base/1/large": generateContent(2*partBytes + 1), "empty": nil, "\xff is not UTF-8": {1}, strings.Repeat("long/", 60) + "name": {2},
	}
	b := r.storeFiles(expected)
	actual, err := r.readFiles(b)
	require.NoError(t, err)
	require.Equal(t, "the number of files", len(actual), len(expected))
	for name, content := range expected {
		require.Equal(t, "whether "+name+" is unchanged", bytes.Equal(actual[name], content), true)
	}
	require.Equal(t, "the number of parts", b.PartCount, 3)
}

func TestAnyChangeOfAPartIsDamage(t *testing.T) {
	r := newTestRepository(t)
	files := map[string][]byte{"file": make([]byte, partBytes+1)}
	other := r.storeFiles(files)
	for name, damage := range map[string]func(b *Backup, path string) error{
		"missing":           func(_ *Backup, path string) error { return os.Remove(path) },
		"empty":             func(_ *Backup, path string) error { return os.Truncate(path, 0) },
		"truncated":         func(_ *Backup, path string) error { return os.Truncate(path, 100) },
		"of another backup": func(_ *Backup, path string) error { return os.Rename(r.getPartPath(other, 0), path) },
		"of another index": func(b *Backup, path string) error {
			return errors.Join(os.Remove(path), os.Link(r.getPartPath(b, 1), path))
		},
	} {
		b := r.storeFiles(files)
		require.NoError(t, os.Chmod(r.getPartPath(b, 0), 0o600))
		require.NoError(t, damage(b, r.getPartPath(b, 0)))
		if _, err := r.readFiles(b); !IsDamage(err) {
			t.Errorf("a part that is %s gave %v, expected damage", name, err)
		}
	}
}

func TestNoNameLeavesTheDataDirectory(t *testing.T) {
	r := newTestRepository(t)
	for _, name := range []string{"../outside", "/outside", "pg_tblspc/1/../../../outside", "pg_tblspc/1/../2"} {
		files, err := r.readFiles(r.storeFiles(map[string][]byte{name: {1}, "inside": {2}}))
		require.ErrorContains(t, err, "outside the data directory")
		require.Equal(t, "the number of files of that part", len(files), 0)
	}
}

func TestAFileThatEndsEarlyFailsTheBackup(t *testing.T) {
	r := newTestRepository(t)
	parts, err := r.newPartWriter(t.Context(), r.newBackup(time.Now()), 1)
	require.NoError(t, err)
	require.ErrorContains(t, parts.addFile("file", 2, strings.NewReader("1"), make([]byte, copyBufferBytes), func() {}), "missed writing")
}

func TestOnlyAnOldIncompleteBackupIsAbandoned(t *testing.T) {
	r := newTestRepository(t)
	r.storeFiles(map[string][]byte{"file": {1}})
	for _, age := range []time.Duration{abandonedAge / 2, 2 * abandonedAge} {
		backups, err := r.List(t.Context())
		require.NoError(t, err)
		require.Equal(t, "the number of backups", len(backups), 1)
		require.NoError(t, r.DeleteAbandoned(t.Context(), backups, time.Now().Add(age)))
	}
	backups, err := r.List(t.Context())
	require.NoError(t, err)
	require.Equal(t, "the number of backups at the end", len(backups), 0)
}

func TestNoPartIsStoredAfterAChangeOfTheStoreOrTheKey(t *testing.T) {
	for expectedError, change := range map[string]func(*topology.Configuration){
		"archive_key has changed": func(c *topology.Configuration) { c.Policy.Archive.KeyID = "0123456789abcdef" },
		"archive_url has changed": func(c *topology.Configuration) { c.Archive.Generation++ },
		"or is changing":          func(c *topology.Configuration) { c.Archive.RetiringEpoch++ },
	} {
		r, current := newTestRepository(t), new(topology.Configuration)
		r.Policy = &PolicyCheck{
			Initial: new(*current), ReadCurrent: func(context.Context) (*topology.Configuration, error) { return current, nil },
		}
		parts, err := r.newPartWriter(t.Context(), r.newBackup(time.Now()), 1)
		require.NoError(t, err)
		require.NoError(t, parts.store(0, []byte("before")))
		change(current)
		require.ErrorContains(t, parts.finish(parts.addDirectory("after")), expectedError)
		backups, err := r.listObjects(t.Context())
		require.NoError(t, err)
		require.Equal(t, "the count of parts", backups[0].partCount, 1)
	}
}
