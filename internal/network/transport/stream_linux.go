package transport

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/network/rawio"
)

// maxUnsentBytes bounds what waits in the kernel for a peer's window. Those bytes leave in one
// burst when the window opens, ahead of any commit and out of the network scheduler's reach.
const maxUnsentBytes = 256 << 10

// maxDelayedSegments is how many segments a receiver may hold without acknowledging them.
const maxDelayedSegments = 2

// runtimeStream waits on the Go runtime's network poller.
type runtimeStream struct {
	raw            syscall.RawConn
	reader, writer transfer
}

// transfer holds the arguments and results of a call, so that making it allocates nothing.
type transfer struct {
	mutex     sync.Mutex
	call      func(descriptor uintptr, buffer []byte) (int, error)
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
	if err != nil {
		return nil, err
	}
	// Only advice: a socket that is not TCP has no such option.
	err = raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
	s := &runtimeStream{raw: raw, reader: transfer{call: rawio.Read}, writer: transfer{call: rawio.Write}}
	s.reader.attempt, s.writer.attempt = s.reader.attemptOnce, s.writer.attemptOnce
	return s, err
}

// getTCPInfo returns zeros for a socket that is closed or not TCP.
func (s *runtimeStream) getTCPInfo() *unix.TCPInfo {
	info := new(unix.TCPInfo)
	_ = s.raw.Control(func(descriptor uintptr) {
		if current, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = current
		}
	})
	return info
}

func (s *runtimeStream) measureQueueDelay() time.Duration {
	return computeOwnQueueDelay(s.getTCPInfo())
}

// computeOwnQueueDelay is 0 unless the connection has data in the network. A peer that waits for a
// processor delays its last acknowledgement, which raises the round trip as a queue does.
func computeOwnQueueDelay(info *unix.TCPInfo) time.Duration {
	if info.Unacked <= maxDelayedSegments {
		return 0
	}
	return rawio.ComputeQueueDelay(info)
}

// measureDelivery returns what the peer has acknowledged, and the time since data was last sent. Both are 0 if unknown.
func (s *runtimeStream) measureDelivery() (acknowledgedBytes uint64, idleTime time.Duration) {
	info := s.getTCPInfo()
	return info.Bytes_acked, time.Duration(info.Last_data_sent) * time.Millisecond
}

func (s *runtimeStream) Read(buffer []byte) (int, error) {
	return s.reader.run(s.raw.Read, buffer, true)
}

func (s *runtimeStream) WriteSome(data []byte, mayWait bool) (int, error) {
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
	t.byteCount, t.err = t.call(descriptor, t.buffer)
	return !t.mayWait || !errors.Is(t.err, ErrWouldBlock)
}
