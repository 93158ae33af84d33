package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// savedConsumer is a consumer's last state in a saved log.
type savedConsumer struct {
	record.Consumer
	// heldSince was the newest epoch when its hold began. A node in an earlier one may follow limits that predate that.
	heldSince ids.Epoch
}

type earlierConsumers struct {
	depth     int
	consumers map[string]savedConsumer
}

// findConsumers returns those of the log that ends with tip, a batch of t.
func (t *timeline) findConsumers(tip *batch) map[string]savedConsumer {
	if index := slices.IndexFunc(t.earlierConsumers, func(earlier earlierConsumers) bool { return earlier.depth > tip.depth }); index >= 0 {
		return t.earlierConsumers[index].consumers
	}
	return t.consumers
}

// recordSavedConsumers takes the next saved batch of t. It ignores checkpoints, and so checks what those carry.
func (s *logSimulation) recordSavedConsumers(t *timeline, saved *batch) {
	var pieces record.ConsumerDecoder
	for entry, err := range saved.Entries() {
		if err != nil || !entry.IsConsumerPiece() {
			continue
		}
		if count := len(t.earlierConsumers); count == 0 || t.earlierConsumers[count-1].depth < saved.depth {
			t.earlierConsumers = append(t.earlierConsumers, earlierConsumers{saved.depth, maps.Clone(t.consumers)})
		}
		switch state, isComplete, err := pieces.AddPiece(&entry); {
		case err != nil:
			s.fail(checkConsumers, "the batch at %+v: %v", saved.Start, err)
		case state.IsDeleted:
			delete(t.consumers, state.Name)
		case isComplete:
			previous := t.consumers[state.Name]
			if previous.ID != state.ID || previous.IsHoldDropped || previous.NextOffset < s.getNewest().GetConsumerFloor() {
				previous.heldSince = s.getNewest().Epoch
			}
			t.consumers[state.Name] = savedConsumer{state, previous.heldSince}
		}
	}
}

// listHoldingConsumers returns those for which a node in epoch must keep the log. An override may lose any log.
func (s *logSimulation) listHoldingConsumers(epoch ids.Epoch) []savedConsumer {
	return selectHoldingConsumers(s.getNewestTimeline().consumers, s.getNewest(), epoch)
}

func selectHoldingConsumers(consumers map[string]savedConsumer, newest *topology.View, epoch ids.Epoch) (holding []savedConsumer) {
	for _, name := range slices.Sorted(maps.Keys(consumers)) {
		c := consumers[name]
		if !c.IsHoldDropped && c.NextOffset >= max(newest.ConsumerFloor, newest.ForcedTrimOffset) && c.Term >= newest.ForcedTerm && epoch >= c.heldSince {
			holding = append(holding, c)
		}
	}
	return holding
}

// checkConsumerHolds runs when the node has released the log up to the end of last.
func (n *nodeShell) checkConsumerHolds(last *batch) {
	if len(n.sim.getNewestTimeline().consumers) == 0 {
		return // A further event would change the schedule of a run without consumers.
	}
	epoch := n.getEpoch()
	n.sim.schedule(0, func() { // The checks have then seen what this step has saved.
		for _, c := range n.sim.listHoldingConsumers(epoch) {
			if c.NextOffset < last.getEnd().Offset {
				n.sim.fail(checkConsumers, "%s released log up to offset %d, but consumer %s has committed only up to %d", n.boot, last.End().Offset, c.Name, c.NextOffset)
			}
		}
	})
}

// checkHeldRecordsAreReadable requires that the node calls a held record released only once its loss is recorded.
func (n *nodeShell) checkHeldRecordsAreReadable() {
	if !n.isCheckable() || !n.isReadable {
		return
	}
	view := n.core.GetReadView(n.readClock())
	for _, c := range n.sim.listHoldingConsumers(n.getEpoch()) {
		_, isLost := retention.GetRecordedLosses(n.core.GetConfiguration()).FindOffset(c.NextOffset)
		switch {
		case c.NextOffset >= view.Saved.Offset, isLost:
		case !view.IsStored(c.NextOffset) && view.IsReleased(c.NextOffset):
			n.sim.fail(checkConsumers, "%s calls offset %d released, which consumer %s holds", n.boot, c.NextOffset, c.Name)
		case view.IsStored(c.NextOffset) && c.NextOffset < view.FirstOffset:
			n.sim.count("record was readable only for a consumer")
		}
	}
}

// checkSavedState requires that an acknowledged state is in the saved log.
func (c *consumer) checkSavedState(t *timeline, result *replication.ConsumerResult) {
	if saved := t.consumers[c.name]; saved.ID != result.Consumer.ID || saved.NextOffset < result.Consumer.NextOffset {
		c.sim.fail(checkConsumers, "%+v was acknowledged, but the saved log has %+v", result.Consumer, saved)
	}
}

