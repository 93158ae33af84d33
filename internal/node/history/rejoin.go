package history

import (
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

var (
	// holdBackoff lets the log be released before a dropped hold is taken again. It is
	// reset once the member has been active for stableActiveAge.
	holdBackoff = backoff.Policy{Min: time.Second, Max: time.Hour}
	// testBackoff follows a failed test, which has cost no log.
	testBackoff = backoff.Policy{Min: holdBackoff.Min, Max: 30 * time.Second}
)

const (
	stableActiveAge = time.Minute
	// A test lasts for testRoundTrips, so that TCP's slow start is a small part of it.
	testRoundTrips  = 100
	minTestDuration = 2 * time.Second
	// A test offers offeredRateFactor times the write rate, and requires requiredRateFactor times.
	offeredRateFactor  = 1.5
	requiredRateFactor = 1.125
)

// Rejoin is the primary's progress in taking back a standby that needs a resync, and that serves the log which it
// has. Joining again detaches that log and takes a hold, so the primary first tests the link: it ships
// recent log, which the standby ignores, and requires a rate above the write rate.
type Rejoin struct {
	stateChangedAt time.Time
	// holdDelay follows a dropped hold, and testDelay precedes the next test.
	holdDelay, testDelay time.Duration
	// testDuration grows while only the last acknowledgement is late, as on an overloaded machine.
	testDuration time.Duration
	// The write rate of a test is the mean since waitingSince, so that a pause
	// between two bursts does not pass it.
	waitingSince    time.Time
	waitingPosition ids.Position
	test            *linkTest
	hasPassed       bool
	blockedReason   string
}

// linkTest is one measurement of a link's throughput, with its compression.
type linkTest struct {
	startedAt, deadline    time.Time
	writeBytesPerSecond    float64
	targetBytes, sentBytes int64
	// finalStamp is that of the first Ship after targetBytes, or 0.
	finalStamp wire.Stamp
}

// Reset starts the wait when the member's state has changed from previous to next.
func (r *Rejoin) Reset(now time.Time, saved ids.Position, previous, next topology.State) {
	delay := r.holdDelay
	if previous == topology.StateActive && now.Sub(r.stateChangedAt) >= stableActiveAge {
		delay = 0
	}
	if next == topology.StateNeedsResync {
		delay = holdBackoff.GetNextDelay(delay)
	}
	*r = Rejoin{stateChangedAt: now, holdDelay: delay}
	r.deferTest(now, saved, max(delay, testBackoff.Min), "")
}

func (r *Rejoin) deferTest(now time.Time, saved ids.Position, delay time.Duration, reason string) {
	r.CancelTest()
	r.testDelay, r.waitingSince, r.waitingPosition, r.blockedReason = delay, now, saved, reason
}

// SkipBackoff is for a standby that writes wait for. Its hold costs nothing while the log does not grow.
func (r *Rejoin) SkipBackoff() { r.testDelay = min(r.testDelay, testBackoff.Min) }

// CancelTest is for the end of the link.
func (r *Rejoin) CancelTest() { r.test, r.hasPassed = nil, false }

// IsTesting reports whether the link's frames are those of a test.
func (r *Rejoin) IsTesting() bool { return r.test != nil }

// GetBlockedReason says why the standby is not joining yet.
func (r *Rejoin) GetBlockedReason() string { return r.blockedReason }

// Advance reports whether s, which is attached, may join again. roundTrip is 0 until it has been measured.
func (r *Rejoin) Advance(now time.Time, saved ids.Position, s *Standby, roundTrip time.Duration) bool {
	switch test := r.test; {
	case s.Ack.FreeBytes <= 0:
		r.deferTest(now, saved, testBackoff.Min, "its disk is full")
	case r.hasPassed, roundTrip == 0, s.AckedAt.Sub(r.waitingSince) < r.testDelay: // A frozen standby stays attached for a while.
	case test == nil:
		duration := min(max(testRoundTrips*roundTrip, minTestDuration, r.testDuration), testBackoff.Max) // The round trip may be an outlier.
		rate := float64(measureDistance(r.waitingPosition, saved)) / now.Sub(r.waitingSince).Seconds()
		r.test = &linkTest{startedAt: now, deadline: now.Add(duration), writeBytesPerSecond: rate, targetBytes: int64(requiredRateFactor * rate * duration.Seconds())}
	case test.finalStamp != 0 && s.Ack.Echo >= test.finalStamp:
		r.test, r.hasPassed, r.blockedReason = nil, true, ""
	case now.After(test.deadline):
		if test.finalStamp != 0 {
			r.testDuration = 2 * test.deadline.Sub(test.startedAt)
		}
		delay := testBackoff.GetNextDelay(r.testDelay)
		r.deferTest(now, saved, delay, fmt.Sprintf("a test transfer was too slow to catch up, which needs %s/s; "+
			"its link, or busy processors on either node, can cause that, and the test is repeated after %v",
			units.FormatBytes(int64(requiredRateFactor*test.writeBytesPerSecond)), delay))
	}
	return r.hasPassed
}

// ContinueTest counts the last frame, of sentBytes, and says what the next is, which has stamp: one
// with log, the final one, which must be sent although it has none, or neither.
func (r *Rejoin) ContinueTest(now time.Time, stamp wire.Stamp, sentBytes int64) (hasLog, isFinal bool) {
	test := r.test
	if test.sentBytes += sentBytes; test.finalStamp != 0 {
		return false, false
	}
	if test.sentBytes >= test.targetBytes {
		test.finalStamp = stamp
		return false, true
	}
	return float64(test.sentBytes) <= offeredRateFactor*test.writeBytesPerSecond*now.Sub(test.startedAt).Seconds(), false
}
