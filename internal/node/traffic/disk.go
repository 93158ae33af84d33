package traffic

import (
	"context"
	"time"
)

// A lasting rise of a disk's write time becomes the baseline after one to two diskWindows.
const diskWindow = 4 * time.Second

// diskBaselines bounds the time of a write without a queue by a latency plus a time for each byte.
// A tolerance in proportion to the write would compound, because a delayed flush makes the next one larger.
type diskBaselines struct{ latency, perMebibyte recentMinimum }

func (b *diskBaselines) observe(now time.Time, byteCount int, duration time.Duration) Signal {
	mebibytes := float64(max(byteCount, 1)) / (1 << 20)
	latency := b.latency.observe(now, duration, diskWindow)
	transferTime := time.Duration(mebibytes * float64(b.perMebibyte.observe(now, time.Duration(float64(duration)/mebibytes), diskWindow)))
	if duration <= latency+transferTime+targetDelay {
		return Signal{Duration: duration}
	}
	return Signal{Duration: duration, QueueDelay: duration - max(latency, transferTime)}
}

// ObserveFlush reports a flush of byteCount that writes waited for.
func (l Limiters) ObserveFlush(byteCount int, duration time.Duration) {
	l.Disk.update(func(now time.Time) {
		l.Disk.scheduler.ObserveCommit(now, l.flushes.observe(now, byteCount, duration))
		l.Disk.scheduler.Charge(now, byteCount)
	})
}

// WriteThrottle schedules the writes of one flush that no commit waits for. Their durations
// are the only sign of another process's commits on the same disk.
type WriteThrottle struct {
	limiters Limiters
	ctx      context.Context
	class    Class
	// yieldTime adds up the waits for grants.
	yieldTime *time.Duration
	// previousDelay is that of the last write. One slow write alone is jitter, unless it is a stall.
	previousDelay time.Duration
}

// NewWriteThrottle returns a throttle that stops waiting when ctx ends.
func (l Limiters) NewWriteThrottle(ctx context.Context, class Class, yieldTime *time.Duration) *WriteThrottle {
	return &WriteThrottle{limiters: l, ctx: ctx, class: class, yieldTime: yieldTime}
}

// AcquireWrite blocks until the next write may start, and returns its size, at most maxBytes.
func (t *WriteThrottle) AcquireWrite(maxBytes int) int {
	startedAt := time.Now()
	byteCount, err := t.limiters.Disk.AcquireUpTo(t.ctx, t.class, maxBytes)
	if *t.yieldTime += time.Since(startedAt); err != nil {
		return maxBytes
	}
	return byteCount
}

// ObserveWrite reports a finished write.
func (t *WriteThrottle) ObserveWrite(byteCount int, duration time.Duration) {
	disk := t.limiters.Disk
	disk.update(func(now time.Time) {
		signal := t.limiters.writes.observe(now, byteCount, duration)
		delay := signal.QueueDelay
		if delay < minStall {
			signal.QueueDelay = min(delay, t.previousDelay)
		}
		t.previousDelay = delay
		disk.scheduler.ObserveLowerClass(now, signal)
	})
}

// GetRestAfter returns the pause after a step that held the whole disk for duration, as freeing
// blocks does. No delay sample shows whose flushes that held up, so such work takes a fixed share
// of the time.
func GetRestAfter(duration time.Duration) time.Duration { return min(3*duration, maxStarvation/2) }
