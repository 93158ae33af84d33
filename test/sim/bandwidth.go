package sim

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
)

// egressQueue is a host's network interface: one first-in, first-out queue for all of its streams.
type egressQueue struct {
	// bytesPerSecond is the capacity, or 0 for no limit.
	bytesPerSecond int
	// emptyAt is when the queued bytes will have left.
	emptyAt   time.Duration
	sentBytes int
}

// enqueue returns the time until byteCount more bytes have left.
func (q *egressQueue) enqueue(now time.Duration, byteCount int) time.Duration {
	if q.sentBytes += byteCount; q.bytesPerSecond == 0 {
		return 0
	}
	q.emptyAt = max(q.emptyAt, now) + time.Duration(byteCount)*time.Second/time.Duration(q.bytesPerSecond)
	return min(q.emptyAt-now, maxTransferTime)
}

// networkScheduler runs a node's traffic.Scheduler, as a traffic.Limiter does.
type networkScheduler struct {
	scheduler *traffic.Scheduler
	// retryAt is the time of the earliest scheduled retry, or in the past.
	retryAt time.Duration
}

func (n *nodeShell) scheduleBandwidth(ready *replication.Ready) {
	now := n.readClock()
	for _, signal := range ready.NetworkSignals {
		if !n.sim.ignoresNetworkDelay {
			n.scheduler.ObserveCommit(now, signal)
		}
	}
	for _, request := range ready.BandwidthRequests {
		queued := &traffic.Request{Class: request.Class, ByteCount: request.ByteCount}
		queued.OnGrant = func() {
			request.ByteCount = queued.ByteCount
			n.core.HandleGrant(n.readClock(), request)
		}
		n.scheduler.Submit(now, queued)
	}
	granted, retryAt := n.scheduler.TakeGrant(now)
	for ; granted != nil; granted, retryAt = n.scheduler.TakeGrant(now) {
		n.scheduleSoon(granted.OnGrant)
	}
	if delay := max(retryAt.Sub(now), time.Microsecond); !retryAt.IsZero() && (n.retryAt <= n.sim.now || n.sim.now+delay < n.retryAt) {
		n.retryAt = n.sim.now + delay
		n.schedule(delay, func() {}) // Every step ends here.
	}
}
