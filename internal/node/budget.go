package node

import (
	"math/bits"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

// budgetStallTimeout is how long a budget may make no progress before backpressure
// turns into refusal.
const budgetStallTimeout = 2 * time.Second

// budget bounds the bytes of a set of appends, and shares them fairly between sizes.
//
// An append fits if it leaves as much free as it takes, so large ones never use up the
// room for small ones. Those that wait are served in the order in which they would finish
// if all were served at once, byte by byte: a small one overtakes the large ones, which
// still cannot starve.
type budget struct {
	capacity    int64
	usedBytes   atomic.Int64
	waiterCount atomic.Int64
	// hasProgress is set by any sign that the bytes in use will be returned.
	hasProgress atomic.Bool
	// classBytes, if not nil, splits usedBytes by getSizeClass. Each release must then match one grant.
	classBytes []atomic.Int64

	mutex sync.Mutex
	// waiters is sorted by finishTag.
	waiters []*budgetWaiter
	// servedBytes is the clock of finishTag: what each waiter would have received so far.
	servedBytes int64
	stallTimer  *time.Timer
	// stallTimeout is budgetStallTimeout, except in tests.
	stallTimeout time.Duration
}

type budgetWaiter struct {
	byteCount, finishTag int64
	done                 func(isGranted bool)
}

func newBudget(capacity int64) *budget {
	return &budget{capacity: capacity, stallTimeout: budgetStallTimeout}
}

// newUploadBudget returns a budget whose holders may be slow. A waiter therefore does not block
// smaller ones while it would not fit even if none of those held any bytes.
func newUploadBudget(capacity int64) *budget {
	return &budget{capacity: capacity, stallTimeout: budgetStallTimeout, classBytes: make([]atomic.Int64, getSizeClass(capacity)+1)}
}

func getSizeClass(byteCount int64) int { return bits.Len64(uint64(byteCount)) }

// tryAcquire takes byteCount, which release gives back, if nobody waits and it fits.
func (b *budget) tryAcquire(byteCount int64) bool { return !b.isAwaited() && b.take(byteCount) }

func (b *budget) isAwaited() bool { return b.waiterCount.Load() > 0 }

func (b *budget) hasRoom(usedBytes, byteCount int64) bool {
	return usedBytes+2*byteCount <= b.capacity || usedBytes <= b.capacity/4 && usedBytes+byteCount <= b.capacity
}

func (b *budget) countClassBytes(byteCount, sign int64) {
	if b.classBytes != nil {
		b.classBytes[getSizeClass(byteCount)].Add(sign * byteCount)
	}
}

func (b *budget) take(byteCount int64) bool {
	for {
		usedBytes := b.usedBytes.Load()
		if !b.hasRoom(usedBytes, byteCount) {
			return false
		}
		if b.usedBytes.CompareAndSwap(usedBytes, usedBytes+byteCount) {
			b.countClassBytes(byteCount, 1)
			return true
		}
	}
}

// overdraw takes byteCount even if it does not fit. It is for a caller that bounds its own use and cannot wait.
func (b *budget) overdraw(byteCount int64) {
	b.usedBytes.Add(byteCount)
	b.countClassBytes(byteCount, 1)
}

// enqueue calls done once, maybe before it returns. done must not block or use the budget.
func (b *budget) enqueue(byteCount int64, done func(isGranted bool)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	waiter := &budgetWaiter{byteCount, b.servedBytes + byteCount, done}
	index := sort.Search(len(b.waiters), func(index int) bool { return b.waiters[index].finishTag > waiter.finishTag })
	b.waiters = slices.Insert(b.waiters, index, waiter)
	b.waiterCount.Add(1)
	if b.grantWaiters(); b.stallTimer == nil && len(b.waiters) > 0 {
		b.hasProgress.Store(false)
		b.stallTimer = time.AfterFunc(b.stallTimeout, b.refuseIfStalled)
	}
}

func (b *budget) release(byteCount int64) {
	b.usedBytes.Add(-byteCount)
	b.countClassBytes(byteCount, -1)
	if b.isAwaited() {
		b.hasProgress.Store(true)
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.grantWaiters()
	}
}

func (b *budget) grantWaiters() {
	for len(b.waiters) > 0 && b.take(b.waiters[0].byteCount) {
		granted := b.waiters[0]
		// At half speed, so that the waiters' tags stay ahead of those of small arrivals.
		b.servedBytes += granted.byteCount/int64(2*len(b.waiters)) + 1
		b.waiters[0], b.waiters = nil, b.waiters[1:]
		b.waiterCount.Add(-1)
		granted.done(true)
	}
	if len(b.waiters) > 1 {
		b.grantSmallerWaiters()
	}
	if len(b.waiters) == 0 && b.stallTimer != nil && b.stallTimer.Stop() {
		b.stallTimer = nil
	}
}

// grantSmallerWaiters serves the size classes below those whose bytes alone block the first waiter.
func (b *budget) grantSmallerWaiters() {
	blockingClass := len(b.classBytes)
	for usedBytes := int64(0); blockingClass > 0 && b.hasRoom(usedBytes, b.waiters[0].byteCount); {
		blockingClass--
		usedBytes += b.classBytes[blockingClass].Load()
	}
	if blockingClass == 0 {
		return
	}
	b.waiters = slices.DeleteFunc(b.waiters, func(waiter *budgetWaiter) bool {
		if getSizeClass(waiter.byteCount) >= blockingClass || !b.take(waiter.byteCount) {
			return false
		}
		b.waiterCount.Add(-1)
		waiter.done(true)
		return true
	})
}

func (b *budget) refuseIfStalled() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.hasProgress.Swap(false) && len(b.waiters) > 0 {
		b.stallTimer.Reset(b.stallTimeout)
		return
	}
	for _, refused := range b.waiters {
		refused.done(false)
	}
	b.waiters, b.stallTimer = nil, nil
	b.waiterCount.Store(0)
}
