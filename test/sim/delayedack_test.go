package sim

import (
	"testing"
	"time"
)

func TestPrimaryCountsTheDelayOfAnAcknowledgementAsLag(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		const delay = time.Second
		c.waitForCatchUp(c.n5)
		for _, socket := range c.n5.process.sockets {
			socket.peer.stalledUntil = c.now + delay
		}
		c.runFor(delay / 4)
		c.n5.pauseProcess()
		c.runFor(delay)
		staleness := c.findStandbyStatus(c.n5).Lag.Staleness
		c.require(staleness >= delay, "the staleness of n5 is %v, expected at least its pause of %v", staleness, delay)
		c.n5.resumeProcess()
	})
}
