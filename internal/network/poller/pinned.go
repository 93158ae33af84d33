package poller

import (
	"errors"
	"net"
	"time"

	"github.com/epochlog/epochlog/internal/network/rawio"
	"github.com/epochlog/epochlog/internal/network/transport"
)

// pinnedStream is the stream of a socket that stays on the first poller. That poller reads it, but
// keeps no output for it: a writer that may wait does so itself, so bulk costs the poller nothing.
type pinnedStream struct{ *Socket }

// AdoptPinned is Adopt for the first poller. Conn.Write must not be used afterward.
func (g *Group) AdoptPinned(conn *transport.Conn, handle func()) (*Socket, error) {
	s := &Socket{handle: handle, writable: make(chan struct{}, 1)}
	s.poller.Store(g.pollers[0])
	return s, s.detach(conn, pinnedStream{s})
}

func (s *Socket) isPinned() bool { return s.writable != nil }

// Write is for what TLS sends in answer to its input, which is dropped if it does not fit.
func (s pinnedStream) Write(data []byte) (int, error) { return s.WriteSome(data, false) }

// WriteSome implements transport.PolledStream. It has one caller at a time that may wait.
func (s pinnedStream) WriteSome(data []byte, mayWait bool) (int, error) {
	for {
		byteCount, err := s.writeOnce(data)
		if !mayWait || !errors.Is(err, transport.ErrWouldBlock) {
			return byteCount, err
		}
		<-s.writable
	}
}

func (s pinnedStream) writeOnce(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor < 0 {
		return 0, net.ErrClosed
	}
	return rawio.Write(uintptr(s.descriptor), data)
}

// MeasureQueueDelay is rawio.MeasureQueueDelay. Any goroutine may call it.
func (s *Socket) MeasureQueueDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor < 0 {
		return 0
	}
	return rawio.MeasureQueueDelay(uintptr(s.descriptor))
}
