package node

import (
	"errors"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/epochlog/epochlog/internal/clock"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maintenanceStepBytes is what a step that deletes or prepares files asks of the disk.
	maintenanceStepBytes = 256 << 10
	// idleMaintenancePause follows a step that left no work.
	idleMaintenancePause = 100 * time.Millisecond
	// unchangedMaintenancePause is the further pause while the logs stay the same.
	unchangedMaintenancePause = time.Second
	// maintenanceErrorInterval is the period at which a lasting error is logged.
	maintenanceErrorInterval = 10 * time.Second
	// defaultIdleLogTimeout is how long an unchanged log keeps its files open.
	defaultIdleLogTimeout = 10 * time.Second
	// minReleasedLogCount suspended logs have left enough buffers to be worth a collection.
	minReleasedLogCount = 64
)

// noteLogChanges wakes the maintenance if the log has changed. Only the committer calls it.
func (r *Replica) noteLogChanges(now time.Time) {
	if state := r.disk.Log.GetState(); state.First != r.maintained.First || state.Stored != r.maintained.Stored {
		r.maintained = state
		r.changedAt.Store(int64(now.Sub(r.host.startedAt)))
		wait.Notify(r.host.logChanges)
	}
}

func (h *Host) runMaintenance() {
	var loggedAt time.Time
	var activity activityPeak
	for pause := time.Duration(0); wait.Sleep(h.lifetime, pause) == nil; {
		if pause == idleMaintenancePause {
			select {
			case <-h.logChanges:
			case <-time.After(unchangedMaintenancePause):
			case <-h.lifetime.Done():
				return
			}
		}
		if h.bandwidth.Disk.Acquire(h.lifetime, traffic.ClassMaintenance, maintenanceStepBytes) != nil {
			return
		}
		startedAt := time.Now()
		activeCount := h.suspendIdleLogs()
		more, err := h.storage.Store.Maintain()
		if activity.hasHalved(activeCount) {
			h.workers.start(releaseMemory)
		}
		if err != nil && time.Since(loggedAt) >= maintenanceErrorInterval {
			h.logger.Error("log maintenance failed", "error", err)
			loggedAt = time.Now()
		}
		switch {
		case errors.Is(err, wal.ErrFailed):
			h.stop(err)
		case more:
			pause = traffic.GetRestAfter(time.Since(startedAt), h.bandwidth.Disk.IsContended())
		default:
			pause = idleMaintenancePause
		}
	}
}

// suspendIdleLogs returns the number of the other logs.
func (h *Host) suspendIdleLogs() (activeCount int) {
	uptime := clock.Now().Sub(h.startedAt)
	for _, r := range h.ListReplicas() {
		if state := r.disk.Log.GetState(); state.Stored == state.End && uptime-time.Duration(r.changedAt.Load()) >= h.idleLogTimeout {
			_ = r.disk.Log.Suspend() // An error is final, so Maintain finds it.
		} else {
			activeCount++
		}
	}
	return activeCount
}

// activityPeak is the most logs that were active since hasHalved last returned true.
type activityPeak int

// hasHalved reports whether at least half of those logs, and minReleasedLogCount, have been suspended.
func (p *activityPeak) hasHalved(activeCount int) bool {
	hasHalved := int(*p)-activeCount >= max(activeCount, minReleasedLogCount)
	if hasHalved || activeCount > int(*p) {
		*p = activityPeak(activeCount)
	}
	return hasHalved
}

// releaseMemory returns the buffers of suspended logs to the kernel. An idle node allocates too little to start a collection.
func releaseMemory() {
	runtime.GC() // A sync.Pool keeps its contents through one collection.
	debug.FreeOSMemory()
}
