package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

var consumerSeedCountFlag = flag.Uint64("consumer-seeds", 40, "number of seeds of TestRandomFaultsWithConsumers")

func TestRandomFaultsWithConsumers(t *testing.T) {
	if testing.Short() {
		t.Skip("short mode is for the race detector")
	}
	t.Parallel()
	seedCount := *consumerSeedCountFlag
	if newFlagTracer().output != nil {
		seedCount = 1
	}
	result := runSweep(t, *firstSeedFlag, seedCount, (*simulation).runSeedWithConsumers)
	t.Log(result.formatReport())
	for _, state := range []string{"consumer resumed under a new primary", "epoch: drop_consumer_holds"} {
		if seedCount >= 40 && result.seedCounts[state] == 0 {
			t.Errorf("no seed reached the state %q", state)
		}
	}
}

func (s *simulation) runSeedWithConsumers() {
	chosen, stream := drawParameters(s.seed), deriveStream(s.seed, "consumers")
	if chosen.consumerCount = 1 + stream.random.IntN(3); stream.drawChance(0.2) {
		chosen.drawArchive(s.seed)
	}
	if stream.drawChance(0.5) {
		chosen.operatorActions = slices.Concat(chosen.operatorActions, selectElements(operatorActions, func(a action) bool { return a.name == "trim" }))
	}
	s.runPlan(drawPlan(s.seed, chosen))
}

const scenarioConsumer = "billing"

// callConsumer repeats request at the newest primary until that is available.
func (c *scenario) callConsumer(request replication.ConsumerRequest) (result replication.ConsumerResult) {
	request.Name, request.Certificate = scenarioConsumer, "owner"
	for ; ; c.runFor(20 * time.Millisecond) {
		n, isAnswered := c.getNode(c.getPrimaryHost()), false
		n.runStep(func() {
			n.core.SubmitConsumerRequest(n.readClock(), &request, func(answer replication.ConsumerResult) { result, isAnswered = answer, true })
		})
		c.waitFor("the consumer's request is answered", func() bool { return isAnswered })
		if result.Refusal == nil || result.Refusal.Code != wire.CodeUnavailable {
			return result
		}
	}
}

// createStoppedConsumer returns a consumer that the policy's window has passed by many segments.
func (c *scenario) createStoppedConsumer() wire.ConsumerStatus {
	result := c.callConsumer(replication.ConsumerRequest{Operation: replication.ConsumerCreate, Settings: wire.ConsumerSettings{AtEnd: true}})
	c.require(result.Refusal == nil, "the creation was refused: %v", result.Refusal)
	c.saveBytes(48 << 10)
	return result.Consumer
}

func (c *scenario) deleteConsumer() {
	c.require(c.callConsumer(replication.ConsumerRequest{Operation: replication.ConsumerDelete}).IsChanged, "the consumer was not deleted")
}

func (c *scenario) resumeConsumer() replication.ConsumerResult {
	return c.callConsumer(replication.ConsumerRequest{Operation: replication.ConsumerResume})
}

func (c *scenario) waitForReadable(h *host, offset ids.Offset) {
	c.waitFor(h.label+" serves the held record", func() bool {
		n := c.getNode(h)
		return n != nil && n.isReadable && new(n.core.GetReadView(n.readClock())).IsStored(offset)
	})
}

func TestConsumerHoldSurvivesTrimFailoverAndReplacement(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		created := c.createStoppedConsumer()
		c.commitChange(topology.Change{Kind: topology.KindTrim, Offset: c.getNewestTimeline().getSavedOffset()})
		c.n1.killProcess()
		c.waitForNewTerm()
		c.n1.startProcess()
		added := c.addHost(kindNode, "n7", 2)
		c.addStandby(added)
		added.startProcess()
		c.removeStandby(c.n6)
		c.waitForReadable(added, created.NextOffset)

		restarted := selectElements(c.listServers(), (*host).isRunning)
		applyToEach(restarted, (*host).cutPower)
		applyToEach(restarted, (*host).startProcess)
		c.waitForNewTerm()
		c.waitForWrites()
		resumed := c.resumeConsumer().Consumer
		c.require(resumed.Cursor == created.Cursor && resumed.State == wire.ConsumerActive && resumed.HeldBytes >= 48<<10, "the consumer resumes as %+v", resumed)
		for _, h := range c.listMemberHosts(c.getNewest()) {
			c.waitForReadable(h, created.NextOffset)
		}
		c.deleteConsumer()
	})
}

func TestUnsavedCommitReleasesNothing(t *testing.T) {
	runScenario(t, forbidRemoteSync, func(c *scenario) {
		created := c.createStoppedConsumer()
		last, n := c.getNewestTimeline().getTip().findLastRecords(), c.n1.getNode()
		c.sync1.pauseProcess()
		request := replication.ConsumerRequest{
			Operation: replication.ConsumerCommit, Name: scenarioConsumer, IsAdmin: true,
			Commit: wire.ConsumerCommit{ID: created.ID, Cursor: wire.Cursor{Offset: last.Start.Offset, Term: last.Term}},
		}
		var results []replication.ConsumerResult
		n.runStep(func() {
			n.core.SubmitConsumerRequest(n.readClock(), &request, func(result replication.ConsumerResult) { results = append(results, result) })
		})
		c.runFor(3 * time.Second)
		c.require(len(results) == 0, "the commit was answered before it was saved: %+v", results)
		c.sync1.resumeProcess()
		c.waitFor("the commit is answered", func() bool { return len(results) > 0 })
		c.require(results[0].IsChanged, "the result is %+v", results[0])
		c.deleteConsumer()
	})
}

