package sim

import (
	"testing"
	"time"
)

// Without appends the standby flushes nothing, so it keeps reporting its last, slow flush.
func TestLocalStandbyReturnsWhileTheLogIsIdle(t *testing.T) {
	runScenario(t, useSteadyLoad, func(c *scenario) {
		c.sync1.disk.extraSyncLatency = 40 * time.Millisecond
		c.runFor(time.Second)
		c.require(!c.isInCommitSet(c.sync1), "%s is still in the commit set", c.sync1)
		c.stopLoad()
		c.runFor(time.Second)
		c.sync1.disk.extraSyncLatency = 0
		c.waitFor("the main site has the commit set again", c.isCommitSetInMainSite)
	})
}
