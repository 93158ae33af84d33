package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// terminateHosts sends SIGTERM to all hosts at once, and returns how long the last took to end.
func (c *scenario) terminateHosts(hosts ...*host) time.Duration {
	since := c.now
	applyToEach(hosts, func(h *host) { h.terminateProcess(func() {}) })
	c.waitFor("the processes have ended", func() bool { return !slices.ContainsFunc(hosts, (*host).isRunning) })
	return c.now - since
}

func (h *host) getDrainStatus() *wire.DrainStatus { return h.getShell().hostCore.GetDrainStatus() }

func (c *scenario) waitUntilDrained(h *host) {
	c.waitFor(h.label+" is drained", func() bool { return h.getDrainStatus() != nil && h.getDrainStatus().RemainingCount == 0 })
}

// requireNoFailover also requires that no write to logs has waited for longer than maxPause.
func (c *scenario) requireNoFailover(since time.Duration, logs ...*scenario) {
	for _, log := range logs {
		for _, committed := range log.epochs {
			isFailover := committed.change.Kind == topology.KindFailover || committed.change.Kind == topology.KindRecover
			c.require(committed.committedAt < since || !isFailover, "%v had a failover", log)
		}
		c.require(log.measureWorstPause(since) <= maxPause, "a write to %v waited for %v", log, log.measureWorstPause(since))
	}
}

// Each process starts as soon as it has ended, and the next gets SIGTERM at that moment, as in a loop over `systemctl restart`.
func TestRestartOfEveryProcessInTurnCausesNoFailoverAndNoPause(t *testing.T) {
	for name, isIdle := range map[string]bool{"under load": false, "idle": true} {
		t.Run(name, func(t *testing.T) {
			configure := func(p *parameters) { useSteadyLoad(p); p.writerCount, p.appendInterval = 1, 40*time.Millisecond }
			runScenario(t, configure, func(c *scenario) {
				logs := []*scenario{
					c, c.startNamedLog("lab", "auto"), c.startNamedLog("ward", "site0=3", oneSyncStandby),
					c.startNamedLog("alone", "site1=2", noSyncStandby),
					c.startNamedLog("spread", "site0=2,site1=1,site2=1", oneSyncStandby, topology.Setting{Key: "sync_sites", Value: "2"}),
				}
				if isIdle {
					c.stopLoad()
				}
				c.runFor(3 * time.Second)
				since := c.now
				for _, h := range c.listServers() {
					duration := c.terminateHosts(h)
					c.require(duration <= 3*time.Second, "%s took %v to stop", h, duration)
					h.startProcess()
				}
				c.runFor(3 * time.Second)
				c.requireNoFailover(since, logs...)
			})
		})
	}
}

func TestDrainedNodeStaysOutOfCommitSetsUntilItsDrainEnds(t *testing.T) {
	for name, endDrain := range map[string]func(*scenario){
		"restart": func(c *scenario) {
			c.require(c.terminateHosts(c.n1) <= 50*time.Millisecond, "a drained node has delayed its exit")
			c.n1.startProcess()
		},
		"cancellation": func(c *scenario) {
			c.commitChange(topology.Change{Kind: topology.KindDrainNode, Name: c.n1.Name, Value: topology.CancelDrain})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useLightLoad, func(c *scenario) {
				lab := c.startNamedLog("lab", "all")
				since := c.now
				c.commitChange(c.n1.describeDrain())
				c.waitUntilDrained(c.n1)
				created := c.startNamedLog("ward", "auto")
				c.runFor(5 * time.Second)
				for _, log := range []*scenario{c, lab, created} {
					c.require(!log.isInCommitSet(c.n1), "n1 is in the commit set of %v", log)
				}
				endDrain(c)
				c.waitFor("n1 is synchronous again", func() bool { return c.isInCommitSet(c.n1) && lab.isInCommitSet(c.n1) })
				c.requireNoFailover(since, c, lab)
			})
		})
	}
}

func TestDrainedNodeServesWritesThatHaveNoOtherStandby(t *testing.T) {
	runScenario(t, useLightLoad, func(c *scenario) {
		lab := c.startNamedLog("lab", "site0=3", oneSyncStandby)
		c.commitChange(lab.sync1.describeDrain())
		c.waitUntilDrained(lab.sync1)
		lab.getMemberHost(lab.getNewest().CommitSet[1].Member).killProcess()
		lab.waitForWrites()
		c.waitFor("the drain is blocked", func() bool { return lab.sync1.getDrainStatus().IsStalled })
	})
}

