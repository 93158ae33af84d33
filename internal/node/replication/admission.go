package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/admission"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// This file runs package admission. An append waits in one queue, unsequenced, for max_write_rate and for the window.

// fullNetworkDelay is the round trip to every standby that shows a queue at the primary's own interface.
const fullNetworkDelay = 100 * time.Millisecond

type admissionState struct {
	queue    admission.Queue[Request]
	window   admission.Window
	overload admission.Detector
	yield    admission.Yield
	limiter  rateLimiter
	// isQueueLasting is false while the queue only spreads a burst.
	isQueueLasting bool
	// networkFullUntil is in the future while commits alone fill the network.
	networkFullUntil time.Time
}

// mayAdmit reports whether an append of byteCount may be sequenced, if it is next.
func (p *primary) mayAdmit(now time.Time, byteCount int) bool {
	return p.limiter.hasAllowance(now) && p.yield.Admit(now, &p.window, byteCount, !p.queue.IsEmpty()) && p.window.HasRoom(byteCount)
}

// admitAppend sequences or queues an append.
func (p *primary) admitAppend(now time.Time, request *Request) (isPayloadKept bool) {
	if p.queue.IsEmpty() && p.mayAdmit(now, len(request.Payload)) || p.mayBypassQueue(request) {
		p.sequenceAppend(now, request)
		return false
	}
	if !p.limiter.hasAllowance(now) {
		p.limiter.throttledAt, p.isQueueLasting = now, true
	}
	p.queue.Push(now, request.Producer, request.retainPayload(), len(request.Payload), !request.HasFlowControl)
	return request.MayKeepPayload
}

// mayBypassQueue is true of a retry, of an exempt append that follows no queued one of its producer, and of one that fails in any case.
func (p *primary) mayBypassQueue(request *Request) bool {
	code, _, isDuplicate := p.sequencer.producers.ClassifyAppend(&request.Append)
	if code == wire.CodeOK {
		return isDuplicate || isExemptFromQuotas(request)
	}
	return !p.queue.HasProducer(request.Producer)
}

// admitQueued sequences the queued appends for which there is room by now.
func (p *primary) admitQueued(now time.Time) {
	for !p.queue.IsEmpty() && p.mayAdmit(now, p.queue.GetNextBytes()) { // A halt empties the queue.
		p.sequenceAppend(now, new(p.queue.Pop(now)))
	}
}

// reviewQueue runs at each tick, and whenever maySequence may have changed.
func (p *primary) reviewQueue(now time.Time) {
	if bytesPerSecond := p.node.getPolicy().MaxWriteRate; bytesPerSecond != p.limiter.bytesPerSecond {
		p.limiter.setRate(now, bytesPerSecond)
	}
	if !p.maySequence {
		p.deferQueued()
	}
	p.admitQueued(now)
	isThrottled := !p.queue.IsEmpty() && !p.limiter.hasAllowance(now)
	if isThrottled {
		p.limiter.throttledAt = now
	} else if !p.window.IsBoundByFlushes() {
		p.overload.ObserveWait(now, p.queue.MeasureWait(now))
	}
	p.reviewNetwork(now)
	isOverloaded := p.overload.IsOverloaded(now)
	p.isQueueLasting = isThrottled || p.overload.IsLate(now)
	p.yield.Review(now, &p.window, isOverloaded && p.hasPendingChange(), p.node.GetConfiguration().SwitchoverTarget != 0)
	if !isThrottled && !isOverloaded {
		return
	}
	for _, expired := range p.queue.TakeExpired(now) {
		if p.mayBeDuplicate(&expired) { // Its first transmission was ahead of it.
			p.sequenceAppend(now, &expired)
		} else {
			p.node.refuseAppend(&expired, p.newQueueRefusal(now))
		}
	}
}

// hasPendingChange reports whether a change of the members waits for a standby to copy or verify log.
func (p *primary) hasPendingChange() bool {
	return slices.ContainsFunc(p.standbys, p.isNeededForChange)
}

// isNeededForChange reports whether s is joining, or may have to take the place of a member.
func (p *primary) isNeededForChange(s *standby) bool {
	configuration := p.node.GetConfiguration()
	return s.attached && !s.isFull() && (s.member.State != topology.StateActive || configuration.IsCandidateNeeded(s.member.ID) ||
		slices.ContainsFunc(configuration.Members, func(member topology.Member) bool { return member.Retiring }))
}

