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

	"github.com/epochlog/epochlog/internal/affinity"
	"github.com/epochlog/epochlog/internal/network/rawio"
)

// maxRoundEvents is how many sockets one round reads. A short round keeps their requests
// moving, and their bytes in the processor's cache.
const maxRoundEvents = 64

// The states of a poller.
const (
	stateRunning int32 = iota
	// stateWoken is stateRunning with work that the current round may miss.
	stateWoken
	stateBlocked
)

// poller calls the handlers of its sockets, and the tasks posted to it, in rounds.
type poller struct {
	group *Group
	index int
	epoll int
	// wakeDescriptor is an eventfd that ends a blocked wait.
	wakeDescriptor int
	state          atomic.Int32
	// blockedSince is not 0 during CallBlocking.
	blockedSince atomic.Int64

	// mutex guards tasks.
	mutex     sync.Mutex
	tasks     []func()
	isStopped bool
	// closeMutex guards isClosed, and so keeps wakeDescriptor open during a write.
	closeMutex sync.RWMutex
	isClosed   bool

	sockets map[int32]*Socket
	// scheduled holds the sockets whose handlers the next round calls.
	scheduled []*Socket
	// leaving holds the sockets that move to another poller after this round.
	leaving []*Socket
	// The poller was busy for busyTime since measuredSince.
	busyTime      time.Duration
	measuredSince time.Time
}

func newPoller(group *Group, index int) (*poller, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &poller{group: group, index: index, epoll: epoll, sockets: map[int32]*Socket{}}
	if p.wakeDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(epoll))
	}
	// Each write is a new edge, so the counter is never read.
	if err := p.watch(p.wakeDescriptor, unix.EPOLLIN|unix.EPOLLET); err != nil {
		return nil, errors.Join(err, unix.Close(epoll), unix.Close(p.wakeDescriptor))
	}
	return p, nil
}

func (p *poller) watch(descriptor int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)}))
}

func (p *poller) post(task func()) {
	p.mutex.Lock()
	p.tasks = append(p.tasks, task)
	p.mutex.Unlock()
	p.wake()
}

func (p *poller) wake() {
	defer p.replaceIfBlocked()
	if p.state.Load() == stateWoken || p.state.Swap(stateWoken) != stateBlocked {
		return
	}
	p.closeMutex.RLock()
	defer p.closeMutex.RUnlock()
	if !p.isClosed {
		_, _ = rawio.Write(uintptr(p.wakeDescriptor), increment[:]) // Fails only if the counter overflows.
	}
}

var increment = [8]byte{1}

func (p *poller) run() {
	var events [maxRoundEvents]unix.EpollEvent
	var round []*Socket
	spinner := spinner{core: new(affinity.Reservation)}
	defer spinner.core.Release()
	for options := &p.group.options; !p.isStopped; {
		mayBlock := len(p.scheduled) == 0 && p.state.Load() == stateRunning && (options.GetWaitKind == nil || !spinner.spin(options.GetWaitKind(p.index)))
		timeoutMs := 0
		if mayBlock && p.state.CompareAndSwap(stateRunning, stateBlocked) {
			timeoutMs = spinner.getSleepTimeoutMs()
		}
		eventCount := p.takeEvents(events[:], timeoutMs)
		isWoken := p.state.Swap(stateRunning) == stateWoken
		if !isWoken && eventCount == 0 && len(p.scheduled) == 0 {
			if timeoutMs > 0 {
				spinner.review(time.Now())
			}
			continue
		}
		startedAt := time.Now()
		spinner.endWait(startedAt)
		if isWoken {
			p.runTasks()
		}
		for _, event := range events[:eventCount] {
			if socket := p.sockets[event.Fd]; socket != nil {
				socket.handleEvents(event.Events)
			}
		}
		round, p.scheduled = p.scheduled, round[:0]
		for _, socket := range round {
			socket.callHandler()
		}
		if clear(round); options.FinishRound != nil {
			options.FinishRound(p.index)
		}
		p.moveSockets()
		p.measureRound(startedAt)
	}
	p.group.running.Done()
}

// scheduleMisplaced moves the sockets that belong to another poller, without waiting for their input.
func (p *poller) scheduleMisplaced() {
	for _, socket := range p.sockets {
		if socket.isMisplaced(p) {
			socket.Schedule()
		}
	}
}

// moveSockets follows FinishRound, which may still use them.
func (p *poller) moveSockets() {
	for _, socket := range p.leaving {
		socket.move()
	}
	clear(p.leaving)
	p.leaving = p.leaving[:0]
}

func (p *poller) measureRound(startedAt time.Time) {
	now := time.Now()
	if p.busyTime += now.Sub(startedAt); now.Sub(p.measuredSince) >= loadInterval {
		p.group.recordLoad(p, now, p.busyTime, now.Sub(p.measuredSince))
		p.busyTime, p.measuredSince = 0, now
	}
}

func (p *poller) runTasks() {
	p.mutex.Lock()
	tasks := p.tasks
	p.tasks = nil
	p.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
}

// takeEvents tells the Go scheduler of the call only if it may block.
func (p *poller) takeEvents(events []unix.EpollEvent, timeoutMs int) int {
	var eventCount uintptr
	var errno syscall.Errno
	if timeoutMs != 0 {
		eventCount, _, errno = syscall.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), uintptr(timeoutMs), 0, 0)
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

func (p *poller) close() {
	for _, socket := range p.sockets {
		socket.closeDescriptor()
	}
	p.closeMutex.Lock()
	defer p.closeMutex.Unlock()
	p.isClosed = true
	_ = errors.Join(unix.Close(p.epoll), unix.Close(p.wakeDescriptor)) // They are released whatever the result.
}
