package devcluster

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/affinity"
)

const terminationTimeout = 10 * time.Second

// child is one start of a process.
type child struct {
	command *exec.Cmd
	exited  chan struct{}
	// exitExpected is set before the supervisor sends a fatal signal.
	exitExpected atomic.Bool
}

// startChild runs command with its output appended to logPath, and calls
// reportCrash if it exits without having been told to.
func startChild(command *exec.Cmd, logPath string, cores []int, reportCrash func(*os.ProcessState)) (*child, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	command.Stdout, command.Stderr = log, log
	// Its own process group keeps a terminal's Ctrl-C for the supervisor.
	command.SysProcAttr = cmp.Or(command.SysProcAttr, &syscall.SysProcAttr{})
	command.SysProcAttr.Pdeathsig, command.SysProcAttr.Setpgid = syscall.SIGKILL, true
	started := &child{command: command, exited: make(chan struct{})}
	startResult := make(chan error)
	go func() {
		defer close(started.exited)
		// Pdeathsig fires when the forking thread ends, so the thread is kept.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		ownCores := affinity.ListCores()
		err := affinity.MoveThread(cores) // The child inherits it.
		if err == nil {
			err = errors.Join(command.Start(), affinity.MoveThread(ownCores))
		}
		startResult <- err
		if err == nil {
			_ = command.Wait()
			if !started.exitExpected.Load() {
				reportCrash(command.ProcessState)
			}
		}
	}()
	return started, <-startResult
}

// StartProgram runs a program that is not part of a cluster, with its output
// appended to logPath. It ends with the caller, or when stop sends stopSignal.
func StartProgram(command *exec.Cmd, logPath string, stopSignal syscall.Signal) (stop func(), err error) {
	started, err := startChild(command, logPath, nil, func(*os.ProcessState) {})
	if err != nil {
		return nil, err
	}
	return func() {
		started.sendSignal(stopSignal)
		started.waitForExit()
	}, nil
}

func (c *child) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

func (c *child) sendSignal(signal syscall.Signal) {
	if signal == syscall.SIGKILL || signal == syscall.SIGTERM || signal == syscall.SIGQUIT {
		c.exitExpected.Store(true)
	}
	_ = c.command.Process.Signal(signal) // fails only if the process has exited
}

// waitForExit kills the process if it outlasts terminationTimeout.
func (c *child) waitForExit() {
	timer := time.AfterFunc(terminationTimeout, func() { c.sendSignal(syscall.SIGKILL) })
	defer timer.Stop()
	<-c.exited
}

// waitForStop returns once every thread has stopped or the process has exited.
func (c *child) waitForStop() {
	var info unix.Siginfo
	for errors.Is(unix.Waitid(unix.P_PID, c.command.Process.Pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
		continue
	}
}
