package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestMainSiteLossWaitsForTheOperator(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		term := c.getNewest().Term
		applyToEach(c.listSite(0), (*host).cutPower)
		c.runFor(10 * time.Second)
		c.requireTerm(term)
		status := c.waitForWitnessLeader(c.witnesses...).getWitness().core.GetStatus()
		c.require(strings.Contains(status.WaitingFor, "n1") && strings.HasSuffix(status.Command, "--allow-data-loss"), "the status is %+v", status)

		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		c.waitForWrites()
		applyToEach(c.listSite(0), (*host).startProcess)
		c.waitForCatchUp(c.n1)
		c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: "n1"})
		c.waitFor("the main site has the commit set again", c.isCommitSetInMainSite)
	})
}

func TestUnsavedAppendIsUnreadableAndItsRetryIsStoredOnce(t *testing.T) {
	runScenario(t, forbidRemoteSync, func(c *scenario) {
		c.isLoadEnabled = false
		c.runFor(time.Second)
		saved, standbys := c.getNewestTimeline().getTip(), []*host{c.sync1, c.sync2}
		applyToEach(standbys, (*host).pauseProcess)
		retried, abandoned := c.writers[0].submitCall(false), c.writers[1].submitCall(false)
		c.runFor(1500 * time.Millisecond)
		c.writers[1].cancelCalls()
		c.require(!retried.isComplete && errors.Is(abandoned.err, producer.ErrUnknown), "the outcomes are %v and %v", retried.err, abandoned.err)

		c.n1.killProcess()
		c.n1.startProcess()
		c.runFor(time.Second)
		restarted := c.n1.getNode()
		c.require(restarted.tip.End().Offset > saved.End().Offset, "n1 does not hold the unsaved records")
		c.require(saved.hasPrefix(restarted.saved), "n1 would serve records up to %+v", restarted.saved.getEnd())

		applyToEach(standbys, (*host).resumeProcess)
		c.waitFor("the retry is answered", func() bool { return retried.isComplete })
		c.require(retried.err == nil, "the retry failed: %v", retried.err)
	})
}

func TestWipedCandidateNeitherCountsNorLeads(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.delayProposals(topology.KindSetCommitSet, c.now+time.Second)
		c.sync1.killProcess()
		candidate := c.waitForCandidate()
		c.waitFor("the swap is proposed", func() bool { return len(c.proposals) > 0 })
		oldBoot := candidate.process.boot
		candidate.wipeDisk()
		candidate.startProcess()
		savedOffset := c.getNewestTimeline().getSavedOffset()
		c.waitFor("the swap is committed", func() bool {
			return slices.ContainsFunc(c.getNewest().CommitSet, func(entry topology.Process) bool { return entry.Boot == oldBoot })
		})
		c.n1.killProcess()
		c.waitForNewTerm()
		c.require(c.getNewestTimeline().getSavedOffset() == savedOffset, "records were saved without the candidate")
		c.require(c.getPrimaryHost() == c.sync2, "%s is the primary, expected the second successor", c.getPrimaryHost())
	})
}

func TestPrimaryWithAnOldDiskDoesNotResumeItsTerm(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.n1.saveImage()
		c.runFor(time.Second)
		c.n1.restoreImage(0)
		c.n1.startProcess()
		c.waitForNewTerm()
		c.require(c.getPrimaryHost() != c.n1, "n1 leads with an old disk")
		c.waitForWrites()
		c.waitForCatchUp(c.n1)
	})
}

func TestLogsConvergeAfterQuickFailoversWithUnsavedTails(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		var deposed []*host
		for range 3 {
			primary := c.getPrimaryHost()
			c.waitForWrites()
			heal := c.cutRoutes([]*host{primary}, c.listHosts(kindNode))
			end := primary.getNode().tip.End().Offset
			c.writers[0].submitCall(false)
			c.waitFor("the primary has an unsaved tail", func() bool { return primary.getNode().durable.End().Offset > end })
			primary.cutPower()
			c.waitForNewTerm()
			c.waitForWrites()
			heal()
			deposed = append(deposed, primary)
		}
		c.truncationCrashRate = 1
		c.waitFor("the unsaved tails are gone", func() bool {
			applyToEach(deposed, (*host).startProcess)
			return !slices.ContainsFunc(deposed, func(h *host) bool { return !h.getNode().isReadable })
		})
		c.require(c.counts["log was truncated"]+c.counts["crash during a truncation"] >= 3, "fewer than 3 logs were truncated")
	})
}

func TestOnlyALongFreezeOfThePrimaryCausesFailover(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		freeze := func(duration time.Duration, faultTargets ...*host) {
			applyToEach(faultTargets, (*host).pauseProcess)
			c.runFor(duration)
			applyToEach(faultTargets, (*host).resumeProcess)
		}
		term := c.getNewest().Term
		freeze(1500*time.Millisecond, c.n1)
		c.runFor(3 * time.Second)
		freeze(5*time.Second, c.witnesses[:3]...)
		c.runFor(5 * time.Second)
		c.requireTerm(term)

		freeze(5*time.Second, c.n1)
		c.requireCount("epoch: failover", 1)
		woken := c.n1.getNode()
		shared := woken.tip
		for woken.isPrimary {
			c.require(shared.hasPrefix(woken.saved), "the woken primary saved %+v", woken.saved.End())
			c.runFor(10 * time.Microsecond)
		}
	})
}

func TestDeposedPrimaryMisleadsNoReader(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		side := []*host{c.n1, c.n6}
		heal := c.partitionHosts(side, selectElements(c.listOthers(side...), func(h *host) bool { return h.kind != kindClient }))
		c.waitForNewTerm()
		c.waitForWrites()
		c.runFor(3 * time.Second)
		staleness := c.n6.getNode().getStatus().Lag.Staleness
		c.require(c.n1.getNode().isPrimary && staleness > 5*time.Second, "n1 knows that it is deposed, or n6 reports a staleness of %v", staleness)
		heal()
	})
}

