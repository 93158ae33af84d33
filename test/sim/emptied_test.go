package sim

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// restartEmpty starts the stopped node h with an empty disk.
func restartEmpty(h *host) {
	h.wipeDisk()
	h.startProcess()
}

// The swap that would name the new process of sync1 is not committed.
func TestEmptiedMemberThatHasCaughtUpIsAppointedWithoutAnOverride(t *testing.T) {
	runScenario(t, func(p *parameters) { forbidRemoteSync(p); useLargeSegments(p) }, func(c *scenario) {
		c.delayProposals(topology.KindSetCommitSet, time.Hour)
		c.sync1.killProcess()
		c.sync1.bytesPerSecond = 50 << 10
		restartEmpty(c.sync1)
		c.waitFor("the emptied standby has caught up", func() bool {
			report, isComplete := c.sync1.getNode().getStatus().Report, c.sync1.disk.durable.hasPrefix(c.getNewestTimeline().getTip())
			c.require(isComplete || !report.Confirmed || report.HasLostLog, "HasLostLog is false for a partial copy that ends at offset %d", report.End.Offset)
			return !c.sync1.disk.hasRegressed
		})
		removeBandwidthLimit(c.sync1)
		c.runFor(100 * time.Millisecond)
		applyToEach([]*host{c.n1, c.sync1, c.sync2}, (*host).cutPower)
		c.delayControl = nil
		applyToEach([]*host{c.n1, c.sync2}, restartEmpty)
		c.sync1.startProcess()
		c.waitForNewTerm()
		c.require(c.getPrimaryHost() == c.sync1, "the primary is %s, expected %s", c.getPrimaryHost(), c.sync1)
		c.waitForWrites()
	})
}
