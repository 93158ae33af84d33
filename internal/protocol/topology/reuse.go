package topology

import "github.com/epochlog/epochlog/internal/protocol/ids"

// MayHaveReused reports whether a writer may know another record at offset than the log's.
// The range has no end, since a primary that is cut off may go on saving records.
func (c *Configuration) MayHaveReused(offset ids.Offset) bool {
	return c.ReusedOffset != nil && offset >= *c.ReusedOffset
}

// markReusedOffsets extends the reused range of c, which follows previous, by the offsets that change may give up.
func (c *Configuration) markReusedOffsets(previous *Configuration, change Change) {
	var first ids.Offset
	switch {
	case change.Kind.IsOverride():
		best := change.Evidence.FindReport(c.Primary().Member)
		if best.LastTerm == previous.Term {
			first = c.ForcedEnd.Offset
		} else if previous.KeepsSavedLogOf(best.LastTerm) { // A later term may have replaced its unsaved end.
			first = min(c.ForcedEnd.Offset, best.Saved.Offset)
		}
	case change.Kind == KindAdopt && change.Evidence.SkipsEpochs: // Nothing says where the abandoned epochs diverged.
	default:
		return
	}
	if !c.MayHaveReused(first) {
		c.ReusedOffset = &first
	}
}

func trustOffsets(c *Configuration, _ Change) error {
	if c.ReusedOffset == nil {
		return ErrAlreadyDone
	}
	c.ReusedOffset = nil
	return nil
}
