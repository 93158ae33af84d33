package retention

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Claim is the union of some windows, each given by its start. They cannot be merged into
// one, because a size or an age bounds a window's position and a trim its offset.
type Claim []ids.Point

// Select returns the part of set that c covers.
func (c Claim) Select(set ids.RangeSet) ids.RangeSet {
	var parts []ids.Range
	for _, start := range c {
		parts = append(parts, set.SelectFrom(start)...)
	}
	selected := ids.NewRangeSet(parts...)
	for index := range selected {
		for _, part := range parts { // The window with the lowest position need not have the lowest offset.
			if merged := &selected[index]; merged.Contains(part.First.Position) {
				merged.First.Offset = min(merged.First.Offset, part.First.Offset)
			}
		}
	}
	return selected
}

// GetStart returns a point before which c covers nothing.
func (c Claim) GetStart() ids.Point {
	lowest := ids.UnboundedPoint
	for _, start := range c {
		lowest = ids.Point{Position: min(lowest.Position, start.Position), Offset: min(lowest.Offset, start.Offset)}
	}
	return lowest
}

// Locator returns lower bounds for the start of a window from which the log before trimOffset is cut.
type Locator func(window topology.HistoryWindow, trimOffset ids.Offset) ids.Point

// ListWindows returns the policy's window, and then the member's own if it has one.
func ListWindows(configuration *topology.Configuration, member *topology.Member, locate Locator) Claim {
	claim := Claim{locate(configuration.Policy.History, configuration.TrimOffset)}
	if member.History != nil {
		claim = append(claim, locate(*member.History, configuration.GetTrimOffset(member)))
	}
	return claim
}
