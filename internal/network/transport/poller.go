package transport

import (
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

const pollEvents = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET

// Poller reads many connections in rounds, on the goroutine that asks for one. With a goroutine
// for each connection, the Go scheduler wakes an idle thread for nearly every small message,
// which costs several times the message.
type Poller struct {
	epoll  epoll
	waiter *runtimeWaiter
	// stopDescriptor is an eventfd that ends every wait.
	stopDescriptor int
	afterVisits    func()

	mutex   sync.Mutex
	streams map[int32]*polledStream
}

// NewPoller returns a Poller without connections. A goroutine that has visited some calls
// afterVisits, in which it can finish their work together.
func NewPoller(afterVisits func()) (*Poller, error) {
	instance, err := newEpoll()
	if err != nil {
		return nil, err
	}
	p := &Poller{epoll: instance, afterVisits: afterVisits, streams: map[int32]*polledStream{}}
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

// Stop makes every call of Round.Await return false.
func (p *Poller) Stop() {
	_, _ = unix.Write(p.stopDescriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // Fails only if the counter overflows.
}

// Close releases the Poller. Its connections must have been closed, and its rounds ended.
func (p *Poller) Close() {
	_ = errors.Join(p.waiter.file.Close(), unix.Close(int(p.epoll)), unix.Close(p.stopDescriptor))
}

// Add takes conn over from the Go runtime; its deadlines no longer work. From now on only
// onReadable may read it. That function must not block, and is called again only after new input
// or RequestPoll, so it should read until ErrWouldBlock. Send and TrySend write to it.
func (p *Poller) Add(conn *Conn, onReadable func()) error {
	target := conn.getSocket()
	stream := &polledStream{
		poller:     p,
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

func (p *Poller) setStream(descriptor int, stream *polledStream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if stream == nil {
		delete(p.streams, int32(descriptor))
	} else {
		p.streams[int32(descriptor)] = stream
	}
}
