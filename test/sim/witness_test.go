package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

func (c *scenario) listOtherWitnesses(excluded ...*host) []*host {
	return selectElements(c.witnesses, func(h *host) bool { return !slices.Contains(excluded, h) })
}

func TestIsolatedWitnessLeaderRemovesNobody(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.n4.pauseProcess()
		isolated := c.waitForWitnessLeader(c.witnesses...)
		majority := c.listOtherWitnesses(isolated)
		heal := c.partitionHosts([]*host{isolated}, majority)
		first := c.submitChange(isolated, topology.Change{Kind: topology.KindRemoveStandby, Name: "n4"})
		second := c.submitChange(c.waitForWitnessLeader(majority...), topology.Change{Kind: topology.KindRemoveStandby, Name: "n5"})
		c.waitFor("both removals are answered", func() bool { return first.isAnswered && second.isAnswered })
		c.require(first.err != nil && second.err == nil, "the answers are %v and %v", first.err, second.err)
		heal()
		c.runFor(3 * time.Second)
		c.require(!first.isCommitted && c.n1.getNode().first <= c.n4.disk.durable.End().Position, "the log that n4 lacks was released")
		c.n4.resumeProcess()
	})
}

func TestLaggingWitnessesCauseNoFalseFailover(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		term, since := c.getNewest().Term, c.now
		lagging := c.listOtherWitnesses(c.waitForWitnessLeader(c.witnesses...))[2:]
		c.delayControl = func(path route, message *wire.Control) time.Duration {
			if message.Witness != nil && slices.Contains(lagging, path.to) {
				return 3 * time.Second
			}
			return 0
		}
		for range 25 {
			c.removeStandby(c.n6)
			c.runFor(100 * time.Millisecond)
			c.addStandby(c.n6)
			c.runFor(100 * time.Millisecond)
		}
		c.require(lagging[0].appliedEpoch+5 < c.getNewest().Epoch, "%s is at epoch %d, and does not lag", lagging[0], lagging[0].appliedEpoch)
		c.requireTerm(term)
		c.require(c.measureWorstPause(since) <= maxPause, "a write waited for %v", c.measureWorstPause(since))
		c.n1.killProcess()
		c.runFor(10 * time.Second)
		c.requireCount("epoch: failover", 1)
		c.waitForWrites()
	})
}

func TestWipedWitnessDoesNotHelpToReuseAnEpoch(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		informed, uninformed := c.witnesses[:3], c.witnesses[3:]
		heal := c.partitionHosts(uninformed, c.listOthers(uninformed...))
		c.waitForWitnessLeader(informed...)
		c.removeStandby(c.n6)
		epoch, wiped := c.getNewest().Epoch, informed[2]
		applyToEach(informed[:2], (*host).killProcess)
		wiped.wipeDisk()
		wiped.startProcess()
		c.runFor(100 * time.Millisecond)
		heal()
		c.runFor(3 * time.Second)
		second := c.submitChange(uninformed[0], topology.Change{Kind: topology.KindRemoveStandby, Name: "n5"})
		c.waitFor("the second removal is answered", func() bool { return second.isAnswered })
		c.require(second.err != nil && c.getNewest().Epoch == epoch, "the second removal received %v", second.err)
		c.require(wiped.getWitness().core.GetStatus().State == witness.StateRestarting, "the wiped witness has joined the group")
	})
}

func TestWritesContinueWithoutAMajorityOfWitnesses(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		epoch, since, survivor := c.getNewest().Epoch, c.now, c.witnesses[4]
		applyToEach(c.witnesses[:3], (*host).killProcess)
		removal := c.submitChange(survivor, topology.Change{Kind: topology.KindRemoveStandby, Name: "n4"})
		c.runFor(5 * time.Second)
		c.require(c.measureWorstPause(since) <= maxPause, "a write waited for %v", c.measureWorstPause(since))
		c.n1.killProcess()
		c.runFor(5 * time.Second)
		status := survivor.getWitness().core.GetStatus()
		c.require(removal.err != nil && c.getNewest().Epoch == epoch, "the removal received %v, and the epoch is %d", removal.err, c.getNewest().Epoch)
		c.require(!status.Quorum && strings.Contains(status.WaitingFor, "changes and failover wait"), "the status is %+v", status)
	})
}

func TestWitnessThatForgetsAnAcknowledgedEntryCannotForkAnEpoch(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		leader := c.waitForWitnessLeader(c.witnesses...)
		followers := c.listOtherWitnesses(leader)
		forgetful, uninformed := followers[0], followers[2:]
		forgetful.saveImage()
		heal := c.partitionHosts(uninformed, []*host{leader, followers[1]})
		c.removeStandby(c.n6)
		applyToEach([]*host{leader, followers[1]}, (*host).pauseProcess)
		forgetful.restoreImage(0)
		forgetful.startProcess()
		c.runFor(3 * time.Second)
		// With the old disk's vote, these three would be a majority.
		second := c.submitChange(uninformed[0], topology.Change{Kind: topology.KindRemoveStandby, Name: "n5"})
		c.waitFor("the second removal is answered", func() bool { return second.isAnswered })
		c.require(second.err != nil, "the second removal was committed")
		heal()
		applyToEach(c.witnesses, (*host).resumeProcess)
	})
}

func TestWitnessesRecoverWhenThreeRestartAtOnce(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		term := c.getNewest().Term
		applyToEach(c.witnesses[:3], (*host).cutPower)
		applyToEach(c.witnesses[:3], (*host).startProcess)
		c.runFor(3 * time.Second)
		c.removeStandby(c.n6)
		c.requireTerm(term)
	})
}
