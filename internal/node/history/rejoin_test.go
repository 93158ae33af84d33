package history

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// runRejoin writes 1 MB a second for a minute, and returns after how long the standby may join, or 0.
func runRejoin(r *Rejoin, start time.Time, linkBytesPerSecond, freeBytes int64, ackDelay time.Duration) time.Duration {
	const step = 10 * time.Millisecond
	s, sentBytes := &Standby{Ack: &wire.Ack{FreeBytes: freeBytes}}, int64(0)
	for elapsed := step; elapsed < time.Minute; elapsed += step {
		if s.AckedAt = start.Add(elapsed); r.Advance(s.AckedAt, ids.Position(elapsed/time.Microsecond), s, time.Millisecond) {
			return elapsed
		}
		if !r.IsTesting() {
			continue
		}
		hasLog, _ := r.ContinueTest(s.AckedAt, wire.Stamp(elapsed), sentBytes)
		if sentBytes, s.Ack.Echo = 0, wire.Stamp(elapsed-ackDelay); hasLog {
			sentBytes = linkBytesPerSecond / int64(time.Second/step)
		}
	}
	return 0
}

func TestStandbyRejoinsOnlyWithRoomAndALinkAboveTheWriteRate(t *testing.T) {
	for name, test := range map[string]struct {
		linkBytesPerSecond, freeBytes int64
		mayJoin                       bool
	}{
		"fast link": {1_300_000, 1, true}, "link at the write rate": {1_000_000, 1, false}, "full disk": {9_000_000, 0, false},
	} {
		var r Rejoin
		start := time.Unix(1e9, 0)
		r.Reset(start, 0, topology.StateActive, topology.StateNeedsResync)
		if mayJoin := runRejoin(&r, start, test.linkBytesPerSecond, test.freeBytes, 0) > 0; mayJoin != test.mayJoin || mayJoin != (r.GetBlockedReason() == "") {
			t.Errorf("%s: it may join: %t, with the reason %q", name, mayJoin, r.GetBlockedReason())
		}
	}
}

func TestRejoinWaitsLongerAfterEachHoldThatDidNotLast(t *testing.T) {
	var r Rejoin
	now := time.Unix(1e9, 0)
	for _, test := range []struct{ activeFor, expectedDelay time.Duration }{{0, time.Second}, {time.Second, 2 * time.Second}, {time.Second, 4 * time.Second}, {time.Hour, time.Second}} {
		r.Reset(now, 0, topology.StateJoining, topology.StateActive)
		now = now.Add(test.activeFor)
		r.Reset(now, 0, topology.StateActive, topology.StateNeedsResync)
		if testTime := runRejoin(&r, now, 9_000_000, 1, 0) - test.expectedDelay; testTime < time.Second || testTime > minTestDuration {
			t.Errorf("after being active for %v, it joins %v after the expected delay of %v", test.activeFor, testTime, test.expectedDelay)
		}
	}
}

func TestLateAcknowledgementsFailOnlyTheTestOfASlowLink(t *testing.T) {
	for linkBytesPerSecond, expected := range map[int64]bool{9_000_000: true, 1_000_000: false} {
		var r Rejoin
		start := time.Unix(1e9, 0)
		r.Reset(start, 0, topology.StateActive, topology.StateNeedsResync)
		if actual := runRejoin(&r, start, linkBytesPerSecond, 1, 1500*time.Millisecond) > 0; actual != expected {
			t.Errorf("at %d bytes per second, it may join: %t, expected %t", linkBytesPerSecond, actual, expected)
		}
	}
}
