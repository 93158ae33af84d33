package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// The primary sequences appends while it has a candidate, and loses that before its start marker is saved.
func TestStartMarkerSavesNoLaterRecordWithFewerCopies(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		c.setPolicy("sync_timeout", "5s")
		applyToEach([]*host{c.n5, c.n6}, (*host).killProcess)
		c.partitionHosts([]*host{c.n1}, []*host{c.n4})
		c.stopLoad()
		c.n4.killProcess()
		c.n4.startProcess()
		c.runFor(10 * time.Second)
		c.setPolicy("sync_standbys", "3")
		c.n1.pauseProcess()
		c.sync2.disk.extraSyncLatency, c.n4.disk.extraSyncLatency = 900*time.Millisecond, 900*time.Millisecond
		c.waitFor("a standby is appointed", func() bool { return c.getPrimaryHost() != c.n1 })
		c.n1.resumeProcess()
		c.runFor(100 * time.Millisecond)
		since := c.now
		c.submitProbeCall()
		c.runFor(400 * time.Millisecond)
		c.n4.killProcess()
		c.runFor(3 * time.Second)
		c.require(c.lastSavedCall.submittedAt < since, "an append of the new term was saved with 2 of 3 synchronous standbys")
	})
}

func TestProposalWithoutWitnessesLeavesWritesIndependentOfItsCandidate(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.delayProposals(topology.KindSetCommitSet, c.now+5*time.Second)
		c.sync2.pauseProcess()
		c.waitFor("the primary proposes a swap", func() bool { return len(c.proposals) > 0 })
		applyToEach(c.witnesses[2:], (*host).killProcess)
		c.sync2.resumeProcess()
		c.waitForWrites()
		applyToEach(c.listAsyncHosts(), (*host).killProcess)
		since := c.now
		var err error
		if c.runFor(5 * time.Second); c.lastSavedCall.submittedAt <= since {
			err = errors.New("no append is saved although the commit set runs")
		}
		knownbug.ExpectFailure(t, "A swap that loses its witnesses makes writes wait for both commit sets", "no append is saved", err)
	})
}
