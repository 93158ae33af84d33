package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestArchiveRepairsItselfFromTheNodes(t *testing.T) {
	description := newTopology()
	description.Policy.History.Bytes *= 8
	f := startWithDirectory(t, description)
	for range 6 {
		f.appendRecords(windowRecords / 4)
	}
	f.awaitComplete()
	awaitIntact := func() {
		t.Helper()
		clustertest.WaitUntil(t, func() error {
			if result := f.Run("", "verify"); result.Status != 0 || !strings.Contains(result.Stdout, fmt.Sprint("intact from offset 0 to ", f.end)) {
				return fmt.Errorf("%v", result)
			}
			return nil
		})
		f.awaitComplete()
		f.requireResult(0, fmt.Sprint("starts at offset 0 and ends at offset ", f.end), "archive", "show", f.url)
	}
	paths := f.listSegmentFiles()
	f.Must(os.Remove(paths[len(paths)-1]))
	awaitIntact()
	f.damageFile(paths[1])
	awaitIntact()
	f.Must(os.WriteFile(filepath.Join(filepath.Dir(paths[0]), ".DS_Store"), nil, 0o600))
	entries, err := os.ReadDir(f.getDirectory())
	f.Must(err)
	for _, entry := range entries {
		f.Must(os.Rename(filepath.Join(f.getDirectory(), entry.Name()), filepath.Join(t.TempDir(), "deleted")))
	}
	awaitIntact()
	f.AwaitFullStatus("there is no finding", func(status *admin.Status) bool { return len(status.Findings) == 0 })
}

func TestLostMetadataIsWrittenAgainAfterARestart(t *testing.T) {
	f := startWithDirectory(t, newTopology())
	f.appendRecords(3 * windowRecords)
	f.awaitComplete()
	f.awaitReleased(windowRecords, nodeNames...)
	for _, name := range nodeNames {
		f.Must(f.Kill(name))
	}
	f.Must(filepath.WalkDir(f.getDirectory(), func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".json") {
			return os.Remove(path)
		}
		return err
	}))
	f.requireResult(0, fmt.Sprint("starts at offset 0 and ends at offset ", f.end), "archive", "show", f.url)
	for _, name := range nodeNames {
		f.Must(f.Start(name))
	}
	f.AwaitStatus("writes are accepted", func(status *admin.Status) bool { return status.Writable })
	f.appendRecords(1)
	f.awaitComplete()
	f.requireRead(0, "--include-archive")
	f.requireResult(0, `"log_kind": "records"`, "archive", "show", f.url, "--json")
}

func TestReadFailsWhileTheDirectoryIsUnmounted(t *testing.T) {
	f := startWithDirectory(t, newTopology())
	f.appendRecords(3 * windowRecords)
	f.awaitComplete()
	f.awaitReleased(windowRecords, nodeNames...)
	f.Must(errors.Join(os.Rename(f.getDirectory(), f.getDirectory()+".unmounted"), os.Mkdir(f.getDirectory(), 0o700)))
	requireUnavailable := func() {
		t.Helper()
		for _, start := range []string{"--include-archive", "--from=0", "--since=1h"} {
			result := f.Run("", "read", start, "--timeout", "500ms")
			if result.Status == 0 || result.Stdout != "" || strings.Contains(result.Stderr, "released") {
				t.Fatalf("read %s gave %.500v, expected a failure other than released", start, result)
			}
		}
	}
	requireUnavailable()
	f.awaitFinding("archive_no_access") // The log is idle.
	f.Must(errors.Join(f.Kill("east-1"), f.Start("east-1")))
	requireUnavailable()
	require.Equal(t, "whether the archive counts as complete", f.GetStatus().Archive.IsComplete, false)
	f.Must(errors.Join(os.Remove(f.getDirectory()), os.Rename(f.getDirectory()+".unmounted", f.getDirectory())))
	f.requireRead(0, "--include-archive")
	f.AwaitFullStatus("the asynchronous standby uploads again", func(status *admin.Status) bool {
		return status.Archive.IsComplete && status.Archive.Uploader == "east-1"
	})
}

func TestMistypedDirectoryIsReportedAndNotCreated(t *testing.T) {
	t.Parallel()
	f := startFixture(t, newTopology())
	f.appendRecords(3 * windowRecords)
	f.awaitReleased(windowRecords, nodeNames...)
	parent := filepath.Join(t.TempDir(), "mistyped")
	f.requireResult(0, "does not exist on this machine", "policy", "set", "archive_url", "file://"+parent+"/archive")
	f.AwaitFullStatus("a finding names the directory", func(status *admin.Status) bool {
		return status.Archive.HeldBytes != nil && slices.ContainsFunc(status.Findings, func(finding admin.Finding) bool { return strings.Contains(finding.Message, parent+" does not exist") })
	})
	_, err := os.Stat(parent)
	require.ErrorIs(t, err, fs.ErrNotExist)
	if heldBytes := *f.GetStatus().Archive.HeldBytes; heldBytes > 2*windowRecords*recordBytes {
		t.Fatalf("the archive holds %d bytes, which is more than the nodes have", heldBytes)
	}
}
