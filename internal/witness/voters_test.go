package witness

import (
	"errors"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// loseLeaderAfterRemoval removes the stopped w4, and kills w1, the only witness that has applied that.
func loseLeaderAfterRemoval(t *testing.T, seed uint64, informsNodes bool) *cluster {
	c := newCluster(t, seed, "main", "east", "east", "west")
	c.waitUntil("the cluster is healthy", 5*time.Second, c.isHealthy)
	c.waitUntil("w1 leads", 20*time.Second, func() bool { return c.findLeader() == "w1" })
	c.killHost("w4")
	c.startRequest("w1", Request{Change: topology.Change{Kind: topology.KindRemoveWitness, Name: "w4"}}, func(Result, error) {})
	c.waitUntil("w2 has the entry", 5*time.Second, func() bool {
		return slices.ContainsFunc(c.hosts["w2"].core.replica.listUnappliedEntries(), func(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChangeV2 })
	})
	c.blocked[[2]string{"w1", "w2"}], c.blocked[[2]string{"w1", "w3"}] = true, true
	if !informsNodes {
		c.blockLinks([]string{"w1"}, c.nodes)
	}
	c.waitUntil("w1 has applied the removal", time.Second, func() bool { return len(c.newest.Witnesses) == 3 })
	c.waitUntil("main-1 knows of the removal", time.Second, func() bool { return !informsNodes || len(c.hosts["main-1"].node.configuration.Witnesses) == 3 })
	c.killHost("w1")
	clear(c.blocked)
	return c
}

func TestRemovalThatOnlyALostLeaderAppliedLeavesAMajority(t *testing.T) {
	for seed := range uint64(20) {
		c := loseLeaderAfterRemoval(t, seed, true)
		c.waitUntil("w2 or w3 leads", 5*time.Second, func() bool { return c.findLeader() != "" })
		c.commitJSON("w2", `{"kind": "remove_witness", "name": "w1"}`)
	}
}

func TestRestartedWitnessesResumeWithThePrimaryAndAMinorityOfTheNodes(t *testing.T) {
	c := newHealthyCluster(t, 1)
	applyToNames(slices.Concat(c.witnesses, []string{"main-3", "east-1", "west-1"}), c.killHost)
	applyToNames(c.witnesses, c.startHost)
	c.runFor(10 * time.Second)
	var err error
	if c.findLeader() == "" {
		err = errors.New(c.hosts["w1"].core.GetStatus().WaitingFor)
	}
	knownbug.ExpectFailure(t, "Restarted witnesses wait for half of the data nodes", "start or reconnect main-3", err)
}
