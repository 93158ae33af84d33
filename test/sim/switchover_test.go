package sim

import (
	"flag"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

var evenLoadDurationFlag = flag.Duration("even-load-duration", 30*time.Second,
	"simulated time of each case of TestMembersThatAreSlowAlikeMakeNoAutomaticSwitchover")

func useAutomaticSwitchover(p *parameters) {
	addLocalSpare(p)
	p.appendInterval, p.policy.AutomaticSwitchover = 40*time.Millisecond, true
}

// requireOnlySwitchovers returns their count.
func (c *scenario) requireOnlySwitchovers(since time.Duration) (count int) {
	for _, committed := range c.epochs {
		if kind := committed.change.Kind; committed.committedAt >= since {
			c.require(kind != topology.KindFailover && kind != topology.KindRecover, "%v had a %s", c.logSimulation, kind)
			if kind == topology.KindSwitchover {
				count++
			}
		}
	}
	return count
}

func (c *scenario) waitForCancellation(reason string) {
	c.waitFor("the switchover is over", func() bool { return c.getNewest().SwitchoverTarget == 0 })
	change := c.epochs[len(c.epochs)-1].change
	c.require(change.Kind == topology.KindCancelSwitchover && strings.Contains(change.Reason, reason),
		"it ended with %s: %s", change.Kind, change.Reason)
}

func TestPrimaryThatIsCutOffFromItsStandbysHandsOverOnRequest(t *testing.T) {
	for name, request := range map[string]func(*scenario){
		"switchover": func(c *scenario) {
			c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: c.sync2.Name})
		},
		"SIGTERM": func(c *scenario) { c.n1.terminateProcess(func() {}) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useLightLoad, func(c *scenario) {
				lab := c.startNamedLog("lab", "all")
				term := lab.getNewest().Term
				heal := c.cutOffFromNodes(lab.n1)
				defer heal()
				c.runFor(6 * time.Second)
				lab.requireTerm(term)
				since := c.now
				request(lab)
				lab.waitForWrites()
				c.require(c.now-since <= 2*time.Second, "writes resumed after %v", c.now-since)
				c.require(lab.requireOnlySwitchovers(since) == 1, "the primary did not hand over exactly once")
			})
		})
	}
}

func TestPrimaryThatIsCutOffHandsOverOnlyToTheProcessOfItsCommitSet(t *testing.T) {
	for name, test := range map[string]struct {
		prepareTarget func(*scenario) *host
		reason        string
	}{
		"restarted":    {func(c *scenario) *host { c.sync1.killProcess(); c.sync1.startProcess(); return c.sync1 }, "has restarted"},
		"emptied":      {func(c *scenario) *host { restartEmpty(c.sync1); return c.sync1 }, "has restarted"},
		"dead":         {func(c *scenario) *host { c.sync1.killProcess(); return c.sync1 }, "is not running"},
		"asynchronous": {func(c *scenario) *host { return c.n4 }, "is not synchronous"},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useLightLoad, func(c *scenario) {
				term := c.getNewest().Term
				heal := c.cutOffFromNodes(c.n1)
				defer heal()
				target := test.prepareTarget(c)
				c.runFor(time.Second)
				c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: target.Name})
				c.waitForCancellation(test.reason)
				c.requireTerm(term)
			})
		})
	}
}

var primaryFaults = map[string]func(c *scenario, h *host) (heal func()){
	"disk": func(_ *scenario, h *host) func() { h.disk.extraSyncLatency = 300 * time.Millisecond; return func() {} },
	"loss": func(c *scenario, h *host) func() { c.linkFaults[h] = linkFault{lossRate: 0.1}; return func() {} },
	"cut":  (*scenario).cutOffFromNodes,
}

func TestFaultyPrimaryHandsOverOnlyWithAutomaticSwitchover(t *testing.T) {
	for name, inject := range primaryFaults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { useAutomaticSwitchover(p); p.policy.AutomaticSwitchover = false }, func(c *scenario) {
				lab := c.startNamedLog("lab", "all", topology.Setting{Key: "automatic_switchover", Value: "true"})
				if lab.n1 != c.n1 {
					lab.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: c.n1.Name})
					lab.waitForNewTerm()
				}
				c.runFor(time.Second)
				since, term := c.now, c.getNewest().Term
				heal := inject(c, c.n1)
				defer heal()
				lab.waitForNewTerm()
				lab.waitForWrites()
				c.require(c.now-since <= 5*time.Second, "the handover took %v", c.now-since)
				c.runFor(12 * time.Second)
				c.require(lab.requireOnlySwitchovers(since) == 1, "the primary did not hand over exactly once")
				c.require(!lab.isInCommitSet(c.n1), "n1 is still synchronous")
				c.require(lab.getPrimaryHost().site == 0, "the primary has left its site, for %s", lab.getPrimaryHost())
				c.requireTerm(term)
			})
		})
	}
}

