package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// delayReportPeriod is how long after the last write the commit links' delay is still reported.
	delayReportPeriod = 2 * time.Second
	// maxSignalAge is the age up to which one link's delay sample speaks for its site.
	maxSignalAge = 2 * heartbeatInterval
)

// BandwidthRequest asks the host's schedulers for log that no write waits for.
type BandwidthRequest struct {
	Link  *Link
	Class traffic.Class
	// Position is the start of the log, which needs the disk too unless it is cached.
	Position ids.Position
	// ByteCount is the log that is waiting. The host lowers it to what it grants.
	ByteCount int
	// DiskWait is set by the host to how long the grant waited for the disk.
	DiskWait time.Duration
}

// grantState is a link's share of the host's bandwidth. A link has one request at a time.
type grantState struct {
	// requestedAt is zero unless a request is with the host.
	requestedAt  time.Time
	grantedBytes int
	// networkWait and diskWait add up how long grants took.
	networkWait, diskWait time.Duration
}

// takeGrant returns the bytes of log before limit that the next frame may carry. If that is
// 0 for lack of a grant, it asks for one, which wakes the link.
func (l *Link) takeGrant(now time.Time, limit ids.Position) (byteCount int) {
	pendingBytes := measureDistance(l.cursor, limit)
	if pendingBytes == 0 || !l.requestedAt.IsZero() {
		return 0
	}
	if byteCount, l.grantedBytes = l.grantedBytes, 0; byteCount == 0 {
		l.requestedAt = now
		request := &BandwidthRequest{Link: l, Class: l.getClass(), Position: l.cursor, ByteCount: int(min(pendingBytes, maxShipBytes))}
		l.node.ready.BandwidthRequests = append(l.node.ready.BandwidthRequests, request)
	}
	return byteCount
}

// getClass gives a relay's link the highest priority among the standbys that get their log through it.
func (l *Link) getClass() traffic.Class {
	if l.standby == nil {
		return traffic.ClassStandby
	}
	class := l.standby.getClass()
	if p := l.node.primary; p != nil && p.relays[l.standby.member.Site] == l.standby {
		for _, s := range p.standbys {
			if s.relayLink == l && s.isRelayed() {
				class = min(class, s.getClass())
			}
		}
	}
	return class
}

func (s *standby) getClass() traffic.Class {
	switch {
	case s.isWarm:
		return traffic.ClassWarm
	case s.isNextCandidate:
		return traffic.ClassCandidate
	default:
		return traffic.ClassStandby
	}
}

// chooseNextCandidate picks the standby that is served first while bandwidth is short. If all
// lagged alike, the loss of a synchronous standby would stop writes until one had caught up.
func (p *primary) chooseNextCandidate(now time.Time) {
	isLocal := func(s *standby) bool { return s.member.Site == p.node.member.Site }
	var best *standby
	for _, s := range p.standbys {
		s.isNextCandidate = false
		if !s.attached || s.isAwaited || !s.isShippable() || !s.member.SyncEligible || s.member.Retiring ||
			s.member.State != topology.StateActive || s.isOverdue(now, s.ackedAt) {
			continue
		}
		if best == nil || isLocal(s) && !isLocal(best) ||
			isLocal(s) == isLocal(best) && s.link.cursor > best.link.cursor {
			best = s
		}
	}
	if best != nil {
		best.isNextCandidate = true
	}
}

// HandleGrant reports that the host has granted request.
func (n *Node) HandleGrant(now time.Time, request *BandwidthRequest) {
	link := request.Link
	link.networkWait += now.Sub(link.requestedAt) - request.DiskWait
	link.diskWait += request.DiskWait
	link.requestedAt, link.grantedBytes = time.Time{}, request.ByteCount
	link.wake()
}

// queueState is what a link's round trips say about queues on its path. It outlasts the link,
// because one that was dialed through a queue would take that for its baseline.
type queueState struct {
	baseline traffic.Baseline
	// excessDelay is that of the sample at queueSampledAt.
	excessDelay    time.Duration
	queueSampledAt time.Time
}

// observeLinkDelay takes a new s.linkDelay. A queue on the way to one site delays no other, so
// the host is told only of the site with the longest.
func (p *primary) observeLinkDelay(now time.Time, s *standby, serviceTime time.Duration) {
	signal := s.baseline.Observe(now, s.linkDelay, serviceTime)
	s.excessDelay, s.queueSampledAt = signal.QueueDelay, now
	if !s.isAwaited || now.Sub(p.sealedAt) > delayReportPeriod {
		return
	}
	var otherSitesDelay time.Duration
	for _, entry := range p.waitSet {
		if site := entry.standby.member.Site; site != s.member.Site {
			otherSitesDelay = max(otherSitesDelay, p.getQueueDelay(now, site))
		}
	}
	if p.getQueueDelay(now, s.member.Site) >= otherSitesDelay {
		p.node.ready.NetworkSignals = append(p.node.ready.NetworkSignals, signal)
	}
}

// getQueueDelay returns the lowest among the links to site, since a slow peer delays only its own.
// It returns 0 without a recent sample.
func (p *primary) getQueueDelay(now time.Time, site string) (delay time.Duration) {
	hasSample := false
	for _, entry := range p.waitSet {
		if s := entry.standby; s.member.Site == site && now.Sub(s.queueSampledAt) <= maxSignalAge && (!hasSample || s.excessDelay < delay) {
			delay, hasSample = s.excessDelay, true
		}
	}
	return delay
}

// throttleState says why a standby is held back.
type throttleState struct {
	throttle        wire.Throttle
	throttleReview  timer
	isNextCandidate bool
	// heldBackAt is when the link had last waited for grants so long that a relay may lag for it.
	heldBackAt time.Time
}

// reviewThrottle names the scheduler for which a lagging standby waited during most of the last rateMeterInterval.
func (p *primary) reviewThrottle(now time.Time, s *standby) {
	// A relay is replaced after relayTimeout, which may be split between two intervals.
	if s.attached && s.link.networkWait+s.link.diskWait >= relayTimeout/3 {
		s.heldBackAt = now
	}
	if !s.throttleReview.fire(now, rateMeterInterval) {
		return
	}
	if s.throttle = ""; !s.attached {
		return
	}
	link := s.link
	waitTime := link.networkWait + link.diskWait
	if !link.requestedAt.IsZero() {
		waitTime += now.Sub(link.requestedAt)
	}
	switch {
	case s.isFedAtOnce() || p.isCaughtUp(s):
	case s.ack.IsYieldingDisk:
		s.throttle = wire.ThrottleOwnDisk
	case waitTime < rateMeterInterval/2:
	case link.diskWait > link.networkWait:
		s.throttle = wire.ThrottlePrimaryDisk
	default:
		s.throttle = wire.ThrottleNetwork
	}
	link.networkWait, link.diskWait = 0, 0
}
