package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// ConfirmBounds asks for the first offset and a linearizable saved offset. It gets
// exactly one BoundsResult.
func (n *Node) ConfirmBounds(now time.Time, caller Caller) {
	answer := func(refusal *wire.Error) {
		n.ready.Bounds = append(n.ready.Bounds, BoundsResult{caller, n.getBounds(), refusal})
	}
	if n.primary == nil {
		answer(n.newNotPrimaryError())
	} else {
		n.Wake(now)
		n.primary.addBarrier(now, 0, answer)
	}
}

// FindQuiescentBounds returns what ConfirmBounds at requestedAt would answer, without waking the log.
// It returns nil unless the node is a quiescent primary whose term a shared heartbeat has confirmed since then.
func (n *Node) FindQuiescentBounds(now, requestedAt time.Time) *wire.Bounds {
	if n.primary == nil || n.period == nil {
		return nil
	}
	if n.observeHeartbeats(now); n.primary.barriers.GetConfirmedTime().Before(requestedAt) {
		return nil
	}
	return new(n.getBounds())
}

func (n *Node) getBounds() wire.Bounds {
	return wire.Bounds{FirstOffset: n.getReadableFirst(), SavedOffset: n.saved.Offset}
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
	p.barriers.Add(now, endOffset, done)
	for _, entry := range p.waitSet {
		if entry.standby.attached {
			entry.standby.link.markDue()
		}
	}
	p.advanceSaved(now)
}

// confirmTerm records that the term was current at confirmedAt.
func (p *primary) confirmTerm(confirmedAt time.Time) {
	if p.barriers.ConfirmTerm(confirmedAt); p.isSavedKnown() {
		p.barriers.PassSaved(p.node.saved.Offset)
	}
}
