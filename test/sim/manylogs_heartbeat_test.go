package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
)

// The interfaces can carry the shared heartbeats, but not those of every log.
func TestWokenLogsBecomeQuiescentAgainOnSlowInterfaces(t *testing.T) {
	const logCount, bytesPerSecond = 6, 25_000
	runScenario(t, func(p *parameters) {
		useLightLoad(p)
		p.readerCount, p.appendInterval, p.policy.SyncTimeout = 0, 300*time.Millisecond, 5*time.Second
	}, func(c *scenario) {
		logs := append(c.startNamedLogs(logCount-1, "all"), c)
		checkQuiescence := func() error {
			for _, log := range logs {
				if !log.getNode(log.getPrimaryHost()).core.IsQuiescent() {
					return fmt.Errorf("log %d still sends its own heartbeats", log.getNewest().Log)
				}
			}
			return nil
		}
		setCapacity := func(capacity int) {
			applyToEach(c.listHosts(kindNode), func(h *host) { h.egress.bytesPerSecond = capacity })
		}
		c.stopRequests()
		c.waitFor("every log is quiescent", func() bool { return checkQuiescence() == nil })
		c.runFor(time.Second)
		setCapacity(bytesPerSecond)
		c.runFor(time.Second)
		c.waitFor("every log is quiescent on the slow interfaces", func() bool { return checkQuiescence() == nil })

		for _, log := range logs {
			w := log.writers[0]
			w.runStep(func() { w.submitCall(false) })
		}
		c.runFor(8 * time.Second)
		knownbug.ExpectFailure(t, "Thousands of awake logs can keep a cluster saturated", "still sends its own heartbeats", checkQuiescence())
		setCapacity(0)
		c.waitFor("every log is quiescent without the limit", func() bool { return checkQuiescence() == nil })
	})
}
