// Package poller reads the connections of a data node with epoll.
package poller

import (
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/network/transport"
)

const pollEvents = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET

// Poller reads many connections in batches of events, on the goroutine that asks for one. With a goroutine
// for each connection, the Go scheduler wakes an idle thread for nearly every small message,
// which costs several times the message.
type Poller struct {
	epoll  epoll
	waiter *runtimeWaiter
	// stopDescriptor is an eventfd that ends every wait.
	stopDescriptor int
	afterReads     func()

	mutex   sync.Mutex
	streams map[int32]*polledStream
}

// New returns a Poller without connections. A goroutine that has read some calls
// afterReads, in which it can finish their work together.
func New(afterReads func()) (*Poller, error) {
	instance, err := newEpoll()
	if err != nil {
		return nil, err
	}
	p := &Poller{epoll: instance, afterReads: afterReads, streams: map[int32]*polledStream{}}
	if p.waiter, err = newRuntimeWaiter(instance); err != nil {
		return nil, errors.Join(err, unix.Close(int(instance)))
	}
	p.stopDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err = os.NewSyscallError("eventfd", err); err == nil {
		err = instance.control(unix.EPOLL_CTL_ADD, p.stopDescriptor, unix.EPOLLIN)
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// Stop makes every call of EventBatch.Await return false.
func (p *Poller) Stop() {
	_, _ = unix.Write(p.stopDescriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // Fails only if the counter overflows.
}

// Close releases the Poller. Its connections must have been closed, and its event batches ended.
func (p *Poller) Close() {
	_ = errors.Join(p.waiter.file.Close(), unix.Close(int(p.epoll)), unix.Close(p.stopDescriptor))
}

// Add takes conn over from the Go runtime; its deadlines no longer work. From now on only
// onReadable may read it. That function must not block, and is called again only after new input
// or RequestPoll, so it should read until transport.ErrWouldBlock. Send and TrySend write to it.
func (p *Poller) Add(conn *transport.Conn, onReadable func()) error {
	_, err := p.addStream(conn, onReadable)
	return err
}

func (p *Poller) addStream(conn *transport.Conn, onReadable func()) (*polledStream, error) {
	stream := &polledStream{poller: p, onReadable: onReadable, writable: make(chan struct{}, 1)}
	if err := conn.Detach(func(descriptor uintptr) (_ transport.PolledStream, err error) {
		stream.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
		return stream, os.NewSyscallError("fcntl", err)
	}); err != nil {
		return nil, err
	}
	return stream, stream.arm(unix.EPOLL_CTL_ADD)
}

func (p *Poller) setStream(descriptor int, stream *polledStream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if stream == nil {
		delete(p.streams, int32(descriptor))
	} else {
		p.streams[int32(descriptor)] = stream
	}
}
