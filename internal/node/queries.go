package node

import (
	"context"
	"time"

	"github.com/epochlog/epochlog/internal/clock"
	"github.com/epochlog/epochlog/internal/node/quiescence"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

// maxHeartbeatWait is the silence after which a synchronous standby wakes its log anyway.
const maxHeartbeatWait = 10 * quiescence.Interval

// boundsCaller is the replication.Caller of a query for the bounds. handleBounds must not block.
type boundsCaller interface {
	handleBounds(wire.Bounds, *wire.Error)
}

// boundsCall is the boundsCaller of one call of GetBounds.
type boundsCall chan replication.BoundsResult

func (c boundsCall) handleBounds(bounds wire.Bounds, refusal *wire.Error) {
	c <- replication.BoundsResult{Bounds: bounds, Refusal: refusal}
}

// GetBounds returns the first offset and a linearizable saved offset. Only the
// primary can; a refusal is a *wire.Error.
func (r *Replica) GetBounds(ctx context.Context) (wire.Bounds, error) {
	call := make(boundsCall, 1)
	r.post(func(now time.Time) { r.core.ConfirmBounds(now, call) })
	select {
	case result := <-call:
		if result.Refusal != nil {
			return wire.Bounds{}, result.Refusal
		}
		return result.Bounds, nil
	case <-ctx.Done():
		return wire.Bounds{}, ctx.Err()
	}
}

// ConfirmFence is replication.Node.ConfirmFence. A refusal is a *wire.Error.
func (r *Replica) ConfirmFence(ctx context.Context, epoch ids.Epoch) (wire.Cursor, error) {
	var last wire.Cursor
	refusals := make(chan *wire.Error, 1)
	r.post(func(now time.Time) {
		r.core.ConfirmFence(now, epoch, func(cursor wire.Cursor, refusal *wire.Error) { last = cursor; refusals <- refusal })
	})
	select {
	case refusal := <-refusals:
		if refusal != nil {
			return wire.Cursor{}, refusal
		}
		return last, nil
	case <-ctx.Done():
		return wire.Cursor{}, ctx.Err()
	}
}

// GetBoundsWithoutWaking is GetBounds for a caller that can wait for the next shared heartbeat of a quiescent log.
// It wakes the log only if that is not answered within maxHeartbeatWait.
func (r *Replica) GetBoundsWithoutWaking(ctx context.Context) (wire.Bounds, error) {
	for requestedAt := clock.Now(); clock.Now().Sub(requestedAt) < maxHeartbeatWait; {
		var bounds *wire.Bounds
		isQuiescent := queryReplica(r, func(now time.Time) bool {
			bounds = r.core.FindQuiescentBounds(now, requestedAt)
			return r.core.IsQuiescent()
		})
		if bounds != nil {
			return *bounds, nil
		}
		if !isQuiescent || wait.Sleep(ctx, quiescence.Interval/2) != nil {
			break
		}
	}
	return r.GetBounds(ctx)
}

// GetStatus describes the node to an operator.
func (r *Replica) GetStatus() wire.NodeStatus {
	status := queryReplica(r, func(now time.Time) wire.NodeStatus {
		status := r.core.GetStatus(now)
		status.OtherLogs = r.host.hostCore.EstimateOtherGrowth(now, r.GetLogID())
		if r.GetLogID() == ids.DefaultLog {
			status.Drain = r.host.hostCore.GetDrainStatus()
		}
		return status
	})
	if failures := r.host.ListFailedReplicas(); r.GetLogID() == ids.DefaultLog {
		status.FailedReplicas = failures[:min(len(failures), wire.MaxFailedReplicas)]
	}
	return status
}

// queryReplica returns the result of an event. Once the committer has stopped, it runs that itself.
func queryReplica[T any](r *Replica, query func(now time.Time) T) T {
	result := make(chan T, 1)
	r.post(func(now time.Time) { result <- query(now) })
	select {
	case value := <-result:
		return value
	case <-r.host.committerDone:
		r.host.queue.mutex.Lock()
		defer r.host.queue.mutex.Unlock()
		return query(clock.Now())
	}
}

// Read streams saved records to sink. A refusal is a *wire.Error, and follows whole messages.
func (r *Replica) Read(ctx context.Context, request wire.ReadRequest, sink wire.ReadSink) error {
	return r.reader.Read(ctx, request, sink)
}

// GetLog returns the log, for reading.
func (r *Replica) GetLog() *wal.Log { return r.disk.Log }
