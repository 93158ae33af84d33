package node

import (
	"container/heap"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/node/replication"
)

// An overloaded host pauses for tickPauseFactor times the length of a tick. Fewer than minOverloadReplicas are slow only if the process was.
const (
	minOverloadReplicas = 512
	tickPauseFactor     = 8
	maxTickPause        = 250 * time.Millisecond
)

// getTickPause returns for how long no tick follows one that took duration. Otherwise thousands of replicas that
// wait for a message, as after a cold start, would leave no time to handle it. See journal/bugs/bug-ticks-pile-up.md.
func getTickPause(replicaCount int, duration time.Duration) time.Duration {
	if replicaCount < minOverloadReplicas || duration <= replication.TickInterval {
		return 0
	}
	return min(tickPauseFactor*duration, maxTickPause)
}

// maxFullRateCount is the most replicas with deferrable work that a host ticks at the full rate. See journal/cold-start.md.
const maxFullRateCount = 64

// getTickInterval also decides whether each round visits the replica.
func (r *Replica) getTickInterval() time.Duration {
	interval := r.core.GetTickInterval()
	if r.isDeferrable && r.host.deferrableCount > maxFullRateCount {
		return max(interval, replication.IdleTickInterval)
	}
	return interval
}

// startTicker starts the one timer of all replicas.
func (h *Host) startTicker() {
	// At most one tick is queued. Otherwise ticks that take longer than their interval make each round longer than the last.
	var isQueued atomic.Bool
	runTick := func(now time.Time) {
		startedAt := time.Now()
		replicaCount := h.tickReplicas(now)
		if pause := getTickPause(replicaCount, time.Since(startedAt)); pause > 0 {
			time.AfterFunc(pause, func() { isQueued.Store(false) })
		} else {
			isQueued.Store(false)
		}
	}
	h.ticker = time.AfterFunc(time.Hour, func() {
		if h.lifetime.Err() != nil {
			return
		}
		h.ticker.Reset(poller.MaxBlockedTime) // If the tick does not run, the next replaces a committer that is blocked.
		if isQueued.Swap(true) {
			h.pollers.Wake(committerIndex)
		} else {
			h.post(runTick)
		}
	})
	h.ticker.Reset(0)
}

func (h *Host) tickReplicas(now time.Time) (replicaCount int) {
	h.nextTickAt = now.Add(time.Hour)
	h.hostCore.Tick(now)
	h.advanceTicker(now, now.Add(h.hostCore.GetTickInterval()))
	due := h.dueReplicas
	for len(h.timers) > 0 && h.timers[0].nextTickAt.Sub(now) < replication.TickInterval/2 { // The timer has another clock than now.
		due = append(due, heap.Pop(&h.timers).(*Replica))
	}
	for _, r := range due {
		r.startEvent()
		h.hostCore.TickReplica(now, r.opened)
		r.noteLogChanges(now)
		r.scheduleTick(now, r.getTickInterval())
	}
	h.dueReplicas = slices.Delete(due, 0, len(due))
	if len(h.timers) > 0 {
		h.advanceTicker(now, h.timers[0].nextTickAt)
	}
	return len(due)
}

// scheduleTick keeps the phase of the ticks that an idle replica skips, so a record
// after a pause is shipped as soon as any other.
func (r *Replica) scheduleTick(now time.Time, interval time.Duration) {
	if r.timerIndex >= 0 {
		heap.Remove(&r.host.timers, r.timerIndex)
	}
	r.tickInterval = interval
	if interval == replication.NoTick || r.lifetime.Err() != nil {
		return
	}
	r.nextTickAt = now.Add(interval - now.Sub(r.host.startedAt)%replication.TickInterval)
	heap.Push(&r.host.timers, r)
	r.host.advanceTicker(now, r.nextTickAt)
}

// advanceTicker makes the timer expire no later than deadline.
func (h *Host) advanceTicker(now, deadline time.Time) {
	if deadline.Before(h.nextTickAt) {
		h.nextTickAt = deadline
		h.ticker.Reset(deadline.Sub(now))
	}
}

// timerHeap holds the replicas that need a tick, the earliest first. It implements heap.Interface.
type timerHeap []*Replica

func (t *timerHeap) Len() int { return len(*t) }

func (t *timerHeap) Less(left, right int) bool {
	return (*t)[left].nextTickAt.Before((*t)[right].nextTickAt)
}

func (t *timerHeap) Swap(left, right int) {
	replicas := *t
	replicas[left], replicas[right] = replicas[right], replicas[left]
	replicas[left].timerIndex, replicas[right].timerIndex = left, right
}

func (t *timerHeap) Push(element any) {
	r := element.(*Replica)
	r.timerIndex, *t = len(*t), append(*t, r)
}

func (t *timerHeap) Pop() any {
	last := len(*t) - 1
	r := (*t)[last]
	r.timerIndex, *t = -1, slices.Delete(*t, last, last+1)
	return r
}
