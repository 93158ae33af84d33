package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// minFeedBytes is the lead, beyond the usual lag, from which a peer feeds a standby.
const minFeedBytes = 4 << 20

// A standby that starts with an empty log or is far behind gets that log from a peer of its site,
// the feeder, and so neither from the primary nor across the WAN. A feeder is a relay (routing.go)
// for one standby, until that has caught up with it.

// getEnd returns the position from which the standby needs log.
func (s *standby) getEnd() ids.Position { return max(s.ack.Received.Position, s.start.Position) }

// awaitsFeeder is true for the moment that a feeder may take to connect. The primary ships no log meanwhile.
func (s *standby) awaitsFeeder(now time.Time) bool {
	return s.feeder != nil && s.relayLink != nil && !s.isFedAtOnce() && !s.isOverdue(now, s.node.getStampTime(s.assignment))
}

// reviewFeeder keeps, elects or drops the feeder of s.
func (p *primary) reviewFeeder(now time.Time, s *standby) {
	isEmpty := s.ack.Received.Position == 0
	isForbidden := p.node.getPolicy().ForbidsAutomaticRelay && !p.node.getPolicy().SiteRelay
	isSilent := !s.attached || s.isOverdue(now, s.ackedAt) // An order would expire before it returns.
	if isForbidden || !p.isSavedKnown() || isSilent || s.isFedAtOnce() || !s.isShippable() || now.Before(s.directUntil) || s.feeder == nil && !isEmpty && p.isCaughtUp(s) {
		s.feeder = nil
		return
	}
	mayFeed := func(peer *standby, leadBytes ids.Position) bool {
		received := peer.ack.Received.Position
		return peer.attached && peer.member.Site == s.member.Site && peer.isShippable() && !peer.ack.Impaired && !peer.isOverdue(now, peer.ackedAt) &&
			peer.ack.First.Position <= s.getEnd() && received > s.getEnd() && (isEmpty || !p.isCloseTo(s, received-min(received, leadBytes)))
	}
	if s.feeder != nil && mayFeed(s.feeder, 0) {
		return
	}
	s.feeder = nil
	if peers := slices.DeleteFunc(slices.Clone(p.standbys), func(peer *standby) bool { return !mayFeed(peer, minFeedBytes) }); len(peers) > 0 {
		s.feeder = slices.MinFunc(peers, func(left, right *standby) int { return cmp.Compare(p.measureFeedCost(left), p.measureFeedCost(right)) })
	}
}

// measureFeedCost orders feeders: those that follow the end first, of those the ones that no write
// waits for, and of those the least busy.
func (p *primary) measureFeedCost(peer *standby) (cost int) {
	for _, s := range p.standbys {
		if s.feeder == peer {
			cost++
		}
	}
	if peer.isAwaited {
		cost += len(p.standbys)
	}
	if !p.isCaughtUp(peer) {
		cost += 2 * len(p.standbys)
	}
	return cost
}
