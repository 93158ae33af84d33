package admin

import (
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestRemovalThatWaitsForADrainedSpareNamesIt(t *testing.T) {
	cluster := newFakeCluster(t, "main-1", "main-2", "main-3", "east-1")
	change := topology.Change{Kind: topology.KindRemoveStandby, Name: "main-3"}
	cluster.commitChange(change)
	getMessage := func() string { return assessProgress(cluster.getStatus(), change, cluster.configuration).Message }
	const expected = "another standby to catch up and replace main-3 in the synchronous set"
	expectEqual(t, "the message without a drain", "waiting for "+expected, getMessage())
	cluster.processes["east-1"].Node.Drain = &wire.DrainStatus{}
	expectContains(t, getMessage(), "'epochlog drain east-1 --cancel'")
}
