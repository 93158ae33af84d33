// Package poller runs many connections on one goroutine, with epoll. With a goroutine for
// each connection, the Go scheduler wakes an idle thread for nearly every small message,
// which costs several times the message.
package poller

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/network/rawio"
)

// maxRoundEvents is how many sockets one round reads. A short round keeps their requests
// moving, and their bytes in the processor's cache.
const maxRoundEvents = 64

// The states of a Poller.
const (
	stateRunning int32 = iota
	// stateWoken is stateRunning with work that the current round may miss.
	stateWoken
	stateBlocked
)

// Poller calls the handlers of its sockets, and the tasks posted to it, in rounds.
// Post, Wake, Stop and Adopt may be called from any goroutine.
type Poller struct {
	epoll int
	// wakeDescriptor is an eventfd that ends a blocked wait.
	wakeDescriptor int
	state          atomic.Int32

	// mutex guards tasks and isClosed. wakers keeps wakeDescriptor open during a write.
	mutex     sync.Mutex
	tasks     []func()
	isClosed  bool
	wakers    sync.WaitGroup
	isStopped bool

	sockets map[int32]*Socket
	// scheduled holds the sockets whose handlers the next round calls.
	scheduled []*Socket
}

// New returns a Poller without sockets. Its descriptors are released when Run returns.
func New() (*Poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &Poller{epoll: epoll, sockets: map[int32]*Socket{}}
	if p.wakeDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(epoll))
	}
	// Each write is a new edge, so the counter is never read.
	if err := p.watch(p.wakeDescriptor, unix.EPOLLIN|unix.EPOLLET); err != nil {
		return nil, errors.Join(err, unix.Close(epoll), unix.Close(p.wakeDescriptor))
	}
	return p, nil
}

func (p *Poller) watch(descriptor int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)}))
}

// Post runs task, which must not block, on the poller's goroutine. Tasks keep their order.
func (p *Poller) Post(task func()) {
	p.mutex.Lock()
	p.tasks = append(p.tasks, task)
	p.mutex.Unlock()
	p.Wake()
}

// Wake causes a round that starts after the call. It costs a system call only if the poller is blocked.
func (p *Poller) Wake() {
	if p.state.Load() == stateWoken || p.state.Swap(stateWoken) != stateBlocked {
		return
	}
	p.mutex.Lock()
	isClosed := p.isClosed
	p.wakers.Add(1)
	p.mutex.Unlock()
	defer p.wakers.Done()
	if !isClosed {
		_, _ = rawio.Write(uintptr(p.wakeDescriptor), increment[:]) // Fails only if the counter overflows.
	}
}

var increment = [8]byte{1}

// Stop makes Run return after the tasks that were posted before.
func (p *Poller) Stop() { p.Post(func() { p.isStopped = true }) }

// Run handles rounds until Stop. It calls finishRound at the end of each, and busy-polls for
// up to getMaxSpin before it blocks.
func (p *Poller) Run(finishRound func(), getMaxSpin func() time.Duration) {
	var events [maxRoundEvents]unix.EpollEvent
	var spinner Spinner
	var round []*Socket
	for !p.isStopped {
		mayBlock := len(p.scheduled) == 0 && !spinner.Spin(getMaxSpin()) && p.state.CompareAndSwap(stateRunning, stateBlocked)
		eventCount := p.takeEvents(events[:], mayBlock)
		if p.state.Swap(stateRunning) == stateWoken {
			p.runTasks()
		} else if eventCount == 0 && len(p.scheduled) == 0 {
			continue
		}
		spinner.EndWait()
		for _, event := range events[:eventCount] {
			if socket := p.sockets[event.Fd]; socket != nil {
				socket.handleEvents(event.Events)
			}
		}
		round, p.scheduled = p.scheduled, round[:0]
		for _, socket := range round {
			socket.callHandler()
		}
		clear(round)
		finishRound()
	}
	p.close()
}

func (p *Poller) runTasks() {
	p.mutex.Lock()
	tasks := p.tasks
	p.tasks = nil
	p.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
}

// takeEvents tells the Go scheduler of the call only if it may block.
func (p *Poller) takeEvents(events []unix.EpollEvent, mayBlock bool) int {
	var eventCount uintptr
	var errno syscall.Errno
	if mayBlock {
		const noTimeout = ^uintptr(0)
		eventCount, _, errno = syscall.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), noTimeout, 0, 0)
	} else {
		eventCount, _, errno = syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	}
	if errno == unix.EINTR {
		return 0
	} else if errno != 0 {
		panic(os.NewSyscallError("epoll_pwait", errno)) // Only a bad argument can cause it.
	}
	return int(eventCount)
}

func (p *Poller) close() {
	p.runTasks()
	for _, socket := range p.sockets {
		socket.closeDescriptor()
	}
	p.mutex.Lock()
	p.isClosed = true
	p.mutex.Unlock()
	p.wakers.Wait()
	_ = errors.Join(unix.Close(p.epoll), unix.Close(p.wakeDescriptor)) // They are released whatever the result.
}
