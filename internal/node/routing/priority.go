package routing

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// throttleInterval is the time over which a link's waits for grants are added up.
const throttleInterval = shortageTimeout / 2

// priority is a standby's claim on bandwidth, and what came of it.
type priority struct {
	// carriesCandidate is true if the standby, or one that it relays to, would next enter the commit set.
	carriesCandidate, hasWarmTarget bool
	// throttle and isLagging describe the interval that ended at reviewedAt.
	throttle   wire.Throttle
	isLagging  bool
	reviewedAt time.Time
	// heldBackAt is when the link had last waited for grants so long that a relay may lag for it.
	heldBackAt time.Time
}

// assignClasses picks the standby that is served first while bandwidth is short. If all lagged
// alike, the loss of a synchronous standby would stop writes until one had caught up. A relay's
// link gets the highest priority among the standbys that get their log through it.
func (r *Router) assignClasses() {
	var best *Standby
	for _, s := range r.standbys {
		s.carriesCandidate, s.hasWarmTarget = false, false
		if r.isResponsive(s) && !s.IsAwaited && s.Member.SyncEligible && !s.Member.Retiring && s.Member.State == topology.StateActive &&
			(best == nil || r.isBetterCandidate(s, best)) {
			best = s
		}
	}
	if best != nil {
		best.carriesCandidate = true
	}
	for _, site := range r.sites {
		for _, s := range site.standbys {
			if relay := site.relay; s.source == relay && s.IsRelayed() {
				relay.carriesCandidate, relay.hasWarmTarget = relay.carriesCandidate || s == best, relay.hasWarmTarget || s.IsWarm
			}
		}
	}
}

func (r *Router) isBetterCandidate(s, other *Standby) bool {
	if isLocal := s.Member.Site == r.primary.Site; isLocal != (other.Member.Site == r.primary.Site) {
		return isLocal
	}
	return s.Cursor > other.Cursor
}

// reviewThrottle names the scheduler for which a lagging standby waited during most of the last throttleInterval.
func (r *Router) reviewThrottle(s *Standby) {
	if s.Link == nil {
		s.throttle, s.isLagging = "", false
		return
	}
	grant := s.Link.GetGrant()
	// A relay is replaced after timeout, which may be split between two intervals.
	if grant.networkWait+grant.diskWait >= timeout/3 {
		s.heldBackAt = r.now
	}
	if r.now.Sub(s.reviewedAt) < throttleInterval {
		return
	}
	s.throttle, s.isLagging, s.reviewedAt = "", !s.isFedAtOnce() && !r.isCaughtUp(s), r.now
	switch {
	case !s.isLagging:
	case grant.measureWait(r.now) < throttleInterval/2: // If its own disk is the limit, it waits for credit instead.
		if s.Ack.IsYieldingDisk {
			s.throttle = wire.ThrottleOwnDisk
		}
	case grant.diskWait > grant.networkWait:
		s.throttle = wire.ThrottlePrimaryDisk
	default:
		s.throttle = wire.ThrottleNetwork
	}
	// A long wait is known only once it has ended, and then stands for the next intervals too.
	grant.networkWait, grant.diskWait = max(0, grant.networkWait-throttleInterval), max(0, grant.diskWait-throttleInterval)
}
