package sim

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/producer"
)

// findLastRecords returns the last batch of b's log that has a record, or nil.
func (b *batch) findLastRecords() *batch {
	for b != nil && b.RecordCount == 0 {
		b = b.parent
	}
	return b
}

// checkLastSeen requires that a conditional call, which container stores at offset, follows the very record that its writer saw.
func (s *logSimulation) checkLastSeen(stored *call, container *batch, offset ids.Offset) {
	// The primary of an abandoned timeline may not know of the override.
	if stored.lastSeen == nil || s.findTimeline(container.Term).forcedTerm < stored.timeline.forcedTerm {
		return
	}
	if offset != container.Start.Offset || container.parent.findLastRecords() != stored.lastSeen {
		s.fail(checkAppends, "call %d is stored at offset %d, after another record than the one of term %d that its writer saw",
			stored.index, offset, stored.lastSeen.Term)
	}
	s.count("conditional append follows the record that its writer saw")
}

// checkCursor requires that an acknowledgement has the term in which the call is saved.
func (s *logSimulation) checkCursor(completed *call, outcome producer.Outcome) {
	hasCursor := func(t *timeline) bool {
		index, _ := slices.BinarySearchFunc(t.batches, outcome.EndOffset, func(b *batch, end ids.Offset) int { return int(b.End().Offset - end) })
		offset, isSaved := t.offsets[completed]
		return isSaved && offset+ids.Offset(len(completed.records)) == outcome.EndOffset && t.batches[index].Term == outcome.Term
	}
	if outcome.Err == nil && !slices.ContainsFunc(s.timelines, hasCursor) {
		s.fail(checkAppends, "call %d was acknowledged with the cursor %d:%d, which is not that of its last record",
			completed.index, outcome.EndOffset-1, outcome.Term)
	}
}
