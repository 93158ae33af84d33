package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxRefusalForHold is for how long writes are refused while a standby that could complete the commit set gets none of its held log.
const maxRefusalForHold = 10 * time.Second

// shippingPeriods is for how long the primary ships to a standby whose catch-up has stalled.
var shippingPeriods = backoff.Policy{Min: linkTimeout, Max: time.Minute}

// catchUpState is the primary's offer to one standby. One that is empty or far behind fetches the log from
// the peers of its site, and one that needs log which the primary lacks from any peer. The primary ships nothing
// meanwhile, unless the standby stalls or writes are refused. It then ships too.
type catchUpState struct {
	// offerEnd is the position up to which it fetches.
	offerEnd ids.Position
	// Its log has ended at stalledPosition, all flushed, since stalledAt.
	stalledPosition ids.Position
	stalledAt       time.Time
	shippingPeriod  time.Duration
	// advancedAt is when stalledPosition last changed.
	advancedAt time.Time
	// isWithheld is true while its fetcher alone supplies it.
	isWithheld bool
	shipUntil  time.Time
}

// isFetching reports whether the primary and the relays leave the next log to the standby's fetcher.
func (s *standby) isFetching() bool {
	return s.catchUp.isWithheld && s.getEnd() < s.catchUp.offerEnd && !s.isFedAtOnce()
}

// listLogs returns the logs, up to limit, of the attached standbys that match.
func (p *primary) listLogs(limit ids.Position, matches func(*standby) bool) (logs []wire.MemberLog) {
	for _, peer := range p.standbys {
		if peer.attached && matches(peer) {
			logs = append(logs, wire.MemberLog{Member: peer.member.ID, From: peer.ack.First.Position, To: min(peer.ack.Received.Position, limit)})
		}
	}
	return logs
}

// reviewOffer runs with each plan, for an attached standby.
func (p *primary) reviewOffer(now time.Time, s *standby) (offer wire.Offer) {
	c, end, policy := &s.catchUp, s.getEnd(), p.node.getPolicy()
	s.hasLogGap = s.hasLogGap && end < p.copyStart.Position
	mayFetchLocally := s.isShippable() && !s.isFedAtOnce() && !s.isFull() && !s.getRoute().IsRelayed() && (policy.SiteRelay || !policy.ForbidsAutomaticRelay)
	mayFillGap := s.hasLogGap && end >= p.findSkipLimit(now, s)
	// The log before copyStart is saved, unless an override's appointee has damage in the unsaved log that it inherited.
	offer.Logs = p.listLogs(max(p.node.saved.Position, p.copyStart.Position), func(peer *standby) bool {
		isLocal := peer.member.Site == s.member.Site && !peer.ack.Impaired && now.Sub(peer.ackedAt) <= 2*(keepaliveInterval+peer.roundTrip)
		return peer != s && peer.ack.First.Position <= end && (mayFillGap || p.isSavedKnown() && mayFetchLocally && isLocal)
	})
	var peerEnd ids.Position
	for _, log := range offer.Logs {
		peerEnd = max(peerEnd, log.To)
	}
	// An offer is a period and a round trip old when it arrives, so a standby never gets closer than that.
	minLeadBytes := 2*p.node.getBatchStripeBytes() + int64(float64(p.writeRate.bytesPerSecond)*(maintenanceInterval+2*s.roundTrip).Seconds())
	if end != c.stalledPosition {
		c.advancedAt = now
	}
	if end != c.stalledPosition || end >= c.offerEnd || s.ack.Durable != s.ack.Received || !c.isWithheld {
		c.stalledPosition, c.stalledAt = end, now
	}
	if c.offerEnd = min(c.offerEnd, peerEnd); mayFillGap || s.ack.Received.Position == 0 || measureDistance(end, peerEnd) > minLeadBytes {
		c.offerEnd = peerEnd
	}
	if end < c.offerEnd {
		offer.From, offer.To = s.start.Position, c.offerEnd
	} else {
		offer.Logs, c.shippingPeriod = nil, 0
	}
	if s.ackedAt.Sub(findLatest(c.stalledAt, p.node.resumedAt)) > linkTimeout {
		p.node.logger.Info("a standby gets no log from its peers", "standby", s.member.Name, "position", end)
		c.shippingPeriod = shippingPeriods.GetNextDelay(c.shippingPeriod)
		c.shipUntil = now.Add(c.shippingPeriod)
	}
	if c.isWithheld = p.refusal == nil && !now.Before(c.shipUntil); s.ack.Impaired { // It may need a repair.
		offer.Logs = p.listLogs(p.node.saved.Position, func(peer *standby) bool { return peer != s })
	}
	return offer
}

// findSkipLimit returns the position before which the standby's log may not end: it is then detached, and starts
// again at the newest checkpoint. That ends its hold, so it waits for a silent holder unless writes need a standby.
func (p *primary) findSkipLimit(now time.Time, s *standby) ids.Position {
	switch {
	case s.isRestartDue:
		return p.findStart().Position
	case s.member.State != topology.StateActive, p.isBlockedByGap(now, s):
		return p.copyStart.Position
	default:
		return p.planner.FindDeliverableStart(now, s.member.ID, p.copyStart.Position)
	}
}

// isBlockedByGap reports whether s could complete the commit set, and has got no log during maxRefusalForHold of refused writes.
func (p *primary) isBlockedByGap(now time.Time, s *standby) bool {
	return s.member.CanEnterCommitSet() && p.refusal != nil && s.hasLogGap && s.ackedAt.Sub(findLatest(s.catchUp.advancedAt, p.blockedSince)) >= maxRefusalForHold &&
		p.proposal == nil && p.checkWaitSet(now) != nil
}
