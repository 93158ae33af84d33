package fault

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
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

	c.Must(errors.Join(c.Kill(primary), wal.StoreOwner(vfs.OS, directory, "foreign")))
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
