package transport

import (
	"errors"
	"io"
	"syscall"
)

// ErrWouldBlock is the result of a read of a polled connection that has no input. crypto/tls
// can resume a read only after an error that is a temporary net.Error, as this one is.
var ErrWouldBlock error = syscall.EAGAIN

// Stream is the I/O of a socket.
type Stream interface {
	io.Reader
	// WriteSome sends a prefix of data. Unless mayWait, it returns ErrWouldBlock instead of waiting.
	WriteSome(data []byte, mayWait bool) (int, error)
}

// PolledStream is the Stream of a socket that a poller has taken over from the Go runtime.
type PolledStream interface {
	Stream
	// RequestPoll makes the poller report the socket again, once it is readable or writable.
	RequestPoll()
	// Close may be called more than once.
	Close()
}

// Detach takes the socket out of the Go runtime's poller, so that its deadlines no longer work.
// It closes the descriptor that it passes to adopt, which must return a stream of a duplicate.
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
		stream.Close()
	}
	return err
}

// RequestPoll calls that method of the stream to which the connection was detached.
func (c *Conn) RequestPoll() { (*c.getSocket().polled.Load()).RequestPoll() }
