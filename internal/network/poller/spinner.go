package poller

import (
	"time"

	"golang.org/x/sys/unix"
)

// Spinner decides whether a wait for input busy-polls. That takes a core, and saves the
// 50 to 100 µs in which an idle one wakes up. Its zero value is ready for use.
type Spinner struct {
	// startedAt is the start of the current wait, or zero.
	startedAt time.Time
	lastWait  time.Duration
}

// Spin reports whether the caller should poll once more instead of blocking: this wait
// and the previous one are both shorter than maxSpin.
func (s *Spinner) Spin(maxSpin time.Duration) bool {
	if maxSpin == 0 {
		return false
	}
	if s.startedAt.IsZero() {
		s.startedAt = time.Now()
		return s.lastWait < maxSpin
	}
	// The kernel may have put a thread that this one woke on the same CPU.
	_, _ = unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0)
	return max(s.lastWait, time.Since(s.startedAt)) < maxSpin
}

// EndWait reports that input has arrived.
func (s *Spinner) EndWait() {
	if !s.startedAt.IsZero() {
		s.startedAt, s.lastWait = time.Time{}, time.Since(s.startedAt)
	}
}
