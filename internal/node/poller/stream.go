package poller

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/network/rawio"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/wait"
)

// maxReadBytes is the input of one connection after which the others get a turn.
const maxReadBytes = 256 << 10

// polledStream is the transport.PolledStream of a socket that a Poller watches.
type polledStream struct {
	poller     *Poller
	onReadable func()
	// writable is signalled when a blocked write should try again.
	writable chan struct{}

	// mutex keeps the descriptor from being closed, and its number reused, during a call.
	mutex      sync.RWMutex
	descriptor int
	isClosed   bool

	// eventCount counts the events that no finished read covers. The goroutine that raises it
	// from 0 reads, and only that one uses isDrained and readBytes.
	eventCount atomic.Int32
	isDrained  bool
	readBytes  int
	isHungUp   atomic.Bool
	// lastReadBytes predicts the cost of the next read.
	lastReadBytes atomic.Int32
}

// noteEvents reports whether the caller must call handleReadable.
func (s *polledStream) noteEvents(events uint32) (mustRead bool) {
	if events&(unix.EPOLLOUT|unix.EPOLLERR|unix.EPOLLHUP) != 0 {
		s.signalWritable()
	}
	if events&(unix.EPOLLRDHUP|unix.EPOLLERR|unix.EPOLLHUP) != 0 {
		s.isHungUp.Store(true)
	}
	return s.eventCount.Add(1) == 1
}

// handleReadable calls onReadable. If an event arrived meanwhile, or input is left, it must be called again.
func (s *polledStream) handleReadable() (hasNewEvents bool) {
	eventCount := s.eventCount.Load()
	s.isDrained, s.readBytes = false, 0
	s.onReadable()
	s.lastReadBytes.Store(int32(s.readBytes))
	return s.eventCount.Add(-eventCount) > 0
}

func (s *polledStream) signalWritable() { wait.Notify(s.writable) }

func (s *polledStream) Read(buffer []byte) (int, error) {
	if s.isDrained {
		return 0, transport.ErrWouldBlock
	}
	if s.readBytes >= maxReadBytes {
		s.eventCount.Add(1) // The input that is left causes no event.
		return 0, transport.ErrWouldBlock
	}
	byteCount, err := s.transfer(rawio.Read, buffer)
	s.readBytes += byteCount
	// After a short read, more input causes a new event. An end that has already been reported
	// does not, so it must be read.
	s.isDrained = byteCount < len(buffer) && !s.isHungUp.Load()
	return byteCount, err
}

func (s *polledStream) WriteSome(data []byte, mayWait bool) (int, error) {
	for {
		byteCount, err := s.transfer(rawio.Write, data)
		if !mayWait || !errors.Is(err, transport.ErrWouldBlock) {
			return byteCount, err
		}
		<-s.writable
	}
}

func (s *polledStream) transfer(call func(uintptr, []byte) (int, error), buffer []byte) (int, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return 0, net.ErrClosed
	}
	return call(uintptr(s.descriptor), buffer)
}

func (s *polledStream) arm(operation int) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return net.ErrClosed
	}
	if operation == unix.EPOLL_CTL_ADD {
		// No earlier, because the poller may still hold an event for the descriptor's previous use.
		s.poller.setStream(s.descriptor, s)
	}
	return s.poller.epoll.control(operation, s.descriptor, pollEvents)
}

func (s *polledStream) RequestPoll() {
	_ = s.arm(unix.EPOLL_CTL_MOD) // Fails only once it is closed.
}

func (s *polledStream) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.isClosed = true
		s.poller.setStream(s.descriptor, nil)
		_ = unix.Close(s.descriptor) // The descriptor is released whatever the result.
		s.signalWritable()
	}
}
