package replication

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// pacedLink commits batches, one after another, through a link that queues
// whatever catch-up traffic exceeds spareBytesPerSecond.
type pacedLink struct {
	pacer               catchUpPacer
	now                 time.Time
	end                 ids.Position
	latency, queueDelay time.Duration
	spareBytesPerSecond int64
}

func newPacedLink(spareBytesPerSecond int64) *pacedLink {
	link := &pacedLink{now: time.Unix(1, 0), latency: 4 * time.Millisecond, spareBytesPerSecond: spareBytesPerSecond}
	link.pacer.bytesPerSecond = initialCatchUpBytesPerSecond
	link.commitFor(time.Second, false, false)
	return link
}

// commitFor returns the mean catch-up rate and the longest queueing delay.
func (l *pacedLink) commitFor(duration time.Duration, hasStandby, hasReader bool) (meanRate int64, maxDelay time.Duration) {
	const linkBytesPerSecond = 400 << 20
	var catchUpBytes float64
	for end := l.now.Add(duration); l.now.Before(end); {
		l.pacer.hasLaggingStandby, l.pacer.hasLaggingReader = hasStandby, hasReader
		elapsed, rate := l.latency+l.queueDelay, int64(0)
		if hasStandby || hasReader {
			rate = l.pacer.bytesPerSecond
		}
		catchUpBytes += float64(rate) * elapsed.Seconds()
		l.queueDelay = max(0, l.queueDelay+elapsed*time.Duration(rate-l.spareBytesPerSecond)/linkBytesPerSecond)
		maxDelay = max(maxDelay, l.queueDelay)
		l.end++
		l.pacer.handleSealed(l.now, l.end)
		l.now = l.now.Add(elapsed)
		l.pacer.handleSaved(l.now, l.end)
	}
	return int64(catchUpBytes / duration.Seconds()), maxDelay
}

func TestCatchUpRateFollowsTheSpareBandwidth(t *testing.T) {
	for _, test := range []struct {
		name                   string
		hasStandby             bool
		spare, lowest, highest int64
	}{
		{"standby on a full link", true, 30 << 20, 20 << 20, 31 << 20},
		{"standby on a fast link", true, 300 << 20, 63 << 20, 65 << 20},
		{"reader on a fast link", false, 200 << 20, 100 << 20, 201 << 20},
	} {
		t.Run(test.name, func(t *testing.T) {
			link := newPacedLink(test.spare)
			link.commitFor(3*time.Second, test.hasStandby, !test.hasStandby)
			rate, delay := link.commitFor(time.Minute, test.hasStandby, !test.hasStandby)
			if rate < test.lowest || rate > test.highest || delay > 20*time.Millisecond {
				t.Errorf("rate is %d with a delay of %s, expected %d to %d and at most 20ms", rate, delay, test.lowest, test.highest)
			}
		})
	}
}

func TestStallDoesNotHideALaterQueue(t *testing.T) {
	link := newPacedLink(30 << 20)
	link.queueDelay = time.Second
	link.commitFor(15*time.Second, false, false)
	if _, delay := link.commitFor(time.Minute, true, false); delay > 20*time.Millisecond {
		t.Errorf("queueing delay is %s, expected at most 20ms", delay)
	}
}

func TestCatchUpRateRecoversWhenLatencyHasAnotherCause(t *testing.T) {
	link := newPacedLink(300 << 20)
	link.latency *= 10
	if rate, _ := link.commitFor(2*time.Second, true, false); rate < minCatchUpBytesPerSecond || rate > catchUpBytesPerSecond/2 {
		t.Errorf("rate is %d after the latency rose, expected %d to %d", rate, minCatchUpBytesPerSecond, catchUpBytesPerSecond/2)
	}
	link.commitFor(time.Minute, true, false)
	if actual := link.pacer.bytesPerSecond; actual != catchUpBytesPerSecond {
		t.Errorf("rate is %d a minute later, expected %d", actual, catchUpBytesPerSecond)
	}
}

func TestQuotasSmallerThanAFrameLimitTheRate(t *testing.T) {
	const slotCount, quotaBytes = 1000, maxShipBytes / 10
	var state shippingState
	for range slotCount {
		for state.grantQuota(quotaBytes); state.shipped < state.quotaEnd; {
			state.shipped += maxShipBytes
		}
	}
	if expected := ids.Position(slotCount * quotaBytes); state.shipped < expected || state.shipped > expected+maxShipBytes {
		t.Errorf("%d bytes were shipped, expected %d and at most one more frame", state.shipped, expected)
	}
}
