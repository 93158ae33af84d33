package retention

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// ConsumerHold is the claim of a log's named consumers. They store no log, so they are no holders.
type ConsumerHold struct {
	// Offset is the lowest that one of them holds, or ids.UnboundedOffset.
	Offset ids.Offset
	// IsUnknown makes Offset only a lower bound. The nodes keep that log, but fetch none of it.
	IsUnknown bool
}

// applyConsumerHold leaves nothing to the archive, whose expiry then need not know of consumers.
func (d *decision) applyConsumerHold() {
	hold := d.ConsumerHold
	if hold == nil || hold.Offset == ids.UnboundedOffset {
		return
	}
	start := d.locate(topology.HistoryWindow{UntilTrim: true}, hold.Offset)
	if d.ConsumerHeld = d.existing.SelectFrom(start); !hold.IsUnknown {
		d.SharedFrom = min(d.SharedFrom, d.Available.SelectFrom(start).GetFirst().Position)
	}
	for index := range d.Assignments {
		if a := &d.Assignments[index]; a != d.archive {
			a.KeepFromForHolders, a.KeepFrom = a.KeepFrom, min(a.KeepFrom, start.Position)
		}
	}
}
