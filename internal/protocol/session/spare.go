package session

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxSpares bounds the extra descriptors of the Sessions of one Cluster.
	maxSpares = 4096
	// A Session opens its spare after minSpareDelay plus a random share of
	// spareSpread, so a short program never does, and many never do at once.
	minSpareDelay = time.Second
	spareSpread   = 2 * time.Second
	// watcherLifetime is about how long any other link outlives a search, so
	// that repeated stalls cost no handshakes.
	watcherLifetime = time.Minute
)

// spare is the state for keeping an idle link to the primary's successor. With
// it, a failover does not wait for the handshakes of thousands of Sessions; see
// journal/client-failover.md.
type spare struct {
	// isPermitted is true if the Session counts against maxSpares.
	isPermitted bool
	// dialTime is when to open the link, or zero.
	dialTime time.Time
}

// OpenSpare opens the spare link without the usual delay.
func (s *Session) OpenSpare() {
	s.spare.dialTime = s.driver.ReadClock()
	s.reconcile(s.spare.dialTime)
}

// maintainLinks opens the spare and closes other links while nothing is wrong.
func (s *Session) maintainLinks(now time.Time, view *View) {
	successor, hasSuccessor := s.findSuccessor(now, view)
	isSurplus := func(l *Link) bool { return l != s.active && (!hasSuccessor || l.Endpoint != successor) }
	expiry := s.search.lastSearchTime.Add(s.addJitter(s.getSurplusLifetime()))
	if slices.ContainsFunc(s.links, isSurplus) && s.hasPassed(now, expiry) {
		s.closeLinks(isSurplus)
		s.RestoreContact()
	}
	switch {
	case !hasSuccessor || s.findLink(successor.Name) != nil:
		s.spare.dialTime = time.Time{}
	case s.spare.dialTime.IsZero():
		s.spare.dialTime = now.Add(minSpareDelay + s.getJitterShare(spareSpread))
	case !now.Before(s.spare.dialTime): // No timer: an idle Session stays idle.
		s.spare.dialTime = time.Time{}
		s.openLink(successor, now, view)
	}
}

// findSuccessor returns the node at which the Session should hold a spare: the
// first synchronous standby that has not failed lately.
func (s *Session) findSuccessor(now time.Time, view *View) (wire.Endpoint, bool) {
	if s.active == nil || !s.spare.isPermitted {
		return wire.Endpoint{}, false
	}
	for index := range view.Members {
		member := &view.Members[index]
		if member.Role == topology.RoleSync && now.After(s.search.failures[member.Name].redialTime.Add(watcherLifetime)) {
			return member.Endpoint, true
		}
	}
	return wire.Endpoint{}, false
}

func (s *Session) acquireSpare() {
	if !s.spare.isPermitted {
		if s.spare.isPermitted = s.cluster.spareCount.Add(1) <= maxSpares; !s.spare.isPermitted {
			s.cluster.spareCount.Add(-1)
		}
	}
}

func (s *Session) releaseSpare() {
	if s.spare.isPermitted {
		s.spare.isPermitted = false
		s.cluster.spareCount.Add(-1)
	}
}
