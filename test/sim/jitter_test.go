package sim

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
)

// requireFreshStandbys runs for duration, and fails if an asynchronous standby falls behind.
func (c *scenario) requireFreshStandbys(t *testing.T, duration time.Duration) {
	var maxLag time.Duration
	for end := c.now + duration; c.now < end; c.runFor(20 * time.Millisecond) {
		for _, h := range c.listAsyncHosts() {
			lag := h.getNode().getStatus().Lag.Staleness
			maxLag = max(maxLag, lag)
			c.require(lag <= maxLagOfKnownIssue, "%s trails by %v, expected at most %v", h, lag, maxLagWithSpareBandwidth)
		}
	}
	if maxLag > maxLagWithSpareBandwidth {
		knownbug.AllowFailure(t, "Jitter or busy machines can delay asynchronous standbys by over a second", "trails by",
			fmt.Errorf("a standby trails by %v, expected at most %v", maxLag, maxLagWithSpareBandwidth))
	}
}

// configureDirectBulkLoad leaves the primary no way to save bandwidth or to replace a standby.
func configureDirectBulkLoad(p *parameters) {
	configureBulkLoad(p)
	p.policy.ForbidsAutomaticRelay, p.ineligibleCount = true, 6
}

const (
	// maxLagWithSpareBandwidth includes the pause that tells a sudden delay from a queue.
	maxLagWithSpareBandwidth = time.Second
	// maxLagOfKnownIssue bounds the failures that the known issue covers.
	maxLagOfKnownIssue = 2 * time.Second
)

func TestJitterHoldsNoStandbyBack(t *testing.T) {
	runScenario(t, configureDirectBulkLoad, func(c *scenario) {
		for _, h := range []*host{c.sync1, c.sync2} {
			c.linkFaults[h] = linkFault{jitter: 100 * time.Millisecond}
		}
		c.requireFreshStandbys(t, 5*time.Second)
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
		c.requireFreshStandbys(t, 5*time.Second)
	})
}

// starveHosts gives each of hosts a core for about a tenth of duration.
func (c *scenario) starveHosts(duration time.Duration, hosts ...*host) {
	for _, h := range hosts {
		for at := time.Duration(0); at < duration; at += c.drawDuration(time.Millisecond, 10*time.Millisecond) {
			c.schedule(at, h.pauseProcess)
			at += c.drawScale(5*time.Millisecond, 150*time.Millisecond)
			c.schedule(at, h.resumeProcess)
		}
	}
}

func TestShortageOfProcessorTimeOnThePrimaryHoldsNoStandbyBack(t *testing.T) {
	for name, hostCount := range map[string]int{"the primary": 1, "the whole commit set": 3} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, configureDirectBulkLoad, func(c *scenario) {
				c.starveHosts(4*time.Second, []*host{c.n1, c.sync1, c.sync2}[:hostCount]...)
				c.requireFreshStandbys(t, 4*time.Second)
			})
		})
	}
}

// The primary cannot run for as long as the limit either.
func TestPrimaryThatIsShortOfProcessorTimeDoesNotFloodAFullInterface(t *testing.T) {
	const maxAddedDelay = 150 * time.Millisecond
	var failureCount atomic.Uint64
	runScenario(t, configureDirectBulkLoad, func(c *scenario) {
		c.limitInterface(2.5)
		if added := c.measureInterface(c.n1, 300*time.Millisecond).addedDelay; added > maxAddedDelay {
			c.require(added <= 450*time.Millisecond, "lower classes add %v to the queue after the capacity fell, more than the known issue does", added)
			c.require(failureCount.Add(1) <= 1+*scenarioSeedCountFlag/15, "lower classes add %v to the queue after the capacity fell, under more seeds than the known issue does", added)
			knownbug.AllowFailure(t, "A sudden fall of the primary's bandwidth can delay commits by over 200 ms", "after the capacity fell",
				fmt.Errorf("lower classes add %v to the queue after the capacity fell, expected at most %v", added, maxAddedDelay))
			c.n1.egress.bytesPerSecond = 0
			return // That queue, and the wrong capacity, would outlast the start of the shortage.
		}
		c.starveHosts(3*time.Second, c.n1)
		added := c.measureInterface(c.n1, 3*time.Second).addedDelay
		c.require(added <= maxAddedDelay, "lower classes add %v to the queue, expected at most %v", added, maxAddedDelay)
		c.n1.egress.bytesPerSecond = 0
	})
}
