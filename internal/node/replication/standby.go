package replication

import (
	"errors"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/node/commitset"
	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/node/routing"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// linkTimeout is the silence after which a link is dialed anew. A healed
	// partition would otherwise wait out TCP's retransmission backoff.
	linkTimeout = 3 * time.Second
	// A link that lasted for stableLinkAge resets redialBackoff.
	stableLinkAge = time.Second
)

var redialBackoff = backoff.Policy{Min: TickInterval, Max: 320 * time.Millisecond}

// standby is the primary's view of one other member.
type standby struct {
	node   *Node
	member *topology.Member

	// link is nil between attempts. attached is true once it has been answered.
	link        *Link
	attached    bool
	dialedAt    time.Time
	redialAt    time.Time
	redialDelay time.Duration
	// setupRoundTrips is the number of round trips from dialedAt until the link is attached.
	setupRoundTrips int

	// process last attached in this term, and ack is the last that it sent. What
	// one process acknowledged says nothing about the next: the disk may have
	// been replaced in between.
	process topology.Process
	ack     wire.Ack
	ackedAt time.Time
	// hasLogGap is true if its log ends before the primary's begins.
	hasLogGap bool

	// isWarm is true while it is timed as if writes waited for it.
	isAwaited, isWarm bool
	progressedAt      time.Time
	// sharedStallAt is when the primary last shared its lack of progress.
	sharedStallAt time.Time
	// linkDelay is the latest round trip, without the standby's flush. roundTrip is its recent minimum.
	linkDelay, roundTrip time.Duration
	// delayedAt is when linkDelay last exceeded roundTrip by minLinkDelay.
	delayedAt   time.Time
	receiveRate rateMeter
	estimate    commitset.Member
	logCheckState
	historyState
	// isFinishProposed is true if it may have become active in the next epoch.
	isFinishProposed bool
	catchUp          catchUpState
	archiveReport    wire.ArchiveReport
	sentArchiveOrder sentState[wire.ArchiveOrder]
	sentDrainBlocker sentState[wire.DrainBlocker]
	rejoin           history.Rejoin
	shippingState
	deviceID string
	// offeredStart is that of the last Attach. The standby's detached log may extend up to it.
	offeredStart ids.Point
	// route is valid after getRoute.
	route routing.Standby
	path  routing.Path
}

func newStandby(now time.Time, node *Node, member *topology.Member) *standby {
	s := &standby{node: node, member: member, ack: wire.Ack{Staleness: wire.UnknownStaleness}}
	s.rejoin.Reset(now, node.saved.Position, topology.StateActive, topology.StateActive)
	s.maintainLink(now)
	return s
}

func (s *standby) handleConfiguration(now time.Time, member *topology.Member) {
	previous := s.member
	s.member, s.isFinishProposed = member, false
	if member.State != previous.State {
		s.rejoin.Reset(now, s.node.saved.Position, previous.State, member.State)
	}
	if member.State == topology.StateJoining && previous.State != topology.StateJoining {
		s.disconnect(now, errors.New("the copy of the log starts"))
		s.redialAt = now
	} else if s.link != nil {
		s.link.send(wire.NewAnnounce(s.node.view))
	}
}

// maintainLink dials when it is time to, and gives up on a silent link.
func (s *standby) maintainLink(now time.Time) {
	if s.link != nil && now.Sub(findLatest(findLatest(s.dialedAt, s.ackedAt), s.node.resumedAt)) > linkTimeout {
		s.disconnect(now, errors.New("the link timed out"))
	}
	if s.link != nil || now.Before(s.redialAt) {
		return
	}
	s.dialedAt = now
	if s.link, s.setupRoundTrips = s.node.follower.takeIdleLink(s.member), 1; s.link == nil {
		s.link, s.setupRoundTrips = s.node.dialMember(s.member), 3 // Connecting, the TLS handshake and Attach.
	}
	s.link.standby, s.offeredStart = s, s.node.primary.findStart()
	s.link.send(&wire.Attach{
		Configuration: s.node.GetConfiguration(),
		Cluster:       s.node.identity.ClusterRecord,
		Standby:       s.member.ID,
		Stamp:         s.node.getStamp(now),
		Terms:         s.node.log.GetState().Terms,
		First:         s.node.primary.copyStart,
		Start:         s.offeredStart,
		SkipLimit:     s.node.primary.findSkipLimit(now, s),
		Ages:          s.node.keeper.EncodeAges(now),
		Mismatch:      s.getProvenMismatch(),
	})
}

