package routing

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// order is the primary's record of its order to feed one standby.
type order struct {
	// source got it on sourceLink, and assignment identifies it. source is nil without one.
	source     *Standby
	sourceLink Link
	assignment wire.Stamp
	// directUntil delays the next order after one that failed.
	directUntil time.Time
	// pace compares a target with its source, and a relay with the primary.
	pace paceMonitor
	// sharesBacklog is true while the log that the standby needs next has yet to be sent to its
	// site's relay. It then stays relayed when warm, since a second copy would only slow the first.
	sharesBacklog bool
}

// reviewOrder gives, keeps or cancels the order to feed s.
func (r *Router) reviewOrder(site *site, s *Standby) {
	source := site.relay
	isPossible := source != nil && source != s && r.mayBeRouted(site, s) && !s.IsFetching && source.Ack.First.Position <= s.getReceived()
	connectedBy := r.now.Add(stabilizationPeriod)
	switch {
	case s.source == nil:
		if isPossible && !r.now.Before(s.directUntil) && r.isCloseTo(source, s.getReceived()) {
			s.order = order{source: source, sourceLink: source.Link, assignment: r.getStamp(r.now), pace: paceMonitor{keptUpAt: connectedBy}}
			source.Link.SendOrder(&wire.RelayOrder{Target: s.Member.ID, Assignment: s.assignment})
		}
	case !isPossible || s.sourceLink != source.Link:
		s.cancelOrder()
	case source.Ack.Echo < s.assignment && !s.IsRelayed():
		s.pace.keptUpAt = connectedBy // The order is still queued.
	case s.Ack.RelayAssignment == s.assignment && !s.IsRelayed():
		s.pace = paceMonitor{keptUpAt: r.now} // The primary feeds it during its trial, which says nothing about the relay.
	case r.isOverdue(s, s.pace.keptUpAt):
		r.Logger.Info("a standby does not keep up with its relay, and is fed directly", "standby", s.Member.Name, "relay", source.Member.Name)
		s.cancelOrder()
		s.directUntil = connectedBy
	case s.IsRelayed():
		s.pace.observe(r.now, s.getReceived(), min(source.getReceived(), r.primary.Saved)) // A warm relay has unsaved log too.
	}
	s.sharesBacklog = s.source != nil && s.source == site.relay &&
		r.primary.Saved > max(s.source.Cursor, s.Cursor)+ids.Position(float64(r.primary.WriteBytesPerSecond)*closeInterval.Seconds())
}

func (s *Standby) cancelOrder() {
	if s.source != nil {
		s.sourceLink.SendOrder(&wire.RelayOrder{Target: s.Member.ID})
		s.source, s.sourceLink = nil, nil
	}
}

// paceMonitor compares a copy of the log with its source.
type paceMonitor struct {
	// keptUpAt is the latest time at which the copy gained on the source, or as
	// of which it now has all that the source had.
	keptUpAt time.Time
	// At sampledAt the source ended at sourcePosition, lag ahead.
	sampledAt           time.Time
	sourcePosition, lag ids.Position
}

func (m *paceMonitor) observe(now time.Time, position, sourcePosition ids.Position) {
	switch lag := sourcePosition - min(position, sourcePosition); {
	case lag == 0, lag < m.lag, m.sampledAt.IsZero():
		*m = paceMonitor{now, now, sourcePosition, lag}
	case position >= m.sourcePosition:
		*m = paceMonitor{m.sampledAt, now, sourcePosition, lag}
	}
}
