package sim

import (
	"testing"
	"time"
)

func TestChangesOfAsyncStandbysDeposeNoPrimaryWhoseFlushesAreSlow(t *testing.T) {
	for name, slowCount := range map[string]int{"primary": 1, "commit set": 3, "every node": 6} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(c *scenario) {
				term, slow := c.getNewest().Term, c.listHosts(kindNode)[:slowCount]
				applyToEach(slow, func(h *host) { h.disk.extraSyncLatency = c.failureTimeout * 9 / 10 })
				c.runFor(5 * time.Second)
				c.removeStandby(c.n6)
				c.runFor(10 * time.Second)
				added := c.addHost(kindNode, "n7", 1)
				added.startProcess()
				c.addStandby(added)
				c.runFor(10 * time.Second)
				c.requireTerm(term)

				applyToEach(slow, func(h *host) { h.disk.extraSyncLatency = 0 })
				c.waitForWrites()
				c.n1.disk.hungUntil = c.now + 2*c.failureTimeout
				c.waitForNewTerm()
			})
		})
	}
}
