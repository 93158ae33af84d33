package witness

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

var lossSeedCount = flag.Uint64("loss-seeds", 12, "number of seeds of TestRandomLossesOfEpochs")

// changeRandomLog creates, deletes or changes a log, or restarts a node.
func (c *cluster) changeRandomLog() {
	name := fmt.Sprint("log-", c.random.IntN(4))
	switch record := c.findRecord(name); {
	case record == nil:
		c.createPlacedLog(name, []string{"main=2", "main=3", "east=1,west=1", "main=2,west=1"}[c.random.IntN(4)])
	case c.random.IntN(4) == 0:
		c.requireDone(newDeletion(name, ""))
	case c.random.IntN(3) == 0 && record.FindMemberByName("west-1") == nil:
		c.moveToRemoteNodes(record)
	case c.random.IntN(2) == 0:
		c.requireChange(name)
	default:
		primary := record.ListCommitSetNames()[0]
		c.killHost(primary)
		c.runFor(time.Second)
		c.startHost(primary)
	}
	c.runFor(2 * time.Second)
}

// Without --allow-data-loss, no lost term and no log may be given up, whichever nodes answer first.
func TestRandomLossesOfEpochs(t *testing.T) {
	t.Parallel()
	for seed := range *lossSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, "main", "main", "east")
			c.waitUntil("the cluster is healthy", 5*time.Second, c.isHealthy)
			c.runFor(2 * time.Second)
			for range c.random.IntN(6) {
				c.changeRandomLog()
			}
			restoreImages := c.saveWitnessImages()
			for range 1 + c.random.IntN(6) {
				c.changeRandomLog()
			}
			lost := map[ids.LogID]*topology.Configuration{}
			for id, log := range c.getLeaderState().Logs {
				lost[id] = log.Configuration
			}

			// The override of the witnesses' disks needs the commit set of ids.DefaultLog.
			isNeeded := func(name string) bool {
				return slices.Contains(c.newest.ListCommitSetNames(), name) || c.random.IntN(3) == 0
			}
			c.blockLinks(slices.DeleteFunc(slices.Clone(c.nodes), isNeeded), c.witnesses)
			if c.random.IntN(2) == 0 {
				c.restoreEmptyWitnesses()
			} else {
				restoreImages()
			}
			for step := range 6 {
				c.runFor(4 * time.Second)
				if c.getLeaderStatus().Command == commandTrustDisks {
					c.commitJSON("w3", trustDisksJSON)
				}
				if step == 2 {
					clear(c.blocked)
				}
			}
			c.requireWait("")
			c.waitUntilLogsAreHealthy(5 * time.Second)
			s := c.getLeaderState()
			require.Equal(t, "the logs", slices.Sorted(maps.Keys(s.Logs)), slices.Sorted(maps.Keys(lost)))
			for id, expected := range lost {
				actual := s.findConfiguration(id)
				require.Equal(t, "the name", actual.Name, expected.Name)
				require.Equal(t, "the primary of "+expected.Name, actual.Primary(), expected.Primary())
				require.Equal(t, "whether it keeps the saved log", actual.Epoch >= expected.Epoch && !actual.AbandonsLogOf(expected), true)
			}
		})
	}
}
