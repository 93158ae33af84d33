package transport

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/wait"
)

// maxVisitBytes is the input of one connection after which the others get a turn.
const maxVisitBytes = 256 << 10

// polledStream is a socket that a Poller watches.
type polledStream struct {
	poller     *Poller
	onReadable func()
	// writable is signalled when a blocked write should try again.
	writable chan struct{}

	// mutex keeps the descriptor from being closed, and its number reused, during a call.
	mutex      sync.RWMutex
	descriptor int
	isClosed   bool

	// eventCount counts the events that no finished visit covers. The goroutine that raises it
	// from 0 visits, and only that one uses isDrained and visitBytes.
	eventCount atomic.Int32
	isDrained  bool
	visitBytes int
	isHungUp   atomic.Bool
	// lastVisitBytes predicts the cost of the next visit.
	lastVisitBytes atomic.Int32
}

// noteEvents reports whether the caller must call visit.
func (s *polledStream) noteEvents(events uint32) (mustVisit bool) {
	if events&(unix.EPOLLOUT|unix.EPOLLERR|unix.EPOLLHUP) != 0 {
		s.signalWritable()
	}
	if events&(unix.EPOLLRDHUP|unix.EPOLLERR|unix.EPOLLHUP) != 0 {
		s.isHungUp.Store(true)
	}
	return s.eventCount.Add(1) == 1
}

// visit calls onReadable. If an event arrived meanwhile, or input is left, it must be called again.
func (s *polledStream) visit() (hasNewEvents bool) {
	eventCount := s.eventCount.Load()
	s.isDrained, s.visitBytes = false, 0
	s.onReadable()
	s.lastVisitBytes.Store(int32(s.visitBytes))
	return s.eventCount.Add(-eventCount) > 0
}

func (s *polledStream) signalWritable() { wait.Notify(s.writable) }

func (s *polledStream) Read(buffer []byte) (int, error) {
	if s.isDrained {
		return 0, ErrWouldBlock
	}
	if s.visitBytes >= maxVisitBytes {
		s.eventCount.Add(1) // The input that is left causes no event.
		return 0, ErrWouldBlock
	}
	byteCount, err := s.transfer(syscall.SYS_READ, buffer)
	s.visitBytes += byteCount
	// After a short read, more input causes a new event. An end that has already been reported
	// does not, so it must be read.
	s.isDrained = byteCount < len(buffer) && !s.isHungUp.Load()
	return byteCount, err
}

func (s *polledStream) write(data []byte, mayWait bool) (int, error) {
	for {
		byteCount, err := s.transfer(syscall.SYS_WRITE, data)
		if !mayWait || !errors.Is(err, ErrWouldBlock) {
			return byteCount, err
		}
		<-s.writable
	}
}

func (s *polledStream) transfer(call uintptr, buffer []byte) (int, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.isClosed {
		return 0, net.ErrClosed
	}
	return transferRaw(call, uintptr(s.descriptor), buffer)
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

func (s *polledStream) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.isClosed = true
		s.poller.setStream(s.descriptor, nil)
		_ = unix.Close(s.descriptor) // The descriptor is released whatever the result.
		s.signalWritable()
	}
}
