package witness

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// partitionMainSite leaves w1 and w2 running with epochs that the others lack, and overrides at the other sites.
// The seed also selects the number of those epochs, and which side has the higher Raft term.
func partitionMainSite(t *testing.T, seed uint64, hasOwnOverride bool) (c *cluster, current *topology.View) {
	c = newHealthyCluster(t, seed)
	c.expectsLostEpochs = true
	c.commitJSON("w1", `{"kind": "set_policy", "key": "sync_standbys", "value": "1"}`)
	c.runFor(time.Second)
	applyToNames([]string{"w4", "w5", "east-1", "west-1"}, c.killHost)
	if hasOwnOverride {
		applyToNames(mainNodes, c.killHost)
		c.startHost("main-3")
		c.runFor(3 * time.Second)
		c.commitJSON("w1", `{"kind": "allow_data_loss"}`)
		c.startHost("main-2")
	}
	c.commitChanges(int(seed % 4 * 5))
	for range seed / 4 % 2 * 4 {
		c.hosts[c.findLeader()].core.transferLeadership(func(ids.WitnessID, *peer) bool { return true })
		c.runFor(time.Second)
	}
	c.runFor(time.Second)
	survivors := []string{"w3", "w4", "w5", "east-1", "west-1"}
	c.blockLinks(append([]string{"w1", "w2"}, mainNodes...), survivors)
	c.restartWithEmptyDisk("w3")
	applyToNames(survivors, c.startHost)
	c.runFor(2 * time.Second)
	applyToNames(survivors[:3], c.waiveRestartRule)
	c.runFor(4 * time.Second)
	c.commitJSON("w4", `{"kind": "allow_data_loss"}`)
	c.runFor(2 * time.Second)
	return c, c.hosts["w4"].core.GetConfiguration()
}

func TestRunningWitnessesWithLostEpochsFollowTheOverride(t *testing.T) {
	for seed := range uint64(8) {
		for _, hasOwnOverride := range []bool{false, true} {
			t.Run(fmt.Sprint(seed, hasOwnOverride), func(t *testing.T) {
				c, current := partitionMainSite(t, seed, hasOwnOverride)
				clear(c.blocked)
				c.runFor(5 * time.Second)
				expected := c.commitJSON("w4", `{"kind": "set_policy", "key": "sync_timeout", "value": "7s"}`)
				require.Equal(t, "the forced term", expected.ForcedTerm, current.ForcedTerm)
				c.runFor(time.Second)
				for _, name := range c.witnesses {
					require.Equal(t, "the epoch of "+name, c.hosts[name].core.GetConfiguration().Epoch, expected.Epoch)
					require.Equal(t, "whether "+name+" votes", c.hosts[name].core.GetStatus().IsVoting(), true)
				}
			})
		}
	}
}
