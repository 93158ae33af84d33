package admin

import (
	"testing"

	"github.com/epochlog/epochlog/internal/witness"
)

func TestWitnessLeaderIsAskedFirst(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.processes["witness-1"].Witness.State = witness.StateFollower
	cluster.processes["witness-3"].Witness.State = witness.StateLeader
	expectEqual(t, "first witness", "witness-3", listReachableWitnesses(cluster.getStatus())[0].Name)
}
