package routing

import (
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A site gets a relay once two of its standbys have been short of network for shortageTimeout.
const shortageTimeout = time.Second

// maxUnflushedBytes is twice what a standby collects for one sync. With more, its disk is the cause of its lag.
const maxUnflushedBytes = 16 << 20

// Nothing shows whether direct senders would keep up again, so the primary tries them once the site has
// been caught up for one of relayPeriods. That grows if the shortage returns within it. A failed
// attempt costs the site shortageTimeout of lag, and commits nothing.
var relayPeriods = backoff.Policy{Min: 15 * time.Second, Max: 8 * time.Minute}

// shortage decides whether one site is fed through a relay although site_relay is off.
type shortage struct {
	isRelayed bool
	// switchedAt is when isRelayed last changed. unchangedAt is the last time that spoke against another change.
	switchedAt, unchangedAt time.Time
	relayPeriod             time.Duration
}

// observe takes the number of the site's standbys that are short of network, and reports whether isRelayed changed.
func (s *shortage) observe(now time.Time, shortCount int) (hasChanged bool) {
	switch {
	case s.unchangedAt.IsZero(), s.isRelayed && shortCount > 0, !s.isRelayed && shortCount < 2:
		s.unchangedAt = now
		return false
	case s.isRelayed && now.Sub(s.unchangedAt) < s.relayPeriod, !s.isRelayed && now.Sub(s.unchangedAt) < shortageTimeout:
		return false
	case s.isRelayed:
	case now.Sub(s.switchedAt) < s.relayPeriod:
		s.relayPeriod = relayPeriods.GetNextDelay(s.relayPeriod)
	default:
		s.relayPeriod = relayPeriods.Min
	}
	s.isRelayed, s.switchedAt, s.unchangedAt = !s.isRelayed, now, now
	return true
}

func (r *Router) reviewShortage(site *site) {
	if policy := r.primary.Policy; policy.SiteRelay || policy.ForbidsAutomaticRelay {
		site.shortage = shortage{}
		return
	}
	shortCount := 0
	for _, s := range site.standbys {
		isDiskBehind := s.Ack.IsYieldingDisk || s.getReceived() >= s.Ack.Durable.Position+maxUnflushedBytes
		if r.isResponsive(s) && !s.isFedAtOnce() && !r.isCaughtUp(s) && (!isDiskBehind || s.throttle == wire.ThrottleNetwork) {
			shortCount++
		}
	}
	if site.shortage.observe(r.now, shortCount) {
		r.Logger.Info("the automatic relay was switched", "site", site.name, "is_on", site.shortage.isRelayed)
	}
}
