package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/ids"
	"github.com/epochlog/epochlog/internal/topology"
	"github.com/epochlog/epochlog/internal/wire"
)

const (
	// barrierTimeout bounds the wait for a confirmation of the term.
	barrierTimeout = 2 * time.Second
	// witnessConfirmationDelay is how long a barrier waits for the wait set
	// before the witnesses are asked as well.
	witnessConfirmationDelay = 100 * time.Millisecond
)

// commitState tracks what is saved, and who waits for it.
type commitState struct {
	// waitSet is the commit set without the primary, plus the candidates.
	waitSet []waitEntry
	// markerEnd is the end of the term's start marker. Until it is saved, the
	// primary does not know how much of the log that it inherited is saved.
	markerEnd ids.Position
	// confirmedAt is the latest time at which no later term can have saved
	// anything.
	confirmedAt time.Time
	// waiters and barriers are in order of arrival.
	waiters  []waiter
	barriers []barrier
}

// waitEntry is a process that writes wait for, and the member's standby, which
// may be connected to another process or to none.
type waitEntry struct {
	process topology.Process
	standby *standby
}

// waiter is an append that is in the log but not known to be saved.
type waiter struct {
	writer       Writer
	sequence     ids.Sequence
	offset       ids.Offset
	endOffset    ids.Offset
	payloadBytes int
}

// barrier makes an answer linearizable: it is passed once endOffset is saved
// and the term is confirmed at or after createdAt.
type barrier struct {
	createdAt time.Time
	endOffset ids.Offset
	done      func(*wire.Error)
}

func (p *primary) isSavedKnown() bool { return p.node.saved.Position >= p.markerEnd }

// getFreshTime returns the latest time at which the node's saved point is known
// to have been the cluster's, or the zero time.
func (p *primary) getFreshTime() time.Time {
	if !p.isSavedKnown() {
		return p.node.follower.freshness.freshAt
	}
	return p.confirmedAt
}

// advanceSaved takes the minimum of the wait set's progress.
func (p *primary) advanceSaved(now time.Time) {
	node := p.node
	durable, echo := node.log.GetState().Durable, node.getStamp(now)
	for _, entry := range p.waitSet {
		if entry.standby.process != entry.process {
			return
		}
		durable = findEarliestPoint(durable, entry.standby.ack.Durable)
		echo = min(echo, entry.standby.ack.Echo)
	}
	if durable.Position >= p.markerEnd {
		node.caughtUp = true
		node.raiseSaved(durable)
		p.resolveWaiters()
		p.pacer.handleSaved(now, durable.Position)
	}
	p.confirmTerm(node.getStampTime(echo))
}

func (p *primary) awaitSaved(request *Request, offset ids.Offset) {
	p.waiters = append(p.waiters, waiter{
		writer:       request.writer,
		sequence:     request.Sequence,
		offset:       offset,
		endOffset:    p.sequencer.getNextOffset(),
		payloadBytes: len(request.Payload),
	})
}

func (p *primary) resolveWaiters() {
	if !p.isSavedKnown() {
		return
	}
	count := 0
	for ; count < len(p.waiters) && p.waiters[count].endOffset <= p.node.saved.Offset; count++ {
		saved := &p.waiters[count]
		saved.writer.Resolve(wire.AppendResult{Sequence: saved.sequence, Offset: saved.offset}, saved.payloadBytes)
	}
	p.waiters = slices.Delete(p.waiters, 0, count)
}

// abandonWaiters answers everyone who waits, when the term ends.
func (p *primary) abandonWaiters(refusal *wire.Error) {
	for _, unsaved := range p.waiters {
		unsaved.writer.Resolve(wire.AppendResult{
			Sequence: unsaved.sequence,
			Code:     wire.CodeDeposed,
			Message:  "the primary lost its term before the append was saved",
		}, unsaved.payloadBytes)
	}
	p.waiters = nil
	p.finishBarriers(refusal, func(barrier) bool { return true })
}

// ConfirmBounds calls done with the first offset and a linearizable saved
// offset, or with a refusal. done must not block or call back into the Node.
func (n *Node) ConfirmBounds(now time.Time, done func(wire.Bounds, *wire.Error)) {
	if n.primary == nil {
		done(wire.Bounds{}, n.newNotPrimaryError())
		return
	}
	n.primary.addBarrier(now, 0, func(refusal *wire.Error) {
		done(wire.Bounds{FirstOffset: n.getFirstOffset(), SavedOffset: n.saved.Offset}, refusal)
	})
}

// refuseWhenConfirmed sends a refusal that reveals the end of the log, once
// that end is certain. A deposed primary would otherwise report a wrong one.
func (p *primary) refuseWhenConfirmed(now time.Time, request *Request, refusal *wire.Error) {
	writer, payloadBytes := request.writer, len(request.Payload)
	result := wire.AppendResult{Sequence: request.Sequence, Code: refusal.Code, Offset: p.sequencer.getNextOffset(), Message: refusal.Message}
	p.addBarrier(now, result.Offset, func(failure *wire.Error) {
		if failure != nil {
			result = wire.AppendResult{Sequence: result.Sequence, Code: failure.Code, Message: failure.Message}
		}
		writer.Resolve(result, payloadBytes)
	})
}

func (p *primary) addBarrier(now time.Time, endOffset ids.Offset, done func(*wire.Error)) {
	p.barriers = append(p.barriers, barrier{createdAt: now, endOffset: endOffset, done: done})
	for _, entry := range p.waitSet {
		if entry.standby.attached {
			entry.standby.link.markDue()
		}
	}
	p.advanceSaved(now)
}

// confirmTerm records that the term was current at confirmedAt.
func (p *primary) confirmTerm(confirmedAt time.Time) {
	p.confirmedAt = findLatest(p.confirmedAt, confirmedAt)
	if len(p.barriers) > 0 && p.isSavedKnown() {
		p.finishBarriers(nil, func(b barrier) bool {
			return b.endOffset <= p.node.saved.Offset && !p.confirmedAt.Before(b.createdAt)
		})
	}
}

func (p *primary) needsWitnessConfirmation(now time.Time) bool {
	return slices.ContainsFunc(p.barriers, func(b barrier) bool {
		return p.confirmedAt.Before(b.createdAt) && (p.refusal != nil || now.Sub(b.createdAt) >= witnessConfirmationDelay)
	})
}

func (p *primary) expireBarriers(now time.Time) {
	if len(p.barriers) > 0 && now.Sub(p.barriers[0].createdAt) >= barrierTimeout {
		refusal := wire.NewError(wire.CodeUnavailable, "%s cannot confirm the saved offset of term %d", p.node.self.Name, p.term)
		p.finishBarriers(refusal, func(b barrier) bool { return now.Sub(b.createdAt) >= barrierTimeout })
	}
}

func (p *primary) finishBarriers(refusal *wire.Error, isFinished func(barrier) bool) {
	p.barriers = slices.DeleteFunc(p.barriers, func(b barrier) bool {
		if !isFinished(b) {
			return false
		}
		b.done(refusal)
		return true
	})
}
