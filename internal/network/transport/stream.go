package transport

import (
	"errors"
	"io"
	"syscall"
)

// ErrWouldBlock is the result of a read of a polled connection that has no input. crypto/tls
// can resume a read only after an error that is a temporary net.Error, as this one is.
var ErrWouldBlock error = syscall.EAGAIN

// PolledStream is the I/O of a socket that a poller has taken over from the Go runtime.
// Write does not block.
type PolledStream interface {
	io.ReadWriteCloser
	// WriteSome takes a prefix of data. With mayWait, it blocks until the kernel has taken that.
	WriteSome(data []byte, mayWait bool) (int, error)
}

// Detach takes the socket out of the Go runtime's poller, so that its deadlines no longer work.
// It closes the descriptor that it passes to adopt, which must return a stream of a duplicate.
// From then on, Write never blocks, and must not overlap with another way of sending.
func (c *Conn) Detach(adopt func(descriptor uintptr) (PolledStream, error)) error {
	s := c.getSocket()
	raw, err := s.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	var stream PolledStream
	var adoptErr error
	err = raw.Control(func(descriptor uintptr) { stream, adoptErr = adopt(descriptor) })
	if err = errors.Join(err, adoptErr); err != nil {
		return err
	}
	s.polled.Store(&stream)
	if err = s.Conn.Close(); err != nil { // A concurrent Close came first.
		_ = stream.Close()
	}
	return err
}
