package transport

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/wait"
)

const (
	pollEvents = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	// maxPollEvents is how many connections one wait returns.
	maxPollEvents = 128
	// maxVisitBytes is the input of one connection after which the others get a turn.
	maxVisitBytes = 256 << 10
)

// Poller reads many connections on a few threads. With a goroutine for each, the Go scheduler
// wakes an idle thread for nearly every small request, which costs several times the request.
type Poller struct {
	shards    []*shard
	nextShard atomic.Uint32
	// stopDescriptor is an eventfd that every shard watches.
	stopDescriptor int
	running        sync.WaitGroup
}

// shard is one epoll instance, and the goroutine that waits on it.
type shard struct {
	descriptor int
	mutex      sync.Mutex
	streams    map[int32]*polledStream
}

// NewPoller starts shardCount goroutines. Each occupies a processor even while it waits, so
// GOMAXPROCS should leave room for them.
func NewPoller(shardCount int) (*Poller, error) {
	stopDescriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	p := &Poller{stopDescriptor: stopDescriptor}
	for range shardCount {
		if err := p.startShard(); err != nil {
			p.Close()
			return nil, err
		}
	}
	return p, nil
}

func (p *Poller) startShard() error {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("epoll_create1", err)
	}
	s := &shard{descriptor: descriptor, streams: map[int32]*polledStream{}}
	p.shards = append(p.shards, s)
	if err := s.control(unix.EPOLL_CTL_ADD, p.stopDescriptor, unix.EPOLLIN); err != nil {
		return err
	}
	p.running.Go(func() { s.run(int32(p.stopDescriptor)) })
	return nil
}

// Close stops the goroutines. The connections must have been closed.
func (p *Poller) Close() {
	_, _ = unix.Write(p.stopDescriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // Fails only if the counter overflows.
	p.running.Wait()
	for _, s := range p.shards {
		_ = unix.Close(s.descriptor)
	}
	_ = unix.Close(p.stopDescriptor)
}

// Add takes conn over from the Go runtime; its deadlines no longer work. From now on only
// onReadable may read it. That function must not block, and is called again only after new input
// or RequestPoll, so it should read until ErrWouldBlock. Send and TrySend write to it.
func (p *Poller) Add(conn *Conn, onReadable func()) error {
	target := conn.getSocket()
	stream := &polledStream{
		shard:      p.shards[p.nextShard.Add(1)%uint32(len(p.shards))],
		onReadable: onReadable,
		writable:   make(chan struct{}, 1),
	}
	// Closing the original descriptor is the only way to leave the runtime's poller.
	var duplicateErr error
	if err := target.runtime.raw.Control(func(descriptor uintptr) {
		stream.descriptor, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	}); err != nil || duplicateErr != nil {
		return errors.Join(err, os.NewSyscallError("fcntl", duplicateErr))
	}
	target.polled.Store(stream)
	if err := target.Conn.Close(); err != nil { // A concurrent Close came first.
		stream.close()
		return err
	}
	return stream.arm(unix.EPOLL_CTL_ADD)
}

// RequestPoll makes the Poller call onReadable again, once conn is readable or writable.
func (c *Conn) RequestPoll() {
	_ = c.getSocket().polled.Load().arm(unix.EPOLL_CTL_MOD) // Fails only once it is closed.
}

func (s *shard) control(operation, descriptor int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.descriptor, operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)}))
}

func (s *shard) setStream(descriptor int, stream *polledStream) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stream == nil {
		delete(s.streams, int32(descriptor))
	} else {
		s.streams[int32(descriptor)] = stream
	}
}

func (s *shard) run(stopDescriptor int32) {
	var events [maxPollEvents]unix.EpollEvent
	for {
		eventCount, err := unix.EpollWait(s.descriptor, events[:], -1)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			panic(os.NewSyscallError("epoll_wait", err)) // Only a bad argument can cause it.
		}
		for _, event := range events[:eventCount] {
			if event.Fd == stopDescriptor {
				return
			}
			s.mutex.Lock()
			stream := s.streams[event.Fd]
			s.mutex.Unlock()
			if stream != nil {
				stream.handleEvents(event.Events)
			}
		}
	}
}

// polledStream is a socket that a Poller watches.
type polledStream struct {
	shard      *shard
	onReadable func()
	// writable is signalled when a blocked write should try again.
	writable chan struct{}

	// mutex keeps the descriptor from being closed, and its number reused, during a call.
	mutex      sync.RWMutex
	descriptor int
	isClosed   bool

	// Only the shard's goroutine uses the remaining fields.
	isDrained, isHungUp bool
	visitBytes          int
}

func (s *polledStream) handleEvents(events uint32) {
	if events&(unix.EPOLLOUT|unix.EPOLLERR|unix.EPOLLHUP) != 0 {
		s.signalWritable()
	}
	s.isDrained, s.visitBytes = false, 0
	s.isHungUp = events&(unix.EPOLLRDHUP|unix.EPOLLERR|unix.EPOLLHUP) != 0
	s.onReadable()
}

func (s *polledStream) signalWritable() {
	wait.Notify(s.writable)
}

func (s *polledStream) Read(buffer []byte) (int, error) {
	if s.isDrained {
		return 0, ErrWouldBlock
	}
	if s.visitBytes >= maxVisitBytes {
		if err := s.arm(unix.EPOLL_CTL_MOD); err != nil {
			return 0, err
		}
		return 0, ErrWouldBlock
	}
	byteCount, err := s.transfer(syscall.SYS_READ, buffer)
	s.visitBytes += byteCount
	// After a short read, more input causes a new event. An end that has already been reported
	// does not, so it must be read.
	s.isDrained = byteCount < len(buffer) && !s.isHungUp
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
		// No earlier, because the shard may still hold an event for the descriptor's previous use.
		s.shard.setStream(s.descriptor, s)
	}
	return s.shard.control(operation, s.descriptor, pollEvents)
}

func (s *polledStream) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.isClosed = true
		s.shard.setStream(s.descriptor, nil)
		_ = unix.Close(s.descriptor) // The descriptor is released whatever the result.
		s.signalWritable()
	}
}
