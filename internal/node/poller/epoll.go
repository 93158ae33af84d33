package poller

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// epoll is the descriptor of an epoll instance.
type epoll int

func newEpoll() (epoll, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return epoll(descriptor), os.NewSyscallError("epoll_create1", err)
}

func (e epoll) control(operation, descriptor int, events uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(int(e), operation, descriptor, &unix.EpollEvent{Events: events, Fd: int32(descriptor)}))
}

// takeEvents does not block, and so needs no notice to the Go scheduler.
func (e epoll) takeEvents(events []unix.EpollEvent) (eventCount int) {
	result, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(e), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return checkEventCount(result, errno)
}

// awaitEvents blocks its thread. It returns 0 after a signal.
func (e epoll) awaitEvents(events []unix.EpollEvent) (eventCount int) {
	const noTimeout = ^uintptr(0)
	result, _, errno := syscall.Syscall6(unix.SYS_EPOLL_PWAIT, uintptr(e), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), noTimeout, 0, 0)
	return checkEventCount(result, errno)
}

func checkEventCount(result uintptr, errno syscall.Errno) int {
	if errno == unix.EINTR {
		return 0
	} else if errno != 0 {
		panic(os.NewSyscallError("epoll_pwait", errno)) // Only a bad argument can cause it.
	}
	return int(result)
}

// runtimeWaiter waits for an epoll instance in the Go runtime's poller, without a thread. The
// runtime watches a second instance, which watches the first only during a wait. Otherwise every
// event would also wake the runtime.
type runtimeWaiter struct {
	watched, outer epoll
	file           *os.File
	raw            syscall.RawConn
}

func newRuntimeWaiter(watched epoll) (*runtimeWaiter, error) {
	outer, err := newEpoll()
	if err != nil {
		return nil, err
	}
	err = errors.Join(unix.SetNonblock(int(outer), true), outer.control(unix.EPOLL_CTL_ADD, int(watched), 0))
	w := &runtimeWaiter{watched: watched, outer: outer, file: os.NewFile(uintptr(outer), "epoll")}
	if err == nil {
		w.raw, err = w.file.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, w.file.Close())
	}
	return w, nil
}

func (w *runtimeWaiter) awaitEvents(events []unix.EpollEvent) (eventCount int) {
	err := errors.Join(
		w.outer.control(unix.EPOLL_CTL_MOD, int(w.watched), unix.EPOLLIN),
		w.raw.Read(func(uintptr) bool {
			eventCount = w.watched.takeEvents(events)
			return eventCount > 0
		}),
		w.outer.control(unix.EPOLL_CTL_MOD, int(w.watched), 0),
	)
	if err != nil {
		panic(err) // Only a closed Poller can cause it.
	}
	return eventCount
}
