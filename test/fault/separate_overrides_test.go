package fault

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Images make the override with the lower epoch the current one, as a clock that is behind would.
func TestSiteThatReturnsWithAnotherOverrideDiscardsNoRecord(t *testing.T) {
	t.Parallel()
	description := newTopology(newSite("main", 1, 0), newSite("east", 1, 0), newSite("west", 1, 0), newSite("quorum", 0, 1))
	description.Policy.SyncStandbys, description.Policy.FailureTimeout = 0, time.Minute
	c := clustertest.Start(t, description)
	c.Must(c.Terminate("quorum"))
	c.Must(c.Terminate("main", "east", "west"))
	overrideAt := func(site string) {
		c.Must(c.Wipe("quorum"))
		c.Must(c.Start(site, "quorum"))
		c.AwaitFullStatus("the witness asks for an override", func(status *admin.Status) bool {
			return status.FindMember(site+"-1").Reachable && status.Witnesses[0].NeedsTrustDisks
		})
		c.MustRun("", "failover", "--allow-data-loss", "--yes", "--wait")
		c.MustRun(site+"\n", "append", "--timeout", "80s")
		c.Must(c.Terminate("quorum"))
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
	var err error
	if primary := c.GetStatus().Primary; primary != "east-1" {
		err = fmt.Errorf("the status names %s as the primary", primary)
	}
	knownbug.AllowFailure(t, "A site that returns with its own override misleads clients until the next override", "names west-1", err)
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
