package hostcore

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// jobProgress has the disk's progress count, and since when it has had that during the current job.
type jobProgress struct {
	count uint64
	since time.Time
}

// reviewStalledJob marks each new log as unfit that this process is to lead, and cannot open because its disk hangs.
// No replica exists yet that could report that.
func (c *Core) reviewStalledJob(now time.Time) {
	if !c.hasJob {
		return
	}
	if count := c.defaultReplica.Log.GetDiskProgress(); count != c.jobProgress.count || c.jobProgress.since.IsZero() {
		c.jobProgress = jobProgress{count, now}
	}
	if c.cluster == nil || now.Sub(c.jobProgress.since) <= c.cluster.FailureTimeout {
		return
	}
	for _, s := range c.slots {
		if c.isAppointedUnopened(s) {
			s.isStalled = true
			c.setUnfit(s, true)
		}
	}
}

func (c *Core) isAppointedUnopened(s *slot) bool {
	next := topology.Process{Boot: c.options.Replica.Boot, Incarnation: c.options.Replica.Incarnation + c.incarnations[s.log]}
	return s.replica == nil && s.failure == nil && s.removal == nil && s.record != nil && s.record.Primary().IsSameOpening(next)
}
