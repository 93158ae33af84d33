package sim

import (
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// consumer is the application of one named consumer. Like reader, it calls the nodes directly.
type consumer struct {
	sim  *logSimulation
	name string
	// requestCount numbers its requests. It ignores the result of any but the latest.
	requestCount int
	// known is nil unless its last creation was acknowledged, and it has requested no other, or a deletion, since.
	known *knownConsumer
	// stoppedUntil ends a period without commits.
	stoppedUntil time.Duration
}

// knownConsumer is what the results have promised.
type knownConsumer struct {
	id uint64
	// The cluster must resume it between acknowledged and requested.
	acknowledged, requested ids.Offset
	// tip ended the saved log of timeline at the last acknowledgement.
	timeline *timeline
	tip      *batch
}

func (s *logSimulation) startConsumers() {
	for index := range s.consumerCount {
		added := &consumer{sim: s, name: fmt.Sprint("consumer-with-a-long-name-", index)}
		s.runWithStream(s.deriveLogStream(added.name), added.run)
	}
}

func (c *consumer) run() {
	s := c.sim
	s.schedule(s.drawScale(5*time.Millisecond, 500*time.Millisecond), c.run)
	if n := s.getNode(drawElement(s.random, s.listHosts(kindNode)...)); n != nil && !n.isPaused && !n.isStopped {
		n.runStep(n.checkHeldRecordsAreReadable)
	}
	// A paused process would reorder the requests, and a reset that arrives late is a further reset.
	leaders := selectElements(s.hosts, func(h *host) bool { return s.getNode(h) != nil && s.getNode(h).isPrimary && !s.getNode(h).isPaused })
	if len(leaders) == 0 || s.isDeleted() {
		return
	}
	n := s.getNode(drawElement(s.random, leaders...))
	switch {
	case s.areConsumerHoldsVerified:
		if _, exists := s.getNewestTimeline().consumers[c.name]; exists {
			c.submit(n, replication.ConsumerRequest{Operation: replication.ConsumerDelete})
		}
	case s.isHealed, s.stopsConsumers && c.known != nil, s.now < c.stoppedUntil && s.drawChance(0.9):
	case c.known == nil || s.drawChance(0.01):
		settings := wire.ConsumerSettings{Reset: true, AtEnd: s.drawChance(0.2)}
		if !settings.AtEnd && s.drawChance(0.3) {
			settings.From = new(ids.Offset(s.random.Uint64N(uint64(s.getNewestTimeline().getSavedOffset()) + 2)))
		}
		c.submit(n, replication.ConsumerRequest{Operation: replication.ConsumerCreate, Settings: settings})
	case s.drawChance(0.01):
		c.submit(n, replication.ConsumerRequest{Operation: replication.ConsumerDelete})
	case s.drawChance(0.05):
		c.stoppedUntil = s.now + s.drawScale(500*time.Millisecond, 20*time.Second)
	case s.now < c.stoppedUntil, s.drawChance(0.3):
		c.submit(n, replication.ConsumerRequest{Operation: replication.ConsumerResume})
	default:
		c.commit(n, c.known.acknowledged+ids.Offset(s.random.IntN(drawElement(s.random, 3, 30, 1000))))
	}
}

// commit takes the cursor of the record at offset, or of the last one that is saved.
func (c *consumer) commit(n *nodeShell, offset ids.Offset) {
	last := c.known.timeline.getTip().findLastRecords()
	for last != nil && last.Start.Offset > offset {
		last = last.parent.findLastRecords()
	}
	if last != nil {
		cursor := wire.Cursor{Offset: min(offset, last.End().Offset-1), Term: last.Term}
		c.known.requested = max(c.known.requested, cursor.Offset+1)
		c.submit(n, replication.ConsumerRequest{Operation: replication.ConsumerCommit, Commit: wire.ConsumerCommit{ID: c.known.id, Cursor: cursor}})
	}
}

func (c *consumer) submit(n *nodeShell, request replication.ConsumerRequest) {
	if request.Operation == replication.ConsumerCreate || request.Operation == replication.ConsumerDelete {
		c.known = nil
	}
	c.requestCount++
	request.Name, request.Certificate = c.name, "owner"
	requestIndex := c.requestCount
	n.runStep(func() {
		term := n.core.GetConfiguration().Term
		n.core.SubmitConsumerRequest(n.readClock(), &request, func(result replication.ConsumerResult) {
			c.sim.trace(n.host, "answers %s, operation %d: %+v, refusal %v", c.name, request.Operation, result.ConsumerReply, result.Refusal)
			c.sim.schedule(0, func() { // The checks have then seen what this step has saved.
				if requestIndex == c.requestCount {
					c.handleResult(&request, &result, term)
				}
			})
		})
	})
}

func (c *consumer) handleResult(request *replication.ConsumerRequest, result *replication.ConsumerResult, term ids.Term) {
	s, t := c.sim, c.sim.findTimeline(term)
	if result.Refusal != nil {
		s.count("consumer refused: " + result.Refusal.Code.String())
	}
	switch {
	case request.Operation == replication.ConsumerCreate && result.Refusal == nil:
		next := result.Consumer.NextOffset
		c.known = &knownConsumer{id: result.Consumer.ID, acknowledged: next, requested: next, timeline: t, tip: t.getTip()}
		c.checkSavedState(t, result)
	case c.known != nil && t.forcedTerm >= c.known.timeline.forcedTerm:
		c.checkResumption(request, result, t, term)
	}
}
