package fault

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// startStoppedSites returns three sites with one node each, and one witness, all stopped.
func startStoppedSites(t *testing.T) *clustertest.Cluster {
	description := newTopology(newSite("main", 1, 0), newSite("east", 1, 0), newSite("west", 1, 0), newSite("quorum", 0, 1))
	description.Policy.SyncStandbys, description.FailureTimeout = 0, time.Minute
	c := clustertest.Start(t, description)
	c.Must(c.Terminate("quorum"))
	c.Must(c.Terminate("main", "east", "west"))
	return c
}

// overrideAtSite appoints the node of site with an empty witness, appends the site's name, and stops the witness.
func overrideAtSite(c *clustertest.Cluster, site string) {
	c.Must(c.Wipe("quorum"))
	c.Must(c.Start(site, "quorum"))
	c.AwaitFullStatus("the witness asks for an override", func(status *admin.Status) bool {
		return status.FindMember(site+"-1").Reachable && status.Witnesses[0].NeedsTrustDisks
	})
	c.MustRun("", "failover", "--allow-data-loss", "--yes", "--wait")
	c.MustRun(site+"\n", "append", "--timeout", "80s")
	c.Must(c.Terminate("quorum"))
}

func TestPrimaryOfAnAbandonedOverrideSavesNothingOnceANodeHasReachedIt(t *testing.T) {
	t.Parallel()
	c := startStoppedSites(t)
	overrideAtSite(c, "west")
	writer := c.NewClient()
	_, err := writer.Append(c.NewContext(), []byte("before"))
	c.Must(err)
	c.Must(c.AddPartition(linkemulator.Partition{From: []string{"west"}, To: []string{"east", "quorum"}}))
	c.Must(c.Pause("west")) // The commands must not learn its epoch.
	overrideAtSite(c, "east")
	c.Must(c.Resume("west"))
	c.Heal()

	for _, name := range []string{"west-1", "east-1"} {
		clustertest.WaitUntil(t, func() error {
			log, err := os.ReadFile(c.GetLogPath(name))
			if err == nil && !strings.Contains(string(log), "separate override") {
				err = fmt.Errorf("%s has not logged the separate override", name)
			}
			return err
		})
	}
	ctx, cancel := context.WithTimeout(c.NewContext(), 500*time.Millisecond)
	defer cancel()
	if offset, err := writer.Append(ctx, []byte("after")); err == nil {
		t.Fatalf("an append was acknowledged at offset %d before the witness confirmed either override", offset)
	}
	writer.Close()
	c.Must(c.Start("main", "quorum"))
	c.MustRun("resumed\n", "append", "--timeout", "80s")
	clustertest.WaitUntil(t, func() error {
		if result := c.Run("", "check"); !strings.Contains(result.Stdout, "west-1 had records that an override gave up") {
			return fmt.Errorf("check does not report the lost records: %v", result)
		}
		return nil
	})
}

// Images make the override with the lower epoch the current one, as a clock that is behind would.
func TestSiteThatReturnsWithAnotherOverrideDiscardsNoRecord(t *testing.T) {
	t.Parallel()
	c := startStoppedSites(t)
	overrideAt := func(site string) {
		overrideAtSite(c, site)
		c.Must(c.Terminate(site))
	}
	overrideAt("east")
	c.Must(c.SaveImage("quorum"))
	overrideAt("west")
	c.Must(c.RestoreImage("quorum"))
	c.Must(c.Start("main", "east", "quorum"))
	c.MustRun("current\n", "append", "--timeout", "80s")

	c.Must(c.Start("west"))
	c.AwaitStatus("the witness halts", func(status *admin.Status) bool { return admin.NeedsOverride(status, topology.KindTrustDisks) })
	clustertest.WaitUntil(t, func() error {
		if result := c.Run("", "read", "--node", "west-1", "--timeout", "2s"); !strings.Contains(result.Stderr, "lacks the override") {
			return fmt.Errorf("west-1 does not know that its epoch is abandoned: %v", result)
		}
		return nil
	})
	c.MustRun("halted\n", "append", "--timeout", "80s")
	expectEqual(t, "the primary in the status", c.GetStatus().Primary, "east-1")
	expectEqual(t, "the exit status of --trust-disks", c.Run("", "failover", "--trust-disks", "--yes").Status, 3)
	c.MustRun("", "failover", "--allow-data-loss", "--yes", "--wait")
	c.AwaitHealthy()
	expectEqual(t, "the log", c.MustRun("", "read", "--node", "west-1", "--min-offset", "2", "--timeout", "80s"), "east\ncurrent\nhalted\n")
}

func TestOverrideWaivesAWitnessThatStartsToWaitLater(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, newTopology(newSite("main", 3, 0), newSite("quorum", 0, 3)))
	c.Must(c.Kill("quorum"))
	c.Must(c.Start("witness-1"))
	status := c.AwaitFullStatus("witness-1 waits", func(status *admin.Status) bool { return status.FindWitness("witness-1").NeedsTrustDisks })
	c.Must(c.Start("witness-2"))
	_, err := c.GetAdmin().OverrideWitnesses(c.NewContext(), status)
	c.Must(err)
}

func TestClientLeavesAnAbandonedOverrideWhoseNodesAreUnreachable(t *testing.T) {
	t.Parallel()
	c := startStoppedSites(t)
	overrideAtSite(c, "east")
	c.Must(c.Terminate("east"))
	c.Must(c.SaveImage("quorum"))
	overrideAtSite(c, "west")
	c.Must(c.Start("quorum"))
	c.MustRun("", "policy", "set", "failure_timeout", "2s", "--wait") // A client asks the witnesses after twice this time.
	c.Must(c.Terminate("quorum"))
	writer := c.NewClient()
	_, err := writer.Append(c.NewContext(), []byte("abandoned"))
	c.Must(err)
	c.Must(c.Kill("west"))
	c.Must(c.RestoreImage("quorum"))
	c.Must(c.Start("main", "east", "quorum"))
	_, err = writer.Append(c.NewContext(), []byte("current"))
	c.Must(err)
	expectEqual(t, "the log", c.MustRun("", "read", "--timeout", "80s"), "east\ncurrent\n")
}
