package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/routing"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// heartbeatInterval is the longest silence on a link. It bounds the staleness of an idle standby.
const heartbeatInterval = 50 * time.Millisecond

// shippingState times one link. A standby in the wait set, or a warm one, is sent each batch as
// it is sealed. Any other is sent saved log only, in its slot,
// and as far as the host grants bandwidth.
type shippingState struct {
	// shipped is the link's cursor as of the last frame.
	shipped ids.Position
	// lastSlot is its latest slot, which set limit. Shipping never passes that.
	lastSlot routing.Slot
	limit    ids.Position
	// attachedEnd is the end of the primary's log when the link began. A standby that has it can serve reads.
	attachedEnd ids.Position
	// announcedSaved is the saved position in the last Ship, sent at shippedAt.
	announcedSaved ids.Position
	shippedAt      time.Time
	// sentLimits and sentFirst are those of the last Ship. informedAt stamps the first that had them and announcedSaved.
	sentLimits wire.Limits
	sentFirst  ids.Position
	informedAt wire.Stamp
	priority   traffic.Priority
	// linkQueuedAt is when reviewNetwork last saw a queue on the link.
	linkQueuedAt time.Time
	// networkDelay is linkDelay, or roundTrip if the answer may have waited for this process to run.
	networkDelay time.Duration
	// peakLinkDelay is the highest networkDelay since that review. Answers arrive in bursts, and the last has waited least.
	peakLinkDelay time.Duration
}

// updatePriority also reaches the frame that the host is sending, and the link's queued request.
func (s *standby) updatePriority() {
	if s.priority.Set(s.route.GetClass(), s.isAwaited) {
		s.node.ready.HasRaisedPriority = true
	}
}

// wakeWaitSet wakes the warm candidates too.
func (p *primary) wakeWaitSet() {
	for _, s := range p.standbys {
		if s.attached && s.isFedAtOnce() {
			s.link.wake()
		}
	}
}

// scheduleShipping runs on ticks and whenever the saved position may have advanced. A slot stays
// open until there is log for it.
func (p *primary) scheduleShipping(now time.Time) {
	p.schedule.Advance(now.Sub(p.node.startedAt), p.node.saved.Position, len(p.standbys))
	for index, s := range p.standbys {
		if slot := p.schedule.GetSlot(index); s.attached && slot > s.lastSlot && p.useSlot(now, s) {
			s.lastSlot.Use(slot)
		}
	}
}

// probeAwaitedStandbys sends the extra heartbeats without which an idle standby would exceed a short sync_timeout.
func (p *primary) probeAwaitedStandbys(now time.Time) {
	if !p.node.hasShortSyncTimeout() {
		return
	}
	for _, s := range p.standbys {
		if s.attached && s.isAwaited && now.Sub(s.shippedAt) >= p.node.getPolicy().SyncTimeout/4 {
			s.link.markDue()
		}
	}
}

// hasShortSyncTimeout reports whether the usual heartbeats, which wait for a slot and a tick, are too rare for sync_timeout.
func (n *Node) hasShortSyncTimeout() bool {
	return n.getPolicy().SyncTimeout < heartbeatInterval+2*IdleTickInterval
}

// useSlot returns false if s is fed in slots and has nothing to be sent.
func (p *primary) useSlot(now time.Time, s *standby) (isUsed bool) {
	saved := p.node.saved.Position
	if p.isCompressedFor(s) {
		saved = p.schedule.GetSharedLimit()
	}
	s.limit = saved
	silence, hasLog := now.Sub(s.shippedAt), s.isFedInSlots() && s.shipped < saved
	if p.node.period != nil && !s.hasUnsentOrders() || s.mayAwaitHeartbeat(silence) {
		return false
	}
	// A frame with log announces the saved position too.
	if silence >= s.getHeartbeatTimeout(hasLog) || (!hasLog && s.announcedSaved < saved && silence >= routing.ShipInterval/2) {
		s.link.markDue()
	} else if hasLog || s.rejoin.IsTesting() {
		s.link.wake()
	}
	return hasLog || !s.isFedInSlots() || s.rejoin.IsTesting()
}

