package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
)

// requireFreshStandbys runs for duration, and fails if an asynchronous standby falls behind.
func (c *scenario) requireFreshStandbys(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.runFor(20 * time.Millisecond) {
		for _, h := range c.listAsyncHosts() {
			lag := h.getNode().getStatus().Lag.Staleness
			c.require(lag <= maxLagWithSpareBandwidth, "%s trails by %v, expected at most %v", h, lag, maxLagWithSpareBandwidth)
		}
	}
}

// configureDirectBulkLoad leaves the primary no way to save bandwidth or to replace a standby.
func configureDirectBulkLoad(p *parameters) {
	configureBulkLoad(p)
	p.policy.ForbidsAutomaticRelay, p.ineligibleCount = true, 6
}

// maxLagWithSpareBandwidth includes the pause that tells a sudden delay from a queue.
const maxLagWithSpareBandwidth = 2 * time.Second

func TestJitterHoldsNoStandbyBack(t *testing.T) {
	runScenario(t, configureDirectBulkLoad, func(c *scenario) {
		for _, h := range []*host{c.sync1, c.sync2} {
			c.linkFaults[h] = linkFault{jitter: 100 * time.Millisecond}
		}
		c.requireFreshStandbys(5 * time.Second)
		clear(c.linkFaults)
	})
}

// Each synchronous standby gets a core only for a moment at a time.
func TestShortageOfProcessorTimeHoldsNoStandbyBack(t *testing.T) {
	runScenario(t, configureDirectBulkLoad, func(c *scenario) {
		for _, h := range []*host{c.sync1, c.sync2} {
			for at := time.Duration(0); at < 5*time.Second; at += c.drawDuration(10*time.Microsecond, 500*time.Microsecond) {
				c.schedule(at, h.pauseProcess)
				at += c.drawDuration(5*time.Millisecond, 80*time.Millisecond)
				c.schedule(at, h.resumeProcess)
			}
		}
		c.requireFreshStandbys(5 * time.Second)
	})
}

// The primary gets a core only for a moment at a time too.
func TestShortageOfProcessorTimeOnThePrimaryHoldsNoStandbyBack(t *testing.T) {
	runScenario(t, configureDirectBulkLoad, func(c *scenario) {
		const duration = 4 * time.Second
		for _, h := range []*host{c.n1, c.sync1, c.sync2} {
			for at := time.Duration(0); at < duration; at += c.drawDuration(time.Millisecond, 10*time.Millisecond) {
				c.schedule(at, h.pauseProcess)
				at += c.drawScale(5*time.Millisecond, 150*time.Millisecond)
				c.schedule(at, h.resumeProcess)
			}
		}
		c.runFor(duration)
		if lag := c.n6.getNode().getStatus().Lag.Staleness; lag > maxLagWithSpareBandwidth {
			knownbug.AllowFailure(t, "A primary that is short of processor time holds its standbys back", "trails by",
				fmt.Errorf("n6 trails by %v, expected at most %v", lag, maxLagWithSpareBandwidth))
		}
	})
}
