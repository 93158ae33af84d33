package sim

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// restartEmpty starts the stopped node h with an empty disk.
func restartEmpty(h *host) {
	h.wipeDisk()
	h.startProcess()
}

// The swap that would name the new process of sync1 is not committed, and its power is cut as soon as it serves reads.
func TestEmptiedMemberThatHasCaughtUpIsAppointedWithoutAnOverride(t *testing.T) {
	runScenario(t, func(p *parameters) { forbidRemoteSync(p); useLargeSegments(p) }, func(c *scenario) {
		c.delayProposals(topology.KindSetCommitSet, time.Hour)
		c.sync1.killProcess()
		c.sync1.bytesPerSecond = 50 << 10
		restartEmpty(c.sync1)
		c.sync1.getNode().requestDelays = map[replication.DiskRequestKind]time.Duration{replication.DiskStoreIdentity: 50 * time.Millisecond}
		c.waitFor("the emptied standby has caught up", func() bool {
			report, isComplete := c.sync1.getNode().getStatus().Report, c.getDisk(c.sync1).durable.hasPrefix(c.getNewestTimeline().getTip())
			c.require(isComplete || report.ReplacedDisk == "", "ReplacedDisk is set for a partial copy that ends at offset %d", report.End.Offset)
			return !c.getDisk(c.sync1).hasRegressed
		})
		removeBandwidthLimit(c.sync1)
		applyToEach([]*host{c.n1, c.sync1, c.sync2}, (*host).cutPower)
		c.delayControl = nil
		applyToEach([]*host{c.n1, c.sync2}, restartEmpty)
		c.sync1.startProcess()
		c.waitForNewTerm()
		c.require(c.getPrimaryHost() == c.sync1, "the primary is %s, expected %s", c.getPrimaryHost(), c.sync1)
		c.waitForWrites()
	})
}

// readStoredEpoch returns the epoch in the metadata file, or 0.
func (d *diskLog) readStoredEpoch() ids.Epoch {
	if stored, err := d.readIdentity(); err == nil && stored.Configuration != nil {
		return stored.Configuration.Epoch
	}
	return 0
}

// The write of its appointment fails, and n1 restarts before the retry.
func TestNewPrimaryWhoseStateWriteFailedIsAppointedAfterARestart(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64) *violation {
		c := newScenario(seed)
		return c.catchViolation(func() {
			chosen := newReferenceParameters()
			useSteadyLoad(&chosen)
			useLargeSegments(&chosen)
			chosen.nodeSites, chosen.policy.SyncStandbys = []int{0}, 0
			c.startCluster(chosen)
			c.witnesses = c.listHosts(kindWitness)
			primary := c.listHosts(kindNode)[0]
			c.waitFor("n1 has stored a configuration", func() bool { return c.getDisk(primary).readStoredEpoch() > 0 })
			primary.process.refusesMetadata = true
			c.waitFor("a write of the metadata has failed", func() bool { return primary.process.hasSeenIOError })
			c.runFor(500 * time.Millisecond) // The retry follows the failure by 1 s.
			c.require(c.lastSavedCall == nil, "an append was saved in a term that the primary has not stored")
			c.require(primary.process.hasSeenIOError && c.getDisk(primary).readStoredEpoch() == 1, "no write of the metadata has failed, or a retry has succeeded")
			primary.killProcess()
			primary.startProcess()
			c.waitForNewTerm()
			c.waitForWrites()
		})
	})
}

// The witnesses know no saved offset yet, so only the disk's ID shows that records are lost.
func TestEmptiedOnlyMemberDoesNotStartTheLogAgain(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64) *violation {
		c := newScenario(seed)
		return c.catchViolation(func() {
			chosen := newReferenceParameters()
			useSteadyLoad(&chosen)
			chosen.nodeSites, chosen.policy.SyncStandbys = []int{0}, 0
			c.startCluster(chosen)
			c.witnesses = c.listHosts(kindWitness)
			primary := c.listHosts(kindNode)[0]
			c.waitFor("n1 leads", func() bool { return primary.getNode() != nil && primary.getNode().isPrimary })
			heal := c.partitionHosts([]*host{primary}, c.witnesses)
			c.waitForWrites()
			term := c.getNewest().Term
			restartEmpty(primary)
			heal()
			c.runFor(5 * time.Second)
			c.requireTerm(term)
			c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
			c.waitForWrites()
		})
	})
}

// The witnesses know no saved offset, and the image has the ID of the disk that the commit set names.
func TestImageFromBeforeTheFirstFlushDoesNotStartTheLogAgain(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64) *violation {
		c := newScenario(seed)
		return c.catchViolation(func() {
			chosen := newReferenceParameters()
			useSteadyLoad(&chosen)
			chosen.nodeSites = []int{0, 0, 0}
			c.startCluster(chosen)
			c.witnesses = c.listHosts(kindWitness)
			nodes := c.listHosts(kindNode)
			c.waitFor("n3 has stored a configuration", func() bool { return c.getDisk(nodes[2]).readStoredEpoch() > 0 })
			nodes[2].saveImage()
			c.require(c.getDisk(nodes[2]).durable == nil, "the image has log")
			c.waitForWrites()
			heal := c.partitionHosts(nodes, c.witnesses)
			term := c.getNewest().Term
			applyToEach(nodes, (*host).killProcess)
			nodes[2].restoreImage(0)
			nodes[2].startProcess()
			applyToEach(nodes[:2], restartEmpty)
			heal()
			c.runFor(5 * time.Second)
			c.requireTerm(term)
			c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
			c.waitForWrites()
		})
	})
}
