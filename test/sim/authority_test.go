package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// replaceWitnesses adds three witnesses, and removes and destroys the given ones.
func (c *scenario) replaceWitnesses(replaced []*host) {
	for index := range 3 {
		added := c.addHost(kindWitness, fmt.Sprintf("new%d", index), 0)
		added.issueCertificate()
		added.startProcess()
		c.commitChange(topology.Change{Kind: topology.KindAddWitness, Witness: added.describeWitness()})
		c.witnesses = append(c.witnesses, added)
		c.runFor(time.Second)
	}
	for _, h := range replaced {
		c.submitChange(c.witnesses[len(c.witnesses)-1], topology.Change{Kind: topology.KindRemoveWitness, Name: h.Name})
		c.waitFor(h.label+" is removed", func() bool { return c.getNewest().FindWitnessByName(h.Name) == nil })
		c.runFor(time.Second)
		h.cutPower()
		h.isDestroyed = true
	}
}

// expectRejoinFailure asserts that h, whose disk is empty, rejoins with no command. It then applies the workaround of that known issue.
func (c *scenario) expectRejoinFailure(t *testing.T, h *host, hasRejoined func() bool) {
	var err error
	if c.runFor(20 * time.Second); !hasRejoined() {
		err = fmt.Errorf("%s has not rejoined after 20s", h.Name)
	}
	knownbug.ExpectFailure(t, "An empty process waits if its listed witnesses were all replaced", "has not rejoined", err)
	h.killProcess()
	h.seeds = c.listSeeds()
	h.startProcess()
}

func TestNodeRejoinsAfterItsKnownPeersWereReplaced(t *testing.T) {
	for name, isWiped := range map[string]bool{"old disk": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(c *scenario) {
				c.n6.seeds = c.listSeeds()
				c.n6.cutPower()
				if isWiped {
					c.n6.wipeDisk()
				}
				c.replaceWitnesses(c.witnesses)
				added := c.addHost(kindNode, "n7", 0)
				added.startProcess()
				c.addStandby(added)
				c.waitFor("n7 has joined", func() bool { return c.findMember(added).State == topology.StateActive })
				c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: added.Name})
				c.waitFor("n7 is the primary", func() bool { return c.getPrimaryHost() == added })
				c.runFor(2 * time.Second)
				if c.n6.startProcess(); isWiped {
					tip := c.getNewestTimeline().getTip()
					c.expectRejoinFailure(t, c.n6, func() bool { return c.n6.getNode().isReadable && c.n6.getNode().durable.hasPrefix(tip) })
				}
				c.waitForCatchUp(c.n6)
			})
		})
	}
}

func TestWitnessRejoinsAfterItsKnownPeersWereReplaced(t *testing.T) {
	for name, isRestarted := range map[string]bool{"cut off": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(c *scenario) {
				absent := c.witnesses[4]
				absent.seeds = c.listSeeds()
				// A running process on a host that is off receives nothing, from new hosts either.
				if absent.isPoweredOff = true; isRestarted {
					absent.cutPower()
				}
				c.replaceWitnesses(c.witnesses[:4])
				absent.isPoweredOff = false
				absent.startProcess()
				c.waitFor("w5 votes in the newest epoch", func() bool {
					status := absent.getWitness().core.GetStatus()
					return status.IsVoting() && status.Epoch == c.getNewest().Epoch
				})
			})
		})
	}
}

func TestEmptyWitnessRejoinsAfterItsListedPeersWereReplaced(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		wiped := c.witnesses[4]
		wiped.seeds = c.listSeeds()
		c.replaceWitnesses(c.witnesses[:4])
		wiped.cutPower()
		wiped.wipeDisk()
		wiped.startProcess()
		isVoting := func() bool { return wiped.getWitness().core.GetStatus().IsVoting() }
		c.expectRejoinFailure(t, wiped, isVoting)
		c.waitFor("w5 votes", isVoting)
	})
}

func TestRemovedProcessesCannotMisleadAnIsolatedOne(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.removeStandby(c.n5)
		c.submitChange(c.witnesses[0], topology.Change{Kind: topology.KindRemoveWitness, Name: "w5"})
		c.runFor(3 * time.Second)
		isolated := []*host{c.n6, c.witnesses[3]}
		heal := c.partitionHosts(isolated, c.listOthers(isolated...))
		c.runFor(3 * topology.IsolationTimeout)
		c.forgeConfigurations()
		c.require(c.counts["removed process forged a configuration"] >= 18, "only %d forgeries were tried", c.counts["removed process forged a configuration"])
		heal()
	})
}
