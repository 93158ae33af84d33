package replication

import (
	"math"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/quiescence"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// An idle log stops in two steps. First its links become quiescent: package quiescence stands for their heartbeats.
// A tick still does all that it otherwise would, and wakes the links if it has anything to send. Then each
// replica that has nothing pending stops its ticks too.

const (
	// NoTick is the result of GetTickInterval for a node that needs none.
	NoTick time.Duration = math.MaxInt64
	// quiescenceDelay is how long a log is idle before its links become quiescent.
	quiescenceDelay = 250 * time.Millisecond
	// stabilizationDelay is how long a quiescent node goes on ticking. It covers the limits on how often things are stored.
	stabilizationDelay = 1200 * time.Millisecond
	// maxAwaitedSilence bounds how long a silent member of one log's wait set adds to the lag of the others on a connection.
	maxAwaitedSilence = 500 * time.Millisecond
	// relaySilence is less than the timeout of package routing.
	relaySilence = 200 * time.Millisecond
	// maxSpaceLevel is the most free segments that any decision tells apart.
	maxSpaceLevel = 2
)

type quiescenceState struct {
	monitor *quiescence.Monitor
	// period is set while the links are quiescent.
	period *quiescence.Period
	// activeAt is the last tick before which the node was woken, or had work. hasActivity is for the next tick.
	activeAt    time.Time
	hasActivity bool
	// stableTickInterval is 0 unless the last tick left nothing pending, and no event has followed it.
	stableTickInterval time.Duration
}

// storageState is what other goroutines change in a log without an event of its replica.
type storageState struct {
	first, stored, damageStart, damageEnd ids.Position
	suspectedCount                        int
	// spaceLevel counts the free segments, up to maxSpaceLevel.
	spaceLevel int64
	hasError   bool
}

func (n *Node) describeStorage() storageState {
	state := n.log.GetState()
	described := storageState{
		first: state.First.Position, stored: state.Stored.Position, suspectedCount: len(n.log.ListSuspected()),
		spaceLevel: n.getSpaceLevel(n.log.GetFreeBytes()), hasError: n.log.GetMaintenanceError() != nil,
	}
	described.damageStart, described.damageEnd, _ = n.log.GetDamage()
	return described
}

func (n *Node) getSpaceLevel(freeBytes int64) int64 {
	if freeBytes <= 0 {
		return -1
	}
	return min(freeBytes/n.getPolicy().SegmentBytes, maxSpaceLevel)
}

// IsQuiescent reports whether the node's links exchange no heartbeats of their own.
func (n *Node) IsQuiescent() bool { return n.period != nil }

func (n *Node) startPeriod(period *quiescence.Period) {
	storage := n.describeStorage()
	period.HasLocalChange = func() bool { return n.describeStorage() != storage }
	n.period = period
}

// reviewQuiescence follows the maintenance of a tick.
func (n *Node) reviewQuiescence(now time.Time) {
	if n.hasActivity {
		n.hasActivity, n.activeAt = false, now
	}
	if n.period == nil && n.primary != nil && n.monitor != nil && now.Sub(n.activeAt) >= quiescenceDelay {
		n.primary.quiesceLinks(now)
	}
	if !n.mayStopTicks(now) {
		return
	}
	n.stableTickInterval = NoTick
	if deadline := n.keeper.FindDeadline(new(n.describeReplica(now))); !deadline.IsZero() {
		n.stableTickInterval = max(deadline.Sub(now), maintenanceInterval)
	}
	if n.getPolicy().Archive.URL != "" {
		n.stableTickInterval = min(n.stableTickInterval, n.getMaintenanceTimeout())
	}
}

func (n *Node) mayStopTicks(now time.Time) bool {
	return n.period != nil && now.Sub(n.activeAt) >= stabilizationDelay && n.isStable(now)
}

func (n *Node) getQuiescentTickInterval() time.Duration {
	switch {
	case n.stableTickInterval > 0:
		return n.stableTickInterval
	case n.disk.write != nil || !n.disk.identityStartedAt.IsZero(): // The disk may hang.
		return IdleTickInterval
	default:
		return dormantTickInterval
	}
}

// quiesceLinks does nothing unless each attached standby has flushed the whole log, and knows that it is saved.
func (p *primary) quiesceLinks(now time.Time) {
	node := p.node
	if !p.hasNoWork() || !p.isSavedKnown() || !p.isCommitSet(p.selected) || node.peers.GetConflict() != nil {
		return
	}
	var peers []quiescence.Peer
	for _, s := range p.standbys {
		if !s.attached {
			continue // It is in no wait set, or writes would be refused.
		}
		peer := quiescence.Peer{Session: s.link.Session, IsAwaited: s.isAwaited, HeardAt: s.progressedAt, Timeout: s.getSilenceTimeout()}
		if !s.isSynchronized() || now.Sub(peer.HeardAt)+s.linkDelay >= peer.Timeout {
			return
		}
		peers = append(peers, peer)
	}
	for _, s := range p.standbys {
		if s.attached {
			s.link.due = false // The shared heartbeat replaces it.
		}
	}
	node.startPeriod(node.monitor.Start(now, node.log.GetID(), p.term, node.saved.Position, peers))
}

// isSynchronized reports whether the link of an attached standby has nothing to carry, and has been answered since it last had.
func (s *standby) isSynchronized() bool {
	link, saved := s.link, s.node.saved
	return link.Session != nil && link.Session.IsDialed() && link.isWritable && len(link.queue) == 0 &&
		s.member.State == topology.StateActive && s.isShippable() && !s.isWarm && !s.ack.Impaired &&
		s.ack.Durable == saved && s.ack.Echo >= s.informedAt && !s.hasUnsentOrders()
}

// getSilenceTimeout returns after what silence the primary must be awake to act on it in time.
func (s *standby) getSilenceTimeout() time.Duration {
	switch {
	case s.isAwaited:
		return min(s.node.getPolicy().SyncTimeout, maxAwaitedSilence) - quiescence.Interval
	case s.node.primary.router.HasRelay():
		return relaySilence
	default:
		return linkTimeout - quiescence.Interval
	}
}

// HandleQuiescence implements quiescence.Replica. A later Ship or Attach may have overtaken the offer.
func (n *Node) HandleQuiescence(now time.Time, session *quiescence.Session, offered wire.Quiescence) (isAccepted bool) {
	f := &n.follower
	n.endQuiescence()
	if f.link == nil || f.link.Session != session || f.term != offered.Term || f.echo > offered.StartedAt ||
		n.saved.Position != offered.Saved || n.peers.GetConflict() != nil {
		return false
	}
	n.startPeriod(session.Accept(now, offered, linkTimeout))
	n.hasActivity = true
	return true
}

// isStable reports whether a tick would change nothing before the keeper's deadline.
func (n *Node) isStable(now time.Time) bool {
	state, storage := n.log.GetState(), n.describeStorage()
	if n.HasDiskRequests() || n.identity != n.disk.storedIdentity || state.Stored != state.End || n.log.GetSaved() != n.saved ||
		n.hasHistoryWork(&storage) || n.keeper.HasPendingRelease() {
		return false
	}
	if n.primary != nil {
		return n.primary.isStable(now)
	}
	return n.follower.savedRate.bytesPerSecond == 0 &&
		!slices.ContainsFunc(n.follower.idleLinks, func(link *Link) bool { return link.isClosed || !link.isWritable })
}

func (p *primary) isStable(now time.Time) bool {
	return p.isIdle() && !p.hasMaintenanceChange && p.planner.IsStable() && p.selector.IsStable(now) && !p.router.HasAutomaticRelay() &&
		!p.node.isDraining && !slices.ContainsFunc(p.standbys, func(s *standby) bool {
		return !s.attached || (s.member.MustLeaveCommitSet() || s.ack.IsDraining) && s.isAwaited ||
			s.member.Retiring || s.receiveRate.bytesPerSecond > 0
	})
}

// startEvent precedes each event that may judge a peer's silence or leave work for a tick.
func (n *Node) startEvent(now time.Time) {
	if n.period != nil {
		n.stableTickInterval = 0
		n.observeHeartbeats(now)
	}
}

// observeHeartbeats applies the shared heartbeats as if they had been the links' own.
func (n *Node) observeHeartbeats(now time.Time) {
	n.resumedAt, n.tickedAt = findLatest(n.resumedAt, n.monitor.GetResumeTime(now)), findLatest(n.tickedAt, now)
	freshAt := n.period.GetFreshTime(now)
	if f := &n.follower; n.primary == nil {
		if contact := f.link.Session.GetContact(); contact.Stamp > f.echo {
			f.echo, f.echoedAt = contact.Stamp, contact.HeardAt
		}
		f.freshness.Observe(n.period.Saved, freshAt, n.saved.Position)
		return
	}
	n.primary.barriers.ConfirmTerm(freshAt)
	for _, s := range n.primary.standbys {
		if s.attached {
			s.observeContact(s.link.Session.GetContact(), freshAt)
		}
	}
}

func (s *standby) observeContact(contact quiescence.Contact, freshAt time.Time) {
	if contact.Echo <= max(s.node.period.StartedAt, s.ack.Echo) {
		return
	}
	s.ack.Stamp, s.ack.Echo, s.ack.EchoDelay = contact.Stamp, contact.Echo, contact.EchoDelay
	s.ack.Staleness = max(0, contact.HeardAt.Sub(findLatest(freshAt, s.node.primary.getFreshTime())))
	s.ackedAt, s.progressedAt = contact.HeardAt, contact.HeardAt
	s.measureLinkDelay(contact.HeardAt, &s.ack)
	s.path.Observe(contact.HeardAt, s.linkDelay, contact.EchoDelay)
}

// Wake implements quiescence.Replica. It also starts each event that needs the links.
func (n *Node) Wake(now time.Time) {
	n.hasActivity = true
	if n.period == nil {
		return
	}
	n.startEvent(now)
	n.endQuiescence()
	if n.primary != nil {
		n.primary.measureProgress(now) // Otherwise the idle time would count as time without progress.
	}
}

// endQuiescence must precede any change of a standby's link to its primary, or of a primary's saved position or wait set.
func (n *Node) endQuiescence() {
	if n.period == nil {
		return
	}
	now := findLatest(n.tickedAt, n.monitor.GetTickTime())
	n.startEvent(now)
	n.period.End(now)
	n.period, n.hasActivity = nil, true
}

// isQuiescent reports whether the link is part of its node's period.
func (l *Link) isQuiescent() bool {
	return l.node.period != nil && (l == l.node.follower.link || l.standby != nil && l.standby.attached)
}

// observeMessage wakes the node, unless message is a heartbeat or an acknowledgement without news. Some are in flight when a period starts.
func (n *Node) observeMessage(now time.Time, link *Link, message wire.Message) {
	switch message := message.(type) {
	case *wire.Ship:
		if n.period != nil && (message.Stamp > n.period.StartedAt || len(message.Batches) > 0) {
			n.Wake(now)
		}
	case *wire.Ack:
		if s := link.standby; s != nil && link.isQuiescent() && !s.isUnchangedBy(message) {
			n.Wake(now)
		}
	default:
		n.maintenance.hasMessage = true
		n.Wake(now)
	}
}

func (s *standby) isUnchangedBy(ack *wire.Ack) bool {
	return ack.First == s.ack.First && ack.Received == s.ack.Received && ack.Durable == s.ack.Durable && ack.Impaired == s.ack.Impaired &&
		ack.IsDraining == s.ack.IsDraining && ack.RelayAssignment == s.ack.RelayAssignment &&
		s.node.getSpaceLevel(ack.FreeBytes) == s.node.getSpaceLevel(s.ack.FreeBytes)
}