// checkResumption takes the result of a resumption or a commit, from the primary of term, which extends t.
func (c *consumer) checkResumption(request *replication.ConsumerRequest, result *replication.ConsumerResult, t *timeline, term ids.Term) {
	s, known, next := c.sim, c.known, result.Consumer.NextOffset
	if refusal := result.Refusal; refusal != nil {
		if refusal.Code != wire.CodeDiverged && refusal.Code != wire.CodeUnknownConsumer && refusal.Code != wire.CodeOutOfRange {
			return
		}
		if s.getConfiguration(ids.Epoch(term)).ForcedTerm <= known.timeline.consumers[c.name].Term && s.getNewest().ForcedTerm <= term {
			s.fail(checkConsumers, "consumer %s was refused without an override: %v", c.name, refusal)
		}
		c.known = nil
		return
	}
	switch saved := t.consumers[c.name]; {
	case request.Operation == replication.ConsumerResume && t != known.timeline && saved.Term >= t.forcedTerm && saved.ID != known.id:
		c.known = nil // It was reset after the override, and then once more at the deposed primary, of which this one knows nothing.
		return
	case known.tip != nil && !t.contains(known.tip):
		s.fail(checkConsumers, "consumer %s resumes at offset %d, although an override gave up log that was saved at its last commit", c.name, next)
	case result.Consumer.ID != known.id || next < known.acknowledged || next > known.requested:
		s.fail(checkConsumers, "consumer %s resumes as %+v, expected ID %d and an offset from %d to %d", c.name, result.Consumer, known.id, known.acknowledged, known.requested)
	case request.Operation == replication.ConsumerCommit && next <= request.Commit.Cursor.Offset:
		s.fail(checkConsumers, "consumer %s committed %s, and resumes at offset %d", c.name, request.Commit.Cursor, next)
	}
	c.checkSavedState(t, result)
	if term > known.tip.Term {
		s.count("consumer resumed under a new primary")
	}
	known.acknowledged, known.timeline, known.tip = next, t, t.getTip()
}

// checkDroppedConsumerHolds accepts only the stated limits.
func (s *logSimulation) checkDroppedConsumerHolds(previous *topology.View, change topology.Change) {
	isFilling := s.hasSmallDisk && strings.Contains(change.Reason, "fill")
	firstKept := s.findRecordRange(change.Offset).GetFirst().Position
	heldBytes := int64(s.getNewestTimeline().getTip().getEnd().Position - firstKept)
	if limit := previous.Policy.MaxHoldBytes; !isFilling && (limit == 0 || heldBytes >= 0 && heldBytes+s.measureCheckpointBefore(firstKept) < limit) {
		s.fail(checkConsumers, "the holds before offset %d were dropped with %d bytes after that: %s", change.Offset, heldBytes, change.Reason)
	}
}

// measureCheckpointBefore returns the size of the batches without records that end at position.
func (s *logSimulation) measureCheckpointBefore(position ids.Position) int64 {
	return int64(position - s.getNewestTimeline().getTip().findPrefix(position).findLastRecords().getEnd().Position)
}

// findUnfinishedConsumerWork requires that every member gets the held log. Then the consumers delete themselves, and all of it must be released.
func (s *logSimulation) findUnfinishedConsumerWork() string {
	if s.areConsumerHoldsVerified || s.consumerCount == 0 {
		if count := len(s.getNewestTimeline().consumers); count > 0 {
			return fmt.Sprintf("%d consumers are not deleted", count)
		}
		return ""
	}
	members := s.listMemberHosts(s.getNewest())
	mayHaveLostLog := s.hasLostDisk || slices.ContainsFunc(s.epochs, func(e *epoch) bool { return e.change.AllowHistoryLoss }) ||
		slices.ContainsFunc(s.hosts, func(h *host) bool { return h.isDestroyed })
	for _, c := range s.listHoldingConsumers(s.getNewest().Epoch) {
		held := s.findRecordRange(c.NextOffset)
		lacking := selectElements(members, func(h *host) bool {
			return len(held.Subtract(s.getStoredCopy(s.getDisk(h)))) > 0 || s.hasFlipIn(h, held)
		})
		if len(lacking) > 0 && (len(lacking) < len(members) || !mayHaveLostLog) {
			return fmt.Sprintf("%s lacks offset %d, which consumer %s holds", lacking[0], c.NextOffset, c.Name)
		}
	}
	s.areConsumerHoldsVerified = true
	return "the consumers are not deleted"
}

// hasFlipIn reports whether a segment of held has a flipped bit in its saved log. The file of the last one may have unused bytes after that.
func (s *logSimulation) hasFlipIn(h *host, held ids.RangeSet) bool {
	end := s.getNewestTimeline().getTip().getEnd().Position
	return len(held.Intersect(s.getFlipped(h))) > 0 && slices.ContainsFunc(s.getDisk(h).flips, func(flip bitFlip) bool {
		segment := s.findDamagedSegment(flip)
		return len(segment.Intersect(held)) > 0 && segment.GetFirst().Position+ids.Position(flip.offset) < end
	})
}
