package routing

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// ShipInterval is the period at which a standby outside the wait set is fed.
const ShipInterval = 5 * time.Millisecond

// Slot numbers one standby's periods.
type Slot int64

// Use marks a slot as used, given that current is later. After a pause the previous slot counts first,
// so a commit that closely follows another, such as its segment's checkpoint, does not wait for a tick.
func (s *Slot) Use(current Slot) { *s = max(*s+1, current-1) }

// Schedule gives each standby one time slot in every ShipInterval, and spreads them over it.
// Simultaneous slots would queue a burst ahead of the next synchronous batch.
type Schedule struct {
	elapsed, spacing time.Duration
	// period numbers the latest ShipInterval with newly saved log, and sharedLimit is the saved
	// position when that was first seen.
	period      Slot
	sharedLimit ids.Position
}

// Advance takes the time since any fixed moment. A period stays open until there is log for it,
// so a commit after a pause is shipped at once.
func (c *Schedule) Advance(elapsed time.Duration, saved ids.Position, standbyCount int) {
	c.elapsed, c.spacing = elapsed, ShipInterval/time.Duration(max(1, standbyCount))
	if period := c.GetSlot(0); period > c.period && c.sharedLimit < saved {
		c.period.Use(period)
		c.sharedLimit = saved
	}
}

// GetSlot returns the current slot of the standby with index.
func (c *Schedule) GetSlot(index int) Slot {
	return Slot((c.elapsed + time.Duration(index)*c.spacing) / ShipInterval)
}

// GetSharedLimit returns where the senders of compressed log stop. They share a chunk only if
// they stop at the same positions.
func (c *Schedule) GetSharedLimit() ids.Position { return c.sharedLimit }
