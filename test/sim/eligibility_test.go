package sim

import (
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestIneligiblePrimaryLeavesTheCommitSet(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: c.n1.Name, Key: "sync_eligible", Value: "false"})
		c.waitFor("n1 has left the commit set", func() bool { return !c.getNewest().IsInCommitSet(c.findMember(c.n1).ID) })
	})
}
