package reads

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/internal/node/buffers"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

const (
	// A message of up to maxUnbudgetedBytes counts as its connection's memory.
	maxUnbudgetedBytes = 32 << 10
	// Longer messages than maxOrdinaryMessageBytes have their own budget, so that
	// no other reader queues behind them.
	maxOrdinaryMessageBytes = 1 << 20
	largeReadBudgetBytes    = record.MaxBatchBytes
	ordinaryReadBudgetBytes = 64<<20 - largeReadBudgetBytes
	// maxConcurrentReads bounds the readers that compete with flushes for the disk.
	maxConcurrentReads = 8
	// A lease lasts minLeaseDuration plus leaseCostFactor times what it took to
	// prepare the message, which is what resuming it would cost again.
	minLeaseDuration = 5 * time.Millisecond
	leaseCostFactor  = 2
	// maxPinnedLeases ordinary leases never expire, which spares their readers a
	// goroutine for each piece. They take at most 8 MiB of the budget.
	maxPinnedLeases = 8
)

// Limits bounds what readers can cost the node.
type Limits struct {
	// forwardCount counts the reads that are passed on to other members.
	forwardCount atomic.Int64

	// ArchiveBudget bounds the archived log that is read ahead.
	ArchiveBudget *semaphore.Weighted

	ordinary, large *readBudget
	diskReads       *semaphore.Weighted
	bandwidth       traffic.Limiters
	// lastDiskReadAt is when diskReads was last released, or nil.
	lastDiskReadAt atomic.Pointer[time.Time]
}

// readBudget bounds the log that readers have in memory.
type readBudget struct {
	bytes       *semaphore.Weighted
	waiterCount atomic.Int64
	// pins limits the leases that never expire.
	pins *semaphore.Weighted
}

// NewLimits returns the limits of one host.
func NewLimits(bandwidth traffic.Limiters) *Limits {
	return &Limits{
		ArchiveBudget: semaphore.NewWeighted(archive.BudgetBytes),

		bandwidth: bandwidth,
		ordinary:  &readBudget{bytes: semaphore.NewWeighted(ordinaryReadBudgetBytes), pins: semaphore.NewWeighted(maxPinnedLeases)},
		large:     &readBudget{bytes: semaphore.NewWeighted(largeReadBudgetBytes), pins: semaphore.NewWeighted(0)},
		diskReads: semaphore.NewWeighted(maxConcurrentReads),
	}
}

// readLease is the memory of one message. Once it has expired, a reader that is
// slow to take the message loses it to any that waits. See journal/stalled-readers.md.
type readLease struct {
	buffer *[]byte
	// budget is nil for a small message, whose lease never expires.
	budget                *readBudget
	isPinned              bool
	acquiredAt, expiresAt time.Time
}

func (l *Limits) acquireLease(ctx context.Context, byteCount int) (readLease, error) {
	if byteCount <= maxUnbudgetedBytes {
		return readLease{buffer: buffers.Get(byteCount)}, nil
	}
	budget := l.ordinary
	if byteCount > maxOrdinaryMessageBytes {
		budget = l.large
	}
	if capacity := int64(buffers.GetCapacity(byteCount)); !budget.bytes.TryAcquire(capacity) {
		budget.waiterCount.Add(1)
		defer budget.waiterCount.Add(-1)
		if err := budget.bytes.Acquire(ctx, capacity); err != nil {
			return readLease{}, err
		}
	}
	return readLease{buffer: buffers.Get(byteCount), budget: budget, isPinned: budget.pins.TryAcquire(1), acquiredAt: time.Now()}, nil
}

// getRemainingTime starts the lease at its first call, when the message is prepared.
func (l *readLease) getRemainingTime() time.Duration {
	now := time.Now()
	if l.expiresAt.IsZero() {
		l.expiresAt = now.Add(minLeaseDuration + leaseCostFactor*now.Sub(l.acquiredAt))
	}
	return l.expiresAt.Sub(now)
}

func (l *readLease) release() {
	capacity := int64(cap(*l.buffer))
	buffers.Put(l.buffer)
	if l.isPinned {
		l.budget.pins.Release(1)
	}
	if l.budget != nil {
		l.budget.bytes.Release(capacity)
	}
}
