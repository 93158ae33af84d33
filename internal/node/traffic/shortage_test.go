package traffic

import (
	"testing"
	"time"
)

// The process runs once in each period. Its commits meet no queue, and its sender uses at most one grant each time.
func TestSenderThatWaitsForAProcessorIsNotLimitedByTheQuantum(t *testing.T) {
	const period, duration, commitBytes, minBytesPerSecond = 3 * minSuspension, 4 * time.Second, 256 << 10, 4 << 20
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
		t.Errorf("the standby is granted %.0f bytes a second, expected at least %d", bytesPerSecond, minBytesPerSecond)
	}
}
