package sim

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// An override appoints a log whose unsaved end has a damaged segment. The other standbys end before it,
// so they fetch that unsaved log from the former primary.
func TestStandbyFetchesInheritedLogThatTheAppointeeCannotSupply(t *testing.T) {
	runScenario(t, func(p *parameters) {
		keepHistory(p)
		p.policy.SegmentBytes, p.policy.SyncTimeout, p.ineligibleCount, p.cacheBytes = 1<<10, time.Minute, 3, 1
	}, func(c *scenario) {
		c.isLoadEnabled = false
		c.runFor(time.Second)
		c.sync2.pauseProcess()
		for range 40 {
			c.writers[0].submitCall(false)
			c.writers[0].advanceProducer()
			c.runFor(2 * time.Millisecond)
		}
		c.runFor(100 * time.Millisecond)
		applyToEach([]*host{c.n1, c.sync1, c.sync2}, (*host).killProcess)
		paths := c.getDisk(c.sync1).listSegmentFiles()
		c.sync1.flipBit(paths[len(paths)-2], 8*600)
		c.sync1.startProcess()
		c.sync1.process.runStep(c.sync1.getNode().scrubLog)
		c.require(c.sync1.getNode().getStatus().Report.DamageStart > c.getNewestTimeline().getTip().End().Position, "no unsaved log is damaged")
		heal := c.partitionHosts([]*host{c.sync1}, []*host{c.n4, c.n5, c.n6})
		c.runFor(time.Second)
		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		c.require(c.getPrimaryHost() == c.sync1, "the primary is %s, expected %s", c.getPrimaryHost(), c.sync1)
		c.runFor(300 * time.Millisecond)
		heal()
		c.waitFor("n4 is attached", func() bool { return c.findStandbyStatus(c.n4).Connected })
		c.n1.startProcess()
		c.waitFor("n1 is attached", func() bool { return c.findStandbyStatus(c.n1).Connected })
		c.runFor(500 * time.Microsecond)
		c.sync1.pauseProcess() // Its next plan would withdraw the offer, since it can now repair the damage.
		c.runFor(300 * time.Millisecond)
		c.sync1.resumeProcess()
		c.require(c.counts["inherited log was fetched before it was saved"] > 0, "no standby has fetched unsaved log")
		c.isLoadEnabled = true
	})
}
