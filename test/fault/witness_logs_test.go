package fault

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

// startWithRemoteWitnesses returns a cluster in which the site west has all witnesses, and nothing else.
func startWithRemoteWitnesses(t *testing.T) *clustertest.Cluster {
	t.Parallel()
	return clustertest.Start(t, newTopology(newSite("main", 3, 0), newSite("east", 2, 0), newSite("west", 0, 3)))
}

func createLogWithRecord(c *clustertest.Cluster, name, replicas, record string) *clustertest.Cluster {
	c.CreateLogs(name, "--replicas", replicas, "--set", "sync_standbys=1", "--yes")
	log := c.ForLog(name)
	log.MustRun(record+"\n", "append")
	return log
}

func restartWitnesses(c *clustertest.Cluster, replaceDisks func(...string) error) {
	c.Must(c.Kill("west"))
	c.Must(replaceDisks("west"))
	c.Must(c.Start("west"))
}

func TestEmptyWitnessesGetBackEveryLogAndBothThatHadOneName(t *testing.T) {
	c := startWithRemoteWitnesses(t)
	running := createLogWithRecord(c, "running", "main=3", "first")
	createLogWithRecord(c, "deleted", "main=3", "gone")
	c.DeleteLogs("deleted")
	earlierID := createLogWithRecord(c, "orders", "east=2", "earlier").GetStatus().LogID
	createLogWithRecord(c, "remote", "east=2", "remote")
	// A deletion needs a member of the commit set, so only old disks let every replica miss it.
	c.Must(c.Pause("east"))
	c.Must(c.SaveImage("east"))
	c.Must(c.Resume("east"))
	c.DeleteLogs("orders")
	c.Must(c.Kill("east"))
	c.Must(c.RestoreImage("east"))
	later := createLogWithRecord(c, "orders", "main=3", "later")
	term := running.GetStatus().Term

	restartWitnesses(c, c.Wipe)
	awaitFinding(c, "no_witness_majority", "--trust-disks")
	expectResult(t, c.Run("", "failover", "--trust-disks"), 3, "reachable process: orders, running")
	c.MustRun("", "failover", "--trust-disks", "--yes")
	running.MustRun("second\n", "append")
	expectEqual(t, "the term of a log that kept running", running.GetStatus().Term, term)
	if result := c.Run("", "log", "create", "remote", "--replicas", "main=3"); result.Status == 0 {
		t.Fatalf("the name of a log on stopped nodes was used again: %v", result)
	}
	// The pattern matches `running`, which is healthy, and `remote`, which no running process knows.
	expectUnlistedLogs := func(pattern string) {
		if result := c.Run("", "check", "--log", pattern); result.Status == 0 || !strings.Contains(result.Stdout, "the witnesses may lack logs") {
			t.Fatalf("check --log %s: %v, expected a warning of unlisted logs", pattern, result)
		}
	}
	expectUnlistedLogs("r*")
	expectUnlistedLogs("rem*")

	c.Must(c.Start("east"))
	expected := map[string]string{
		"running": "first\nsecond\n", "orders": "later\n", "remote": "remote\n", fmt.Sprintf("orders.old-%d", earlierID): "earlier\n",
	}
	clustertest.WaitUntil(t, func() error {
		list, err := c.GetAdmin().ListLogs(c.NewContext(), "*")
		isUnwritable := func(log admin.LogSummary) bool { return !log.Writable }
		if err == nil && (len(list.Logs) != len(expected)+1 || slices.ContainsFunc(list.Logs, isUnwritable)) {
			return fmt.Errorf("the logs are %+v, expected default and %v, all writable", list.Logs, expected)
		}
		return err
	})
	for name, records := range expected {
		expectEqual(t, "the log "+name, c.ForLog(name).MustRun("", "read"), records)
	}
	later.MustRun("more\n", "append")
	c.CreateLogs("deleted")
}

func TestOldWitnessDisksGiveAMovedLogNoSecondPrimary(t *testing.T) {
	c := startWithRemoteWitnesses(t)
	moved := createLogWithRecord(c, "moved", "main=2", "first")
	createLogWithRecord(c, "deleted", "main=3", "gone")
	restartWitnesses(c, c.SaveImage)
	c.AwaitHealthy()
	c.DeleteLogs("deleted")
	created := createLogWithRecord(c, "created", "main=3", "created")
	c.MustRun("", "log", "place", "moved", "--replicas", "east=2", "--home-site", "east", "--yes", "--wait")
	moved.MustRun("second\n", "append")

	c.Must(c.Pause("east"))
	restartWitnesses(c, c.RestoreImage)
	awaitFinding(c, "witnesses_halted", "deleted (deleted in")
	expectResult(t, c.Run("", "failover", "--trust-disks"), 3, "created (created in")
	c.MustRun("", "failover", "--trust-disks", "--yes")
	awaitFinding(c, "witnesses_halted", "moved (no reachable data node has that epoch; start or reconnect east-1, east-2)")
	created.MustRun("again\n", "append")

	c.Must(c.Resume("east"))
	c.AwaitHealthy()
	moved.AwaitStatus("the witnesses have the move", func(status *admin.Status) bool {
		return status.Writable && len(status.Members) == 2 && status.FindMember("east-1") != nil
	})
	moved.MustRun("", "switchover", "--yes")
	moved.MustRun("third\n", "append")
	expectEqual(t, "the moved log", moved.MustRun("", "read"), "first\nsecond\nthird\n")
	expectEqual(t, "the created log", created.MustRun("", "read"), "created\nagain\n")
	expectResult(t, c.ForLog("deleted").Run("", "read"), 3, `no log named "deleted"`)
}
