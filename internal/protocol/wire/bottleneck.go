package wire

import "time"

// minOutlierExcess keeps the differences among healthy members from drawing a warning.
const minOutlierExcess = 10 * time.Millisecond

// IsOutlier reports whether this member alone at least doubles the commit latency.
func (b *Bottleneck) IsOutlier() bool {
	return b.NextDelay > 0 && b.Delay >= b.NextDelay+max(minOutlierExcess, b.NextDelay)
}
