package sim

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestCommitAfterAPauseIsShippedAtOnce(t *testing.T) {
	const maxDelay = 4 * time.Millisecond // The link takes up to 3 ms.
	runScenario(t, func(p *parameters) { p.remoteLatency = 2 * time.Millisecond }, func(c *scenario) {
		getSaved := func(h *host) ids.Position {
			return h.getNode().core.GetReadView(h.process.readClock()).Saved.Position
		}
		c.stopLoad()
		// The pauses vary, so that the commits meet every phase of the ticks.
		for pause := 20 * time.Millisecond; pause < 100*time.Millisecond; pause += 3 * time.Millisecond {
			c.runFor(pause)
			previous := getSaved(c.n1)
			submitted := c.writers[0].submitCall(false)
			c.waitFor("the primary saves the append", func() bool { return getSaved(c.n1) > previous })
			saved, savedAt := getSaved(c.n1), c.now
			c.waitFor("the remote standbys have it", func() bool { return min(getSaved(c.n4), getSaved(c.n5), getSaved(c.n6)) >= saved })
			c.require(c.now-savedAt <= maxDelay, "after a pause of %v, shipping took %v, expected at most %v", pause, c.now-savedAt, maxDelay)
			c.waitForOutcome(submitted)
		}
	})
}
