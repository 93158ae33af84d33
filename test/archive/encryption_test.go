package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func (f *fixture) writeKeySettings(path string, keyPaths ...string) {
	f.Must(vfs.WriteFileAtomic(vfs.OS, path, fmt.Appendf(nil, "version = 1\nkey_files = ['%s']\n", strings.Join(keyPaths, "', '"))))
}

func (f *fixture) deployKeys(keyPaths ...string) {
	for _, name := range nodeNames {
		f.writeKeySettings(filepath.Join(filepath.Dir(f.GetDataDirectory(name)), "archive.toml"), keyPaths...)
	}
}

// requireNoPlaintext also covers the files of uploads in progress.
func (f *fixture) requireNoPlaintext(text string) {
	f.t.Helper()
	f.Must(filepath.WalkDir(f.getDirectory(), func(path string, _ os.DirEntry, _ error) error {
		if content, _ := os.ReadFile(path); strings.Contains(string(content), text) {
			return fmt.Errorf("%s has the text %q", path, text)
		}
		return nil
	}))
}

func TestEncryptedArchiveSurvivesAMissingKeyARotationAndARestore(t *testing.T) {
	f, r := startWithDirectory(t, newTopology()), prepareRestore(t)
	first, second, settings := filepath.Join(r.directory, "first.key"), filepath.Join(r.directory, "second.key"), filepath.Join(r.directory, "keys.toml")
	firstID := strings.TrimSpace(f.MustRun("", "archive", "key", "create", first))
	secondID := strings.TrimSpace(f.MustRun("", "archive", "key", "create", second))
	f.requireResult(3, "never overwritten", "archive", "key", "create", first)
	f.label = "patient "
	f.appendRecords(10)
	f.awaitArchived()
	plainCount, plainRecords := len(f.listSegmentFiles()), f.formatRecords(0, f.end)

	// A node that has not learned of the change would go on uploading plaintext.
	f.Must(f.AddPartition(linkemulator.Partition{From: nodeNames[len(nodeNames)-1:]}))
	f.requireResult(4, "stopped waiting", "policy", "set", "archive_key", firstID, "--yes", "--timeout", "1s")
	f.Heal()

	// No node has the key, so they hold the log.
	f.MustRun("", "policy", "set", "archive_key", firstID, "--yes", "--wait")
	clustertest.WaitUntil(t, func() error {
		if output := f.Run("", "status").Stdout; !strings.Contains(output, "missing encryption key "+firstID) {
			return fmt.Errorf("status does not name the key: %s", output)
		}
		return nil
	})
	f.label = "secret "
	f.appendRecords(2 * windowRecords)
	require.Equal(t, "count of objects", len(f.listSegmentFiles()), plainCount)
	f.deployKeys(first)
	f.awaitArchived()

	end := f.AwaitStatus("the end of the plaintext is recorded", func(status *admin.Status) bool {
		return status.Configuration.Archive.PlaintextEnd != nil
	}).Configuration.Archive.PlaintextEnd
	require.Equal(t, "whether the earlier records precede that end", *end >= 10, true)

	f.deployKeys(first, second)
	f.MustRun("", "policy", "set", "archive_key", secondID, "--yes", "--wait")
	f.appendRecords(2 * windowRecords)
	f.awaitArchived()
	f.awaitReleased(2*windowRecords, nodeNames...)
	f.requireRead(10, "--from", "10")
	f.requireResult(0, "The archive is intact from offset 0", "verify")
	f.requireNoPlaintext(f.label)

	r.run(1, "missing encryption key "+secondID, "", "init", "topology.toml", "--from-archive", f.url)
	f.writeKeySettings(settings, first, second)
	r.run(0, "The next record gets offset", "", "init", "topology.toml", "--from-archive", f.url, "--archive-settings", settings)
	f.writeKeySettings(filepath.Join(r.directory, ".epochlog/node/archive.toml"), first, second)
	r.startProcesses()
	r.run(0, fmt.Sprint(f.end), "secret drill\n", "append")
	r.awaitComplete(f.end + 1)
	isWhole := r.run(0, "", "", "read", "--from", "0") == plainRecords+f.formatRecords(10, f.end)+"secret drill\n"
	require.Equal(t, "whether the restored cluster has every record", isWhole, true)
	f.requireNoPlaintext(f.label)
}
