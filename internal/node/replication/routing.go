package replication

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// relayTimeout, plus two round trips, is how long a relay or its target may be
// silent or fall behind. It must exceed keepaliveInterval plus IdleTickInterval.
const relayTimeout = 300 * time.Millisecond

// stabilizationPeriod is the time that a new route gets to work, and the delay after one that failed.
const stabilizationPeriod = 2 * time.Second

// routeState is the primary's record of where a standby gets its log. Under the
// site_relay policy, or while the network is short (autorelay.go), one standby of
// a site, the relay, feeds the others.
//
// Safety does not depend on any of it. Every standby keeps its own link for
// fencing, truncation, acknowledgements and holds, and skips batches that it
// already has, so the primary may resume shipping to it at any moment.
type routeState struct {
	// relayLink is the link on which a relay was ordered to feed this standby,
	// and assignment identifies the order. They are zero without one.
	relayLink  *Link
	assignment wire.Stamp
	// directUntil delays the next order after one that failed.
	directUntil time.Time
	// electedAt is when this standby last became its site's relay.
	electedAt time.Time
	// queueDelay is how long a relay's first orders took to reach it, until it
	// has caught up. On a saturated network it gains only after as long again,
	// when the log queued for its targets has drained. Replacing it sooner would
	// fill the queues anew.
	queueDelay time.Duration
	// pace compares a relay with the primary, and a target with its relay.
	pace paceMonitor
	// sharesBacklog is true while the log that this standby needs next has yet to be sent to its
	// site's relay. It then stays relayed when warm, since a second copy would only slow the first.
	sharesBacklog bool
}

// isRelayed reports whether the primary may leave the log to the relay. It goes
// on shipping until the standby says that the relay has connected.
func (s *standby) isRelayed() bool {
	return s.relayLink != nil && s.ack.RelayAssignment == s.assignment && !s.isAwaited && (!s.isWarm || s.sharesBacklog)
}

// reviewRelays runs at each tick.
func (p *primary) reviewRelays(now time.Time) {
	p.reviewShortages(now)
	maps.DeleteFunc(p.relays, func(_ string, relay *standby) bool { return !p.isRelayKeepingUp(now, relay) })
	for _, s := range p.standbys {
		if p.relays[s.member.Site] == nil && p.mayRelay(now, s) {
			p.electRelay(now, s.member.Site)
		}
	}
	for _, s := range p.standbys {
		p.reviewFeeder(now, s)
		p.routeStandby(now, s, cmp.Or(s.feeder, p.relays[s.member.Site]))
		p.reviewSharedBacklog(s)
	}
}

func (p *primary) reviewSharedBacklog(s *standby) {
	relay, wasRelayed := p.relays[s.member.Site], s.isRelayed()
	s.sharesBacklog = relay != nil && s.relayLink == relay.link && s.attached &&
		measureDistance(max(relay.link.cursor, s.link.cursor), p.node.saved.Position) > int64(float64(p.writeRate.bytesPerSecond)*caughtUpInterval.Seconds())
	if wasRelayed && !s.isRelayed() && s.attached {
		s.link.wake()
	}
}

// mayBeRouted reports whether s can be a relay or a target. An empty log is
// started by the primary, which alone knows where the copy begins.
func (p *primary) mayBeRouted(s *standby) bool {
	return p.isSiteRelayed(s.member.Site) && p.isSavedKnown() &&
		s.attached && !s.isAwaited && s.isShippable() && s.ack.Received.Position > 0
}

func (p *primary) mayRelay(now time.Time, s *standby) bool {
	return p.mayBeRouted(s) && s.member.State == topology.StateActive && !s.ack.Impaired && !s.isFull() && !s.isOverdue(now, s.ackedAt)
}

func (s *standby) isOverdue(now, since time.Time) bool {
	return now.Sub(findLatest(since, s.node.resumedAt)) > relayTimeout+2*s.roundTrip
}

func (p *primary) isRelayKeepingUp(now time.Time, relay *standby) bool {
	relay.pace.observe(now, relay.ack.Received.Position, p.node.saved.Position)
	if relay.ack.Echo < p.node.getStamp(relay.electedAt) {
		relay.queueDelay = now.Sub(relay.electedAt)
	} else if relay.ack.Staleness < relayTimeout {
		relay.queueDelay = 0
	}
	since := findLatest(relay.pace.keptUpAt, relay.electedAt.Add(relay.queueDelay+stabilizationPeriod))
	if !p.hasStandbyAheadOf(now, relay) {
		// The scheduler would hold back any other relay too, and each election costs extra copies.
		since = findLatest(since, relay.heldBackAt.Add(stabilizationPeriod))
	}
	return p.mayRelay(now, relay) && !relay.isOverdue(now, since.Add(relay.queueDelay))
}

