package sim

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// checkSavedRecords maps the records of a newly saved batch back to their calls.
func (s *logSimulation) checkSavedRecords(t *timeline, saved *batch) {
	var current *call
	for offset, data := range saved.Records() {
		if current == nil || offset == t.offsets[current]+ids.Offset(len(current.records)) {
			if len(data) < callIndexBytes || int(binary.LittleEndian.Uint32(data)) >= len(s.calls) {
				s.fail(checkAppends, "offset %d holds a record that nobody appended", offset)
			}
			current = s.calls[binary.LittleEndian.Uint32(data)]
			if current.log != s {
				s.fail(checkIsolation, "offset %d holds call %d, which was appended to %v", offset, current.index, current.log)
			}
			s.checkSavedCall(t, current, offset)
			s.checkSavedToken(current, saved.Term, offset)
			s.checkLastSeen(current, saved, offset)
		}
		if !bytes.Equal(data, current.records[offset-t.offsets[current]]) {
			s.fail(checkAppends, "offset %d does not hold the next record of call %d", offset, current.index)
		}
	}
	if current != nil && t.offsets[current]+ids.Offset(len(current.records)) != saved.End().Offset {
		s.fail(checkAppends, "call %d is saved only in part", current.index)
	}
}

func (s *logSimulation) checkSavedCall(t *timeline, saved *call, offset ids.Offset) {
	last := t.lastCalls[saved.producer]
	if earlierOffset, isRepeat := t.offsets[saved]; isRepeat {
		s.fail(checkAppends, "call %d is stored at offset %d and again at %d", saved.index, earlierOffset, offset)
	}
	switch isOneTimeline := saved.timeline == t && t == s.getNewestTimeline(); {
	case last != nil && last.index > saved.index && isOneTimeline:
		s.fail(checkAppends, "call %d is stored after its writer's later call %d", saved.index, last.index)
	case saved.expectedOffset != wire.AnyOffset && saved.expectedOffset != offset:
		s.fail(checkAppends, "call %d expected offset %d, and is stored at %d", saved.index, saved.expectedOffset, offset)
	case errors.Is(saved.err, producer.ErrRefused) && isOneTimeline:
		s.fail(checkAppends, "call %d is stored at offset %d, after its writer was told: %v", saved.index, offset, saved.err)
	case saved.predecessor != nil && saved.predecessor != last && len(s.timelines) == 1:
		s.fail(checkAppends, "call %d is stored without call %d, which precedes it in an ordered stream", saved.index, saved.predecessor.index)
	case saved.err != nil:
		s.count("append with an unknown outcome was saved later")
	}
	t.offsets[saved], t.lastCalls[saved.producer] = offset, saved
}

// checkCompletion runs when a writer learns the outcome of a call.
func (s *logSimulation) checkCompletion(completed *call, offset ids.Offset, err error) {
	if completed.isComplete {
		s.fail(checkAppends, "call %d completed twice", completed.index)
	}
	completed.isComplete, completed.err, completed.completedAt = true, err, s.now
	isSaved, isSavedAtOffset := false, false
	for _, t := range s.timelines {
		actual, found := t.offsets[completed]
		isSaved, isSavedAtOffset = isSaved || found, isSavedAtOffset || found && actual == offset
	}
	switch {
	case err == nil && !isSavedAtOffset:
		s.fail(checkAppends, "call %d was acknowledged at offset %d, and is not saved there", completed.index, offset)
	case err == nil:
		s.count("append saved")
		s.lastSavedCall = completed
	case errors.Is(err, producer.ErrUnknown):
		s.count("append unknown")
	case isSaved && completed.timeline == s.getNewestTimeline() && len(s.timelines) == 1:
		s.fail(checkAppends, "call %d is saved, and its writer was told: %v", completed.index, err)
	default:
		s.count("append refused")
	}
}

// offsetQuery is a request whose answer states the end of the saved log.
type offsetQuery struct {
	timeline *timeline
	// lowest is the saved offset at the moment when the node received the request.
	lowest ids.Offset
}

func (n *nodeShell) startOffsetQuery() offsetQuery {
	t := n.sim.timelines[0]
	if n.configuration != nil {
		t = n.sim.findTimeline(n.configuration.Term)
	}
	return offsetQuery{t, t.getSavedOffset()}
}

// checkOffsetAnswer requires that the saved offset had the answered value at
// some moment between the request and the answer. It only grows, so that is
// exactly linearizability.
func (n *nodeShell) checkOffsetAnswer(query offsetQuery, description string, actual ids.Offset) {
	if highest := query.timeline.getSavedOffset(); actual < query.lowest || actual > highest {
		n.sim.fail(checkLinearizable, "%s answered %s with offset %d, but the saved offset went from %d to %d meanwhile",
			n.boot, description, actual, query.lowest, highest)
	}
	n.sim.count("linearizable answer: " + description)
}
