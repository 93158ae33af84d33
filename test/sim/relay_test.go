package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxRelayFaultStaleness is what any fault of a relay may cost its targets.
const maxRelayFaultStaleness = 600 * time.Millisecond

// enableRelay is a configure function that puts n4, n5 and n6 in one site.
func enableRelay(p *parameters) {
	p.nodeSites, p.policy.SiteRelay, p.policy.WANCompression = []int{0, 0, 0, 1, 1, 1}, true, true
}

// waitForRelay waits until one of hosts feeds all the others, its targets.
func (c *scenario) waitForRelay(hosts ...*host) (relay *host, targets []*host) {
	c.waitFor("one standby feeds the others", func() bool {
		relayNames := c.getRelayNames()
		return slices.ContainsFunc(hosts, func(candidate *host) bool {
			relay, targets = candidate, selectElements(hosts, func(h *host) bool { return h != candidate })
			return !slices.ContainsFunc(targets, func(h *host) bool { return relayNames[h.Name] != relay.Name })
		})
	})
	return relay, targets
}

// getRelayNames returns the name of each standby's relay, if it has one, from one status: building that dominates a poll.
func (c *scenario) getRelayNames() map[string]string {
	relayNames := map[string]string{}
	for _, standby := range c.getPrimaryHost().getNode().getStatus().Primary.Standbys {
		if standby.Relay != "" {
			relayNames[standby.Name] = standby.Relay
		}
	}
	return relayNames
}

func (c *scenario) isAnyRelayed(hosts []*host) bool {
	relayNames := c.getRelayNames()
	return slices.ContainsFunc(hosts, func(h *host) bool { return relayNames[h.Name] != "" })
}

func (c *scenario) requireFreshFor(duration, maxStaleness time.Duration, hosts ...*host) {
	for end := c.now + duration; c.now < end; c.runFor(5 * time.Millisecond) {
		for _, h := range hosts {
			staleness := h.getNode().getStatus().Lag.Staleness
			c.require(staleness <= maxStaleness, "%s has a staleness of %v, expected at most %v", h, staleness, maxStaleness)
		}
	}
}

func TestTargetsStayFreshWhenTheirRelayFails(t *testing.T) {
	for name, injectFault := range map[string]func(*scenario, *host){
		"killed":    func(_ *scenario, relay *host) { relay.killProcess() },
		"power cut": func(_ *scenario, relay *host) { relay.cutPower() },
		"removed":   (*scenario).removeStandby,
		"paused": func(c *scenario, relay *host) {
			relay.pauseProcess()
			c.schedule(8*time.Second, relay.resumeProcess)
		},
		"slow": func(c *scenario, relay *host) {
			relay.bytesPerSecond = 4 << 10
			c.schedule(8*time.Second, func() { relay.bytesPerSecond = 0 })
		},
		"partitioned from the primary": func(c *scenario, relay *host) {
			c.schedule(8*time.Second, c.partitionHosts([]*host{relay}, []*host{c.n1}))
		},
		"partitioned from its site": func(c *scenario, relay *host) {
			c.schedule(8*time.Second, c.partitionHosts([]*host{relay}, c.listSite(1)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, enableRelay, func(c *scenario) {
				relay, targets := c.waitForRelay(c.n4, c.n5, c.n6)
				c.requireFreshFor(time.Second, 200*time.Millisecond, targets...)
				c.waitFor("the relay is past its stabilization period", func() bool { return c.now > 4*time.Second })
				injectFault(c, relay)
				c.requireFreshFor(7*time.Second, maxRelayFaultStaleness, targets...)
				c.requireCount("epoch: drop_hold", 0)
			})
		})
	}
}

func TestRelaySendsOneCopyToItsSiteUntilItIsTurnedOff(t *testing.T) {
	runScenario(t, enableRelay, func(c *scenario) {
		countBytes := func() (saved, relayed int) {
			saved, relayed = -int(c.n1.getNode().saved.End().Position), -c.counts["byte was relayed"]
			c.runFor(3 * time.Second)
			return saved + int(c.n1.getNode().saved.End().Position), relayed + c.counts["byte was relayed"]
		}
		_, targets := c.waitForRelay(c.n4, c.n5, c.n6)
		before := targets[0].shippedBytes
		saved, relayed := countBytes()
		c.require(relayed > saved*3/2, "%d bytes were saved and %d relayed, expected two copies", saved, relayed)
		c.require(targets[0].shippedBytes == before, "the primary shipped %d bytes to a relay's target", targets[0].shippedBytes-before)

		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "site_relay", Value: "false"})
		c.requireFreshFor(time.Second, 200*time.Millisecond, targets...)
		_, relayed = countBytes()
		c.require(relayed == 0, "%d bytes were relayed after site_relay was turned off", relayed)
	})
}

