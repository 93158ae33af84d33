package witness

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// loseLeaderAfterPromotion makes w3 the third voter, and empties the disk of w1, the only witness that has applied that.
func loseLeaderAfterPromotion(t *testing.T, seed uint64, informsNodes bool) *cluster {
	c := newCluster(t, seed, "main", "east")
	c.waitUntil("the cluster is healthy", 5*time.Second, c.isHealthy)
	c.waitUntil("w1 leads", 20*time.Second, func() bool { return c.findLeader() == "w1" })
	c.addHost("w3", "east", true)
	c.commitJSON("w1", `{"kind": "add_witness", "witness": {"name": "w3", "site": "east", "address": "w3:7400"}}`)
	c.runFor(time.Second)
	c.startHost("w3")
	c.waitUntil("w2 has the promotion", 5*time.Second, func() bool {
		return slices.ContainsFunc(c.hosts["w2"].core.replica.listUnappliedEntries(), func(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChangeV2 })
	})
	c.blocked[[2]string{"w1", "w2"}], c.blocked[[2]string{"w1", "w3"}] = true, true
	if !informsNodes {
		c.blockLinks([]string{"w1"}, c.nodes)
	}
	c.waitUntil("w1 has applied the promotion", time.Second, func() bool { return c.newest.CountVoters() == 3 })
	require.Equal(t, "the number of voters on w2", c.hosts["w2"].core.GetConfiguration().CountVoters(), 2)
	c.restartWithEmptyDisk("w1")
	clear(c.blocked)
	return c
}

func TestPromotionThatOnlyALostLeaderAppliedLeavesAMajority(t *testing.T) {
	for seed := range uint64(20) {
		c := loseLeaderAfterPromotion(t, seed, true)
		c.waitUntil("every witness votes", 10*time.Second, c.isHealthy)
	}
}

func TestPromotionThatNoOtherProcessLearnedOfLeavesAMajority(t *testing.T) {
	for seed := range uint64(20) {
		c := loseLeaderAfterPromotion(t, seed, false)
		c.waitUntil("every witness votes", 10*time.Second, c.isHealthy)
	}
}

func TestRemovalThatNoOtherProcessLearnedOfLeavesAMajority(t *testing.T) {
	for seed := range uint64(20) {
		c := loseLeaderAfterRemoval(t, seed, false)
		c.waitUntil("w2 or w3 leads", 5*time.Second, func() bool { return c.findLeader() != "" })
		c.restartWithEmptyDisk("w1")
		c.waitUntil("every witness votes", 10*time.Second, c.isHealthy)
	}
}

func TestWitnessStopsCountingTheVotersOfAReplacedEntry(t *testing.T) {
	c := newCluster(t, 1, "main", "east", "east", "west")
	c.waitUntil("w1 leads", 20*time.Second, func() bool { return c.isHealthy() && c.findLeader() == "w1" })
	c.runFor(time.Second)
	isolated := c.hosts["w1"].core
	countRaftVoters := func() int { return len(isolated.group.node.Status().Config.Voters.IDs()) }
	c.blockLinks([]string{"w1"}, c.witnesses)
	forward := []topology.Change{{Kind: topology.KindRemoveWitness, Name: "w4", IfEpoch: c.newest.Epoch}}
	c.deliverControl(c.hosts["w2"], c.hosts["w1"], encodeJSON(&wire.Control{Witness: encodeJSON(message{Forward: forward})}))
	c.runFor(4 * time.Second)
	require.Equal(t, "the voters that w1 counts without a leader", countRaftVoters(), 3)
	clear(c.blocked)
	c.runFor(2 * time.Second)
	require.Equal(t, "the committed voters", c.newest.CountVoters(), 4)
	require.Equal(t, "the voters that w1 counts after its entry was replaced", countRaftVoters(), 4)
}

// restartAfterSecondRestore commits an epoch, and restarts every witness at once. It reports whether they then halt.
func restartAfterSecondRestore(t *testing.T, seed uint64, losesLeaderDisk bool) (isHalted bool) {
	c := newClusterRestoredTwice(t, seed)
	leader := c.findLeader()
	c.commitJSON(leader, `{"kind": "set_policy", "key": "sync_timeout", "value": "1s"}`)
	applyToNames(c.witnesses, c.killHost)
	if c.expectsLostEpochs = true; losesLeaderDisk {
		c.restartWithEmptyDisk(leader)
	}
	applyToNames(c.witnesses, c.startHost)
	c.runFor(5 * time.Second)
	return c.hosts["w5"].core.GetStatus().Halted
}

func TestDiskOfAnEarlierRestoreDoesNotReplaceAnEpochAfterAPowerCut(t *testing.T) {
	for seed := range uint64(8) {
		require.Equal(t, "whether the witnesses halted", restartAfterSecondRestore(t, seed, false), false)
	}
}

func TestDiskOfAnEarlierRestoreDoesNotReplaceAnEpochThatOnlyALostLeaderApplied(t *testing.T) {
	for seed := range uint64(8) {
		require.Equal(t, "whether the witnesses halted", restartAfterSecondRestore(t, seed, true), false)
	}
}

func TestAdoptionDefersAWitnessThatConflictsWithARemovedOne(t *testing.T) {
	for description, replacement := range map[string]struct {
		witnessCount  int
		name, address string
	}{
		"same address":   {5, "w10", "w5:7400"},
		"same name":      {5, "w5", "w10:7400"},
		"nine witnesses": {topology.MaxWitnesses, "w10", "w10:7400"},
	} {
		t.Run(description, func(t *testing.T) {
			c := newCluster(t, 1, slices.Repeat([]string{"main"}, replacement.witnessCount)...)
			c.waitUntil("the cluster is healthy", 5*time.Second, c.isHealthy)
			restoreImages := c.saveWitnessImages()
			c.commitJSON("w1", `{"kind": "remove_witness", "name": "w5"}`)
			c.commitJSON("w1", fmt.Sprintf(`{"kind": "add_witness", "witness": {"name": %q, "site": "main", "address": %q}}`, replacement.name, replacement.address))
			c.runFor(time.Second)
			restoreImages()
			c.runFor(3 * time.Second)
			applyToNames(c.witnesses, c.waiveRestartRule)
			c.runFor(3 * time.Second)
			adopted := c.commitJSON("w1", `{"kind": "trust_disks"}`)
			require.Equal(t, "the number of witnesses after the adoption", len(adopted.Witnesses), replacement.witnessCount)
			c.waitUntil("the replacement is added", 10*time.Second, func() bool {
				added := c.newest.FindWitnessByName(replacement.name)
				return added != nil && added.Address == replacement.address && len(c.newest.Witnesses) == replacement.witnessCount
			})
		})
	}
}
