package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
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

func TestLogThatOnlyGrowsIsPlannedOnceASecond(t *testing.T) {
	runScenario(t, func(p *parameters) { p.policy.SegmentBytes, p.policy.History.Bytes = 16<<20, 64<<20 }, func(c *scenario) {
		// countPlans counts the changes of the primary's account of a synchronous standby, which each plan renews.
		countPlans := func() (planCount int) {
			var end ids.Point
			for deadline := c.now + 5*time.Second; c.now < deadline; c.runFor(20 * time.Millisecond) {
				if next := c.findStandbyStatus(c.getMemberHost(c.getNewest().CommitSet[1].Member)).Copy.Ranges.GetEnd(); next != end {
					end, planCount = next, planCount+1
				}
			}
			return planCount
		}
		c.runFor(time.Second)
		planCount := countPlans()
		c.require(planCount >= 5 && planCount <= 8, "the primary made %d plans in 5 s, expected about 5", planCount)
		c.n4.killProcess()
		planCount = countPlans()
		c.require(planCount >= 30, "the primary made %d plans in 5 s while a standby was down, expected about 50", planCount)
	})
}

func TestCrowdedHostShipsWithItsHeartbeatsAndStillReplacesAFrozenStandby(t *testing.T) {
	runScenario(t, func(p *parameters) { p.isCrowded = true }, func(c *scenario) {
		c.runFor(time.Second)
		standby, arrivalCount := c.n4.getNode(), 0
		for deadline := c.now + 2*time.Second; c.now < deadline; {
			tip := standby.tip
			if c.runFor(time.Millisecond); standby.tip != tip {
				arrivalCount++
			}
			c.require(standby.getStaleness() <= 200*time.Millisecond, "the staleness of n4 is %v", standby.getStaleness())
		}
		c.require(arrivalCount >= 20 && arrivalCount <= 41, "n4 got log %d times in 2 s, expected once for each heartbeat", arrivalCount)
		frozenAt, frozen := c.now, c.getMemberHost(c.getNewest().CommitSet[1].Member)
		frozen.pauseProcess()
		c.runFor(time.Second)
		pause := c.measureWorstPause(frozenAt)
		c.require(pause > 0 && pause <= 200*time.Millisecond, "a frozen standby paused writes for %v", pause)
		frozen.resumeProcess()
	})
}
