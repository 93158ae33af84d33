package sim

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// maxReportAge is how long an undisturbed cluster may take to store a member's report in its ledger.
const maxReportAge = 3 * time.Second

// lossCauses holds the log whose loss has a cause: a fault that destroyed that very log, a stated limit, or an operator's permission.
type lossCauses struct {
	// excused is the log that went at a limit or with permission, or that the last report of a destroyed disk may list.
	excused  ids.RangeSet
	replicas map[*replica]*releasedLog
}

// releasedLog is the intact log that one host has released.
type releasedLog struct {
	// sinceFault was released after any fault that destroyed it, so the host had copied it again.
	sinceFault ids.RangeSet
	// unreported holds the releases that the cluster's last report of the host may not show.
	unreported []release
}

type release struct {
	ranges ids.RangeSet
	at     time.Duration
}

func (c *lossCauses) getReleasedLog(r *replica) *releasedLog {
	if c.replicas == nil {
		c.replicas = map[*replica]*releasedLog{}
	}
	if c.replicas[r] == nil {
		c.replicas[r] = &releasedLog{}
	}
	return c.replicas[r]
}

func (c *lossCauses) recordRelease(r *replica, ranges ids.RangeSet) {
	released := c.getReleasedLog(r)
	released.sinceFault, released.unreported = released.sinceFault.Union(ranges), append(released.unreported, release{ranges, r.sim.now})
}

// recordFault runs after a fault has taken destroyed from the disk of r.
func (c *lossCauses) recordFault(r *replica, destroyed ids.RangeSet) {
	released := c.getReleasedLog(r)
	released.sinceFault = released.sinceFault.Subtract(destroyed)
	c.excuseLastReport(r)
}

// excuseLastReport runs when the disk of r is gone. Nothing then says that it had released log of its last report.
func (c *lossCauses) excuseLastReport(r *replica) {
	for _, unreported := range c.getReleasedLog(r).unreported {
		c.excused = c.excused.Union(unreported.ranges)
	}
}

// forgetReportedReleases runs periodically for each member.
func (c *lossCauses) forgetReportedReleases(r *replica) {
	if since := r.sim.now - maxReportAge; r.isReachableSince(since) {
		released := c.getReleasedLog(r)
		released.unreported = slices.DeleteFunc(released.unreported, func(old release) bool { return old.at < since })
	}
}

// getUnrepaired returns the log that faults took from r, and that it has not had since.
func (c *lossCauses) getUnrepaired(r *replica) ids.RangeSet {
	return r.destroyed.Subtract(c.getReleasedLog(r).sinceFault).Subtract(r.sim.getCopy(r.host))
}

// selectUnexplained returns the part of lost that has no cause.
func (s *logSimulation) selectUnexplained(lost ids.RangeSet) ids.RangeSet {
	for _, h := range s.listHosts(kindNode) {
		lost = lost.Subtract(s.ledger.causes.getUnrepaired(s.getReplica(h)))
	}
	// replica.destroyed omits a segment that had no saved batch when its bit flipped. checkFlippedWindow judges the releases of the other copies.
	for _, h := range s.listMemberHosts(s.getNewest()) {
		lost = lost.Subtract(s.getFlipped(h))
	}
	return lost.Subtract(s.objects.destroyed).Subtract(s.ledger.causes.excused)
}
