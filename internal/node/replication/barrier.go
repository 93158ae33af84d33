package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// barrierTimeout bounds the wait for a confirmation of the term.
	barrierTimeout = 2 * time.Second
	// witnessConfirmationDelay is how long a barrier waits for the wait set
	// before the witnesses are asked as well.
	witnessConfirmationDelay = 100 * time.Millisecond
)

// barrier makes an answer linearizable: it is passed once endOffset is saved
// and the term is confirmed at or after createdAt.
type barrier struct {
	createdAt time.Time
	endOffset ids.Offset
	done      func(*wire.Error)
}

// ConfirmBounds asks for the first offset and a linearizable saved offset. It gets
// exactly one BoundsResult.
func (n *Node) ConfirmBounds(now time.Time, caller Caller) {
	answer := func(refusal *wire.Error) {
		bounds := wire.Bounds{FirstOffset: n.getReadableFirst(), SavedOffset: n.saved.Offset}
		n.ready.Bounds = append(n.ready.Bounds, BoundsResult{caller, bounds, refusal})
	}
	if n.primary == nil {
		answer(n.newNotPrimaryError())
	} else {
		n.primary.addBarrier(now, 0, answer)
	}
}

// refuseWhenConfirmed sends a refusal that reveals the end of the log, once
// that end is certain. A deposed primary would otherwise report a wrong one.
func (p *primary) refuseWhenConfirmed(now time.Time, request *Request, refusal *wire.Error) {
	caller, payloadBytes := request.caller, len(request.Payload)
	result := request.NewResult(refusal.Code, refusal.Message)
	result.Offset = p.sequencer.getNextOffset()
	p.addBarrier(now, result.Offset, func(failure *wire.Error) {
		if failure != nil {
			result.Code, result.Offset, result.Message = failure.Code, 0, failure.Message
		}
		p.node.resolveAppend(caller, result, payloadBytes)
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