func TestDamagedStandbyIsRepairedAfterFailover(t *testing.T) {
	configure := func(p *parameters) {
		keepHistory(p)
		p.cacheBytes, p.scrubInterval = 1, 500*time.Millisecond
	}
	runScenario(t, configure, func(c *scenario) {
		c.sync1.flipBit(c.getDisk(c.sync1).listSegmentFiles()[1], c.random.Int64N(8*c.policy.SegmentBytes))
		c.n1.killProcess()
		added := c.addHost(kindNode, "n7", 0) // Its copy passes through the damaged range.
		added.startProcess()
		c.addStandby(added)
		c.waitForWrites()
		c.waitForCatchUp(added)
		c.waitFor("the damage is repaired", func() bool { return !c.getReplica(c.sync1).hasFlippedBit() })
	})
}

func TestStandbyWithATornTailRejoinsAfterFailover(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.maxRecordBytes = 4 << 10
		c.waitFor("the standby is flushing", func() bool { return c.sync1.getNode().isInsideFlush })
		c.runFor(c.maxWakeupDelay)
		c.sync1.cutPower()
		c.sync1.startProcess()
		c.n1.killProcess()
		c.waitForWrites()
		c.require(c.getPrimaryHost() == c.sync2, "%s is the primary, expected the second successor", c.getPrimaryHost())
		c.waitForCatchUp(c.sync1)
	})
}

func TestLostCandidateIsReplaced(t *testing.T) {
	kill := func(_ *scenario, candidate *host) { candidate.killProcess() }
	for _, variant := range []struct {
		name       string
		isProposed bool
		lose       func(*scenario, *host)
	}{
		{"killed before the proposal", false, kill},
		{"killed after the proposal", true, kill},
		{"removed before the proposal", false, (*scenario).removeStandby},
		{"removed after the proposal", true, (*scenario).removeStandby},
	} {
		t.Run(variant.name, func(t *testing.T) {
			runScenario(t, nil, func(c *scenario) {
				c.delayProposals(topology.KindSetCommitSet, c.now+500*time.Millisecond)
				c.sync1.killProcess()
				candidate := c.waitForCandidate()
				if variant.isProposed {
					c.waitFor("the swap is proposed", func() bool { return len(c.proposals) > 0 })
				} else {
					candidate.disk.hungUntil = c.now + time.Second
				}
				variant.lose(c, candidate)
				c.waitForWrites()
				names := c.getNewest().ListCommitSetNames()
				c.require(!slices.Contains(names, candidate.Name) && !slices.Contains(names, c.sync1.Name), "the commit set is %v", names)
			})
		})
	}
}

func TestLongerLogOfAnEarlierTermDoesNotLead(t *testing.T) {
	runScenario(t, forbidRemoteSync, func(c *scenario) {
		c.isLoadEnabled = false
		c.runFor(time.Second)
		heal := c.cutRoutes([]*host{c.n1}, c.listHosts(kindNode))
		for range 20 {
			c.writers[1].submitCall(false)
		}
		c.runFor(100 * time.Millisecond)
		c.writers[1].cancelCalls()
		c.n1.saveImage()
		c.n1.cutPower()
		c.waitForNewTerm()
		c.runFor(100 * time.Millisecond)
		heal()
		c.n1.startProcess()
		saved := c.writers[0].submitCall(false)
		c.waitFor("the next term has saved a record", func() bool { return saved.isComplete && saved.err == nil })

		applyToEach(c.listSite(0), (*host).cutPower)
		c.n1.restoreImage(0)
		applyToEach(c.listSite(0), (*host).startProcess)
		c.require(c.n1.getNode().tip.End().Position > c.sync1.getNode().tip.End().Position, "the old log is not the longest")
		c.waitForNewTerm()
		c.require(c.getPrimaryHost() != c.n1, "n1 was appointed with a log of an earlier term")
	})
}

func TestEmptyStandbyDoesNotLeadAfterASitePowerCut(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		applyToEach(c.listSite(0), (*host).cutPower)
		c.sync1.wipeDisk()
		applyToEach(c.listSite(0), (*host).startProcess)
		c.waitForNewTerm()
		term, appointee := c.getNewest().Term, c.getPrimaryHost()
		appointee.cutPower()
		c.runFor(6 * time.Second)
		c.requireTerm(term)
		appointee.startProcess()
		c.waitForNewTerm()
		c.require(appointee != c.sync1 && c.getPrimaryHost() != c.sync1, "a standby was appointed with an empty disk")
	})
}

func TestNewPrimaryReplicatesAppendsWhileItsCommitSetIsProposed(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.delayProposals(topology.KindSetCommitSet, c.now+3*time.Second)
		c.n1.pauseProcess()
		c.waitForNewTerm()
		savedOffset, inheritedEnd := c.getNewestTimeline().getSavedOffset(), c.sync1.getNode().tip.End().Offset
		c.writers[0].submitCall(false)
		c.runFor(300 * time.Millisecond)
		earlyEnd := c.sync1.getNode().tip.End().Offset
		c.require(c.sync2.getNode().durable.End().Offset > inheritedEnd, "no append was replicated after offset %d", inheritedEnd)

		c.writers[1].submitCall(false)
		c.runFor(300 * time.Millisecond)
		c.require(c.sync1.getNode().tip.End().Offset == earlyEnd, "appends are still sequenced after offset %d", earlyEnd)
		c.require(c.getNewestTimeline().getSavedOffset() == savedOffset, "records were saved before the commit set was committed")
		c.n1.resumeProcess()
		c.waitForWrites()
	})
}
