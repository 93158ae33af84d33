package sim

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

var fenceSeedCountFlag = flag.Uint64("fence-seeds", 30, "how many seeds TestRandomFaultsWithWriterFences runs")

func TestRandomFaultsWithWriterFences(t *testing.T) {
	if testing.Short() {
		t.Skip("short mode is for the race detector")
	}
	t.Parallel()
	if newFlagTracer().output != nil {
		runSweep(t, *firstSeedFlag, 1, (*simulation).runSeedWithWriterFences)
		return
	}
	outcome := runSweep(t, *firstSeedFlag, *fenceSeedCountFlag, (*simulation).runSeedWithWriterFences)
	t.Log(outcome.formatReport())
	outcome.requireStates(t, []string{
		"linearizable answer: writer fence", "append result: writer_fenced", "append with a writer token was saved",
		"trim with a writer token was committed", "epoch: unfence_writers", "epoch: failover",
	})
}

// runSeedWithWriterFences adds fences to the faults and changes of the same seed in TestSeeds.
func (s *simulation) runSeedWithWriterFences() {
	plan, stream := drawPlan(s.seed, drawParameters(s.seed)), deriveStream(s.seed, "writer fences")
	fence, unfence, trim := fenceActions[0], fenceActions[1], fenceActions[2]
	plan.Actions = slices.Concat(plan.Actions, drawActions(stream, []action{fence, fence, fence, fence, trim, trim, trim, unfence},
		stream.drawScale(100*time.Millisecond, time.Second), plan.Parameters.faultsEndAt))
	s.runPlan(plan)
}

// takeOver returns once w has a new token.
func (c *scenario) takeOver(w *writer) *takeover {
	started := c.startTakeover(w)
	c.waitFor("the takeover is complete", func() bool { return !started.token.IsZero() && w.token == started.token })
	return started
}

// requireFenced appends twice. The first append may have been sent to a dead primary, which leaves its outcome unknown.
func (c *scenario) requireFenced(w *writer) {
	err := c.awaitCall(w.submitCall(false))
	c.require(err != nil, "an append with token %q was saved", w.token)
	err = c.awaitCall(w.submitCall(false))
	isFenced := errors.Is(err, &wire.Error{Code: wire.CodeWriterFenced}) && errors.Is(err, producer.ErrRefused)
	c.require(isFenced, "an append with token %q ended with %v, expected the refusal writer_fenced", w.token, err)
}

func (c *scenario) requireSaved(w *writer) {
	err := c.awaitCall(w.submitCall(false))
	c.require(err == nil, "an append with token %q ended with %v", w.token, err)
}

// The witnesses' majority spans two sites, so the bound is a few of those round trips.
func TestTakeoverTimeDoesNotDependOnTheOldWriter(t *testing.T) {
	runScenario(t, func(p *parameters) { p.appendInterval = 200 * time.Microsecond }, func(c *scenario) {
		startedAt := c.now
		c.takeOver(c.addWriter())
		c.require(c.now-startedAt < maxPause, "the takeover took %v, expected less than %v", c.now-startedAt, maxPause)
		c.requireCount("epoch: fence_writers", 1)
		c.waitFor("an old writer is refused", func() bool { return c.counts["append result: writer_fenced"] > 0 })
		c.appendInterval = 20 * time.Millisecond
	})
}

func TestWriterFenceWaitsUntilThePrimaryKnowsIt(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		until := c.now + time.Second
		c.delayControl = func(_ route, message *wire.Control) time.Duration {
			if message.Announce != nil {
				return max(0, until-c.now)
			}
			return 0
		}
		c.takeOver(c.addWriter())
		c.runFor(time.Second)
		c.requireCount("linearizable answer: writer fence", 1)
	})
}

func TestWriterFenceOutlastsAFailoverAndAPowerCut(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		former, current, tokenless := c.addWriter(), c.addWriter(), c.addWriter()
		c.takeOver(former)
		c.takeOver(current)
		c.n1.killProcess()
		c.waitForNewTerm()
		for range 2 {
			c.requireSaved(current)
			c.requireFenced(former)
			c.requireFenced(tokenless)
			applyToEach(c.listServers(), (*host).cutPower)
			applyToEach(c.listServers(), (*host).startProcess)
		}
	})
}

func TestRetryOfAStoredAppendSucceedsAfterAFence(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.isLoadEnabled = false
		former := c.addWriter()
		former.resetTimeout = time.Hour
		c.takeOver(former)
		c.requireSaved(former)
		c.cutCounts[route{c.n1, former.host}]++
		stored := former.submitCall(false)
		c.waitFor("the append is saved", func() bool { _, isSaved := c.getNewestTimeline().offsets[stored]; return isSaved })
		c.takeOver(c.addWriter())
		c.require(!stored.isComplete, "the append was answered before the fence")
		c.n1.killProcess()
		c.cutCounts[route{c.n1, former.host}]--
		former.disconnect()
		err := c.awaitCall(stored)
		c.require(err == nil, "the retry ended with %v", err)
		c.requireFenced(former)
	})
}

