//go:build !linux

package transport

import (
	"net"
	"time"
)

// runtimeStream uses the blocking calls of a net.Conn, so TrySend leaves everything to FinishSend.
type runtimeStream struct {
	net.Conn
}

func newRuntimeStream(connection net.Conn) (*runtimeStream, error) {
	return &runtimeStream{Conn: connection}, nil
}

func (s *runtimeStream) measureQueueDelay() time.Duration { return 0 }

func (s *runtimeStream) measureDelivery() (uint64, time.Duration) { return 0, 0 }

func (s *runtimeStream) WriteSome(data []byte, mayWait bool) (int, error) {
	if !mayWait {
		return 0, ErrWouldBlock
	}
	return s.Write(data)
}
