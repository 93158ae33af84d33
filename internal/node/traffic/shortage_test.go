package traffic

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
)

// checkRateOfIntermittentSender models a process that runs once in each period. Its commits meet no queue, and its sender uses at most one grant each time.
func checkRateOfIntermittentSender(t *testing.T, period time.Duration) error {
	t.Helper()
	const duration, commitBytes, minBytesPerSecond = 4 * time.Second, 256 << 10, 5 << 20
	startedAt := time.Unix(1e9, 0)
	scheduler := NewScheduler(Network)
	scheduler.Submit(startedAt, &Request{Class: ClassStandby, ByteCount: 1 << 20})
	for now := startedAt; now.Sub(startedAt) < duration; now = now.Add(period) {
		scheduler.ObserveCommit(now, Signal{StartedAt: now.Add(-time.Millisecond)})
		if granted, _ := scheduler.TakeGrant(now); granted != nil {
			scheduler.Charge(now, commitBytes)
			scheduler.Submit(now, &Request{Class: ClassStandby, ByteCount: 1 << 20})
			if early, _ := scheduler.TakeGrant(now); early != nil {
				t.Fatalf("a second grant follows a commit of %d bytes at once, expected a wait", commitBytes)
			}
		}
	}
	if bytesPerSecond := float64(scheduler.GetUsage(ClassStandby).GrantedBytes) / duration.Seconds(); bytesPerSecond < minBytesPerSecond {
		return fmt.Errorf("the standby is granted %.0f bytes a second, expected at least %d", bytesPerSecond, minBytesPerSecond)
	}
	return nil
}

func TestSenderThatWaitsForAProcessorIsNotLimitedByTheQuantum(t *testing.T) {
	for _, period := range []time.Duration{minSuspension, 3 * minSuspension} {
		knownbug.ExpectFailure(t, "Jitter or busy machines can delay asynchronous standbys by over a second", "the standby is granted", checkRateOfIntermittentSender(t, period))
	}
}
