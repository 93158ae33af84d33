package traffic

import (
	"testing"
	"time"
)

func TestRecurringQueueLowersTheCapacityBeforeItCountsAsJitter(t *testing.T) {
	scheduler, now := NewScheduler(Network), time.Unix(1e9, 0)
	observeCommit := func(elapsed, queueDelay time.Duration) {
		now = now.Add(elapsed)
		scheduler.ObserveCommit(now, Signal{StartedAt: now.Add(-queueDelay - 20*time.Millisecond), QueueDelay: queueDelay})
	}
	// The first queue is measured over too long a time to say anything about the capacity.
	for _, idleTime := range []time.Duration{time.Second, 0} {
		observeCommit(time.Millisecond, 0)
		now = now.Add(idleTime)
		for end := now.Add(40 * time.Millisecond); now.Before(end); {
			request := &Request{Class: ClassStandby, ByteCount: 1 << 20}
			scheduler.Submit(now, request)
			if granted, retryAt := scheduler.TakeGrant(now); granted == nil {
				scheduler.Cancel(request)
				now = retryAt
			}
		}
		observeCommit(110*time.Millisecond, 90*time.Millisecond)
		observeCommit(20*time.Millisecond, 0)
	}
	if rate := scheduler.capacity.bytesPerSecond; rate > initialBytesPerSecond/2 {
		t.Errorf("the capacity is %.0f B/s after two queues of 90 ms, expected under half of %d", rate, initialBytesPerSecond)
	}
}
