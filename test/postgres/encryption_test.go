package postgres

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

func TestPostgresEncryptedBackupRestoresOnlyWithItsKey(t *testing.T) {
	t.Parallel()
	whole, url := newArchivingFixture(t)
	keyPath, settingsPath := whole.getPath("archive.key"), whole.getPath("keys.toml")
	id := strings.TrimSpace(whole.cluster.MustRun("", "archive", "key", "create", keyPath))
	paths := []string{settingsPath}
	for _, member := range whole.cluster.GetStatus().Configuration.Members {
		paths = append(paths, filepath.Join(filepath.Dir(whole.cluster.GetDataDirectory(member.Name)), "archive.toml"))
	}
	for _, path := range paths {
		require.NoError(t, os.WriteFile(path, []byte("version = 1\nkey_files = ['"+keyPath+"']\n"), 0o600))
	}
	whole.grantAccess(keyPath)
	whole.grantAccess(settingsPath)
	whole.setPolicy("archive_key", id)
	whole.cluster.CreateLogs("orders")
	primary, f, settingsFlag := whole.startNamedDatabase("orders"), whole.forLog("orders"), "--archive-settings="+settingsPath
	listParts := func(pattern string) []string {
		parts, err := filepath.Glob(f.getPath("archive", "*", "log-*", "backups", pattern))
		require.NoError(t, err)
		return parts
	}

	f.expectCommandFailure("missing encryption key "+id, "postgres", "backup", "create")
	replaced, kept := f.createBackup(settingsFlag), f.createBackup(settingsFlag)
	require.Equal(t, "count of unencrypted parts", len(listParts("*/*.tar.zst")), 0)
	f.expectCommandFailure("missing encryption key "+id, "postgres", "backup", "verify", kept)
	require.Equal(t, "count of marks of damage", len(listParts("*/damaged")), 0)
	primary.execute("INSERT INTO commits VALUES (1)")
	f.awaitArchived()
	replaceWithPlaintext(t, f, url, settingsPath, listParts(replaced+"/*.dare"))
	f.expectCommandFailure("it is not encrypted", "postgres", "backup", "verify", replaced, settingsFlag)
	f.expectCommandFailure("it is not encrypted", "postgres", "backup", "verify", replaced, "--archive", url, settingsFlag)
	f.cluster.MustRun("", "postgres", "backup", "delete", replaced, "--yes", settingsFlag)
	require.Equal(t, "count of the deleted backup's objects", len(listParts(replaced+"/*")), 0)
	require.Equal(t, "whether the other has parts", len(listParts(kept+"/*."+id+".dare")) > 0, true)

	f.cluster.Must(f.cluster.Kill("main", "east"))
	f.restoreFromArchive(kept, "restored", "--log", "orders", "--archive", url, "--allow-stale", settingsFlag).expectOnlyCommits("0,1")
}

// replaceWithPlaintext stands for someone who writes to the store without the key, and has a copy of the database's files.
func replaceWithPlaintext(t *testing.T, f *fixture, url, settingsPath string, paths []string) {
	store, err := archive.OpenStore(url, archive.StoreOptions{SettingsPath: settingsPath})
	require.NoError(t, err)
	for _, path := range paths {
		key, buffer := strings.TrimPrefix(path, f.getPath("archive")+"/"), make([]byte, 32<<20)
		byteCount, err := store.Read(t.Context(), key, 0, buffer)
		require.NoError(t, err)
		plainPath, _ := archive.ParseEncryptedKey(path)
		require.NoError(t, errors.Join(os.WriteFile(plainPath, buffer[:byteCount], 0o644), os.Remove(path))) //nolint:gosec // The commands run as another user.
	}
}
