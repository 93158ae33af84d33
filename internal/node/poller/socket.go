package poller

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/network/rawio"
	"github.com/epochlog/epochlog/internal/network/transport"
)

const (
	// maxTurnBytes is the input of one socket after which the others get a turn.
	maxTurnBytes = 256 << 10
	// maxUnsentBytes bounds the output that is kept for a peer that does not read.
	maxUnsentBytes = 2 << 20
)

// Socket is the non-blocking stream under the TLS of an adopted connection. Except for
// Close, only the poller's goroutine may use it, or read or write that connection.
type Socket struct {
	poller     *Poller
	descriptor int
	handle     func()

	// isReadable is false once a read has emptied the socket. New input causes a new event.
	isReadable bool
	// isHungUp keeps the socket readable, because an end that was reported causes none.
	isHungUp    bool
	isScheduled bool
	turnBytes   int
	unsent      []byte
	// failure is the result of every further read and write, or nil.
	failure error
}

// Adopt takes conn over from the Go runtime; its deadlines no longer work. After Start, handle
// is called when there is new input, or when all output has been sent. It must not block,
// and should read until transport.ErrWouldBlock.
func (p *Poller) Adopt(conn *transport.Conn, handle func()) (*Socket, error) {
	s := &Socket{poller: p, handle: handle}
	return s, conn.Detach(func(descriptor uintptr) (_ io.ReadWriteCloser, err error) {
		// Closing the original descriptor is the only way to leave the runtime's poller.
		s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
		return s, os.NewSyscallError("fcntl", err)
	})
}

// Start begins polling, and calls the handler for any input that TLS has buffered.
func (s *Socket) Start() error {
	if s.failure != nil {
		return s.failure
	}
	s.poller.sockets[int32(s.descriptor)] = s
	s.Schedule()
	return s.poller.watch(s.descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET)
}

// Schedule calls the handler in the next round, also without new input.
func (s *Socket) Schedule() {
	if !s.isScheduled {
		s.isScheduled = true
		s.poller.scheduled = append(s.poller.scheduled, s)
	}
}

func (s *Socket) handleEvents(events uint32) {
	s.isHungUp = s.isHungUp || events&(unix.EPOLLRDHUP|unix.EPOLLERR|unix.EPOLLHUP) != 0
	s.isReadable = s.isReadable || s.isHungUp || events&unix.EPOLLIN != 0
	if unsent := s.unsent; len(unsent) > 0 {
		s.unsent = nil
		_, _ = s.Write(unsent) // The next read returns any failure.
	}
	s.Schedule()
}

func (s *Socket) callHandler() {
	s.isScheduled, s.turnBytes = false, 0
	s.handle()
}

// Read implements io.Reader.
func (s *Socket) Read(buffer []byte) (int, error) {
	switch {
	case s.failure != nil:
		return 0, s.failure
	case !s.isReadable:
		return 0, transport.ErrWouldBlock
	case s.turnBytes >= maxTurnBytes:
		s.Schedule()
		return 0, transport.ErrWouldBlock
	}
	byteCount, err := rawio.Read(uintptr(s.descriptor), buffer)
	s.turnBytes += byteCount
	s.isReadable = byteCount == len(buffer) || s.isHungUp
	return byteCount, err
}

// Write implements io.Writer. It keeps what the kernel does not take, because crypto/tls
// cannot resume a write.
func (s *Socket) Write(data []byte) (int, error) {
	sentBytes := 0
	if s.failure == nil && len(s.unsent) == 0 {
		if sentBytes, s.failure = rawio.Write(uintptr(s.descriptor), data); errors.Is(s.failure, transport.ErrWouldBlock) {
			s.failure = nil
		}
	}
	if s.failure == nil && len(s.unsent) > maxUnsentBytes {
		s.failure = fmt.Errorf("output buffer exceeded %d bytes: peer is not reading", maxUnsentBytes)
	}
	if s.failure != nil {
		s.unsent = nil
		return 0, s.failure
	}
	s.unsent = append(s.unsent, data[sentBytes:]...)
	return len(data), nil
}

// HasUnsentOutput reports whether the peer is behind with reading.
func (s *Socket) HasUnsentOutput() bool { return len(s.unsent) > 0 }

// Close implements io.Closer. The poller's goroutine closes the descriptor, so that its
// number is not reused during a call.
func (s *Socket) Close() error {
	s.poller.Post(s.closeDescriptor)
	return nil
}

func (s *Socket) closeDescriptor() {
	if s.descriptor >= 0 {
		delete(s.poller.sockets, int32(s.descriptor))
		_ = unix.Close(s.descriptor) // The descriptor is released whatever the result.
		s.descriptor, s.unsent, s.failure = -1, nil, net.ErrClosed
	}
}
