package reads

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	keepaliveInterval = wire.ReadHeartbeatInterval * 5 / 4 // An idle stream has heartbeats, and needs none.
	// diskStallTimeout is how long one disk operation may take before keepalives stop, so that the reader tries another node.
	diskStallTimeout = 3 * time.Second
)

// diskProgress tells a read that is queued from one whose disk hangs.
type diskProgress struct {
	limits *Limits
	// startedAt is when the current disk operation, or the wait for Limits.diskReads, began. It is nil in between.
	startedAt atomic.Pointer[time.Time]
	isQueued  atomic.Bool
	// archiveProgressAt is when the archive last moved bytes for this read, or nil.
	archiveProgressAt atomic.Pointer[time.Time]
}

// runOperation calls operation, within the limit on concurrent reads if isLimited.
func (p *diskProgress) runOperation(ctx context.Context, isLimited bool, operation func() error) error {
	defer p.startedAt.Store(nil)
	if isLimited {
		p.isQueued.Store(true)
		p.startedAt.Store(new(time.Now()))
		if err := p.limits.diskReads.Acquire(ctx, 1); err != nil {
			return err
		}
		defer func() {
			p.limits.lastDiskReadAt.Store(new(time.Now()))
			p.limits.diskReads.Release(1)
		}()
	}
	p.startedAt.Store(new(time.Now()))
	p.isQueued.Store(false)
	return operation()
}

// startArchiveWait treats the archive like a disk until stop is called.
func (p *diskProgress) startArchiveWait() (stop func()) {
	p.startedAt.Store(new(time.Now()))
	return func() { p.startedAt.Store(nil) }
}

func (p *diskProgress) recordArchiveProgress() { p.archiveProgressAt.Store(new(time.Now())) }

func (p *diskProgress) isStalled() bool {
	isRecent := func(moment *time.Time) bool { return moment != nil && time.Since(*moment) < diskStallTimeout }
	startedAt, isQueueMoving := p.startedAt.Load(), p.isQueued.Load() && isRecent(p.limits.lastDiskReadAt.Load())
	return startedAt != nil && !isRecent(startedAt) && !isQueueMoving && !isRecent(p.archiveProgressAt.Load())
}

// watchedThrottle keeps the wait for a grant from counting as part of a disk operation.
type watchedThrottle struct {
	wal.Throttle
	progress *diskProgress
}

func (t watchedThrottle) AcquireBytes(maxBytes int) int {
	t.progress.startedAt.Store(nil)
	defer func() { t.progress.startedAt.Store(new(time.Now())) }()
	return t.Throttle.AcquireBytes(maxBytes)
}

// startKeepalives fills each silence between two frames, unless isStalled, until stop is called.
func (f *frameSink) startKeepalives(isStalled func() bool) (stop func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var timer *time.Timer
	timer = time.AfterFunc(keepaliveInterval, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		switch silence := time.Since(f.sentAt); {
		case timer == nil:
		case silence < keepaliveInterval:
			timer.Reset(keepaliveInterval - silence)
		case f.unsentBytes > 0 || isStalled() || f.sendLocked(wire.Signal(wire.TypeKeepalive).AppendFrame(nil)) == nil:
			timer.Reset(keepaliveInterval)
		default:
			f.conn.Close() // A part of the frame may have been sent.
		}
	})
	return func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}
