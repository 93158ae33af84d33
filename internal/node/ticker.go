package node

import (
	"time"

	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/node/replication"
)

// startTicker starts the one timer of all replicas.
func (h *Host) startTicker() {
	h.ticker = time.AfterFunc(time.Hour, func() {
		if h.lifetime.Err() == nil {
			h.ticker.Reset(poller.MaxBlockedTime) // If the tick does not run, the next replaces a committer that is blocked.
			h.post(h.tickReplicas)
		}
	})
	h.ticker.Reset(0)
}

func (h *Host) tickReplicas(now time.Time) {
	h.nextTickAt = now.Add(time.Hour)
	h.hostCore.Tick(now)
	h.advanceTicker(now, now.Add(h.hostCore.GetTickInterval()))
	for _, r := range h.running {
		if r.nextTickAt.Sub(now) < replication.TickInterval/2 { // The timer has another clock than now.
			r.startEvent()
			h.hostCore.TickReplica(now, r.opened)
			r.noteLogChanges(now)
			r.scheduleTick(now, r.core.GetTickInterval())
		}
		h.advanceTicker(now, r.nextTickAt)
	}
}

// scheduleTick keeps the phase of the ticks that an idle replica skips, so a record
// after a pause is shipped as soon as any other.
func (r *Replica) scheduleTick(now time.Time, interval time.Duration) {
	r.tickInterval, r.nextTickAt = interval, now.Add(interval-now.Sub(r.host.startedAt)%replication.TickInterval)
	r.host.advanceTicker(now, r.nextTickAt)
}

// advanceTicker makes the timer expire no later than deadline.
func (h *Host) advanceTicker(now, deadline time.Time) {
	if deadline.Before(h.nextTickAt) {
		h.nextTickAt = deadline
		h.ticker.Reset(deadline.Sub(now))
	}
}
