package wire

import "time"

// minOutlierExcess keeps the differences among healthy members from drawing a warning.
const minOutlierExcess = 10 * time.Millisecond

// ListMembers returns b and its Others.
func (b *Bottleneck) ListMembers() []Bottleneck { return append([]Bottleneck{*b}, b.Others...) }

// IsOutlier reports whether this member, with Others, at least doubles the commit latency.
func (b *Bottleneck) IsOutlier() bool {
	return b.NextDelay > 0 && b.Delay >= b.NextDelay+max(minOutlierExcess, b.NextDelay)
}