// On a saturated network an order reaches the relay seconds after it was given.
func TestRelayEngagesBehindLongQueues(t *testing.T) {
	runScenario(t, func(p *parameters) {
		enableRelay(p)
		p.policy.SiteRelay, p.policy.WANCompression = false, false
	}, func(c *scenario) {
		site := []*host{c.n4, c.n5, c.n6}
		applyToEach(site, func(h *host) { h.bytesPerSecond = 10 << 10 })
		c.waitFor("the queues are long", func() bool { return c.n4.getNode().getStatus().Lag.Staleness > 2*time.Second })
		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "site_relay", Value: "true"})
		c.waitFor("a standby is fed by a relay", func() bool { return c.isAnyRelayed(site) })
		applyToEach(site, func(h *host) { h.bytesPerSecond = 0 })
	})
}

func TestRelayedStandbysReplaceSynchronousOnes(t *testing.T) {
	runScenario(t, enableRelay, func(c *scenario) {
		c.waitForRelay(c.n4, c.n5, c.n6)
		since := c.now
		c.sync1.killProcess()
		c.sync2.killProcess()
		c.waitForWrites()
		c.runFor(time.Second)
		c.require(c.measureWorstPause(since) <= maxPause, "writes paused for %v", c.measureWorstPause(since))
		for _, h := range []*host{c.n4, c.n5, c.n6} {
			c.require(c.findStandbyStatus(h).Relay == "", "%s is fed by a relay, in a site with one asynchronous standby", h)
		}
	})
}

func TestRemovedTargetGetsNothingFromTheRelay(t *testing.T) {
	runScenario(t, enableRelay, func(c *scenario) {
		relay, targets := c.waitForRelay(c.n4, c.n5, c.n6)
		removed := targets[0]
		c.partitionHosts([]*host{removed}, c.listOthers(removed, relay)) // It never hears of its removal.
		c.removeStandby(removed)
		c.runFor(100 * time.Millisecond)
		tip := removed.getNode().tip
		c.runFor(2 * time.Second)
		c.require(removed.getNode().tip == tip, "the log of the removed %s grew", removed)
	})
}

func TestTargetKeepsItsOwnHold(t *testing.T) {
	runScenario(t, enableRelay, func(c *scenario) {
		relay, targets := c.waitForRelay(c.n4, c.n5, c.n6)
		targets[0].cutPower()
		c.runFor(5 * time.Second)
		held := c.getDisk(targets[0]).durable.End().Position
		c.require(relay.getNode().first <= held && c.n1.getNode().first <= held, "no log is held for a relay's target")
		targets[0].startProcess()
		c.waitForRelay(c.n4, c.n5, c.n6)
		c.waitForCatchUp(targets[0])
		c.requireCount("log was emptied", 0)
	})
}

// recordedConnection is a replication.Connection that carries nothing.
// A relay's dial may be delayed across a failover, in either direction. After
// one with data loss, the relay's saved log is not a prefix of the target's primary's.
func TestTargetAcceptsOnlyARelayOfItsOwnTerm(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		oldTerm := c.getNewest().Term
		c.n1.killProcess()
		c.waitForNewTerm()
		c.waitForWrites()
		c.waitForCatchUp(c.n5)
		target, term := c.n5.getNode(), c.getNewest().Term
		for _, relayTerm := range []ids.Term{oldTerm, term + 1, term} {
			link := target.acceptDeadLink(c.n4.Name)
			order := wire.RelayOrder{Target: target.core.GetIdentity().Member, Assignment: 1}
			target.core.HandleMessage(target.readClock(), link, &wire.RelayAttach{Term: relayTerm, RelayOrder: order})
			target.handleReady()
			isClosed := getLinkEnd(link).socket.isClosed
			c.require(isClosed == (relayTerm != term), "in term %d, a relay of term %d is refused: %t", term, relayTerm, isClosed)
			target.core.HandleClosed(target.readClock(), link, io.EOF)
			target.handleReady()
		}
	})
}
