package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"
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
	polled atomic.Pointer[PolledStream]
	output output
	// input, if set, buffers reads.
	input *bufio.Reader
	// runQueue is set once the socket is known to be an HTTP client's.
	runQueue *runQueueLimiter
	// progressTimeout is the argument of AllowSlowPeer, or 0.
	progressTimeout atomic.Int64
	receivedBytes   atomic.Int64

	// limiter and heldSlot are set only during a client's handshake, by its goroutine.
	limiter  *handshakeLimiter
	heldSlot chan struct{}
}

// socketKey is the key of an accepted socket in the context of its handler.
type socketKey struct{}

// MeasureQueueDelay returns how far the kernel's round trip on the accepted connection of ctx is above its
// minimum. Unlike a round trip of messages, that excludes the buffers and the processor time at both ends.
// It returns 0 if that is unknown.
func MeasureQueueDelay(ctx context.Context) time.Duration {
	if accepted, isAccepted := ctx.Value(socketKey{}).(*socket); isAccepted {
		return accepted.runtime.measureQueueDelay()
	}
	return 0
}

// newSocket closes connection if it fails.
func newSocket(connection net.Conn) (*socket, error) {
	stream, err := newRuntimeStream(connection)
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &socket{Conn: connection, runtime: stream}, nil
}

func (s *socket) getStream() io.Reader {
	if polled := s.polled.Load(); polled != nil {
		return *polled
	}
	return s.runtime
}

// unbufferedSocket reads whichever stream the socket has at the time.
type unbufferedSocket struct{ *socket }

func (s unbufferedSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.getStream().Read(buffer)
	s.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

// Read gives up the handshake's slot while it waits, so that a slow peer delays nobody else.
func (s *socket) Read(buffer []byte) (int, error) {
	if s.input != nil {
		return s.input.Read(buffer)
	}
	if s.limiter == nil {
		defer s.runQueue.yield()
		return unbufferedSocket{s}.Read(buffer)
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
		return (*polled).Close()
	}
	return err
}
