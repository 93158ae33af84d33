package hostcore

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/quiescence"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A primary repeats its proposal until the epoch ends. A host sends at most maxRepeatedProposals of those in each repetitionInterval,
// so that slow witnesses do not get more work for being slow. See journal/cold-start.md.
const (
	maxRepeatedProposals = 16
	repetitionInterval   = quiescence.Interval
)

type proposalState struct {
	proposals []topology.Change
	// repeating holds each slot whose repetition is set, oldest first.
	repeating []*slot
	// repeatedCount is the number of repetitions since intervalStartedAt.
	repeatedCount     int
	intervalStartedAt time.Time
}

// sentProposals is what a slot has proposed in proposedEpoch.
type sentProposals struct {
	proposedEpoch ids.Epoch
	proposedKinds []topology.Kind
	// repetition is the latest that has not been sent, or nil.
	repetition *topology.Change
}

// queueProposal lets the first proposal of each kind and epoch pass all repetitions.
func (c *Core) queueProposal(s *slot, change topology.Change) {
	if s.proposedEpoch != change.IfEpoch {
		s.proposedEpoch, s.proposedKinds = change.IfEpoch, nil
	}
	if !slices.Contains(s.proposedKinds, change.Kind) {
		s.proposedKinds, c.proposals = append(s.proposedKinds, change.Kind), append(c.proposals, change)
		return
	}
	if s.repetition == nil {
		c.repeating = append(c.repeating, s)
	}
	s.repetition = &change
}

func (c *Core) takeRepetitions(now time.Time) {
	if now.Sub(c.intervalStartedAt) >= repetitionInterval {
		c.intervalStartedAt, c.repeatedCount = now, 0
	}
	for len(c.repeating) > 0 && c.repeatedCount < maxRepeatedProposals {
		s := c.repeating[0]
		if s.phase == phaseRunning && s.repetition.IfEpoch == s.getEpoch() {
			c.proposals, c.repeatedCount = append(c.proposals, *s.repetition), c.repeatedCount+1
		}
		s.repetition, c.repeating[0], c.repeating = nil, nil, c.repeating[1:]
	}
}

func (c *Core) sendProposals(now time.Time) {
	if c.takeRepetitions(now); len(c.proposals) == 0 {
		return
	}
	for changes := range slices.Chunk(c.proposals, maxMessageRecords) {
		for _, target := range c.witnesses.ListEndpoints() {
			c.send(target, &wire.Control{Propose: changes})
		}
	}
	c.proposals = nil
}
