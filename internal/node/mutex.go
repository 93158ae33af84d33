package node

import (
	"sync"
	"time"
)

// maxSpin is about the longest that the write path holds the state machine.
const maxSpin = 200 * time.Microsecond

// spinMutex spins for longer than a sync.Mutex before it parks. A parked waiter
// is made runnable on the processor of the goroutine that unlocks. The event loops and
// the flusher do not yield theirs, so the waiter then needs another thread to
// wake up and steal it, which takes far longer than any critical section.
type spinMutex struct {
	sync.Mutex
}

func (m *spinMutex) Lock() {
	if m.TryLock() {
		return
	}
	for startedAt := time.Now(); time.Since(startedAt) < maxSpin; {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
