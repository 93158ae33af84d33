package node

import (
	"context"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

// pieceBytes is the size of a paced write. It is small, because one that a commit waits for may queue behind it.
const pieceBytes = 128 << 10

// scheduleFlush paces the flushes that nothing waits for, until something does. Only the committer calls it.
func (r *replica) scheduleFlush(requests []*replication.DiskRequest) {
	for _, request := range requests {
		if request.Kind <= replication.DiskStore && !request.IsUrgent {
			r.stopYielding()
			pacer := &writePacer{request: request, disk: r.host.bandwidth.Disk, startedAt: time.Now()}
			if pacer.ctx, r.stopYielding = context.WithCancel(r.host.lifetime); request.Kind == replication.DiskFlush {
				pacer.share = r.host.bandwidth.NewWriteThrottle(pacer.ctx, traffic.ClassStandby, &request.YieldTime)
			}
			request.Throttle = pacer
		}
	}
	if r.core.IsFlushAwaited() {
		r.stopYielding()
	}
}

// writePacer spreads the pieces of a flush evenly over request.Spread. Every node gets the
// same log at the same time, so on a shared disk their bursts would otherwise coincide.
type writePacer struct {
	ctx          context.Context
	request      *replication.DiskRequest
	startedAt    time.Time
	writtenBytes int64
	disk         *traffic.Limiter
	// share is nil for a flush with the priority of commits, which is only charged to disk.
	share wal.Throttle
}

// AcquireWrite implements wal.Throttle. A disk that is behind the schedule gets all that is due
// in one piece, so pacing limits no throughput.
func (p *writePacer) AcquireWrite(maxBytes int) int {
	totalBytes, spread := float64(p.request.ByteCount), float64(p.request.Spread)
	now := time.Now()
	if due := p.startedAt.Add(time.Duration(spread * min(1, float64(p.writtenBytes)/totalBytes))); due.After(now) {
		_ = wait.Sleep(p.ctx, due.Sub(now)) // It ends early once something waits for the flush.
		p.request.PacedTime += time.Since(now)
	}
	if elapsed := float64(now.Sub(p.startedAt)); elapsed < spread && p.ctx.Err() == nil {
		maxBytes = min(maxBytes, max(pieceBytes, int(totalBytes*elapsed/spread)-int(p.writtenBytes)))
	}
	if p.share != nil {
		return p.share.AcquireWrite(maxBytes)
	}
	return maxBytes
}

// ObserveWrite implements wal.Throttle.
func (p *writePacer) ObserveWrite(byteCount int, duration time.Duration) {
	if p.writtenBytes += int64(byteCount); p.share != nil {
		p.share.ObserveWrite(byteCount, duration)
	} else {
		p.disk.Charge(byteCount)
	}
}
