package transport

import (
	"net"
	"runtime"
)

// handshakeLimiter bounds the client handshakes that compute at once. Without it, thousands of
// reconnecting clients fill the run queues, and probes and replication wait behind them all.
//
// A handshake computes twice: to answer the ClientHello, and to verify the client. Each step
// has its own slots, so that started handshakes finish, and free their memory, ahead of the
// backlog. journal/tls.md compares the alternatives.
type handshakeLimiter struct {
	starting, finishing chan struct{}
	runQueue            *runQueueLimiter
}

func newHandshakeLimiter(runQueue *runQueueLimiter) *handshakeLimiter {
	slotCount := max(1, runtime.GOMAXPROCS(0)/2)
	return &handshakeLimiter{starting: make(chan struct{}, slotCount), finishing: make(chan struct{}, slotCount), runQueue: runQueue}
}

// startLimiting waits for a slot, and subjects the rest of the handshake to limiter.
func (s *socket) startLimiting(limiter *handshakeLimiter) error {
	s.limiter = limiter
	s.acquireSlot(limiter.starting)
	if s.closed.Load() {
		return net.ErrClosed
	}
	return nil
}

func (s *socket) stopLimiting() {
	s.releaseSlot()
	s.limiter = nil
}

func (s *socket) acquireSlot(slots chan struct{}) {
	s.limiter.runQueue.yield()
	slots <- struct{}{}
	s.heldSlot = slots
}

func (s *socket) releaseSlot() {
	if s.heldSlot != nil {
		<-s.heldSlot
		s.heldSlot = nil
	}
}
