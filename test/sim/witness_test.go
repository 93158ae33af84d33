package sim

import (
	"fmt"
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
		c.require(!first.isCommitted && c.n1.getNode().first <= c.getDisk(c.n4).durable.End().Position, "the log that n4 lacks was released")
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
		c.require(c.getReplica(lagging[0]).appliedEpoch+5 < c.getNewest().Epoch, "%s is at epoch %d, and does not lag", lagging[0], c.getReplica(lagging[0]).appliedEpoch)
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

// The first witnesses are all replaced, and then run again, apart from their successors.
func TestRemovedWitnessesCommitNothingWhateverTheirDisksHold(t *testing.T) {
	faults := map[string]func(h *host, imageBytes int64){
		"old image":      func(h *host, _ int64) { h.restoreImage(0) },
		"bundle of init": func(h *host, _ int64) { h.wipeDisk(); h.bootstrapWitness() },
		"flipped bit":    func(h *host, imageBytes int64) { h.flipBit(witnessFilePath, 8*imageBytes) },
		"empty":          func(h *host, _ int64) { h.wipeDisk() },
	}
	for name, loseData := range faults {
		for _, reachableNodeCount := range []int{6, 0} {
			t.Run(fmt.Sprintf("%s, %d nodes reachable", name, reachableNodeCount), func(t *testing.T) {
				runScenario(t, nil, func(c *scenario) {
					first, imageBytes := slices.Clone(c.witnesses), map[*host]int64{}
					for _, h := range first {
						h.seeds, imageBytes[h] = c.listSeeds(), h.disk.measureUsedBytes(witnessFilePath)
						h.saveImage()
					}
					c.n6.cutPower() // It returns without knowing of the replacement.
					c.replaceWitnesses(first)
					side := slices.Concat(first, c.listHosts(kindNode)[:reachableNodeCount], []*host{c.n6})
					heal := c.partitionHosts(append(first, c.n6), c.listOthers(side...))
					for _, h := range first {
						h.isDestroyed = false
						loseData(h, imageBytes[h])
						h.startProcess()
					}
					c.n6.startProcess()
					c.runFor(10 * time.Second)
					for _, h := range first {
						status := h.getWitness().core.GetStatus()
						c.require(!status.IsVoting(), "%s votes: %+v", h, status)
						c.require(status.State == witness.StateNotMember || reachableNodeCount == 0 || name == "empty", "%s does not know of its removal: %+v", h, status)
					}
					heal()
				})
			})
		}
	}
}

func TestWitnessFromWhenItWasTheOnlyVoterAsksTheLaterOnes(t *testing.T) {
	runScenario(t, func(p *parameters) { p.witnessSites = []int{0} }, func(c *scenario) {
		first := c.witnesses[0]
		first.seeds = c.listSeeds()
		first.saveImage()
		c.replaceWitnesses(nil)
		heal := c.partitionHosts([]*host{first}, c.witnesses[1:])
		first.restoreImage(0)
		first.startProcess()
		c.runFor(5 * time.Second)
		status := first.getWitness().core.GetStatus()
		c.require(status.State == witness.StateRestarting && strings.Contains(status.WaitingFor, "new0"), "the status is %+v", status)
		heal()
	})
}

func TestVotersChangeOnlyOnceTheNodesHaveStoredThem(t *testing.T) {
	runScenario(t, func(p *parameters) { p.witnessSites, p.failureTimeout = []int{0}, time.Minute }, func(c *scenario) {
		added := []*host{c.addHost(kindWitness, "w2", 0), c.addHost(kindWitness, "w3", 0)}
		heal := c.partitionHosts(c.listHosts(kindWitness), c.listHosts(kindNode))
		for _, h := range added {
			h.issueCertificate()
			h.startProcess()
			c.commitChange(topology.Change{Kind: topology.KindAddWitness, Witness: h.describeWitness()})
			c.runFor(2 * time.Second)
		}
		removal := c.submitChange(added[0], topology.Change{Kind: topology.KindRemoveWitness, Name: "w1"})
		c.waitFor("the removal is answered", func() bool { return removal.isAnswered })
		c.require(removal.isDenied() && strings.Contains(removal.err.Error(), "n1"), "the removal received %v", removal.err)
		c.require(c.getNewest().CountVoters() == 2, "there are %d voters, expected 2", c.getNewest().CountVoters())
		heal()
		c.waitFor("w3 votes", func() bool { return c.getNewest().CountVoters() == 3 })
		c.commitChange(topology.Change{Kind: topology.KindRemoveWitness, Name: "w1"})
	})
}

// Of two voters, one applies its own removal and then loses its disk. The other has that entry, but not its commit.
func TestLastVoterContinuesWithoutTheWitnessThatAppliedItsOwnRemoval(t *testing.T) {
	runScenario(t, func(p *parameters) { p.witnessSites, p.failureTimeout = []int{0, 1}, time.Minute }, func(c *scenario) {
		remaining := c.waitForWitnessLeader(c.witnesses...)
		removed, epoch := c.listOtherWitnesses(remaining)[0], c.getNewest().Epoch
		removal := c.submitChange(remaining, topology.Change{Kind: topology.KindRemoveWitness, Name: removed.Name})
		c.waitFor("the removal is committed", func() bool {
			if !removal.isCommitted {
				remaining.images = nil
				remaining.saveImage()
			}
			return removal.isCommitted
		})
		c.runFor(5 * time.Millisecond) // Some nodes learn of it.
		remaining.restoreImage(0)
		removed.wipeDisk()
		applyToEach(c.witnesses, (*host).startProcess)
		c.require(remaining.getWitness().core.GetConfiguration().Epoch == epoch, "the disk of %s has the commit", remaining)
		c.waitForWitnessLeader(remaining)
		c.removeStandby(c.n6)
	})
}
