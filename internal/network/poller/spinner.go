package poller

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxSpin is how long a poller busy-polls for its next work, if its last wait of that kind was shorter too.
	maxSpin = time.Millisecond
	// An empty poll that takes over lossThreshold has given the CPU to another thread. Polling
	// pauses once such losses are maxLossShare of a reviewInterval.
	lossThreshold  = 200 * time.Microsecond
	reviewInterval = 200 * time.Millisecond
	maxLossShare   = 0.15
	// A poller that polls for minPollShare of a reviewInterval reserves its core.
	minPollShare = 0.1
	// The pause doubles for as long as each attempt ends in one.
	minSpinPause = 250 * time.Millisecond
	maxSpinPause = 16 * time.Second
)

// WaitKind says what a poller waits for. Kinds are timed apart, because they alternate: a long
// wait for a request says nothing of the wait for its flush.
type WaitKind int

// The kinds of wait.
const (
	// WaitWithoutPolling always sleeps.
	WaitWithoutPolling WaitKind = iota
	WaitForRequest
	// WaitForCompletion is for work that is in progress on a disk, a peer or another thread.
	WaitForCompletion
	waitKindCount
)

// reservation is an affinity.Reservation.
type reservation interface {
	Renew()
	Release()
	IsHeld() bool
}

// spinner decides whether a wait for work busy-polls. On a core of its own, that saves the
// 50 to 190 µs in which an idle one wakes up. On a core that others need it is slower than
// sleeping, because a thread that yields waits for their whole time slice, and one that is woken does not.
// It belongs to one goroutine.
type spinner struct {
	// startedAt is the start of the current wait, or zero, and polledAt its last poll.
	startedAt, polledAt time.Time
	kind                WaitKind
	lastWaits           [waitKindCount]time.Duration
	// pollTime and lostTime count from reviewedAt.
	pollTime, lostTime time.Duration
	reviewedAt         time.Time
	pause              time.Duration
	pausedUntil        time.Time
	core               reservation
}

// spin reports whether the caller should poll once more instead of blocking.
func (s *spinner) spin(kind WaitKind) bool {
	if kind == WaitWithoutPolling {
		return false
	}
	if s.startedAt.IsZero() {
		s.startedAt, s.kind = time.Now(), kind
		s.polledAt = s.startedAt
		return s.lastWaits[kind] < maxSpin && s.startedAt.After(s.pausedUntil)
	}
	if s.lastWaits[s.kind] >= maxSpin || s.polledAt.Sub(s.startedAt) >= maxSpin || s.polledAt.Before(s.pausedUntil) {
		return false
	}
	// The kernel often wakes a thread, its own disk workers too, on this CPU.
	_, _ = unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0)
	s.observePoll(time.Now())
	return true
}

func (s *spinner) observePoll(now time.Time) {
	if duration := now.Sub(s.polledAt); duration > lossThreshold {
		s.lostTime += duration
	} else {
		s.pollTime += duration
	}
	if s.polledAt = now; s.lostTime.Seconds() > maxLossShare*reviewInterval.Seconds() {
		s.pause = min(max(2*s.pause, minSpinPause), maxSpinPause)
		s.pausedUntil = now.Add(s.pause)
		s.pollTime, s.lostTime, s.reviewedAt = 0, 0, s.pausedUntil
		s.core.Release()
	}
}

// endWait reports that there is work at now.
func (s *spinner) endWait(now time.Time) {
	if !s.startedAt.IsZero() {
		s.startedAt, s.lastWaits[s.kind] = time.Time{}, now.Sub(s.startedAt)
	}
	s.review(now)
}

// review ends an interval without a pause.
func (s *spinner) review(now time.Time) {
	elapsed := now.Sub(s.reviewedAt)
	if elapsed < reviewInterval {
		return
	}
	if s.pollTime.Seconds() >= minPollShare*elapsed.Seconds() {
		s.core.Renew()
	} else {
		s.core.Release()
	}
	s.pollTime, s.lostTime, s.reviewedAt, s.pause = 0, 0, now, s.pause/2
}

// getSleepTimeoutMs returns the timeout of a wait that blocks, or -1. A reserved core needs its review.
func (s *spinner) getSleepTimeoutMs() int {
	if s.core.IsHeld() {
		return int(reviewInterval.Milliseconds())
	}
	return -1
}
