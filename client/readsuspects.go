package client

import (
	"maps"
	"sync"
	"time"
)

const (
	// A node is suspected once it has not answered for suspicionDelay, and then for suspicionLifetime.
	suspicionDelay    = minReadTimeout / 2
	suspicionLifetime = 30 * time.Second
	// maxIdleStaleness is the staleness above which a node that has no record to send may be cut off or deposed.
	maxIdleStaleness = 2 * time.Second
	// maxStaleTimeout bounds how long a Reader stays on such a node. The time grows while it finds no better one.
	maxStaleTimeout = 5 * time.Second
)

// suspectTable holds the nodes that lately failed a Reader of a Client or its clones. Readers ask those last.
type suspectTable struct {
	mutex sync.Mutex
	// startTimes holds when each suspicion began, or will unless the node answers.
	startTimes map[string]time.Time
}

// markAsked lets later Readers avoid a silent node even if this one is closed before its timeout.
func (t *suspectTable) markAsked(node string) {
	t.updateTimes(func(now time.Time) {
		if _, isKnown := t.startTimes[node]; !isKnown {
			t.startTimes[node] = now.Add(suspicionDelay)
		}
	})
}

func (t *suspectTable) setSuspected(node string, isSuspected bool) {
	t.updateTimes(func(now time.Time) {
		if delete(t.startTimes, node); isSuspected {
			t.startTimes[node] = now
		}
	})
}

// listSuspected returns when the suspicion of each suspected node began.
func (t *suspectTable) listSuspected() (startTimes map[string]time.Time) {
	t.updateTimes(func(now time.Time) {
		startTimes = maps.Clone(t.startTimes)
		maps.DeleteFunc(startTimes, func(_ string, startTime time.Time) bool { return startTime.After(now) })
	})
	return startTimes
}

// updateTimes removes the expired entries, and calls update under the mutex.
func (t *suspectTable) updateTimes(update func(now time.Time)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.startTimes == nil {
		t.startTimes = make(map[string]time.Time)
	}
	now := time.Now()
	maps.DeleteFunc(t.startTimes, func(_ string, startTime time.Time) bool { return now.Sub(startTime) > suspicionLifetime })
	update(now)
}

// staleWatch is the state of a fetch that gets only heartbeats.
type staleWatch struct {
	// deadline is when to leave the current node, or zero if that is not stale.
	deadline   time.Time
	timeout    time.Duration
	stopSearch func()
}

// isOnStaleNode reports whether the node has no record for the Reader, and another may.
func (r *Reader) isOnStaleNode() bool {
	return r.bufferedCount == 0 && (!r.hasStarted || r.status.savedOffset <= r.next) && r.status.lag.Staleness > maxIdleStaleness
}

// leaveStaleNode follows each message, and reports whether it has closed the stream.
func (r *Reader) leaveStaleNode(watch *staleWatch) bool {
	switch {
	case r.options.Node != "" || !r.isOnStaleNode():
		watch.deadline = time.Time{}
	case watch.deadline.IsZero():
		watch.stopSearch()
		watch.timeout = min(watch.timeout+minReadTimeout, maxStaleTimeout)
		watch.deadline, watch.stopSearch = time.Now().Add(watch.timeout), r.client.startSearch()
	case time.Now().After(watch.deadline):
		watch.deadline = time.Time{}
		r.client.cluster.suspects.setSuspected(r.stream.node, true)
		r.closeStream()
		return true
	}
	return false
}
