package poller

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/network/transport"
)

// Conn is a connection of a foreign protocol. It blocks like any net.Conn, except during
// Group.RunReader, when no call does and the write deadline has no effect.
type Conn struct {
	localAddress, remoteAddress net.Addr

	mutex sync.Mutex
	// blocking is closed while socket is not nil.
	blocking     net.Conn
	socket       *Socket
	isClosed     bool
	readDeadline time.Time
	// deadlineTimer calls Wake at readDeadline, while socket is not nil.
	deadlineTimer *time.Timer
	// raw is the descriptor of blocking.
	raw syscall.Conn
}

// NewConn wraps a socket, and closes it if that fails.
func NewConn(socket net.Conn) (*Conn, error) {
	c := &Conn{localAddress: socket.LocalAddr(), remoteAddress: socket.RemoteAddr()}
	return c, c.setBlocking(socket)
}

func (c *Conn) setBlocking(socket net.Conn) error {
	wrapped, err := transport.WrapRawIO(socket)
	if err == nil {
		c.blocking, c.raw = wrapped, socket.(syscall.Conn)
	}
	return err
}

// RunReader calls read on the first poller, at once and then at each input, Wake, Close and read
// deadline. read must not block. RunReader returns its first result other than
// transport.ErrWouldBlock, or net.ErrClosed if the Group stops. It clears the deadlines, before and after.
func (g *Group) RunReader(c *Conn, read func() error) error {
	result, isFinished := make(chan error, 1), false
	s := &Socket{writable: make(chan struct{}, 1), isReadable: true} // Input may be waiting already.
	s.poller.Store(g.pollers[0])
	s.handle = func() {
		if isFinished {
			return
		}
		if err := read(); !errors.Is(err, transport.ErrWouldBlock) {
			isFinished = true
			c.leavePoller()
			result <- err
		}
	}
	if err := c.enterPoller(s); err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-g.stopped:
		return net.ErrClosed
	}
}

func (c *Conn) enterPoller(s *Socket) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	raw, err := c.raw.SyscallConn()
	if err != nil {
		return err
	}
	var duplicateErr error
	err = raw.Control(func(descriptor uintptr) {
		s.descriptor, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err = errors.Join(err, os.NewSyscallError("fcntl", duplicateErr)); err != nil {
		return err
	}
	_ = c.blocking.Close() // That is the only way to leave the runtime's poller.
	c.socket, c.readDeadline = s, time.Time{}
	s.Start()
	return nil
}

// leavePoller runs on the poller. If it fails, the connection stays closed.
func (c *Conn) leavePoller() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := c.socket
	if c.socket = nil; c.isClosed || s.descriptor < 0 {
		s.closeDescriptor()
		return
	}
	file := os.NewFile(uintptr(s.releaseDescriptor()), "socket")
	defer file.Close()
	if socket, err := net.FileConn(file); err == nil {
		_ = c.setBlocking(socket)
	}
}

// releaseDescriptor ends the use of an open socket without closing it.
func (s *Socket) releaseDescriptor() (descriptor int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := s.poller.Load()
	delete(p.sockets, int32(s.descriptor))
	_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, s.descriptor, nil) // Fails only before Start.
	descriptor, s.descriptor = s.descriptor, -1
	return descriptor
}

func (c *Conn) getStreams() (net.Conn, *Socket) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.blocking, c.socket
}

// Wake causes a call of the read function of RunReader, if that is running.
func (c *Conn) Wake() {
	if _, s := c.getStreams(); s != nil {
		s.Post(s.Schedule)
	}
}

// Read implements net.Conn. During RunReader, only its read function may call it.
func (c *Conn) Read(buffer []byte) (int, error) {
	blocking, s := c.getStreams()
	if s == nil {
		return blocking.Read(buffer)
	}
	byteCount, err := s.Read(buffer)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if errors.Is(err, transport.ErrWouldBlock) && !s.isReadable && !c.readDeadline.IsZero() && !time.Now().Before(c.readDeadline) {
		err = os.ErrDeadlineExceeded
	}
	return byteCount, err
}

// Write implements net.Conn. During RunReader, a peer that lets the kernel's buffer fill up exceeds the deadline.
func (c *Conn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	if blocking := c.blocking; c.socket == nil {
		c.mutex.Unlock()
		return blocking.Write(data)
	}
	defer c.mutex.Unlock()
	byteCount, err := pinnedStream{c.socket}.writeOnce(data)
	if errors.Is(err, transport.ErrWouldBlock) || err == nil && byteCount < len(data) {
		err = os.ErrDeadlineExceeded
	}
	return byteCount, err
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed = true; c.socket != nil {
		return c.socket.Close()
	}
	return c.blocking.Close()
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.socket == nil {
		return c.blocking.SetReadDeadline(deadline)
	}
	if c.readDeadline = deadline; c.deadlineTimer == nil {
		c.deadlineTimer = time.AfterFunc(time.Until(deadline), c.Wake)
	} else {
		c.deadlineTimer.Reset(time.Until(deadline))
	}
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.socket == nil {
		return c.blocking.SetWriteDeadline(deadline)
	}
	return nil
}

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.localAddress }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remoteAddress }
