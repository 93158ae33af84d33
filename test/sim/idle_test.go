package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
)

func TestIdleNodesSkipTicksUntilAnAppendArrives(t *testing.T) {
	configure := func(p *parameters) { p.writerCount, p.readerCount, p.appendInterval = 1, 0, 4*time.Second }
	runScenario(t, configure, func(c *scenario) {
		isBusy := func(h *host) bool { return h.getNode().core.GetTickInterval() == replication.TickInterval }
		for range 3 {
			c.waitFor("every node is idle", func() bool { return !slices.ContainsFunc(c.listHosts(kindNode), isBusy) })
			previous := c.getNewestTimeline().getTip()
			c.waitFor("an append is saved", func() bool { return c.getNewestTimeline().getTip() != previous })
			savedAt, saved := c.now, c.getNewestTimeline().getTip()
			c.waitFor("n4 has the append", func() bool { return c.n4.getNode().tip.hasPrefix(saved) })
			delay := c.now - savedAt - c.findStandbyStatus(c.n4).RoundTrip/2
			c.require(delay < 2*replication.TickInterval, "the append was shipped after %v, expected about a tick", delay)
		}
	})
}