// hasStandbyAheadOf reports whether a possible relay of the same site is too far ahead to be fed by relay.
func (p *primary) hasStandbyAheadOf(now time.Time, relay *standby) bool {
	return slices.ContainsFunc(p.standbys, func(s *standby) bool {
		return s.member.Site == relay.member.Site && p.mayRelay(now, s) && !p.isCloseTo(relay, s.ack.Received.Position)
	})
}

// electRelay picks, among the most advanced standbys of a site, the one that
// was elected least recently, so that slow ones cannot alternate for ever.
func (p *primary) electRelay(now time.Time, site string) {
	candidates := slices.DeleteFunc(slices.Clone(p.standbys), func(s *standby) bool { return s.member.Site != site || !p.mayRelay(now, s) })
	leader := slices.MaxFunc(candidates, func(left, right *standby) int {
		return cmp.Compare(left.ack.Received.Position, right.ack.Received.Position)
	})
	candidates = slices.DeleteFunc(candidates, func(s *standby) bool { return !p.isCloseTo(s, leader.ack.Received.Position) })
	relay := slices.MinFunc(candidates, func(left, right *standby) int { return left.electedAt.Compare(right.electedAt) })
	relay.electedAt, relay.pace = now, paceMonitor{}
	p.relays[site] = relay
}

// routeStandby gives, keeps or cancels the order to feed s. relay may be nil.
func (p *primary) routeStandby(now time.Time, s, relay *standby) {
	isPossible := relay != nil && relay != s && (relay == s.feeder || p.mayBeRouted(s)) && relay.ack.First.Position <= s.getEnd()
	switch {
	case s.relayLink == nil:
		if isPossible && !now.Before(s.directUntil) && p.isCloseTo(relay, s.ack.Received.Position) {
			s.relayLink, s.assignment = relay.link, p.node.getStamp(now)
			s.pace = paceMonitor{keptUpAt: now.Add(stabilizationPeriod)} // Time for the relay to connect.
			relay.link.send(&wire.RelayOrder{Target: s.member.ID, Assignment: s.assignment, Start: s.start.Position})
		}
	case !isPossible || s.relayLink != relay.link:
		s.cancelRelayOrder()
	case relay.ack.Echo < s.assignment && !s.isRelayed():
		s.pace.keptUpAt = now.Add(stabilizationPeriod) // The order is still queued.
	case s.isOverdue(now, s.pace.keptUpAt):
		p.node.logger.Info("a standby does not keep up with its relay, and is fed directly", "standby", s.member.Name, "relay", relay.member.Name)
		s.cancelRelayOrder()
		s.directUntil = now.Add(stabilizationPeriod)
	case s.isRelayed():
		s.pace.observe(now, s.ack.Received.Position, relay.ack.Received.Position)
	}
}

func (s *standby) cancelRelayOrder() {
	if !s.relayLink.isClosed {
		s.relayLink.send(&wire.RelayOrder{Target: s.member.ID})
	}
	s.relayLink, s.assignment = nil, 0
}

// getRelayName returns "" if the primary itself feeds s.
func (s *standby) getRelayName() string {
	if !s.isRelayed() {
		return ""
	}
	return s.relayLink.Peer.Name
}

// paceMonitor compares a copy of the log with its source.
type paceMonitor struct {
	// keptUpAt is the latest time at which the copy gained on the source, or as
	// of which it now has all that the source had.
	keptUpAt time.Time
	// At sampledAt the source ended at sourcePosition, lagBytes ahead.
	sampledAt      time.Time
	sourcePosition ids.Position
	lagBytes       int64
}

func (m *paceMonitor) observe(now time.Time, position, sourcePosition ids.Position) {
	switch lagBytes := measureDistance(position, sourcePosition); {
	case lagBytes == 0, lagBytes < m.lagBytes, m.sampledAt.IsZero():
		*m = paceMonitor{now, now, sourcePosition, lagBytes}
	case position >= m.sourcePosition:
		*m = paceMonitor{m.sampledAt, now, sourcePosition, lagBytes}
	}
}
