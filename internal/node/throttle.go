package node

import (
	"context"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
)

// scheduleFlush makes a flush that no commit waits for ask for the disk before each of its
// writes, until something does wait for it. Only the committer calls it.
func (r *replica) scheduleFlush(requests []*replication.DiskRequest) {
	for _, request := range requests {
		if request.Kind == replication.DiskStore {
			request.Throttle = chargingThrottle{r.host.bandwidth.Disk}
		} else if request.Kind == replication.DiskFlush && !request.IsUrgent {
			r.stopYielding()
			var ctx context.Context
			ctx, r.stopYielding = context.WithCancel(r.host.lifetime)
			request.Throttle = r.host.bandwidth.NewWriteThrottle(ctx, traffic.ClassStandby, &request.YieldTime)
		}
	}
	if r.core.IsFlushAwaited() {
		r.stopYielding()
	}
}

// chargingThrottle is for writes with the priority of commits: they never wait, but leave less to the lower classes.
type chargingThrottle struct{ disk *traffic.Limiter }

func (chargingThrottle) AcquireWrite(maxBytes int) int { return maxBytes }

func (t chargingThrottle) ObserveWrite(byteCount int, _ time.Duration) { t.disk.Charge(byteCount) }
