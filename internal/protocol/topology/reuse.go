package topology

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// MayHaveReused reports whether a writer may know another record at offset than the log's.
// The range has no end, since a primary that is cut off may go on saving records.
func (c *Configuration) MayHaveReused(offset ids.Offset) bool {
	return c.ReusedOffset != nil && offset >= *c.ReusedOffset
}

// markReusedOffsets extends the reused range of c, which follows previous, by the offsets that change may give up.
func (c *Configuration) markReusedOffsets(previous *Configuration, change Change) {
	first, mayReuse := c.findReusedOffset(previous, change)
	if mayReuse && !c.MayHaveReused(first) {
		c.ReusedOffset = &first
	}
}

// findReusedOffset returns 0 if nothing says where the abandoned log diverged.
func (c *Configuration) findReusedOffset(previous *Configuration, change Change) (first ids.Offset, mayReuse bool) {
	if change.Kind == KindAdopt {
		return 0, change.Evidence.SkipsEpochs
	}
	// A silent member of the commit set may have led an epoch that the witnesses have lost, and that this change skips.
	mayAbandonTerm := slices.ContainsFunc(previous.CommitSet, func(process Process) bool {
		return slices.Contains(change.Unreported, process.Member)
	})
	if !mayAbandonTerm && !change.Kind.IsOverride() {
		return 0, false
	}
	var best *Report
	if change.Evidence != nil {
		best = change.Evidence.FindReport(c.Primary().Member)
	}
	if best == nil {
		return 0, true
	}
	end := best.End.Offset
	if c.ForcedEnd.Position > 0 {
		end = c.ForcedEnd.Offset
	}
	switch {
	case best.LastTerm == previous.Term:
		// A synchronous standby that still runs has every saved record, as in any failover.
		isComplete := slices.Contains(previous.CommitSet[1:], best.Process) && best.CanLead() && end >= change.Evidence.GetKnownSaved(previous)
		return end, mayAbandonTerm || !isComplete
	case previous.KeepsSavedLogOf(best.LastTerm): // A later term may have replaced its unsaved end.
		return min(end, best.Saved.Offset), true
	}
	return 0, true
}

func trustOffsets(c *Configuration, _ Change) error {
	if c.ReusedOffset == nil {
		return ErrAlreadyDone
	}
	c.ReusedOffset = nil
	return nil
}