func (s *standby) disconnect(now time.Time, cause error) {
	if s.link == nil {
		return
	}
	if s.attached {
		s.node.logger.Info("link to a standby closed", "standby", s.member.Name, "cause", cause)
	}
	if s.attached && now.Sub(s.dialedAt) >= stableLinkAge {
		s.redialDelay = 0
	}
	s.link.close()
	s.link, s.attached = nil, false
	s.rejoin.CancelTest()
	s.redialAt = now.Add(s.redialDelay)
	s.redialDelay = redialBackoff.GetNextDelay(s.redialDelay)
}

func (s *standby) handleAttached(now time.Time, attached *wire.Attached) {
	s.node.Wake(now) // A period covers only the standbys that were attached at its start.
	first := s.node.primary.copyStart.Position
	s.attached, s.process, s.ack = true, attached.Process, attached.Ack
	s.ackedAt, s.progressedAt, s.deviceID = now, now, attached.DeviceID
	s.roundTrip = now.Sub(s.dialedAt) / time.Duration(s.setupRoundTrips)
	s.linkDelay, s.isWarm = s.roundTrip, false
	isJoining, start := s.member.State == topology.StateJoining, s.node.primary.findStart()
	if start.Position < s.offeredStart.Position {
		start = s.offeredStart // A primary that knows of no saved log has backfilled since.
	}
	s.catchUp = catchUpState{shippingPeriod: s.catchUp.shippingPeriod, shipUntil: s.catchUp.shipUntil}
	if s.historyState = (historyState{holding: &attached.Holding}); s.ack.Received.Position == 0 {
		s.start = start
	}
	s.node.primary.planner.HandleAttached(new(s.node.describeReplica(now)), new(s.describeHistory()), attached.Ages)
	s.link.cursor = s.getEnd()
	s.link.openCredit(&s.ack)
	s.hasLogGap = s.link.cursor < first
	s.isRestartDue = isJoining && !s.isFull() && measureDistance(s.link.cursor, start.Position) > s.node.getPolicy().SegmentBytes
	s.isAwaited = false // It may be another process; reviewCommitSet decides.
	s.shippingState = shippingState{shipped: s.link.cursor, limit: s.node.saved.Position, attachedEnd: s.node.log.GetState().End.Position}
	s.node.logger.Info("standby attached", "standby", s.member.Name, "end_offset", s.ack.Received.Offset)
	s.node.primary.updatePlan(now)
	s.restartLogIfDue(now)
}

// restartLogIfDue closes the link of a standby that detaches its log at the next Attach. One
// with a full disk keeps its link, on which it learns what it may release.
func (s *standby) restartLogIfDue(now time.Time) {
	if s.attached && !s.isFull() && (s.isRestartDue || s.hasLogGap && s.member.State != topology.StateNeedsResync && s.getEnd() < s.node.primary.findSkipLimit(now, s)) {
		s.disconnect(now, errors.New("its log is to start again at the newest checkpoint"))
	}
}

func (s *standby) handleAck(now time.Time, ack *wire.Ack) {
	isAnswer := ack.Echo > s.ack.Echo
	if isAnswer {
		s.measureLinkDelay(now, ack)
		s.node.primary.observeLinkDelay(now, s, ack.EchoDelay)
	}
	isReceiving := ack.ArrivingBytes > 0 && ack.ArrivingBytes != s.ack.ArrivingBytes && ack.Durable == ack.Received
	if ack.Durable.Position > s.ack.Durable.Position || isReceiving ||
		(isAnswer && (!s.isFedAtOnce() || ack.Durable.Position >= s.node.log.GetState().Durable.Position)) {
		s.progressedAt = now
	}
	wasFull := s.isFull()
	s.ack, s.ackedAt = *ack, now
	s.link.extendCredit(ack.Durable.Position)
	s.node.primary.selector.RecordFlush(now, &s.estimate, ack.Durable.Position)
	if wasFull || s.hasLogGap {
		s.restartLogIfDue(now)
	}
}