func TestForgottenConsumerCannotFillADisk(t *testing.T) {
	for name, configure := range map[string]func(*parameters){
		"max_hold_bytes": func(p *parameters) { p.policy.MaxHoldBytes = 128 << 10 },
		"small disks":    func(p *parameters) { p.diskBytes = p.reserveBytes + 256<<10 },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, configure, func(c *scenario) {
				since := c.now
				c.createStoppedConsumer()
				c.requireCount("epoch: drop_consumer_holds", 0)
				for range 6 {
					c.saveBytes(48 << 10)
				}
				c.requireCount("epoch: drop_consumer_holds", 1)
				c.requireCount("epoch: drop_hold", 0)
				c.require(c.measureWorstPause(since) < maxPause, "writes paused for %v", c.measureWorstPause(since))
				resumed := c.resumeConsumer().Consumer
				c.require(resumed.State == wire.ConsumerHoldDropped && resumed.HeldBytes == 0, "the consumer resumes as %+v", resumed)
				c.deleteConsumer()
			})
		})
	}
}

func TestCommitsOnAnIdleLogAreReleased(t *testing.T) {
	for name, configure := range map[string]func(*parameters){"without an archive": nil, "with an archive": useArchive} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, configure, func(c *scenario) {
				c.createStoppedConsumer()
				c.stopLoad()
				start := c.getNewestTimeline().getTip().End()
				// A reset is stored like a commit, and needs no unread record.
				reset := replication.ConsumerRequest{Operation: replication.ConsumerCreate, Settings: wire.ConsumerSettings{Reset: true, AtEnd: true}}
				for c.measureLogBytes() < int64(start.Position)+96<<10 {
					c.require(c.callConsumer(reset).IsChanged, "the reset was refused")
				}
				c.waitFor("every node has released the first commits", func() bool { return c.haveRunningNodesReleased(start.Position + 16<<10) })
				c.n1.killProcess()
				c.waitForNewTerm()
				c.n1.startProcess()
				c.waitFor("the new primary leads", func() bool { n := c.getNode(c.getPrimaryHost()); return n != nil && n.isPrimary })
				resumed := c.resumeConsumer()
				c.require(resumed.Consumer.NextOffset == start.Offset && resumed.Consumer.State == wire.ConsumerActive,
					"the result is %+v, refusal %v, expected offset %d", resumed.Consumer, resumed.Refusal, start.Offset)
				c.deleteConsumer()
				c.isLoadEnabled = true
				c.waitForWrites()
			})
		})
	}
}

// The stored cursor is still in the log, since the override also gave up the last commit.
func TestConsumerIsToldOfAnOverride(t *testing.T) {
	runScenario(t, forbidRemoteSync, func(c *scenario) {
		created := c.createStoppedConsumer()
		applyToEach([]*host{c.n4, c.n5, c.n6}, (*host).killProcess)
		c.saveBytes(1 << 10)
		last := c.getNewestTimeline().getTip().findLastRecords()
		commit := replication.ConsumerRequest{
			Operation: replication.ConsumerCommit, Commit: wire.ConsumerCommit{ID: created.ID, Cursor: wire.Cursor{Offset: last.Start.Offset, Term: last.Term}},
		}
		c.require(c.callConsumer(commit).IsChanged, "the commit was refused")
		mainSite := []*host{c.n1, c.sync1, c.sync2}
		applyToEach(mainSite, (*host).cutPower)
		applyToEach([]*host{c.n4, c.n5, c.n6}, (*host).startProcess)
		c.runFor(5 * time.Second)
		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		applyToEach(mainSite, (*host).startProcess)
		c.waitForWrites()
		for _, result := range []replication.ConsumerResult{c.resumeConsumer(), c.callConsumer(commit)} {
			c.require(result.Refusal != nil && result.Refusal.Code == wire.CodeDiverged, "the result is %+v, expected a divergence", result)
		}
		c.callConsumer(replication.ConsumerRequest{Operation: replication.ConsumerCreate, Settings: wire.ConsumerSettings{Reset: true, After: created.Cursor}})
		resumed := c.resumeConsumer()
		c.require(resumed.Consumer.State == wire.ConsumerActive && resumed.Consumer.Cursor == created.Cursor, "after a reset, the result is %+v", resumed)
		c.deleteConsumer()
	})
}

func TestCheckOfConsumerHoldsFindsAPlantedRelease(t *testing.T) {
	runFilteredScenario(t, nil, func(c *scenario) {
		c.createStoppedConsumer()
		n := c.n4.getNode()
		n.runStep(func() { n.log.Release(n.saved.End().Position - 24<<10) }) // The window has passed that log.
		c.runFor(time.Second)
	}, func(failure *violation) *violation {
		if failure != nil && failure.check == checkConsumers && strings.Contains(failure.message, "released log") {
			return nil
		}
		return &violation{check: checkScenario, message: fmt.Sprintf("the planted release ended in %v, expected a failure of the consumers' check", failure)}
	})
}
