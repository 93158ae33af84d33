package sim

import (
	"slices"
	"sort"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// batch is a node of the tree of every batch that any primary ever sealed. A
// log is a path in that tree, so its last batch identifies all of it. A nil
// batch is the empty log.
type batch struct {
	record.Batch
	parent *batch
	// depth is the number of its ancestors.
	depth    int
	sealedAt time.Duration
}

// batchKey identifies a batch by what wal.State shows of it.
type batchKey struct {
	end      ids.Position
	checksum record.Checksum
}

func (b *batch) getEnd() ids.Point {
	if b == nil {
		return ids.Point{}
	}
	return b.End()
}

// findPrefix returns the last batch of b's log that ends at or before end.
func (b *batch) findPrefix(end ids.Position) *batch {
	for b != nil && b.Start.Position+ids.Position(b.Length) > end {
		b = b.parent
	}
	return b
}

func (b *batch) hasPrefix(prefix *batch) bool {
	return prefix == nil || b.findPrefix(prefix.getEnd().Position) == prefix
}

// timeline is the saved log: everything that any node has ever called saved.
// It only grows. An operator's override, which may lose saved records, starts
// a new timeline; the old primary may go on extending the old one.
type timeline struct {
	forcedTerm ids.Term
	batches    []*batch
	// savedAt and savingTerms say when each batch was saved, and by which primary.
	savedAt     []time.Duration
	savingTerms []ids.Term
	// lastCalls holds the latest saved call of each writer.
	lastCalls map[*producer.Producer]*call
	// offsets holds the offset of each saved call.
	offsets   map[*call]ids.Offset
	consumers map[string]savedConsumer
	// earlierConsumers holds the consumers before each batch that changes them.
	earlierConsumers []earlierConsumers
}

func (s *logSimulation) startTimeline(forcedTerm ids.Term) {
	s.timelines = append(s.timelines, &timeline{
		forcedTerm: forcedTerm, lastCalls: map[*producer.Producer]*call{}, offsets: map[*call]ids.Offset{}, consumers: map[string]savedConsumer{},
	})
}

// findTimeline returns the timeline that the primary of term extends.
func (s *logSimulation) findTimeline(term ids.Term) *timeline {
	for _, candidate := range slices.Backward(s.timelines) {
		if candidate.forcedTerm <= term {
			return candidate
		}
	}
	return nil
}

func (s *logSimulation) getNewestTimeline() *timeline { return s.timelines[len(s.timelines)-1] }

func (t *timeline) getTip() *batch {
	if len(t.batches) == 0 {
		return nil
	}
	return t.batches[len(t.batches)-1]
}

func (t *timeline) getSavedOffset() ids.Offset { return t.getTip().getEnd().Offset }

func (t *timeline) contains(b *batch) bool {
	return b.depth < len(t.batches) && t.batches[b.depth] == b
}

// findSavedPrefix returns the part of b's log that was saved in term or before.
// A later term may save more of it, from another copy, after the primary of term
// has rightly had it truncated.
func (t *timeline) findSavedPrefix(b *batch, term ids.Term) *batch {
	for b != nil && (!t.contains(b) || t.savingTerms[b.depth] > term) {
		b = b.parent
	}
	return b
}

// findSavingTime returns when the record at offset was saved, if it has been.
func (t *timeline) findSavingTime(offset ids.Offset) (time.Duration, bool) {
	if offset >= t.getSavedOffset() {
		return 0, false
	}
	return t.savedAt[sort.Search(len(t.batches), func(index int) bool { return t.batches[index].End().Offset > offset })], true
}

// isSaved reports whether any timeline contains b.
func (s *logSimulation) isSaved(b *batch) bool {
	return slices.ContainsFunc(s.timelines, func(t *timeline) bool { return t.contains(b) })
}

// recordSaved handles a node's claim that the log up to tip is saved.
func (s *logSimulation) recordSaved(claimant *nodeShell, tip *batch) {
	t := s.findTimeline(tip.Term)
	// An appointee may have saved, as inherited log, what its author saves later.
	if isAuthor := claimant.isPrimary && claimant.configuration.Term == tip.Term; t.contains(tip) || !isAuthor && s.isSaved(tip) {
		return
	}
	if !tip.hasPrefix(t.getTip()) {
		s.fail(checkSavedLog, "%s calls %+v of term %d saved, in a log without the saved batch that ends at %+v",
			claimant.boot, tip.End(), tip.Term, t.getTip().End())
	}
	var added []*batch
	for b := tip; b != t.getTip(); b = b.parent {
		added = append(added, b)
	}
	for _, b := range slices.Backward(added) {
		t.batches, t.savedAt, t.savingTerms = append(t.batches, b), append(t.savedAt, s.now), append(t.savingTerms, tip.Term)
		s.checkSavedRecords(t, b)
		s.recordSavedConsumers(t, b)
	}
	if t == s.getNewestTimeline() {
		if s.ledger.unfollowed.GetEnd() == ids.UnboundedPoint {
			s.ledger.unfollowed = ids.NewRangeSet(ids.Range{End: tip.End()}).Subtract(s.getCopy(s.getPrimaryHost()))
		}
		s.checkDurability(claimant, tip)
		s.checkSavedSites(claimant, tip)
	} else {
		s.count("deposed primary saved records after an override")
	}
}
