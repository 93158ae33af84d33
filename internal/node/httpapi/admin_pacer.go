package httpapi

import (
	"context"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	busyStepBytes = 256 << 10
	// busyPeriod is how long after it last grew the log counts as being written.
	busyPeriod = time.Second
)

// digestPacer keeps a verification from delaying the flushes of any log that is
// being written on the node, and lets it run at full speed otherwise. The measurements are in
// journal/verify.md.
type digestPacer struct {
	getLogEnd func() ids.Position

	mutex               sync.Mutex
	end                 ids.Position
	observedAt, grownAt time.Time
}

// observeLog reports whether the log is being written.
func (p *digestPacer) observeLog() (isBusy bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, end := time.Now(), p.getLogEnd()
	if end != p.end {
		// The earliest possible time: growth since an old observation proves nothing.
		p.grownAt = p.observedAt
	}
	p.end, p.observedAt = end, now
	return now.Sub(p.grownAt) < busyPeriod
}

// newPaceFunction returns the argument of wal.Log.DigestPaced for one request.
func (p *digestPacer) newPaceFunction(ctx context.Context, bytesPerSecond float64) func(int) (int, error) {
	previousStart := time.Now()
	return func(readBytes int) (stepBytes int, err error) {
		if p.observeLog() {
			stepBytes = busyStepBytes
			period := time.Duration(float64(readBytes) / bytesPerSecond * float64(time.Second))
			wait.Sleep(ctx, period-time.Since(previousStart))
		}
		previousStart = time.Now()
		return stepBytes, ctx.Err()
	}
}
