package replication

import (
	"slices"
	"time"
)

const (
	// A site gets a relay once two of its standbys have been short of network for shortageTimeout.
	shortageTimeout = time.Second
	// Nothing shows whether direct senders would keep up again, so the primary tries them once
	// the site has been caught up for a period. That doubles if the shortage returns within it.
	// A failed attempt costs the site a second of lag, and commits nothing.
	minRelayPeriod = 15 * time.Second
	maxRelayPeriod = 8 * time.Minute
)

// siteShortage decides whether one site is fed through a relay although site_relay is off.
type siteShortage struct {
	isRelayed bool
	// switchedAt is when isRelayed last changed. unchangedAt is the last time that spoke against another change.
	switchedAt, unchangedAt time.Time
	relayPeriod             time.Duration
}

// observe takes the number of the site's standbys that are short of network, and reports whether isRelayed changed.
func (s *siteShortage) observe(now time.Time, shortCount int) (hasChanged bool) {
	switch {
	case s.unchangedAt.IsZero(), s.isRelayed && shortCount > 0, !s.isRelayed && shortCount < 2:
		s.unchangedAt = now
		return false
	case s.isRelayed && now.Sub(s.unchangedAt) < s.relayPeriod, !s.isRelayed && now.Sub(s.unchangedAt) < shortageTimeout:
		return false
	case s.isRelayed:
	case now.Sub(s.switchedAt) < s.relayPeriod:
		s.relayPeriod = min(2*s.relayPeriod, maxRelayPeriod)
	default:
		s.relayPeriod = minRelayPeriod
	}
	s.isRelayed, s.switchedAt, s.unchangedAt = !s.isRelayed, now, now
	return true
}

// isSiteRelayed reports whether one standby of site should feed the others.
func (p *primary) isSiteRelayed(site string) bool {
	policy, shortage := p.node.getPolicy(), p.shortages[site]
	return policy.SiteRelay || !policy.ForbidsAutomaticRelay && shortage != nil && shortage.isRelayed
}

// reviewShortages runs at each tick.
func (p *primary) reviewShortages(now time.Time) {
	if policy := p.node.getPolicy(); policy.SiteRelay || policy.ForbidsAutomaticRelay {
		clear(p.shortages)
		return
	}
	for index, first := range p.standbys {
		site := first.member.Site
		if slices.ContainsFunc(p.standbys[:index], func(s *standby) bool { return s.member.Site == site }) {
			continue
		}
		shortCount := 0
		for _, s := range p.standbys[index:] {
			if s.member.Site == site && p.isShortOfNetwork(now, s) {
				shortCount++
			}
		}
		if p.shortages[site] == nil {
			p.shortages[site] = new(siteShortage)
		}
		if shortage := p.shortages[site]; shortage.observe(now, shortCount) {
			p.node.logger.Info("the automatic relay was switched", "site", site, "is_on", shortage.isRelayed)
		}
	}
}

// isShortOfNetwork reports whether s answers and lags, and its disk is not the cause.
func (p *primary) isShortOfNetwork(now time.Time, s *standby) bool {
	const maxUnflushedBytes = 4 * lazyFlushBytes
	return s.attached && !s.isFedAtOnce() && s.isShippable() && !s.isOverdue(now, s.ackedAt) && !p.isCaughtUp(s) &&
		!s.ack.IsYieldingDisk && measureDistance(s.ack.Durable.Position, s.ack.Received.Position) < maxUnflushedBytes
}
