package replication

import (
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A standby that needs a resync serves the log that it has. Joining again detaches
// that log and takes a hold, so the primary first tests the link: it ships recent log,
// which the standby ignores, and requires a rate above the write rate.
const (
	// minRejoinDelay lets the log be released before a dropped hold is taken again.
	// The delay doubles with each dropped hold, until the member has been active for stableActiveAge.
	minRejoinDelay  = time.Second
	maxRejoinDelay  = time.Hour
	stableActiveAge = time.Minute
	// A failed test loses nothing, so its delay has a lower limit than a failed copy's.
	maxLinkTestDelay = 30 * time.Second
	// A test lasts for linkTestRoundTrips, so that TCP's slow start is a small part of it.
	linkTestRoundTrips  = 100
	minLinkTestDuration = 2 * time.Second
	maxLinkTestDuration = 30 * time.Second
	// A test offers offeredRateFactor times the write rate, and requires requiredRateFactor times.
	offeredRateFactor  = 1.5
	requiredRateFactor = 1.125
)

// rejoinState is the primary's progress in taking a standby back.
type rejoinState struct {
	// rejoinDelay follows a dropped hold, and linkTestDelay precedes the next test.
	rejoinDelay, linkTestDelay time.Duration
	// The write rate of a test is the mean since waitingSince, so that a pause
	// between two bursts does not pass it.
	waitingSince    time.Time
	waitingPosition ids.Position
	linkTest        *linkTest
	// isRejoinProposed is true from a passed test until the member's state changes.
	isRejoinProposed bool
	// rejoinObstacle says why the standby is not joining yet.
	rejoinObstacle string
}

// linkTest is one measurement of a link's throughput, with its compression.
type linkTest struct {
	startedAt, deadline    time.Time
	writeBytesPerSecond    float64
	targetBytes, sentBytes int64
	// finalStamp is that of the first Ship after targetBytes, or 0.
	finalStamp wire.Stamp
}

// resetRejoin runs when the member's state has changed from previous.
func (s *standby) resetRejoin(now time.Time, previous topology.State) {
	delay := s.rejoinDelay
	if previous == topology.StateActive && now.Sub(s.stateChangedAt) >= stableActiveAge {
		delay = 0
	}
	if s.member.State == topology.StateNeedsResync {
		delay = min(max(2*delay, minRejoinDelay), maxRejoinDelay)
	}
	s.rejoinState = rejoinState{rejoinDelay: delay}
	s.deferLinkTest(now, delay)
}

func (s *standby) deferLinkTest(now time.Time, delay time.Duration) {
	s.cancelLinkTest()
	s.linkTestDelay, s.waitingSince, s.waitingPosition = max(delay, minRejoinDelay), now, s.node.saved.Position
}

func (r *rejoinState) cancelLinkTest() { r.linkTest, r.isRejoinProposed = nil, false }

// findRejoinChange advances the rejoin of an attached standby that needs a resync.
func (p *primary) findRejoinChange(now time.Time, s *standby) (topology.Change, bool) {
	if s.isFull() {
		s.deferLinkTest(now, minRejoinDelay)
		s.rejoinObstacle = "its disk is full"
		return topology.Change{}, false
	}
	// A frozen standby stays attached until linkTimeout, so it must have answered.
	if s.ackedAt.Sub(s.waitingSince) < s.linkTestDelay {
		return topology.Change{}, false
	}
	if s.ack.Echo <= p.node.getStamp(s.dialedAt) {
		return topology.Change{}, false // Until a Ship is answered, roundTrip includes any pause during the dial.
	}
	if !s.isRejoinProposed && !p.advanceLinkTest(now, s) {
		return topology.Change{}, false
	}
	s.isRejoinProposed, s.rejoinObstacle = true, ""
	return topology.Change{Kind: topology.KindRejoin, Name: s.member.Name, Reason: "its link is faster than the write rate"}, true
}

// advanceLinkTest reports whether the test has passed.
func (p *primary) advanceLinkTest(now time.Time, s *standby) bool {
	switch test := s.linkTest; {
	case test == nil:
		duration := min(max(linkTestRoundTrips*s.roundTrip, minLinkTestDuration), maxLinkTestDuration)
		rate := float64(measureDistance(s.waitingPosition, p.node.saved.Position)) / now.Sub(s.waitingSince).Seconds()
		s.linkTest = &linkTest{
			startedAt: now, deadline: now.Add(duration),
			writeBytesPerSecond: rate, targetBytes: int64(requiredRateFactor * rate * duration.Seconds()),
		}
		s.link.markDue()
	case test.finalStamp != 0 && s.ack.Echo >= test.finalStamp:
		s.linkTest = nil
		return true
	case now.After(test.deadline):
		s.deferLinkTest(now, min(2*s.linkTestDelay, maxLinkTestDelay))
		s.rejoinObstacle = fmt.Sprintf("its link is too slow to catch up, and is tested again after %v", s.linkTestDelay)
	}
	return false
}

// continueLinkTest returns the position up to which the next frame may carry log.
// It cycles through the newest segments, so the test needs no hold.
func (p *primary) continueLinkTest(now time.Time, s *standby) ids.Position {
	test, link, saved := s.linkTest, s.link, p.node.saved.Position
	test.sentBytes += measureDistance(s.shipped, link.cursor)
	if start := max(p.copyStart.Position, p.node.log.FindSegmentStart(saved-min(saved, maxShipBytes)).Position); link.cursor < start || link.cursor >= saved {
		link.cursor, link.compressFrom = start, 0
	}
	switch offeredBytes := offeredRateFactor * test.writeBytesPerSecond * now.Sub(test.startedAt).Seconds(); {
	case test.finalStamp != 0:
	case test.sentBytes >= test.targetBytes:
		test.finalStamp, link.due = p.node.getStamp(now), true
	case float64(test.sentBytes) <= offeredBytes:
		return saved
	}
	return 0
}