// reviewNetwork looks for a queue on every link. One that lasts becomes part of the minimum round trip, and has
// gaps, so weaker evidence counts, and for longer, while appends are late.
func (p *primary) reviewNetwork(now time.Time) {
	isLate, isFull := p.overload.IsLate(now) || p.overload.IsOverloaded(now), true
	lifetime := fullNetworkDelay
	if isLate {
		lifetime = admission.MaxWait
	}
	for _, s := range p.standbys {
		if s.peakLinkDelay-s.roundTrip >= fullNetworkDelay || isLate && s.peakLinkDelay >= fullNetworkDelay {
			s.linkQueuedAt = now
		}
		s.peakLinkDelay = s.networkDelay
		isFull = isFull && (!s.attached || now.Sub(s.linkQueuedAt) < lifetime)
	}
	if isFull && (isLate || p.window.IsBusy()) {
		p.networkFullUntil = findLatest(p.networkFullUntil, now.Add(lifetime))
	}
}

// isHeldBack reports whether s, for which no commit waits, must leave the whole network to commits. The host's
// scheduler cannot tell: to it, a queue that commits alone keep full looks like a longer path.
func (p *primary) isHeldBack(now time.Time, s *standby) bool {
	if s.isAwaited || !now.Before(p.networkFullUntil) {
		return false
	}
	// One that a change needs may add as much to the queue as a synchronous standby. A test of its link has a rate of its own.
	isWithinWindow := s.rejoin.IsTesting() || measureDistance(s.getEnd(), s.link.cursor) < p.window.GetLimit()/2
	return !p.yield.IsActive() || !p.isNeededForChange(s) || !isWithinWindow
}

var errOverloaded = wire.NewError(wire.CodeOverloaded, "the log is overloaded: its writers offer more than its nodes can save, "+
	"and this writer is among the heaviest; retry later, and see `epochlog status` for the bottleneck")

func (p *primary) newQueueRefusal(now time.Time) *wire.Error {
	if p.limiter.hasAllowance(now) {
		return errOverloaded
	}
	return p.limiter.newRefusal()
}

// deferQueued moves the queue to the deferred appends, which are all submitted again or refused.
func (p *primary) deferQueued() {
	if !p.queue.IsEmpty() {
		p.deferred = slices.Concat(p.queue.TakeAll(), p.deferred)
	}
}

// recordSaved takes the newest of the appends that have just been saved.
func (p *primary) recordSaved(now time.Time, last admission.Ticket) {
	fixedFlushTime := p.node.flushMeter.GetFixedFlushTime()
	for _, entry := range p.waitSet {
		fixedFlushTime = max(fixedFlushTime, entry.standby.ack.FixedFlushTime)
	}
	// An operator who has raised sync_timeout expects slow commits.
	p.window.RecordSaved(now, last, max(admission.MaxWait*9/10, p.node.getPolicy().SyncTimeout*3/2), fixedFlushTime)
}

// isBulk reports whether the log is overloaded by its bytes, and not by slow flushes. The journal would then halve a disk's capacity.
func (n *Node) isBulk(now time.Time) bool {
	if p := n.primary; p != nil {
		return p.overload.IsOverloaded(now) && p.window.IsBoundByBytes()
	}
	return n.follower.isBulk
}

// GetQueuedBytes returns the size of the appends that wait for max_write_rate, or for longer than a burst explains.
func (n *Node) GetQueuedBytes() int64 {
	if n.primary == nil || !n.primary.isQueueLasting {
		return 0
	}
	return n.primary.queue.GetBytes()
}

// SubmitExcess is Submit for an append for which the host has no room. Unless the append must not be refused, it
// gets the reason why the log is blocked or has a queue, or else refusal.
func (n *Node) SubmitExcess(now time.Time, request *Request, refusal *wire.Error) (isPayloadKept bool) {
	switch p := n.primary; {
	case p == nil, request.HasFlowControl, isExemptFromQuotas(request), p.maySequence && p.mayBeDuplicate(request):
		return n.Submit(now, request)
	case p.refusal != nil:
		refusal = p.refusal
	case !p.limiter.hasAllowance(now), p.overload.IsOverloaded(now):
		refusal = p.newQueueRefusal(now)
	}
	n.refuseAppend(request, refusal)
	return false
}
