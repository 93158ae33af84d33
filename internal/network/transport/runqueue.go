package transport

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	maxQueuedCount = 64
	// A pass through the run queue that takes over targetQueueDelay removes a slot, and
	// fastPassCount quicker ones return it.
	targetQueueDelay = 2 * time.Millisecond
	fastPassCount    = 16
)

// runQueueLimiter keeps the goroutines of clients out of the scheduler's run queues, which have
// no priorities: behind thousands of them, a probe would be answered after failure_timeout.
//
// A goroutine calls yield before each piece of work, and all but a few wait here, in order. Those
// few go to the back of the global run queue, and admit the next only when they run again. So
// work starts as fast as the processors finish it, and nothing is held during a wait for a socket
// or a commit. Their number follows the delay, because a process can lose cores while it runs.
// journal/http-overload.md has the measurements.
type runQueueLimiter struct {
	slots chan struct{}
	// penalty is fastPassCount times the number of removed slots, which stay occupied.
	penalty atomic.Int64
}

func newRunQueueLimiter() *runQueueLimiter {
	return &runQueueLimiter{slots: make(chan struct{}, min(2*runtime.GOMAXPROCS(0), maxQueuedCount))}
}

// yield does nothing on a nil limiter.
func (l *runQueueLimiter) yield() {
	if l == nil {
		return
	}
	l.slots <- struct{}{}
	start := time.Now()
	runtime.Gosched()
	for range l.recordPass(time.Since(start)) {
		<-l.slots
	}
}

// recordPass returns how many slots its caller must free, its own included.
func (l *runQueueLimiter) recordPass(delay time.Duration) (slotCount int64) {
	change := int64(-1)
	if delay > targetQueueDelay {
		change = fastPassCount
	}
	for {
		previous := l.penalty.Load()
		next := min(max(previous+change, 0), int64(cap(l.slots)-1)*fastPassCount)
		if next == previous || l.penalty.CompareAndSwap(previous, next) {
			return 1 + previous/fastPassCount - next/fastPassCount
		}
	}
}
