package sim

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const staleLostLogIssue = "A restart before a write of `node.json` can make an intact node count as emptied"

// restartEmpty starts the stopped node h with an empty disk.
func restartEmpty(h *host) {
	h.wipeDisk()
	h.startProcess()
}

// The swap that would name the new process of sync1 is not committed.
func TestEmptiedMemberThatHasCaughtUpIsAppointedWithoutAnOverride(t *testing.T) {
	runScenario(t, func(p *parameters) { forbidRemoteSync(p); useLargeSegments(p) }, func(c *scenario) {
		c.delayProposals(topology.KindSetCommitSet, time.Hour)
		c.sync1.killProcess()
		c.sync1.bytesPerSecond = 50 << 10
		restartEmpty(c.sync1)
		c.waitFor("the emptied standby has caught up", func() bool {
			report, isComplete := c.sync1.getNode().getStatus().Report, c.sync1.disk.durable.hasPrefix(c.getNewestTimeline().getTip())
			c.require(isComplete || !report.Confirmed || report.HasLostLog, "HasLostLog is false for a partial copy that ends at offset %d", report.End.Offset)
			return !c.sync1.disk.hasRegressed
		})
		removeBandwidthLimit(c.sync1)
		c.runFor(100 * time.Millisecond)
		applyToEach([]*host{c.n1, c.sync1, c.sync2}, (*host).cutPower)
		c.delayControl = nil
		applyToEach([]*host{c.n1, c.sync2}, restartEmpty)
		c.sync1.startProcess()
		c.waitForNewTerm()
		c.require(c.getPrimaryHost() == c.sync1, "the primary is %s, expected %s", c.getPrimaryHost(), c.sync1)
		c.waitForWrites()
	})
}

// hasStoredLostLogFlag reports whether node.json has has_lost_log.
func (d *disk) hasStoredLostLogFlag() bool {
	var content []byte
	d.inspect(func() { content, _ = vfs.ReadFile(d.memory, dataDirectory+"/node.json") })
	return bytes.Contains(content, []byte(`"has_lost_log"`))
}

// Every new node stores has_lost_log. The write that would clear it fails, and n1 restarts before the retry, with every saved record.
func TestNewPrimaryWhoseStateWriteFailedIsAppointedAfterARestart(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64) *violation {
		c := &scenario{simulation: newSimulation(seed, newFlagTracer())}
		return c.catchViolation(func() {
			chosen := newReferenceParameters()
			useSteadyLoad(&chosen)
			useLargeSegments(&chosen)
			chosen.nodeSites, chosen.policy.SyncStandbys = []int{0}, 0
			c.startCluster(chosen)
			c.witnesses = c.listHosts(kindWitness)
			primary := c.listHosts(kindNode)[0]
			c.waitFor("n1 has stored has_lost_log", primary.disk.hasStoredLostLogFlag)
			primary.process.failingOperation = vfs.OperationRename
			c.waitForWrites()
			c.runFor(500 * time.Millisecond) // The witnesses learn a saved offset. The retry follows the failure by 1 s.
			c.require(primary.process.hasSeenIOError && primary.disk.hasStoredLostLogFlag(), "no write of node.json has failed, or a retry has cleared has_lost_log")
			primary.killProcess()
			primary.startProcess()
			c.runFor(10 * time.Second)
			var err error
			if status := c.waitForWitnessLeader(c.witnesses...).getWitness().core.GetStatus(); strings.HasSuffix(status.Command, "--allow-data-loss") {
				err = errors.New(status.WaitingFor)
			}
			knownbug.ExpectFailure(t, staleLostLogIssue, "has not caught up since", err)
			if err != nil {
				tip := c.getNewestTimeline().getTip()
				c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
				c.require(primary.disk.durable.hasPrefix(tip), "the log of n1 lacks saved records")
			}
			c.waitForWrites()
		})
	})
}
