package transport

import (
	"bufio"
	"context"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
)

// socket is the connection under TLS.
type socket struct {
	net.Conn
	// ctx, on an accepted socket, ends when the socket is closed.
	ctx context.Context
	// onClose, if set, is called once, by the first Close.
	onClose func()
	closed  atomic.Bool
	runtime *runtimeStream
	// polled, if set, has replaced runtime and Conn.
	polled atomic.Pointer[polledStream]
	output output
	// input, if set, buffers reads.
	input *bufio.Reader

	// limiter and heldSlot are set only during a client's handshake, by its goroutine.
	limiter  *handshakeLimiter
	heldSlot chan struct{}
}

// newSocket closes connection if it fails.
func newSocket(connection net.Conn) (*socket, error) {
	stream, err := newRuntimeStream(connection)
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &socket{Conn: connection, runtime: stream}, nil
}

func (s *socket) getStream() stream {
	if polled := s.polled.Load(); polled != nil {
		return polled
	}
	return s.runtime
}

// Read gives up the handshake's slot while it waits, so that a slow peer delays nobody else.
func (s *socket) Read(buffer []byte) (int, error) {
	if s.input != nil {
		return s.input.Read(buffer)
	}
	if s.limiter == nil {
		return s.getStream().Read(buffer)
	}
	s.releaseSlot()
	byteCount, err := s.getStream().Read(buffer)
	if err == nil {
		s.acquireSlot(s.limiter.finishing)
	}
	return byteCount, err
}

func (s *socket) Close() error {
	if s.closed.CompareAndSwap(false, true) && s.onClose != nil {
		s.onClose()
	}
	err := s.Conn.Close()
	if polled := s.polled.Load(); polled != nil {
		polled.close()
		return nil
	}
	return err
}

// handshakeLimiter bounds the client handshakes that compute at once. Without it, thousands of
// reconnecting clients fill the run queues, and probes and replication wait behind them all.
//
// A handshake computes twice: to answer the ClientHello, and to verify the client. Each step
// has its own slots, so that started handshakes finish, and free their memory, ahead of the
// backlog. journal/tls.md compares the alternatives.
type handshakeLimiter struct {
	starting, finishing chan struct{}
}

func newHandshakeLimiter() *handshakeLimiter {
	slotCount := max(1, runtime.GOMAXPROCS(0)/2)
	return &handshakeLimiter{starting: make(chan struct{}, slotCount), finishing: make(chan struct{}, slotCount)}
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
	slots <- struct{}{}
	s.heldSlot = slots
}

func (s *socket) releaseSlot() {
	if s.heldSlot != nil {
		<-s.heldSlot
		s.heldSlot = nil
	}
}
