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
	// The orders for each new segment go out at once, and take the waiting log along.
	configure := func(p *parameters) { p.isCrowded, p.policy.SegmentBytes = true, 1<<20 }
	runScenario(t, configure, func(c *scenario) {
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

// The host itself runs without a pause, as when its tick budget is exhausted.
func TestPrimaryWithLateTicksDetectsThatItIsCutOff(t *testing.T) {
	for _, tickDelay := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond} {
		t.Run(tickDelay.String(), func(t *testing.T) {
			runScenario(t, func(p *parameters) { useAutomaticSwitchover(p); p.isCrowded = true }, func(c *scenario) {
				c.stopRequests()
				c.runFor(100 * time.Millisecond)
				primary, epoch := c.n1.getNode(), c.getNewest().Epoch
				primary.tickDelay = tickDelay
				for end := c.now + 3*time.Second; c.now < end; c.runFor(50 * time.Millisecond) {
					primary.runStep(func() { primary.core.Wake(primary.readClock()) })
					c.require(primary.getStatus().Primary.Writable, "late heartbeats have blocked writes")
				}
				c.require(c.getNewest().Epoch == epoch, "late heartbeats have caused epoch %d", c.getNewest().Epoch)

				c.isLoadEnabled = true
				c.waitForWrites()
				cutOffAt := c.now
				heal := c.cutOffFromNodes(c.n1)
				c.waitFor("the primary is not writable", func() bool {
					status := primary.getStatus().Primary
					return status == nil || !status.Writable
				})
				maxDuration := c.policy.SyncTimeout + 3*(tickDelay+replication.IdleTickInterval)
				c.require(c.now-cutOffAt <= maxDuration, "the primary was writable for %v, expected at most %v", c.now-cutOffAt, maxDuration)
				c.waitFor("a standby has taken over", func() bool { return c.getPrimaryHost() != c.n1 })
				heal()
				primary.tickDelay = 0
			})
		})
	}
}

func TestDrainOfALogThatOnlyGrowsWaitsForNoPeriodicPlan(t *testing.T) {
	configure := func(p *parameters) { useSteadyLoad(p); p.policy.SegmentBytes, p.policy.History.Bytes = 16<<20, 64<<20 }
	runScenario(t, configure, func(c *scenario) {
		for range 3 {
			c.runFor(2300 * time.Millisecond)
			since, primary := c.now, c.getPrimaryHost()
			primary.terminateProcess(func() {})
			c.waitFor("the switchover has a target", func() bool { return c.getNewest().SwitchoverTarget != 0 })
			c.require(c.now-since <= 400*time.Millisecond, "%s offered its role after %v", primary, c.now-since)
			c.waitFor("the process has ended", func() bool { return !primary.isRunning() })
			primary.startProcess()
		}
	})
}
