package traffic

import (
	"context"
	"io"
	"sync"
	"time"
)

// MaxUngrantedBytes is the size up to which a message, such as a heartbeat, needs no grant.
const MaxUngrantedBytes = 256

// SelectFirstPiece returns how much of a frame may be sent under a grant, which is 0 for a commit. The
// rest needs further grants. A batch can exceed its grant, but a small excess is not worth another system call.
func SelectFirstPiece(frameBytes, grantedBytes int) int {
	if grantedBytes > 0 && frameBytes > 2*grantedBytes+MaxUngrantedBytes {
		return grantedBytes
	}
	return frameBytes
}

// Limiter runs a Scheduler on the real clock. It is safe for concurrent use.
type Limiter struct {
	readClock func() time.Time
	mutex     sync.Mutex
	scheduler *Scheduler
	// timer fires at timerAt, unless that is zero.
	timer   *time.Timer
	timerAt time.Time
}

// Limiters holds a host's two limiters.
type Limiters struct {
	Network, Disk *Limiter
	meters        *diskMeters
}

// NewLimiters returns the limiters of one host. readClock must be the clock of each Signal.StartedAt.
func NewLimiters(readClock func() time.Time) Limiters {
	return Limiters{newLimiter(Network, readClock), newLimiter(Disk, readClock), new(diskMeters)}
}

func newLimiter(profile *Profile, readClock func() time.Time) *Limiter {
	l := &Limiter{readClock: readClock, scheduler: NewScheduler(profile)}
	l.timer = time.AfterFunc(time.Hour, func() { l.update(func(time.Time) { l.timerAt = time.Time{} }) })
	l.timer.Stop()
	return l
}

// update calls change under the lock, and then OnGrant of each request that may proceed.
func (l *Limiter) update(change func(now time.Time)) {
	grants := make([]*Request, 0, 8)
	l.mutex.Lock()
	now := l.readClock()
	change(now)
	granted, retryAt := l.scheduler.TakeGrant(now)
	for ; granted != nil; granted, retryAt = l.scheduler.TakeGrant(now) {
		grants = append(grants, granted)
	}
	if !retryAt.IsZero() && (l.timerAt.IsZero() || retryAt.Before(l.timerAt)) {
		l.timerAt = retryAt
		l.timer.Reset(retryAt.Sub(now))
	}
	l.mutex.Unlock()
	for _, request := range grants {
		request.OnGrant()
	}
}

// Submit never blocks. request.OnGrant runs on any goroutine, and must not block either.
func (l *Limiter) Submit(request *Request) {
	l.update(func(now time.Time) { l.scheduler.Submit(now, request) })
}

// Cancel is Scheduler.Cancel. OnGrant may still run for a grant that preceded it.
func (l *Limiter) Cancel(request *Request) { l.update(func(time.Time) { l.scheduler.Cancel(request) }) }

// PromoteRequests is Scheduler.PromoteRequests.
func (l *Limiter) PromoteRequests() { l.update(l.scheduler.PromoteRequests) }

// AcquireUpTo blocks until class may use some of maxBytes, and returns how many. It fails
// only if ctx ends.
func (l *Limiter) AcquireUpTo(ctx context.Context, class Class, maxBytes int) (int, error) {
	request := &Request{Class: class, ByteCount: maxBytes}
	if err := l.await(ctx, request); err != nil {
		return 0, err
	}
	return request.ByteCount, nil
}

func (l *Limiter) await(ctx context.Context, request *Request) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	granted := make(chan struct{})
	request.OnGrant = func() { close(granted) }
	l.Submit(request)
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
		l.Cancel(request)
		return ctx.Err()
	}
}

// Acquire blocks until class may use byteCount. A commit can wait behind all of those bytes,
// so they should be at most 256 KiB on a disk. For a network, use NewWriter or NewReader.
func (l *Limiter) Acquire(ctx context.Context, class Class, byteCount int) error {
	for byteCount > 0 {
		grantedBytes, err := l.AcquireUpTo(ctx, class, byteCount)
		if err != nil {
			return err
		}
		byteCount -= grantedBytes
	}
	return nil
}

// Charge is Scheduler.Charge.
func (l *Limiter) Charge(byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.scheduler.Charge(l.readClock(), byteCount)
}

// ObserveCommit is Scheduler.ObserveCommit.
func (l *Limiter) ObserveCommit(signal Signal) {
	l.update(func(now time.Time) { l.scheduler.ObserveCommit(now, signal) })
}

// ObservePeerCommit is Scheduler.ObservePeerCommit.
func (l *Limiter) ObservePeerCommit() { l.update(l.scheduler.ObservePeerCommit) }

// IsContended is Scheduler.IsContended.
func (l *Limiter) IsContended() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.scheduler.IsContended(l.readClock())
}

// GetUsage is Scheduler.GetUsage.
func (l *Limiter) GetUsage(class Class) Usage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.scheduler.GetUsage(class)
}

// NewWriter returns a writer that passes data to output in granted pieces.
func (l *Limiter) NewWriter(ctx context.Context, class Class, output io.Writer) io.Writer {
	return l.NewPriorityWriter(ctx, NewPriority(class), output)
}

// NewPriorityWriter is NewWriter for a class that can change between two pieces.
func (l *Limiter) NewPriorityWriter(ctx context.Context, priority *Priority, output io.Writer) io.Writer {
	return transferFunc(func(data []byte) (writtenBytes int, err error) {
		for writtenBytes < len(data) && err == nil {
			byteCount := len(data) - writtenBytes
			if class, isAwaited := priority.Get(); isAwaited {
				l.Charge(byteCount)
			} else {
				request := &Request{Class: class, Priority: priority, ByteCount: byteCount}
				if err = l.await(ctx, request); err == nil {
					byteCount = request.ByteCount
				}
			}
			if err == nil {
				byteCount, err = output.Write(data[writtenBytes:][:byteCount])
				writtenBytes += byteCount
			}
		}
		return writtenBytes, err
	})
}

// NewReader returns a reader that takes data from input in granted pieces.
func (l *Limiter) NewReader(ctx context.Context, class Class, input io.Reader) io.Reader {
	return transferFunc(func(buffer []byte) (int, error) {
		grantedBytes, err := l.AcquireUpTo(ctx, class, len(buffer))
		if err != nil {
			return 0, err
		}
		byteCount, err := input.Read(buffer[:grantedBytes])
		l.Charge(byteCount - grantedBytes)
		return byteCount, err
	})
}

type transferFunc func([]byte) (int, error)

func (f transferFunc) Read(buffer []byte) (int, error) { return f(buffer) }
func (f transferFunc) Write(data []byte) (int, error)  { return f(data) }