func TestPauseOfFailoverSuspendsAutomaticSwitchover(t *testing.T) {
	runScenario(t, useAutomaticSwitchover, func(c *scenario) {
		c.commitChange(topology.Change{Kind: topology.KindPauseFailover, Until: startTime.Add(time.Hour)})
		c.n1.disk.extraSyncLatency = 300 * time.Millisecond
		c.requireNoSwap(6 * time.Second)
		c.commitChange(topology.Change{Kind: topology.KindPauseFailover})
		c.waitForNewTerm()
	})
}

// Each of the two is cut off from all its standbys, so no handover helps.
func TestAutomaticSwitchoverBacksOff(t *testing.T) {
	runScenario(t, useLightLoad, func(c *scenario) {
		lab := c.startNamedLog("lab", "site1=2", oneSyncStandby, topology.Setting{Key: "automatic_switchover", Value: "true"})
		since := c.now
		heal := c.partitionHosts([]*host{lab.n1}, []*host{lab.sync1})
		defer heal()
		c.runFor(70 * time.Second)
		count := lab.requireOnlySwitchovers(since)
		c.require(count == 3, "the primary changed %d times, expected 3: at once, and after 10 and 20 s more", count)
	})
}

func TestMembersThatAreSlowAlikeMakeNoAutomaticSwitchover(t *testing.T) {
	for name, inject := range map[string]func(*scenario, *host){
		"healthy":     func(*scenario, *host) {},
		"slow disks":  func(_ *scenario, h *host) { h.disk.extraSyncLatency = 300 * time.Millisecond },
		"busy disks":  func(_ *scenario, h *host) { h.disk.syncFactor = 100 },
		"loss of 10%": func(c *scenario, h *host) { c.linkFaults[h] = linkFault{lossRate: 0.1} },
		"loss of 2%":  func(c *scenario, h *host) { c.linkFaults[h] = linkFault{lossRate: 0.02} },
		"jitter":      func(c *scenario, h *host) { c.linkFaults[h] = linkFault{jitter: 100 * time.Millisecond} },
		"narrow":      func(_ *scenario, h *host) { h.egress.bytesPerSecond = 40 << 10 },
		"saturated":   func(_ *scenario, h *host) { h.egress.bytesPerSecond = 15 << 10 },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useAutomaticSwitchover, func(c *scenario) {
				nodes := c.listHosts(kindNode)
				applyToEach(nodes, func(h *host) { inject(c, h) })
				c.runFor(*evenLoadDurationFlag)
				c.requireCount("epoch: offer_switchover", 0)
				applyToEach(nodes, func(h *host) { h.disk.syncFactor, h.egress.bytesPerSecond = 1, 0 })
			})
		})
	}
}

func TestStandbyThatWritesWaitForSkipsTheBackoffOfItsRejoin(t *testing.T) {
	runScenario(t, useLightLoad, func(c *scenario) {
		lab := c.startNamedLog("lab", "site0=3,site2=1", topology.Setting{Key: "max_hold_bytes", Value: "2KiB"})
		waitForState := func(state topology.State) {
			c.waitUntil(checkScenario, time.Minute, 50*time.Millisecond, func() string {
				if actual := lab.findMember(c.n6).State; actual != state {
					return "n6 is still " + string(actual)
				}
				return ""
			})
		}
		dropHold := func() {
			c.n6.killProcess()
			waitForState(topology.StateNeedsResync)
			c.n6.startProcess()
		}
		for range 4 {
			dropHold()
			waitForState(topology.StateActive)
		}
		dropHold() // The backoff is now 16 s.
		lab.sync1.killProcess()
		since := c.now
		lab.waitForWrites()
		c.require(c.now-since <= 5*time.Second, "writes waited for %v", c.now-since)
	})
}
