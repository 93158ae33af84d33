package linkemulator

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd. Go's own timers wait in epoll_wait, whose
// timeout is in milliseconds, and so overshoot by up to a millisecond in each
// direction of a link. The zero value is ready to use.
type preciseTimer struct {
	descriptor int
	file       *os.File
	stop       func() bool
}

// sleepUntil returns at deadline, or once ctx ends. Every call on one timer
// must pass the same ctx.
func (t *preciseTimer) sleepUntil(ctx context.Context, deadline time.Time) {
	remaining := time.Until(deadline)
	if remaining <= 0 {
		return
	}
	if t.file == nil {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil { // out of descriptors: be late, never early
			time.Sleep(remaining)
			return
		}
		file := os.NewFile(uintptr(descriptor), "timerfd")
		t.descriptor, t.file = descriptor, file
		t.stop = context.AfterFunc(ctx, func() { _ = file.SetReadDeadline(time.Unix(1, 0)) })
	}
	_ = unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}, nil)
	var expirationCount [8]byte
	_, _ = t.file.Read(expirationCount[:])
}

func (t *preciseTimer) close() {
	if t.file != nil {
		t.stop()
		_ = t.file.Close()
	}
}
