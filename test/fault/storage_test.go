package fault

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/witness"
)

func TestNodeStopsWhenItsLogIsDeletedAndRefusesAForeignOne(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, newTopology(newSite("main", 4, 3)))
	c.AllowCrashes = true // The node exits with an error.
	c.MustRun("before\n", "append")
	primary := c.GetStatus().Primary
	directory := c.GetDataDirectory(primary)
	c.Must(os.Rename(filepath.Join(directory, "log"), filepath.Join(directory, "removed")))
	c.MustRun("after\n", "append")
	if status := c.GetStatus(); status.Primary == primary {
		t.Fatalf("%s saved an append without its log directory", primary)
	}
	c.AwaitStatus(primary+" has stopped", func(status *admin.Status) bool { return !status.FindMember(primary).Reachable })

	c.Must(errors.Join(c.Kill(primary), wal.StoreOwner(vfs.OS, directory, wal.Owner{Cluster: "foreign"})))
	result := c.Run("", "node", "--config", filepath.Join(filepath.Dir(directory), "config.toml"))
	if result.Status == 0 || !strings.Contains(result.Stderr, "holds the log of cluster foreign") {
		t.Fatalf("the node gave %v, expected a refusal that names the cluster of the log", result)
	}

	c.Must(errors.Join(os.RemoveAll(filepath.Join(directory, "log")), c.Start(primary)))
	c.AwaitHealthy()
	if actual := c.MustRun("", "read", "--node", primary, "--min-offset", "1"); actual != "before\nafter\n" {
		t.Fatalf("%s served %q, expected both records", primary, actual)
	}
}

// The released commit c337096ee795 stored no owner in log/, so only its content shows whose it is.
func TestLogOfAnotherClusterWithoutAnOwnerIsNeverServed(t *testing.T) {
	t.Parallel()
	const expected = "own 1\nown 2\n"
	c := clustertest.Start(t, newTopology(newSite("main", 6, 3)))
	c.MustRun(expected, "append")
	other := clustertest.Start(t, newTopology(newSite("main", 3, 3)))
	names := []string{"main-4", "main-5", "main-6"}
	c.Must(c.Kill(names...))
	for index, records := range []string{"a\n", "b\n", strings.Repeat("longer\n", 100)} {
		other.MustRun(records, "append")
		copyLogWithoutOwner(other, c, names[index])
	}
	c.Must(c.Start(names...))
	for _, name := range names {
		clustertest.WaitUntil(t, func() error {
			result := c.Run("", "read", "--node", name)
			if !strings.HasPrefix(expected, result.Stdout) {
				t.Fatalf("%s served %q, expected %q", name, result.Stdout, expected)
			} else if result.Stdout != expected {
				return fmt.Errorf("%s gave %v", name, result)
			}
			return nil
		})
		if quarantines, _ := os.ReadDir(filepath.Join(c.GetDataDirectory(name), "quarantine")); len(quarantines) != 1 {
			t.Errorf("%s has %d quarantines, expected 1", name, len(quarantines))
		}
	}
}

func TestLogOfAnotherClusterWithOtherTermsStopsTheNode(t *testing.T) {
	t.Parallel()
	c, other := clustertest.Start(t, newTopology(newSite("main", 4, 3))), clustertest.Start(t, newTopology(newSite("main", 3, 3)))
	c.AllowCrashes = true // The node exits with an error.
	c.MustRun("own\n", "append")
	c.MustRun("", "standby", "set", "main-4", "sync_eligible", "false")
	c.MustRun("", "switchover", "--yes", "--wait")
	c.Must(c.Kill("main-4"))
	other.MustRun(strings.Repeat("longer", 1000)+"\n", "append")
	copyLogWithoutOwner(other, c, "main-4")
	result := c.Run("", "node", "--config", filepath.Join(filepath.Dir(c.GetDataDirectory("main-4")), "config.toml"))
	if result.Status == 0 || !strings.Contains(result.Stderr, "copied from another cluster") {
		t.Fatalf("the node gave %v, expected an error that names the cause", result)
	}
}

// A node stores its saved point some time after an append, so a foreign log may come with or without it.
func TestPrimaryWithTheLogOfAnotherClusterReplacesNoOtherLog(t *testing.T) {
	t.Parallel()
	for name, hasSavedPoint := range map[string]bool{"without a saved point": false, "with a saved point": true} {
		t.Run(name, func(t *testing.T) { testPrimaryWithForeignLog(t, hasSavedPoint) })
	}
}

