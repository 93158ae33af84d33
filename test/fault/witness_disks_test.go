package fault

import (
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func expectResult(t *testing.T, actual clustertest.Result, status int, text string) {
	t.Helper()
	if actual.Status != status || !strings.Contains(actual.Stdout+actual.Stderr, text) {
		t.Fatalf("the result is %v, expected status %d and the text %q", actual, status, text)
	}
}

func TestRecoveryFromTheLossOfEveryWitnessDisk(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, newTopology(newSite("main", 3, 0), newSite("east", 1, 0), newSite("west", 0, 3)))
	wipeWitnesses := func() {
		c.Must(c.Kill("west"))
		c.Must(c.Wipe("west"))
		c.Must(c.Start("west"))
		awaitFinding(c, "no_witness_majority", "--trust-disks")
	}
	c.MustRun("", "policy", "set", "max_record_bytes", "1000", "--wait")
	c.MustRun("first\n", "append")
	term := c.GetStatus().Term

	// The data nodes keep running, and so does their term.
	wipeWitnesses()
	expectResult(t, c.Run("", "status"), 0, "every witness has an empty disk")
	expectResult(t, c.Run("", "failover", "--trust-disks"), 3, "restore the witnesses from epoch")
	c.MustRun("", "failover", "--trust-disks", "--yes")
	expectEqual(t, "the term after the recovery", c.AwaitHealthy().Term, term)
	expectResult(t, c.Run("", "history"), 0, "restored epoch")
	c.MustRun("second\n", "append")

	// The primary is lost too, and may have known a later epoch.
	primary := c.GetStatus().Primary
	wipeWitnesses()
	c.Must(c.Kill(primary))
	expectResult(t, c.Run("", "failover", "--trust-disks", "--yes"), 3, "may be known only to "+primary)
	c.MustRun("", "failover", "--allow-data-loss", "--yes")
	c.MustRun("third\n", "append")
	c.Must(c.Start(primary))
	expectEqual(t, "max_record_bytes", c.AwaitHealthy().Configuration.Policy.MaxRecordBytes, 1000)
	expectEqual(t, "the log", c.MustRun("", "read"), "first\nsecond\nthird\n")
}

// Neither the operator nor a witness reaches the frozen primary, which can wake at any time.
func TestOverrideWarnsOfAPrimaryThatOnlyAStandbyHeard(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, stabilizeCommitSet(newTopology(newSite("main", 3, 0), newSite("east", 3, 3))))
	c.MustRun("saved\n", "append")
	c.Must(c.AddPartition(linkemulator.Partition{From: []string{"main"}}))
	c.Must(c.Pause("main"))
	c.AwaitStatus("the witnesses ask for an override", func(status *admin.Status) bool {
		return admin.NeedsOverride(status, topology.KindAllowDataLoss)
	})
	plan := c.Run("", "failover", "--allow-data-loss", "--dry-run")
	expectResult(t, plan, 0, "main-1 MAY STILL ACCEPT WRITES: east-")
}
