package transport

import (
	"context"
	"errors"
	"os"
	"time"
)

// minProgressBytes is what a peer must acknowledge in each timeout of AllowSlowPeer.
const minProgressBytes = 16 << 10

// AllowSlowPeer makes a write on the accepted connection of ctx renew an expired deadline by timeout, as long as
// the peer acknowledges data. The kernel reports a socket as writable only after much more than minProgressBytes has left.
func AllowSlowPeer(ctx context.Context, timeout time.Duration) {
	if accepted, isAccepted := ctx.Value(socketKey{}).(*socket); isAccepted {
		accepted.progressTimeout.Store(int64(timeout))
	}
}

// CountReceivedBytes returns the ciphertext that has arrived, including that of an incomplete TLS record.
func (c *Conn) CountReceivedBytes() int64 { return c.getSocket().receivedBytes.Load() }

// writeWhileAdvancing blocks until it has sent a prefix of data.
func (s *socket) writeWhileAdvancing(data []byte) (int, error) {
	timeout := time.Duration(s.progressTimeout.Load())
	if byteCount, err := s.writeSome(data, timeout == 0); !errors.Is(err, ErrWouldBlock) {
		return byteCount, err
	}
	for {
		previousBytes, _ := s.runtime.measureDelivery()
		byteCount, err := s.writeSome(data, true)
		if byteCount > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return byteCount, err
		}
		// A peer that has stopped reading also acknowledges data, until its buffer is full.
		if acknowledgedBytes, idleTime := s.runtime.measureDelivery(); acknowledgedBytes < previousBytes+minProgressBytes || idleTime > timeout*9/10 {
			return 0, err
		}
		if err := s.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
			return 0, err
		}
	}
}
