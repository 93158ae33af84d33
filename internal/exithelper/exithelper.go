// Package exithelper makes the sockets of a process close as soon as it is killed or crashes.
//
// Linux closes the files of a process only after it has destroyed its address space. That takes
// 20 ms for each 100 MiB, and 30 ms more with an AIO context, during which the witnesses cannot tell
// that a primary is gone. The helper is a child that shares the address space and nothing else, so
// the kernel does that work when the helper exits: after the parent's files have closed.
//
// A write that the parent submitted with AIO can therefore outlast the parent. Its file must be
// opened with vfs.Exclusive. See journal/failover-time.md.
package exithelper

import (
	"errors"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// processName is the helper's name in `ps -e` and `top`.
var processName = [16]byte{'e', 'x', 'i', 't', '-', 'h', 'e', 'l', 'p', 'e', 'r'}

// Start starts the helper, and returns a function that ends it. The helper keeps every
// file open that is open now, so a process calls Start before it opens any that matters.
func Start() (stop func() error, err error) { return startWithFlags(unix.CLONE_VM) }

func startWithFlags(cloneFlags uintptr) (stop func() error, err error) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("pipe2", err)
	}
	pid, err := cloneWithoutSignals(cloneFlags, pipe)
	if err = errors.Join(err, unix.Close(pipe[0])); err != nil {
		return nil, errors.Join(err, unix.Close(pipe[1]))
	}
	return func() error {
		// Closing the pipe would not end a helper that is stopped.
		err := errors.Join(unix.Close(pipe[1]), unix.Kill(pid, unix.SIGKILL))
		_, waitErr := unix.Wait4(pid, nil, unix.WALL, nil)
		return errors.Join(err, os.NewSyscallError("wait4", waitErr))
	}, nil
}

// cloneWithoutSignals gives the helper a mask that blocks all signals, since a handler would run on this thread's stack.
func cloneWithoutSignals(cloneFlags uintptr, pipe [2]int) (pid int, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var all, previous unix.Sigset_t
	for index := range all.Val {
		all.Val[index] = ^all.Val[index]
	}
	if err := unix.PthreadSigmask(unix.SIG_SETMASK, &all, &previous); err != nil {
		return 0, os.NewSyscallError("rt_sigprocmask", err)
	}
	if pid = cloneHelper(cloneFlags, pipe[0], pipe[1], &processName); pid < 0 {
		err = os.NewSyscallError("clone", unix.Errno(-pid))
	}
	return pid, errors.Join(err, unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil))
}
