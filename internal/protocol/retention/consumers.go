package retention

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// ConsumerHold is the claim of a log's named consumers. They store no log, so every holder claims it for them.
type ConsumerHold struct {
	// Offset is the lowest that one of them holds, or ids.UnboundedOffset.
	Offset ids.Offset
	// IsUnknown makes Offset only a lower bound. The nodes keep that log, but fetch none of it, and it is not owed.
	IsUnknown bool
}

// GetRecordedLosses returns the log whose loss needs no further record for a consumer. The baseline does not apply
// to consumers, so its absent log counts only once it may have a loss that is no longer listed.
func GetRecordedLosses(configuration *topology.Configuration) ids.RangeSet {
	if len(configuration.Losses) == topology.MaxLosses {
		return configuration.GetAbandonedRanges()
	}
	return configuration.GetLostRanges()
}

func (d *decision) locateConsumerHold() {
	d.ConsumerStart = ids.UnboundedPoint
	if hold := d.ConsumerHold; hold != nil && hold.Offset != ids.UnboundedOffset {
		d.ConsumerStart = d.locate(topology.HistoryWindow{UntilTrim: true}, hold.Offset)
	}
}

// listConsumerClaims returns the hold as a window, if that is known. A consumer starts at a retained
// record, so the hold is owed all that it covers.
func (d *decision) listConsumerClaims() Claim {
	if d.ConsumerStart == ids.UnboundedPoint || d.ConsumerHold.IsUnknown {
		return nil
	}
	return Claim{d.ConsumerStart}
}

// applyConsumerHold makes every member keep and fetch the held log. The archive keeps it too, since it counts as a copy.
func (d *decision) applyConsumerHold() {
	if d.ConsumerStart == ids.UnboundedPoint {
		return
	}
	d.ConsumerHeld = d.existing.SelectFrom(d.ConsumerStart)
	d.possibleConsumerHold = everything.Subtract(GetRecordedLosses(d.Configuration)).SelectFrom(d.ConsumerStart)
	d.SharedFrom = min(d.SharedFrom, d.listConsumerClaims().Select(d.Available).GetFirst().Position)
	for index := range d.Assignments {
		a := &d.Assignments[index]
		a.KeepFromForHolders, a.KeepFrom = a.KeepFrom, min(a.KeepFrom, d.ConsumerStart.Position)
	}
}
