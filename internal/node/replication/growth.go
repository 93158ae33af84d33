package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// EstimateGrowth returns how the log fills the node's disk. It changes nothing, so it needs no event.
func (n *Node) EstimateGrowth(now time.Time) wire.DiskGrowth {
	meter := &n.follower.primaryRate
	if n.primary != nil {
		meter = &n.primary.writeRate
	}
	// The meter of an idle or cut-off replica keeps its last rate.
	if meter.bytesPerSecond == 0 || now.Sub(meter.sampledAt) > 3*rateMeterInterval || n.member == nil {
		return wire.DiskGrowth{}
	}
	return n.keeper.EstimateGrowth(new(n.describeReplica(now)), meter.bytesPerSecond)
}
