package sim

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestRaisedSyncStandbysSavesNothingWithFewerCopies(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		applyToEach([]*host{c.n4, c.n5, c.n6}, (*host).killProcess)
		c.runFor(time.Second)
		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "sync_standbys", Value: "3"})
		primary := c.n1.getNode()
		c.waitFor("the primary knows the policy", func() bool { return primary.core.GetConfiguration().Policy.SyncStandbys == 3 })
		expected := primary.getStatus().Report.Saved.Offset
		c.runFor(2 * time.Second)
		actual := primary.getStatus().Report.Saved.Offset
		c.require(actual == expected, "the saved offset went from %d to %d with 2 of 3 synchronous standbys", expected, actual)
		c.n4.startProcess()
		c.waitForWrites()
	})
}
