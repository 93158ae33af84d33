package sim

import (
	"errors"
	"iter"
	"time"

	"github.com/epochlog/epochlog/internal/storage/wal"
)

// flusher runs Log.Flush as a coroutine that is suspended in each sync, so
// that appends, reads, maintenance and crashes happen in the middle of a flush.
type flusher struct {
	isFlushRequested bool
	// isFlushActive is true from the wake-up of the flusher until it is idle.
	isFlushActive bool
	// isInsideFlush is true until Log.Flush has returned flushError.
	isInsideFlush bool
	flushError    error

	resumeCoroutine func() (struct{}, bool)
	stopCoroutine   func()
}

// RequestFlush implements replication.Effects.
func (n *nodeShell) RequestFlush() {
	n.isFlushRequested = true
	if !n.isFlushActive {
		n.isFlushActive = true
		n.scheduleSoon(n.beginFlush)
	}
}

func (n *nodeShell) beginFlush() {
	if !n.isFlushRequested {
		n.isFlushActive = false
		return
	}
	n.isFlushRequested = false
	if n.core.BeginFlush(n.readClock()) {
		n.isInsideFlush = true
		n.scheduleSoon(n.continueFlush)
	} else {
		n.scheduleSoon(n.beginFlush)
	}
}

func (n *nodeShell) continueFlush() {
	s, disk := n.sim, n.host.disk
	if n.isInsideFlush && s.now < disk.hungUntil {
		n.schedule(min(disk.hungUntil-s.now, 100*time.Millisecond), n.continueFlush)
		return
	}
	if n.advanceFlush(); n.isInsideFlush {
		n.schedule(time.Duration(disk.syncFactor)*s.drawDuration(s.syncLatency/2, 2*s.syncLatency), n.continueFlush)
	} else {
		n.scheduleSoon(n.endFlush)
	}
}

func (n *nodeShell) endFlush() {
	if n.flushError != nil && !errors.Is(n.flushError, wal.ErrNoSpace) {
		n.exitOnError(n.flushError)
		return
	}
	n.core.EndFlush(n.readClock())
	if n.flushError != nil {
		n.sim.count("flush found the disk full")
		n.schedule(100*time.Millisecond, n.beginFlush)
	} else {
		n.beginFlush()
	}
}

// advanceFlush runs Log.Flush up to its next sync, or to its end.
func (n *nodeShell) advanceFlush() {
	if n.resumeCoroutine == nil {
		n.resumeCoroutine, n.stopCoroutine = iter.Pull(n.runFlushes)
	}
	if n.isInsideFlush {
		n.resumeCoroutine()
	}
}

func (n *nodeShell) runFlushes(yield func(struct{}) bool) {
	var suspend func()
	suspend = func() {
		n.awaitSync = nil
		yield(struct{}{})
		n.awaitSync = suspend
	}
	for isRunning := true; isRunning; isRunning = yield(struct{}{}) {
		n.awaitSync = suspend
		n.flushError = n.log.Flush()
		n.awaitSync, n.isInsideFlush = nil, false
	}
}

// tryFinishFlush makes way for a call that would wait for the flush in
// progress. It returns false while the disk hangs.
func (n *nodeShell) tryFinishFlush() bool {
	for n.isInsideFlush && n.sim.now >= n.host.disk.hungUntil {
		n.advanceFlush()
	}
	return !n.isInsideFlush && !n.hasEnded
}

func (n *nodeShell) stopFlusher() {
	if n.stopCoroutine != nil {
		n.stopCoroutine()
	}
}
