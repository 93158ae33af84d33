package node

import (
	"context"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// Drain hands the host's logs over and takes it out of every commit set, so that the end of Serve delays no write.
// It returns once that is done or cannot be, or when ctx ends, and logs which.
func (h *Host) Drain(ctx context.Context) {
	type progress struct {
		status *wire.DrainStatus
		isOver bool
	}
	startedAt := time.Now()
	h.logger.Info("draining before the stop")
	h.post(h.hostCore.BeginStop)
	last := progress{status: &wire.DrainStatus{}}
	for updates := make(chan progress, 1); !last.isOver && ctx.Err() == nil; {
		h.post(func(time.Time) { updates <- progress{h.hostCore.GetDrainStatus(), h.hostCore.IsDrainOver()} })
		select {
		case last = <-updates:
		case <-ctx.Done():
		}
		if !last.isOver {
			_ = wait.Sleep(ctx, replication.TickInterval) // The loop checks ctx.
		}
	}
	switch status := last.status; {
	case !last.isOver:
		h.logger.Warn("stopping before the drain has finished", "cause", context.Cause(ctx),
			"remaining_logs", status.RemainingCount, "reason", status.Reason)
	case status.RemainingCount > 0:
		h.logger.Warn("stopping, since the drain cannot finish", "remaining_logs", status.RemainingCount, "reason", status.Reason)
	default:
		h.logger.Info("drained", "duration", time.Since(startedAt))
	}
}

func (h *Host) handleRefused(endpoint wire.Endpoint, _ time.Time) {
	h.post(func(time.Time) { h.hostCore.HandleRefused(endpoint) })
}
