package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/admission"
	"github.com/epochlog/epochlog/internal/node/barrier"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// commitState tracks what is saved, and who waits for it.
type commitState struct {
	// waitSet is the commit set without the primary, plus the candidates.
	waitSet []waitEntry
	// lacksSites is LacksSyncSites of the configuration. A candidate does not count, since it cannot be appointed.
	lacksSites bool
	// markerEnd is the end of the term's start marker. Until it is saved, the
	// primary does not know how much of the log that it inherited is saved.
	markerEnd ids.Position
	// startOffset is the offset of the term's first record.
	startOffset ids.Offset
	// waiters are in order of arrival.
	waiters  []waiter
	barriers barrier.Queue
}

// waitEntry is a process that writes wait for, and the member's standby, which
// may be connected to another process or to none.
type waitEntry struct {
	process topology.Process
	standby *standby
}

// waiter is an append that is in the log but not known to be saved.
type waiter struct {
	caller       Caller
	log          ids.LogID
	producer     ids.ProducerID
	sequence     ids.Sequence
	offset       ids.Offset
	term         ids.Term
	endOffset    ids.Offset
	payloadBytes int
	// ticket is zero for a retry.
	ticket admission.Ticket
}

func (w *waiter) resolve(node *Node, result wire.AppendResult) {
	result.Log, result.Producer, result.Sequence = w.log, w.producer, w.sequence
	node.resolveAppend(w.caller, result, w.payloadBytes)
}

func (p *primary) isSavedKnown() bool { return p.node.saved.Position >= p.markerEnd }

// advanceSaved takes the minimum of the wait set's progress.
func (p *primary) advanceSaved(now time.Time) {
	node := p.node
	durable, echo := node.log.GetState().Durable, node.getStamp(now)
	p.selector.RecordOwnFlush(now, durable.Position)
	if node.peers.GetConflict() != nil {
		return
	}
	if p.lacksSites { // Not even the start marker, since that saves the inherited log.
		durable = ids.Point{}
	}
	for _, entry := range p.waitSet {
		if entry.standby.process != entry.process {
			return
		}
		durable = findEarliestPoint(durable, entry.standby.ack.Durable)
		echo = min(echo, entry.standby.ack.Echo)
	}
	if p.lacksStandbys() { // Only the start marker, which reads need, is saved with fewer copies.
		durable = findEarliestPoint(durable, ids.Point{Position: p.markerEnd, Offset: p.startOffset})
	}
	if durable.Position >= p.markerEnd {
		node.caughtUp = true
		node.raiseSaved(durable)
		p.resolveWaiters(now)
	}
	p.confirmTerm(node.getStampTime(echo))
}

func (p *primary) awaitSaved(request *Request, offset ids.Offset, ticket admission.Ticket) {
	p.waiters = append(p.waiters, waiter{
		caller:       request.caller,
		log:          request.Log,
		producer:     request.Producer,
		sequence:     request.Sequence,
		offset:       offset,
		term:         p.findTerm(offset),
		endOffset:    p.sequencer.getNextOffset(),
		payloadBytes: len(request.Payload),
		ticket:       ticket,
	})
}

func (p *primary) mayResolveWaiters() bool {
	return p.isSavedKnown() && p.node.peers.GetConflict() == nil
}

// resolveSavedRetries answers, in order, the retries of producer up to the saved append at offset. A retry otherwise waits for the
// end of the log, which under overload can take longer than each of its connections lasts. The scan is too slow for a failover's retries.
func (p *primary) resolveSavedRetries(producer ids.ProducerID, offset ids.Offset) {
	if !p.mayResolveWaiters() {
		return
	}
	p.waiters = slices.DeleteFunc(p.waiters, func(retry waiter) bool {
		isSaved := retry.ticket.IsZero() && retry.producer == producer && retry.offset <= offset
		if isSaved {
			retry.resolve(p.node, wire.AppendResult{Offset: retry.offset, Term: retry.term})
		}
		return isSaved
	})
}

func (p *primary) resolveWaiters(now time.Time) {
	if !p.mayResolveWaiters() {
		return
	}
	count, last := 0, new(admission.Ticket)
	for ; count < len(p.waiters) && p.waiters[count].endOffset <= p.node.saved.Offset; count++ {
		saved := &p.waiters[count]
		saved.resolve(p.node, wire.AppendResult{Offset: saved.offset, Term: saved.term})
		if !saved.ticket.IsZero() {
			last = &saved.ticket
		}
	}
	if !last.IsZero() {
		p.recordSaved(now, *last)
	}
	p.waiters = slices.Delete(p.waiters, 0, count)
	p.resolveConsumerWaiters()
}

// abandonWaiters answers everyone who waits, when the term ends.
func (p *primary) abandonWaiters(refusal *wire.Error) {
	for _, unsaved := range p.waiters {
		unsaved.resolve(p.node, wire.AppendResult{Code: wire.CodeDeposed, Message: "the primary lost its term before the append was saved"})
	}
	p.waiters = nil
	p.barriers.RefuseAll(refusal)
}
