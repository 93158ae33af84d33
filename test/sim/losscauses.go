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
	excused ids.RangeSet
	hosts   map[*host]*releasedLog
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

func (c *lossCauses) getReleasedLog(h *host) *releasedLog {
	if c.hosts == nil {
		c.hosts = map[*host]*releasedLog{}
	}
	if c.hosts[h] == nil {
		c.hosts[h] = &releasedLog{}
	}
	return c.hosts[h]
}

func (c *lossCauses) recordRelease(h *host, ranges ids.RangeSet) {
	released := c.getReleasedLog(h)
	released.sinceFault, released.unreported = released.sinceFault.Union(ranges), append(released.unreported, release{ranges, h.sim.now})
}

// recordFault runs after a fault has taken destroyed from the disk of h.
func (c *lossCauses) recordFault(h *host, destroyed ids.RangeSet) {
	released := c.getReleasedLog(h)
	released.sinceFault = released.sinceFault.Subtract(destroyed)
	c.excuseLastReport(h)
}

// excuseLastReport runs when the disk of h is gone. Nothing then says that it had released log of its last report.
func (c *lossCauses) excuseLastReport(h *host) {
	for _, unreported := range c.getReleasedLog(h).unreported {
		c.excused = c.excused.Union(unreported.ranges)
	}
}

// forgetReportedReleases runs periodically for each member.
func (c *lossCauses) forgetReportedReleases(h *host) {
	if since := h.sim.now - maxReportAge; h.isReachableSince(since) {
		released := c.getReleasedLog(h)
		released.unreported = slices.DeleteFunc(released.unreported, func(old release) bool { return old.at < since })
	}
}

// getUnrepaired returns the log that faults took from h, and that it has not had since.
func (c *lossCauses) getUnrepaired(h *host) ids.RangeSet {
	return h.destroyed.Subtract(c.getReleasedLog(h).sinceFault).Subtract(h.sim.getCopy(h))
}

// selectUnexplained returns the part of lost that has no cause.
func (s *simulation) selectUnexplained(lost ids.RangeSet) ids.RangeSet {
	for _, h := range s.listHosts(kindNode) {
		lost = lost.Subtract(s.ledger.causes.getUnrepaired(h))
	}
	return lost.Subtract(s.store.destroyed).Subtract(s.ledger.causes.excused)
}
