package transport

import "runtime"

// runQueueLimiter keeps the goroutines of HTTP clients out of the scheduler's run queues, which
// have no priorities: behind thousands of them, a probe would be answered after failure_timeout.
//
// A goroutine calls yield before each piece of work, and all but a few wait here, in order. Those
// few go to the back of the global run queue, and admit the next only when they run again. So
// requests start as fast as the processors finish them, however many cores the process has at
// the moment, and nothing is held during a wait for a socket or a commit.
// journal/http-overload.md has the measurements.
type runQueueLimiter chan struct{}

func newRunQueueLimiter() runQueueLimiter {
	return make(runQueueLimiter, max(1, runtime.GOMAXPROCS(0)/2))
}

// yield does nothing on a nil limiter.
func (l runQueueLimiter) yield() {
	if l != nil {
		l <- struct{}{}
		runtime.Gosched()
		<-l
	}
}
