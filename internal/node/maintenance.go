package node

import (
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// Log maintenance pauses between steps, so that deleting or preparing
	// segments never keeps the disk from a flush for long.
	busyMaintenancePause = 10 * time.Millisecond
	idleMaintenancePause = 100 * time.Millisecond
	// unchangedMaintenancePause is the further pause while the log stays the same.
	unchangedMaintenancePause = time.Second
)

// noteLogChanges wakes the maintenance if the log has changed. Only the owner calls it.
func (r *replica) noteLogChanges() {
	if state := r.disk.Log.GetState(); state.First != r.maintained.First || state.Durable != r.maintained.Durable {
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
		more, err := r.disk.Log.Maintain()
		switch {
		case errors.Is(err, vfs.ErrDetached):
			r.host.stop(err)
		case err != nil:
			r.host.logger.Error("log maintenance failed", "error", err)
			pause = time.Second
		case more:
			pause = busyMaintenancePause
		default:
			pause = idleMaintenancePause
		}
	}
}
