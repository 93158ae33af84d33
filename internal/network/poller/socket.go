package poller

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/network/rawio"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maxTurnBytes is the input of one socket after which the others get a turn.
	maxTurnBytes = 256 << 10
	// maxUnsentBytes bounds the output that is kept for a peer that does not read.
	maxUnsentBytes = 2 << 20
)

// Socket is the non-blocking stream under the TLS of an adopted connection. Only its handler,
// its tasks and its poller's FinishRound may read that connection or call Schedule.
type Socket struct {
	index  uint64
	handle func()
	// poller changes between two rounds of the old one.
	poller atomic.Pointer[poller]

	// isReadable is false once a read has emptied the socket. New input causes a new event.
	isReadable bool
	// isHungUp keeps the socket readable, because an end that was reported causes none.
	isHungUp    bool
	isScheduled bool
	turnBytes   int

	// mutex guards the output. Changing descriptor, which is -1 once closed, requires it too.
	mutex      sync.Mutex
	descriptor int
	unsent     []byte
	// sent is signalled when unsent becomes empty.
	sent       sync.Cond
	writeError error
	// writable is set only for a pinned socket. It is signalled when the kernel takes output again.
	writable chan struct{}
}

// Adopt takes conn over from the Go runtime; its deadlines no longer work. After Start, handle
// is called when there is new input, when all output has been sent, and when the socket has
// been closed. It must not block, and should read until transport.ErrWouldBlock.
func (g *Group) Adopt(conn *transport.Conn, handle func()) (*Socket, error) {
	s := &Socket{index: g.socketCount.Add(1) - 1, handle: handle}
	s.sent.L = &s.mutex
	s.poller.Store(g.selectPoller(s.index))
	return s, s.detach(conn, s)
}

func (s *Socket) detach(conn *transport.Conn, stream transport.PolledStream) error {
	return conn.Detach(func(descriptor uintptr) (_ transport.PolledStream, err error) {
		// Closing the original descriptor is the only way to leave the runtime's poller.
		s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
		return stream, os.NewSyscallError("fcntl", err)
	})
}

// Start begins polling, and calls the handler for any input that TLS has buffered.
func (s *Socket) Start() {
	s.Post(func() {
		p := s.poller.Load()
		// A task may have scheduled the socket, and so moved it again, ahead of this one.
		if s.descriptor >= 0 && p.sockets[int32(s.descriptor)] != s {
			p.sockets[int32(s.descriptor)] = s
			if p.watch(s.descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET) != nil {
				s.closeDescriptor()
			}
		}
		s.Schedule()
	})
}

// Post runs task, which must not block, on the socket's poller.
func (s *Socket) Post(task func()) {
	p := s.poller.Load()
	p.post(func() {
		if s.poller.Load() == p {
			task()
		} else {
			s.Post(task)
		}
	})
}

// GetPollerIndex returns the poller that the socket belongs to at the moment.
func (s *Socket) GetPollerIndex() int { return s.poller.Load().index }

// Schedule calls the handler in the next round, also without new input.
func (s *Socket) Schedule() {
	if p := s.poller.Load(); !s.isScheduled {
		s.isScheduled = true
		p.scheduled = append(p.scheduled, s)
	}
}

func (s *Socket) handleEvents(events uint32) {
	s.isHungUp = s.isHungUp || events&(unix.EPOLLRDHUP|unix.EPOLLERR|unix.EPOLLHUP) != 0
	s.isReadable = s.isReadable || s.isHungUp || events&unix.EPOLLIN != 0
	if s.isPinned() {
		if events&unix.EPOLLOUT != 0 || s.isHungUp {
			wait.Notify(s.writable)
		}
		if s.isReadable {
			s.Schedule()
		}
		return
	}
	s.mutex.Lock()
	if len(s.unsent) > 0 {
		if s.unsent = s.unsent[s.send(s.unsent):]; len(s.unsent) == 0 || s.writeError != nil {
			s.unsent = nil
			s.sent.Broadcast()
		}
	}
	s.mutex.Unlock()
	s.Schedule()
}

// callHandler leaves a socket that belongs elsewhere to that poller. It stays marked as
// scheduled, so that no list of this one keeps it.
func (s *Socket) callHandler() {
	if p := s.poller.Load(); s.isMisplaced(p) && s.descriptor >= 0 {
		p.leaving = append(p.leaving, s)
		return
	}
	s.isScheduled, s.turnBytes = false, 0
	s.handle()
}

func (s *Socket) isMisplaced(current *poller) bool {
	return !s.isPinned() && current.group.selectPoller(s.index) != current
}

func (s *Socket) move() {
	p := s.poller.Load()
	if s.descriptor >= 0 {
		delete(p.sockets, int32(s.descriptor))
		_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, s.descriptor, nil) // Fails only before Start.
	}
	s.isScheduled = false
	s.poller.Store(p.group.selectPoller(s.index))
	s.Start()
}

// Read implements io.Reader.
func (s *Socket) Read(buffer []byte) (int, error) {
	switch {
	case s.descriptor < 0:
		return 0, net.ErrClosed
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

// GetTurnBytes returns the input that this call of the handler has read.
func (s *Socket) GetTurnBytes() int { return s.turnBytes }

// Write implements io.Writer. It keeps what the kernel does not take, because crypto/tls
// cannot resume a write.
func (s *Socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	sentBytes := 0
	if len(s.unsent) == 0 {
		sentBytes = s.send(data)
	} else if len(s.unsent) > maxUnsentBytes {
		s.writeError = fmt.Errorf("output buffer exceeded %d bytes: peer is not reading", maxUnsentBytes)
	}
	if s.writeError != nil {
		return 0, s.writeError
	}
	s.unsent = append(s.unsent, data[sentBytes:]...)
	return len(data), nil
}

// send makes one write. The caller holds the mutex.
func (s *Socket) send(data []byte) (sentBytes int) {
	if s.writeError == nil {
		if sentBytes, s.writeError = rawio.Write(uintptr(s.descriptor), data); errors.Is(s.writeError, transport.ErrWouldBlock) {
			s.writeError = nil
		}
	}
	return sentBytes
}

// HasUnsentOutput reports whether the peer is behind with reading.
func (s *Socket) HasUnsentOutput() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unsent) > 0
}

// WriteSome implements transport.PolledStream. It takes all of data, as Write does.
func (s *Socket) WriteSome(data []byte, mayWait bool) (int, error) {
	byteCount, err := s.Write(data)
	if err != nil || !mayWait {
		return byteCount, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.unsent) > 0 {
		s.sent.Wait()
	}
	return byteCount, s.writeError
}

// Close implements io.Closer. The socket's poller closes the descriptor, so that its
// number is not reused during a read.
func (s *Socket) Close() error {
	s.Post(s.closeDescriptor)
	return nil
}

func (s *Socket) closeDescriptor() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor >= 0 {
		delete(s.poller.Load().sockets, int32(s.descriptor))
		_ = unix.Close(s.descriptor) // The descriptor is released whatever the result.
		s.descriptor, s.unsent, s.writeError = -1, nil, net.ErrClosed
		s.sent.Broadcast()
		wait.Notify(s.writable)
		s.Schedule()
	}
}
