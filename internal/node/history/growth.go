package history

import (
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// minHoldSegmentCount separates a hold from the segments that await their upload.
	minHoldSegmentCount = 2
	// maxWindowBytes keeps the sum over a node's logs from overflowing. A larger window counts as unlimited.
	maxWindowBytes = 1 << 48
)

// EstimateGrowth returns how the log, which is written at bytesPerSecond, fills its disk.
func (k *Keeper) EstimateGrowth(r *Replica, bytesPerSecond int64) wire.DiskGrowth {
	policy, state := &r.Configuration.Policy, k.log.GetState()
	isUnbounded := measureDistance(k.limits.KeepFrom, state.End.Position) > minHoldSegmentCount*policy.SegmentBytes
	var windowBytes float64
	for _, window := range []*topology.HistoryWindow{&policy.History, r.Member.History} {
		if window != nil {
			windowBytes = max(windowBytes, float64(window.Bytes), window.Age.Seconds()*float64(bytesPerSecond))
			isUnbounded = isUnbounded || window.UntilTrim || windowBytes > maxWindowBytes
		}
	}
	if isUnbounded {
		return wire.DiskGrowth{BytesPerSecond: bytesPerSecond}
	}
	if remaining := int64(windowBytes) - measureDistance(state.First.Position, state.End.Position); remaining > 0 {
		return wire.DiskGrowth{WindowBytesPerSecond: bytesPerSecond, WindowBytes: remaining}
	}
	return wire.DiskGrowth{}
}