// The appointee has none of the log after the first fence.
func TestOverrideKeepsTheFenceAndInvalidatesItsToken(t *testing.T) {
	runScenario(t, forbidRemoteSync, func(c *scenario) {
		remote, former, current, tokenless := []*host{c.n4, c.n5, c.n6}, c.addWriter(), c.addWriter(), c.addWriter()
		applyToEach(remote, (*host).killProcess)
		c.takeOver(former)
		c.takeOver(current)
		c.requireSaved(current)
		applyToEach([]*host{c.n1, c.sync1, c.sync2}, (*host).cutPower)
		applyToEach(remote, (*host).startProcess)
		for _, h := range remote {
			c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: h.Name, Key: "sync_eligible", Value: "true"})
		}
		c.runFor(5 * time.Second)
		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		for _, w := range []*writer{former, current, tokenless} {
			c.requireFenced(w)
		}
		c.takeOver(current)
		c.requireSaved(current)
	})
}

func TestCheckFindsAPrimaryThatIgnoresTheFence(t *testing.T) {
	runFilteredScenario(t, nil, func(c *scenario) {
		c.replacesWriterTokens = true
		c.takeOver(c.addWriter())
		c.runFor(time.Second)
	}, requireWriterFenceViolation)
}

func TestCheckFindsATrimWithAnOlderToken(t *testing.T) {
	runFilteredScenario(t, nil, func(c *scenario) {
		former := c.takeOver(c.addWriter())
		c.takeOver(c.addWriter())
		c.checkTrimToken(topology.Change{Kind: topology.KindTrim, Offset: ids.Offset(1), WriterToken: former.token})
	}, requireWriterFenceViolation)
}

func requireWriterFenceViolation(failure *violation) *violation {
	if failure == nil {
		return &violation{check: checkScenario, message: "no check found the planted error"}
	} else if failure.check != checkWriterFence {
		return failure
	}
	return nil
}

// Otherwise the loss of the witnesses' disks and of the primary, in one power cut, would lose the fence and no record.
func TestFirstWriterFenceWaitsUntilTheCommitSetHasStoredIt(t *testing.T) {
	runScenario(t, forbidRemoteSync, func(c *scenario) {
		c.stopLoad()
		c.sync1.disk.hungUntil = c.now + 400*time.Millisecond
		epoch := c.takeOver(c.addWriter()).token.Epoch
		for _, h := range []*host{c.n1, c.sync1, c.sync2} {
			n := h.getNode()
			stored := n.core.GetLogReport(n.readClock()).StoredEpoch
			c.require(stored >= epoch, "%s has stored epoch %d, expected %d", h, stored, epoch)
		}
		c.isLoadEnabled = true
	})
}

func TestOnlyTheFirstWriterFenceWaitsForTheArchive(t *testing.T) {
	runScenario(t, useArchiveWithRoom, func(c *scenario) {
		for range 2 {
			c.failStore(errors.New("connection refused"), 3*time.Second)
			first := c.startTakeover(c.addWriter())
			c.runFor(time.Second)
			repeated := c.startTakeover(c.addWriter())
			c.runFor(1500 * time.Millisecond)
			c.require(first.token.IsZero() && repeated.token.IsZero(), "a fence has returned while the store was down")
			c.waitFor("the archive has the fence", func() bool { return !c.getNewest().WriterFence.AwaitsArchive })

			c.failStore(errors.New("connection refused"), 3*time.Second)
			startedAt := c.now
			c.takeOver(c.addWriter())
			c.require(c.now-startedAt < time.Second, "a later takeover took %v, expected it not to wait for the store", c.now-startedAt)
			c.commitChange(topology.Change{Kind: topology.KindUnfenceWriters})
			c.runFor(3 * time.Second)
		}
	})
}

// The removal waits for the reply of the silent witness, within one epoch.
func TestFrequentWriterFencesDoNotStarveAWitnessRemoval(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		silent := c.witnesses[4]
		silent.pauseProcess()
		leader := c.waitForWitnessLeader(c.witnesses[:4]...)
		removal := c.submitChange(leader, topology.Change{Kind: topology.KindRemoveWitness, Name: silent.Name})
		for !removal.isAnswered {
			c.submitChange(leader, topology.Change{Kind: topology.KindFenceWriters})
			c.runFor(50 * time.Millisecond)
		}
		c.require(removal.isCommitted, "the removal ended with %v", removal.err)
		c.runFor(time.Second)
	})
}
