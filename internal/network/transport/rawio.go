package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// ErrWouldBlock is the result of a read of a polled connection that has no input. crypto/tls
// can resume a read only after an error that is a temporary net.Error, as this one is.
var ErrWouldBlock error = syscall.EAGAIN

// transferRaw makes one non-blocking read or write, outside the Go scheduler's system call
// protocol. Such a call often outlasts the 20 µs after which the runtime may hand the processor
// to another thread, and that hand-off costs more than the call.
func transferRaw(call uintptr, descriptor uintptr, buffer []byte) (int, error) {
	for {
		byteCount, _, errno := syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
		switch {
		case errno == syscall.EINTR:
		case errno == syscall.EAGAIN:
			return 0, ErrWouldBlock
		case errno != 0 && call == syscall.SYS_READ:
			return 0, os.NewSyscallError("read", errno)
		case errno != 0:
			return 0, os.NewSyscallError("write", errno)
		case byteCount == 0 && len(buffer) > 0:
			return 0, io.EOF
		default:
			return int(byteCount), nil
		}
	}
}

// stream is the I/O of a socket: a runtimeStream, or a polledStream after Poller.Add.
type stream interface {
	io.Reader
	// write sends some of data. Unless mayWait, it returns ErrWouldBlock instead of waiting.
	write(data []byte, mayWait bool) (int, error)
}

// runtimeStream waits on the Go runtime's network poller.
type runtimeStream struct {
	raw            syscall.RawConn
	reader, writer transfer
}

// transfer holds the arguments and results of a call, so that making it allocates nothing.
type transfer struct {
	mutex     sync.Mutex
	call      uintptr
	buffer    []byte
	mayWait   bool
	byteCount int
	err       error
	// attempt is the method value of attemptOnce.
	attempt func(descriptor uintptr) (isDone bool)
}

func newRuntimeStream(connection net.Conn) (*runtimeStream, error) {
	source, ok := connection.(syscall.Conn)
	if !ok {
		return nil, errors.New("the connection is not a socket")
	}
	raw, err := source.SyscallConn()
	s := &runtimeStream{raw: raw, reader: transfer{call: syscall.SYS_READ}, writer: transfer{call: syscall.SYS_WRITE}}
	s.reader.attempt, s.writer.attempt = s.reader.attemptOnce, s.writer.attemptOnce
	return s, err
}

func (s *runtimeStream) Read(buffer []byte) (int, error) {
	return s.reader.run(s.raw.Read, buffer, true)
}

func (s *runtimeStream) write(data []byte, mayWait bool) (int, error) {
	return s.writer.run(s.raw.Write, data, mayWait)
}

func (t *transfer) run(poll func(attempt func(uintptr) bool) error, buffer []byte, mayWait bool) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.buffer, t.mayWait = buffer, mayWait
	err := poll(t.attempt)
	t.buffer = nil
	if err != nil {
		return 0, err
	}
	return t.byteCount, t.err
}

func (t *transfer) attemptOnce(descriptor uintptr) (isDone bool) {
	t.byteCount, t.err = transferRaw(t.call, descriptor, t.buffer)
	return !t.mayWait || !errors.Is(t.err, ErrWouldBlock)
}
