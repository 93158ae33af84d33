package node

import (
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maintenanceStepBytes is what a step that deletes or prepares files asks of the disk.
	maintenanceStepBytes = 256 << 10
	// idleMaintenancePause follows a step that left no work.
	idleMaintenancePause = 100 * time.Millisecond
	// unchangedMaintenancePause is the further pause while the log stays the same.
	unchangedMaintenancePause = time.Second
)

// noteLogChanges wakes the maintenance if the log has changed. Only the committer calls it.
func (r *replica) noteLogChanges() {
	if state := r.disk.Log.GetState(); state.First != r.maintained.First || state.Stored != r.maintained.Stored {
		r.maintained = state
		wait.Notify(r.logChanges)
	}
}

func (r *replica) runLogMaintenance() {
	for pause := time.Duration(0); wait.Sleep(r.host.lifetime, pause) == nil; {
		if pause == idleMaintenancePause {
			select {
			case <-r.logChanges:
			case <-time.After(unchangedMaintenancePause):
			case <-r.host.lifetime.Done():
				return
			}
		}
		if r.host.bandwidth.Disk.Acquire(r.host.lifetime, traffic.ClassMaintenance, maintenanceStepBytes) != nil {
			return
		}
		startedAt := time.Now()
		more, err := r.disk.Log.Maintain()
		switch {
		case errors.Is(err, wal.ErrFailed):
			r.host.stop(err)
		case err != nil:
			r.host.logger.Error("log maintenance failed", "error", err)
			pause = time.Second
		case more:
			pause = traffic.GetRestAfter(time.Since(startedAt))
		default:
			pause = idleMaintenancePause
		}
	}
}