func testPrimaryWithForeignLog(t *testing.T, hasSavedPoint bool) {
	const foreignCount = 100
	// The foreign log leads only if main-2 is in the commit set, and both logs have the same last term.
	startCluster := func(nodeCount int) *clustertest.Cluster {
		description := stabilizeCommitSet(newTopology(newSite("main", nodeCount, 3)))
		description.FailureTimeout = time.Minute
		for index, node := range description.Nodes {
			description.Nodes[index].AsyncOnly = node.Name == "main-4"
		}
		return clustertest.Start(t, description)
	}
	c, other := startCluster(4), startCluster(3)
	c.MustRun("own\n", "append")
	c.MustRun("", "read", "--node", "main-4", "--min-offset", "0")
	source := other.GetStatus().Primary
	sourceDirectory := filepath.Join(other.GetDataDirectory(source), "log")
	earlierManifest, err := os.ReadFile(filepath.Join(sourceDirectory, "hint"))
	c.Must(err)
	other.MustRun(strings.Repeat("longer\n", foreignCount), "append")
	other.Must(other.Kill("witness-1", "witness-2", "witness-3")) // Otherwise the source would hand over.
	other.Must(other.Terminate(source))                           // This stores the saved point.
	if !hasSavedPoint {
		c.Must(os.WriteFile(filepath.Join(sourceDirectory, "hint"), earlierManifest, 0o600))
	}
	names := []string{"main-1", "main-2", "main-3", "main-4"}
	c.Must(errors.Join(c.Pause(names...), c.Kill(names...)))
	c.Must(copyLog(sourceDirectory, filepath.Join(c.GetDataDirectory("main-2"), "log")))
	c.Must(c.Start(names...))
	c.AwaitStatus("the longest log leads, and is refused", func(status *admin.Status) bool {
		return status.Primary == "main-2" && strings.Contains(status.Reason, "has a log that differs")
	})
	if hasSavedPoint {
		awaitRecordedSavedOffset(t, c, foreignCount)
	}
	c.Must(errors.Join(c.Kill("main-2"), os.RemoveAll(filepath.Join(c.GetDataDirectory("main-2"), "log")), c.Start("main-2")))
	if hasSavedPoint { // The witnesses cannot tell that offset from saved log that is lost, so an operator must decide.
		awaitFinding(c, "no_primary", "--allow-data-loss")
		c.MustRun("", "failover", "--allow-data-loss", "--yes", "--wait")
	}
	c.AwaitHealthy()
	if actual := c.MustRun("", "read"); actual != "own\n" {
		t.Fatalf("the log is %q, expected the cluster's own record", actual)
	}
}

// copyLogWithoutOwner replaces the log of the stopped node name with that of the primary of source.
func copyLogWithoutOwner(source, target *clustertest.Cluster, name string) {
	primary, directory := source.GetStatus().Primary, filepath.Join(target.GetDataDirectory(name), "log")
	source.Must(source.Pause(primary))
	target.Must(copyLog(filepath.Join(source.GetDataDirectory(primary), "log"), directory))
	source.Must(source.Resume(primary))
}

// copyLog replaces targetDirectory with sourceDirectory, less its owner.json.
func copyLog(sourceDirectory, targetDirectory string) error {
	return errors.Join(os.RemoveAll(targetDirectory), os.CopyFS(targetDirectory, os.DirFS(sourceDirectory)), os.Remove(filepath.Join(targetDirectory, "owner.json")))
}

// awaitRecordedSavedOffset waits until the witnesses have committed expected as the saved offset.
func awaitRecordedSavedOffset(t *testing.T, c *clustertest.Cluster, expected ids.Offset) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+c.GetStatus().Witnesses[0].Address+admin.PathProcess, nil)
	c.Must(err)
	clustertest.WaitUntil(t, func() error {
		response, err := c.GetAdmin().GetHTTPClient().Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var process struct{ Witness witness.Status }
		if err := json.NewDecoder(response.Body).Decode(&process); err != nil {
			return err
		}
		if actual := process.Witness.RecordedSavedOffset; actual != expected {
			return fmt.Errorf("the recorded saved offset is %d, expected %d", actual, expected)
		}
		return nil
	})
}