// hasUnsentOrders reports whether a Ship would tell the standby more than the time.
func (s *standby) hasUnsentOrders() bool {
	return s.announcedSaved != s.node.saved.Position || s.sentLimits != s.order.Limits || s.sentFirst != s.node.primary.copyStart.Position
}

func (s *standby) isFedInSlots() bool {
	return !s.isFedAtOnce() && s.isShippable() && !s.getRoute().IsRelayed() && !s.isFetching()
}

// isCompressedFor is false for any log that a write waits for.
func (p *primary) isCompressedFor(s *standby) bool {
	return p.node.getPolicy().WANCompression && !s.isFedAtOnce() && s.member.Site != p.node.member.Site
}

func (s *standby) isShippable() bool {
	return !s.hasLogGap && s.member.State != topology.StateNeedsResync
}

// hasSpaceForLog keeps a standby that no write waits for out of its reserve. It is still sent the little
// that it needs to serve reads: the start of the term, or the rest of a log that has stopped growing.
// On a host with several logs, that rest would take the space of the others, so only a standby that needs it gets it.
func (p *primary) hasSpaceForLog(s *standby) bool {
	received := s.getEnd()
	if s.isAwaited || s.rejoin.IsTesting() || measureDistance(received, s.link.cursor) < s.ack.FreeBytes {
		return true
	}
	isRestNeeded := !p.node.isJournalShared() || s.link.cursor < max(s.attachedEnd, p.markerEnd)
	return s.link.cursor < p.markerEnd && p.isCaughtUp(s) ||
		p.refusal != nil && isRestNeeded && measureDistance(received, p.sequencer.end.Position)-s.ack.FreeBytes <= p.node.creditBytes
}

func (p *primary) fillShip(now time.Time, s *standby) bool {
	if !s.attached {
		return false
	}
	link, route := s.link, s.getRoute()
	frame := &link.frame
	if s.rejoin.IsTesting() {
		frame.Limit = p.continueLinkTest(now, s)
	} else {
		link.cursor = max(link.cursor, s.ack.Received.Position) // A relay may have been ahead.
	}
	s.shipped = link.cursor
	if p.isCompressedFor(s) && link.cursor >= link.compressFrom {
		frame.CompressionTerm = p.term
	}
	switch {
	case !s.isShippable(), route.IsRelayed(), s.isFetching(), !link.Window.Allows(link.cursor), !p.hasSpaceForLog(s), p.isHeldBack(now, s):
	case s.isFedAtOnce():
		frame.Limit = p.sequencer.end.Position
	default:
		frame.Limit = s.limit
	}
	if !s.isAwaited {
		s.updatePriority()
		frame.Priority = &s.priority
		if frame.GrantedBytes = link.takeGrant(now, frame.Limit, frame.Priority); frame.GrantedBytes == 0 {
			frame.Limit = 0
		}
	}
	if !link.due && s.shipped >= frame.Limit {
		return false
	}
	p.node.endQuiescence()
	if s.hasUnsentOrders() {
		s.sentLimits, s.sentFirst, s.informedAt = s.order.Limits, p.copyStart.Position, p.node.getStamp(now)
	}
	link.due = false
	s.shippedAt, s.announcedSaved = now, p.node.saved.Position
	frame.Ship = wire.Ship{
		Stamp: p.node.getStamp(now), Urgent: s.isFedAtOnce(), IsLinkTest: s.rejoin.IsTesting(),
		Limits: s.order.Limits, First: p.copyStart.Position,
		Echo: s.ack.Stamp, EchoDelay: now.Sub(s.ackedAt), IsDiskShared: p.sharesDiskWithCommits(now, s), IsBulk: p.node.isBulk(now),
		IsBlocked: p.refusal != nil, ClusterVersion: p.node.cluster.GetActiveVersion(),
	}
	if p.isSavedKnown() {
		frame.Ship.Saved = p.node.saved
		// The standby took its stamp before ackedAt, so this errs on the early side.
		frame.Ship.FreshAt = s.ack.Stamp + wire.Stamp(p.barriers.GetConfirmedTime().Sub(s.ackedAt))
	}
	return true
}