func TestSwitchoverToADrainingNodeIsCanceled(t *testing.T) {
	runScenario(t, useLightLoad, func(c *scenario) {
		term := c.getNewest().Term
		c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: c.sync1.Name})
		c.terminateHosts(c.sync1)
		c.runFor(time.Second)
		c.require(c.getNewest().SwitchoverTarget == 0, "the switchover is still pending")
		c.requireTerm(term)
	})
}

func TestDrainingPrimaryReplacesASuccessorThatFails(t *testing.T) {
	for name, injectFault := range map[string]func(*scenario, *host){
		"kill":      func(_ *scenario, h *host) { h.killProcess() },
		"power cut": func(_ *scenario, h *host) { h.cutPower() },
		"full disk": (*scenario).fillToReserve,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { useLightLoad(p); keepHistory(p) }, func(c *scenario) {
				lab := c.startNamedLog("lab", "all")
				primary, since := lab.getPrimaryHost(), c.now
				primary.terminateProcess(func() {})
				c.waitFor("the primary has named a successor", func() bool { return lab.getNewest().SwitchoverTarget != 0 })
				injectFault(c, lab.getMemberHost(lab.getNewest().SwitchoverTarget))
				c.waitFor("the primary has ended", func() bool { return !primary.isRunning() })
				c.require(c.now-since <= 4*time.Second, "the stop took %v, expected at most 4s", c.now-since)
				c.require(lab.requireOnlySwitchovers(since) == 1, "the primary did not hand over exactly once")
			})
		})
	}
}

func TestDrainThatCannotFinishSaysWhyAndEndsSoon(t *testing.T) {
	remoteNodes := func(c *scenario) []*host { return []*host{c.n4, c.n5, c.n6} }
	for name, test := range map[string]struct {
		configure func(*parameters)
		inject    func(*scenario)
		reason    string
		limit     time.Duration
	}{
		"no spare": {forbidRemoteSync, func(*scenario) {}, "no spare sync_eligible replica", 300 * time.Millisecond},
		"dead spares": {
			nil, func(c *scenario) { applyToEach(remoteNodes(c), (*host).killProcess) }, "n4 is not connected", 2400 * time.Millisecond,
		},
		"dead witnesses": {
			nil, func(c *scenario) { applyToEach(c.witnesses[:3], (*host).killProcess) }, "witnesses", 200 * time.Millisecond,
		},
		"silent witnesses": {nil, func(c *scenario) { applyToEach(c.witnesses, (*host).cutPower) }, "witnesses", 2700 * time.Millisecond},
	} {
		for _, isPrimary := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", primary ", isPrimary), func(t *testing.T) {
				runScenario(t, test.configure, func(c *scenario) {
					stopped, limit := c.sync1, test.limit
					if isPrimary {
						stopped, limit = c.n1, limit+1300*time.Millisecond // It hands over if it can.
					}
					core := stopped.getShell().hostCore
					test.inject(c)
					duration, status := c.terminateHosts(stopped), core.GetDrainStatus()
					c.require(duration <= limit, "the stop took %v, expected at most %v", duration, limit)
					c.require(status.IsStalled && strings.Contains(status.Reason, test.reason), "the drain ended with %+v", status)
				})
			})
		}
	}
}

func TestWholeClusterStopsAtOnce(t *testing.T) {
	for name, listHosts := range map[string]func(*scenario) []*host{
		"all processes": (*scenario).listServers,
		"all nodes":     func(c *scenario) []*host { return c.listHosts(kindNode) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(c *scenario) {
				duration := c.terminateHosts(listHosts(c)...)
				c.require(duration <= 400*time.Millisecond, "the stop took %v", duration)
			})
		})
	}
}

func TestStoppingLeaderOfTheWitnessesLeavesASuccessor(t *testing.T) {
	runScenario(t, useLightLoad, func(c *scenario) {
		duration := c.terminateHosts(c.waitForWitnessLeader(c.witnesses...))
		since := c.now
		c.waitForWitnessLeader(c.witnesses...)
		c.require(c.now == since && duration <= maxPause, "the stop took %v, and the election %v more", duration, c.now-since)
	})
}
