package fault

import (
	"slices"
	"strconv"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestSiteThatReturnsWithLostEpochsFollowsTheOverride(t *testing.T) {
	t.Parallel()
	for name, isWiped := range map[string]bool{"empty witness disks": true, "old witness disks": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := clustertest.Start(t, stabilizeCommitSet(newTopology(newSite("main", 3, 0), newSite("east", 3, 0), newSite("west", 0, 3))))
			c.MustRun("before\n", "append")
			c.MustRun("", "read", "--node", "east-1", "--min-offset", "0")
			c.Must(c.Terminate("east", "west"))
			c.Must(c.SaveImage("west"))
			c.Must(c.Start("west"))
			c.AwaitStatus("the witnesses have a majority", func(status *admin.Status) bool { return status.WitnessMajority })
			for index := range 12 {
				c.MustRun("", "policy", "set", "max_record_bytes", strconv.Itoa(1000+index), "--wait")
			}
			c.MustRun("lost\n", "append")
			c.Must(c.Kill("west"))
			c.Must(c.Terminate("main"))

			if isWiped {
				c.Must(c.Wipe("west"))
			} else {
				c.Must(c.RestoreImage("west"))
			}
			c.Must(c.Start("east", "west"))
			c.AwaitFullStatus("the witnesses ask for an override", func(status *admin.Status) bool {
				isEastUp := status.FindMember("east-1").Reachable && status.FindMember("east-2").Reachable && status.FindMember("east-3").Reachable
				isWaiting := !slices.ContainsFunc(status.Witnesses, func(witness admin.WitnessStatus) bool { return !witness.NeedsTrustDisks })
				return isEastUp && (isWaiting || admin.NeedsOverride(status, topology.KindAllowDataLoss))
			})
			c.MustRun("", "failover", "--allow-data-loss", "--yes", "--wait")
			c.MustRun("after\n", "append")
			expected, term := c.MustRun("", "read"), c.GetStatus().Term

			c.Must(c.Start("main"))
			expectEqual(t, "the term", c.AwaitHealthy().Term, term)
			expectEqual(t, "the log", c.MustRun("", "read"), expected)
		})
	}
}

func TestRunningPrimaryStartsAForcedTermToReplaceAnUnreportedStandby(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, stabilizeCommitSet(newTopology(newSite("main", 3, 0), newSite("east", 1, 0), newSite("west", 0, 3))))
	c.MustRun("before\n", "append")
	c.Must(c.Kill("west"))
	c.Must(c.Kill("main-3"))
	c.Must(c.Start("witness-1", "witness-2"))
	awaitFinding(c, "no_witness_majority", "--trust-disks")
	c.MustRun("", "failover", "--trust-disks", "--yes")
	c.MustRun("after\n", "append")
	c.Must(c.Start("main-3", "witness-3"))
	status := c.AwaitHealthy()
	expectEqual(t, "the primary", status.Primary, "main-1")
	expectEqual(t, "the forced term", status.Configuration.ForcedTerm, status.Term)
	expectEqual(t, "the log", c.MustRun("", "read", "--node", "main-3", "--min-offset", "1"), "before\nafter\n")
}
