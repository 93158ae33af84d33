package hostcore

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// growthLifetime lets the statuses of thousands of logs share one pass over the replicas.
const growthLifetime = time.Second

// diskGrowth is the last estimate of how the replicas fill the disk.
type diskGrowth struct {
	estimatedAt time.Time
	total       wire.DiskGrowth
	// byLog omits the logs that do not grow.
	byLog map[ids.LogID]wire.DiskGrowth
}

// EstimateOtherGrowth returns how the replicas other than that of log fill the disk.
func (c *Core) EstimateOtherGrowth(now time.Time, log ids.LogID) wire.DiskGrowth {
	if now.Sub(c.growth.estimatedAt) >= growthLifetime {
		c.growth = diskGrowth{estimatedAt: now, byLog: map[ids.LogID]wire.DiskGrowth{}}
		for id, s := range c.slots {
			if s.phase != phaseRunning {
				continue
			}
			if own := s.replica.Node.EstimateGrowth(now); own != (wire.DiskGrowth{}) {
				c.growth.total, c.growth.byLog[id] = c.growth.total.Add(own, 1), own
			}
		}
	}
	return c.growth.total.Add(c.growth.byLog[log], -1)
}