// measureLinkDelay takes an answer that arrived at arrivedAt.
func (s *standby) measureLinkDelay(arrivedAt time.Time, ack *wire.Ack) {
	// Queues only add to a sample, so low ones are trusted more.
	s.linkDelay = max(0, arrivedAt.Sub(s.node.getStampTime(ack.Echo))-ack.EchoDelay)
	s.networkDelay = s.linkDelay
	if s.node.wasPausedSince(arrivedAt, s.node.getStampTime(ack.Echo)) {
		s.networkDelay = s.roundTrip
	}
	s.peakLinkDelay = max(s.peakLinkDelay, s.networkDelay)
	s.roundTrip = min(s.linkDelay, s.roundTrip+s.roundTrip/64+time.Microsecond)
	if s.linkDelay >= s.roundTrip+minLinkDelay {
		s.delayedAt = arrivedAt
	}
}

func (s *standby) setAwaited(now time.Time, isAwaited bool) {
	wasAwaited := s.isAwaited
	if s.isAwaited = isAwaited; isAwaited && !wasAwaited && s.attached {
		s.progressedAt = now
		s.sendLedger()
		s.link.markDue()
	}
	s.updatePriority()
}

// isCandidate reports whether writes wait for a process that is not in the commit set yet.
func (s *standby) isCandidate() bool {
	return s.isAwaited && !slices.Contains(s.node.GetConfiguration().CommitSet, s.process)
}

// isFedAtOnce reports whether s is sent each batch as it is sealed.
func (s *standby) isFedAtOnce() bool { return s.isAwaited || s.isWarm }

// measureStall returns how long the standby has made no progress while this
// process was itself running, and not stalled with it.
func (s *standby) measureStall(now time.Time) time.Duration {
	return s.measureSilence(now, findLatest(s.progressedAt, s.sharedStallAt))
}

// measureSilence returns the time from since until now, without what a pause of this process explains. On a busy host
// each tick may be late, so a late tick alone does not excuse a standby that had exceeded sync_timeout before it.
func (s *standby) measureSilence(now, since time.Time) time.Duration {
	node := s.node
	if s.attached && node.monitor != nil {
		start := findLatest(since, node.monitor.GetResumeTime(now))
		if node.pausedAt.Sub(start) > node.getPolicy().SyncTimeout {
			return now.Sub(start)
		}
	}
	return now.Sub(findLatest(since, node.resumedAt))
}

// discountSharedStall runs at each tick. While a local write is slow, the standbys may wait for the same
// storage. That does not explain one that has also made no progress during all of the previous slow write.
func (p *primary) discountSharedStall(now time.Time) {
	duration, starts := p.node.getWriteDuration(now), &p.slowWriteStarts
	if duration <= localPauseThreshold {
		return
	}
	if startedAt := now.Add(-duration); !startedAt.Equal(starts[0]) {
		*starts = [2]time.Time{startedAt, starts[0]}
	}
	for _, s := range p.standbys {
		if s.progressedAt.After(starts[1]) {
			s.sharedStallAt = now
		}
	}
}

// isServing reports whether process is connected and keeping up.
func (s *standby) isServing(now time.Time, process topology.Process) bool {
	return s.attached && s.process == process && !s.hasLogGap && s.measureStall(now) <= s.node.getPolicy().SyncTimeout
}

// isFull reports whether the standby's disk is known to be down to its reserve.
func (s *standby) isFull() bool { return s.attached && s.ack.FreeBytes <= 0 }

// describeFault says why isServing is false.
func (s *standby) describeFault(process topology.Process) string {
	switch {
	case s.mismatch != nil:
		return "has a log that differs from the primary's (move log/ away on the node that got it from another cluster)"
	case !s.attached:
		return "is not connected"
	case s.process != process:
		return "has restarted"
	default:
		return "has stalled"
	}
}
