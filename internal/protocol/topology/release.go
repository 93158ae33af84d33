package topology

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

// ReleaseOffsets are the offsets of a configuration that release log because of later log: a trim follows the
// application's snapshot, and dropped holds follow the other consumers' commits. See journal/release-order.md.
type ReleaseOffsets struct {
	// IsKnown is false in the zero value only.
	IsKnown       bool       `json:"known,omitempty"`
	Trim          ids.Offset `json:"trim,omitempty"`
	ConsumerFloor ids.Offset `json:"consumer_floor,omitempty"`
}

// GetReleaseOffsets returns those of this epoch.
func (c *Configuration) GetReleaseOffsets() ReleaseOffsets {
	return ReleaseOffsets{IsKnown: true, Trim: c.TrimOffset, ConsumerFloor: c.ConsumerFloor}
}

// Limit returns the lower of each pair of offsets, or limit if o is unknown.
func (o ReleaseOffsets) Limit(limit ReleaseOffsets) ReleaseOffsets {
	if !o.IsKnown {
		return limit
	}
	return ReleaseOffsets{IsKnown: true, Trim: min(o.Trim, limit.Trim), ConsumerFloor: min(o.ConsumerFloor, limit.ConsumerFloor)}
}

// Covers reports whether o is unknown, or has no lower offset than other.
func (o ReleaseOffsets) Covers(other ReleaseOffsets) bool { return o.Limit(other) == other }

// revertReleaseOffsets is for an override that appoints best. A forced trim stays, since it must hide its records whatever follows them.
func (c *View) revertReleaseOffsets(best *Report) {
	end := best.End.Offset
	offsets := c.GetReleaseOffsets().Limit(ReleaseOffsets{Trim: end, ConsumerFloor: end})
	if version.GateAppliedOffsets.IsOpen(c.GetActiveVersion()) {
		offsets = best.Applied.Limit(offsets)
	}
	c.ForcedTrimOffset = min(c.ForcedTrimOffset, end)
	c.TrimOffset, c.ConsumerFloor = max(offsets.Trim, c.ForcedTrimOffset), offsets.ConsumerFloor
}
