package provision

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func getOwnUser() Owner { return Owner{UserID: os.Getuid(), GroupID: os.Getgid()} }

func TestInstallCopiesDataUnlessAProcessHasUsedTheDirectory(t *testing.T) {
	_, issuer := initSample(t)
	source, state := issuer.GetBundleDirectory("witness-1"), t.TempDir()
	dataDirectory := filepath.Join(state, "witness-1", DataDirectoryName)
	require.NoError(t, os.MkdirAll(filepath.Join(dataDirectory, ".snapshots"), 0o700))
	// This directory interrupts the copy after its first file.
	require.NoError(t, os.Mkdir(filepath.Join(dataDirectory, "raft.log.tmp"), 0o700))
	_, err := Install(source, state, getOwnUser())
	require.ErrorIs(t, err, syscall.EISDIR)

	require.NoError(t, os.Remove(filepath.Join(dataDirectory, "raft.log.tmp")))
	installed, err := Install(source, state, getOwnUser())
	require.NoError(t, err)
	require.Equal(t, "installed files", readTree(t, installed.Directory), readTree(t, source))
}

func TestRenewalKeepsTheInstalledArchiveKeys(t *testing.T) {
	_, issuer := initSample(t)
	source, state := issuer.GetBundleDirectory("main-1"), t.TempDir()
	installSettings := func() string {
		installed, err := Install(source, state, getOwnUser())
		require.NoError(t, err)
		return readTree(t, installed.Directory)[config.ArchiveSettingsFileName]
	}
	require.Equal(t, "settings", installSettings(), "")
	require.NoError(t, writeFile(filepath.Join(source, config.ArchiveSettingsFileName), []byte("version = 1")))
	require.Equal(t, "settings", installSettings(), "version = 1")
	require.NoError(t, writeFile(filepath.Join(state, "main-1", config.ArchiveSettingsFileName), []byte("rotated")))
	require.Equal(t, "settings", installSettings(), "rotated")
}

func TestInstallCopiesTheEncryptionKeysOfTheBundle(t *testing.T) {
	_, issuer := initSample(t)
	source, state := issuer.GetBundleDirectory("main-1"), t.TempDir()
	settingsPath := filepath.Join(source, config.ArchiveSettingsFileName)
	require.NoError(t, writeFile(settingsPath, []byte("version = 1\nkey_files = 'new.key'")))
	_, err := Install(source, state, getOwnUser())
	require.ErrorContains(t, err, "archive.toml is invalid")

	settings := `version = 1
key_files = ["./new.key", "keys/old.key", "installed.key", "absent.key", "/etc/epochlog/absolute.key", "../shared.key"]`
	require.NoError(t, writeFile(settingsPath, []byte(settings)))
	for _, directory := range []string{filepath.Join(source, "keys"), filepath.Join(state, "main-1")} {
		require.NoError(t, os.Mkdir(directory, 0o700))
	}
	for _, name := range []string{"new.key", "keys/old.key", "installed.key"} {
		require.NoError(t, writeFile(filepath.Join(source, name), []byte("bundled")))
	}
	require.NoError(t, writeFile(filepath.Join(state, "main-1", "installed.key"), []byte("installed")))
	installed, err := Install(source, state, getOwnUser())
	require.NoError(t, err)
	files := readTree(t, installed.Directory)
	require.Equal(t, "key files", []string{files["new.key"], files["keys/old.key"], files["installed.key"]},
		[]string{"bundled", "bundled", "installed"})
}

func TestRewrittenFilesKeepTheirOwnerAndMode(t *testing.T) {
	directory, issuer := initSample(t)
	owner, files, contextPath := getOwnUser(), issuer.context.TLS, filepath.Join(directory, ContextFileName)
	if owner.UserID == 0 {
		owner = Owner{UserID: 1234, GroupID: 5678}
	}
	expectedModes := map[string]fs.FileMode{contextPath: 0o644, files.Certificate: 0o644, files.Key: 0o640}
	for path := range expectedModes {
		require.NoError(t, os.Chown(path, owner.UserID, owner.GroupID))
		require.NoError(t, os.Chmod(path, 0o644))
	}
	require.NoError(t, WriteContext(contextPath, issuer.context))
	_, err := issuer.Renew(issuer.GetBundleDirectory(AdminName), nil)
	require.NoError(t, err)
	for path, expectedMode := range expectedModes {
		var status syscall.Stat_t
		require.NoError(t, syscall.Stat(path, &status))
		require.Equal(t, "mode of "+path, fs.FileMode(status.Mode).Perm(), expectedMode)
		require.Equal(t, "owner of "+path, Owner{UserID: int(status.Uid), GroupID: int(status.Gid)}, owner)
	}
}
