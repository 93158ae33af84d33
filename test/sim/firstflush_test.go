package sim

import (
	"testing"
	"time"
)

// Nothing was saved, and one disk has a flipped bit. The other has only its ID.
func TestFirstPrimaryThatStoredNothingIsNotTakenForAnEmptiedOne(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(seed uint64) *violation {
		c := newScenario(seed)
		return c.catchViolation(func() {
			chosen := newReferenceParameters()
			useSteadyLoad(&chosen)
			useLargeSegments(&chosen)
			chosen.nodeSites, chosen.policy.SyncStandbys, chosen.failureTimeout = []int{0, 0}, 1, 5*time.Second
			c.startCluster(chosen)
			nodes := c.listHosts(kindNode)
			primary, standby := nodes[0], nodes[1]
			c.waitFor("n1 runs", func() bool { return primary.getNode() != nil })
			primary.disk.hungUntil = time.Hour
			c.waitFor("n2 has flushed records", func() bool { return c.getDisk(standby).durable.getEnd().Offset > 0 })
			damaged := c.getDisk(standby).durable
			c.runFor(time.Millisecond)
			c.writers[0].submitCall(false) // Recovery would cut off a damaged last flush.
			c.runFor(2 * time.Second)
			c.require(c.getPrimaryHost() == primary && c.getNewestTimeline().getSavedOffset() == 0, "n1 is not the primary, or a record is saved")
			applyToEach(nodes, (*host).cutPower)
			primary.disk.hungUntil = 0
			standby.damageEachCopy(damaged.Bytes[:16])
			applyToEach(nodes, (*host).startProcess)
			c.waitUntil(checkProgress, progressTimeout, 100*time.Millisecond, func() string {
				c.confirmUnsavedDamage(func(h *host) bool { return c.getReplica(h).hasUnrepairedFault() })
				if c.getNewestTimeline().getSavedOffset() == 0 {
					return "no append has been saved"
				}
				return ""
			})
		})
	})
}
