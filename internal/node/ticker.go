package node

import (
	"container/heap"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/node/replication"
)

// The ticks of one round take minTickBudget, or 1/tickBudgetDivisor of the time since the last ones if that is more. So they delay
// a commit little, and thousands that are due leave time for the messages that they wait for. See journal/estate-throughput.md.
const (
	minTickBudget     = 100 * time.Microsecond
	tickBudgetDivisor = 3
)

// tickQueue holds the replicas whose ticks are due, in order.
type tickQueue struct {
	dueReplicas []*Replica
	// waitingSince is when the first of them began to wait.
	waitingSince time.Time
}

// maxUncrowdedCount is the most active replicas that commits may wait for, on a host that ships all log at once.
const maxUncrowdedCount = 64

// maxFullRateCount is the most replicas with deferrable work that a host ticks at the full rate. See journal/cold-start.md.
const maxFullRateCount = 64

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
		h.tickHost(now)
		isQueued.Store(false)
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

// tickHost runs the host's timers, and queues the replicas that are due.
func (h *Host) tickHost(now time.Time) {
	h.nextTickAt = now.Add(time.Hour)
	h.hostCore.Tick(now)
	h.advanceTicker(now, now.Add(h.hostCore.GetTickInterval()))
	if len(h.dueReplicas) == 0 {
		h.waitingSince = time.Now()
	}
	for len(h.timers) > 0 && h.timers[0].nextTickAt.Sub(now) < replication.TickInterval/2 { // The timer has another clock than now.
		r := heap.Pop(&h.timers).(*Replica)
		r.isTickDue, h.dueReplicas = true, append(h.dueReplicas, r)
	}
	if len(h.timers) > 0 {
		h.advanceTicker(now, h.timers[0].nextTickAt)
	}
}

// tickReplicas runs the ticks of one round.
func (h *Host) tickReplicas(now time.Time) {
	if len(h.dueReplicas) == 0 {
		return
	}
	startedAt := time.Now()
	deadline := startedAt.Add(max(minTickBudget, startedAt.Sub(h.waitingSince)/tickBudgetDivisor))
	for h.waitingSince = startedAt; len(h.dueReplicas) > 0 && h.waitingSince.Before(deadline); h.waitingSince = time.Now() {
		r := h.dueReplicas[0]
		r.isTickDue, h.dueReplicas[0], h.dueReplicas = false, nil, h.dueReplicas[1:]
		if r.lifetime.Err() == nil {
			r.startEvent()
			h.hostCore.TickReplica(now, r.opened)
			r.noteLogChanges(now)
			r.scheduleTick(now, r.getTickInterval())
		}
	}
	if len(h.dueReplicas) > 0 {
		h.pollers.Wake(committerIndex)
	}
}

// scheduleTick keeps the phase of the ticks that an idle replica skips, so a record
// after a pause is shipped as soon as any other.
func (r *Replica) scheduleTick(now time.Time, interval time.Duration) {
	if r.timerIndex >= 0 {
		heap.Remove(&r.host.timers, r.timerIndex)
	}
	r.tickInterval = interval
	if interval == replication.NoTick || r.isTickDue || r.lifetime.Err() != nil {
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
