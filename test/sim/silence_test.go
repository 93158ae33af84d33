package sim

import (
	"testing"
	"time"
)

func TestIdleStandbysMeetAShortSyncTimeout(t *testing.T) {
	runScenario(t, func(p *parameters) { useLightLoad(p); forbidRemoteSync(p) }, func(c *scenario) {
		c.setPolicy("sync_timeout", "50ms")
		c.runFor(200 * time.Millisecond)
		for end := c.now + 2*time.Second; c.now < end; c.runFor(5 * time.Millisecond) {
			status := c.getPrimaryStatus()
			c.require(status.Writable, "the primary refuses appends: %s", status.Reason)
		}
	})
}

func TestStandbyThatFellSilentSoonAfterAMemberDoesNotReplaceIt(t *testing.T) {
	runScenario(t, useLightLoad, func(c *scenario) {
		c.stopRequests() // The others keep all saved log, and differ only in when they last answered.
		c.runFor(200 * time.Millisecond)
		healLocal := c.partitionHosts([]*host{c.n1}, []*host{c.sync1, c.sync2})
		defer healLocal()
		c.runFor(100 * time.Millisecond)
		healRemote := c.partitionHosts([]*host{c.n1}, []*host{c.n4, c.n5, c.n6})
		defer healRemote()
		c.runFor(2 * time.Second)
		c.require(c.isCommitSetInMainSite(), "the commit set is %v", c.getNewest().CommitSet)
	})
}
