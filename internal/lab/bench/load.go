package bench

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/affinity"
)

const (
	// maxOutstandingBytes bounds the appends in flight. An open loop that
	// reaches it falls behind its schedule, which shows as latency.
	maxOutstandingBytes = 2 << 30
	// operationBytes estimates the memory of an append besides its records.
	operationBytes = 256
	// appendsPerScheduler is a rate at which one thread, which also encrypts
	// and writes, is rarely still busy when its next append is due.
	appendsPerScheduler = 10_000
	// maxSleep bounds how late a scheduler notices the end of the run.
	maxSleep = 50 * time.Millisecond
	// failureDelay keeps a closed loop from spinning on a failing target.
	failureDelay = 10 * time.Millisecond
)

// operation is one append in flight, and is reused for later ones.
type operation struct {
	run     *run
	first   recordID
	due     time.Duration
	delay   time.Duration
	buffer  []byte
	records [][]byte
	done    func(uint64, error)
}

// prepare generates the records of the next append of a connection.
func (o *operation) prepare(connectionIndex int, due time.Duration) {
	r := o.run
	count := uint64(r.getCollector(uint32(connectionIndex)).options.BatchSize)
	o.first = recordID{connection: uint32(connectionIndex), serial: r.connections[connectionIndex].serialCount.Add(count) - count}
	o.first.isInBurst = r.options.Bursts.isInSizeBurst(due)
	o.due, o.buffer, o.records = due, o.buffer[:0], o.records[:0]
	if size := r.workload.getSize(o.first); size != SizeWAL {
		o.buffer = slices.Grow(o.buffer, int(count)*int(size))
	}
	for id := o.first; id.serial < o.first.serial+count; id.serial++ {
		start := len(o.buffer)
		o.buffer = r.workload.appendRecord(o.buffer, id)
		o.records = append(o.records, o.buffer[start:])
	}
}

func (o *operation) send() { o.run.connections[o.first.connection].writer.Append(o.records, o.done) }

// record passes the outcome to the collector, and returns the time of it.
func (o *operation) record(offset uint64, err error) time.Duration {
	now := o.run.getElapsed()
	o.run.getCollector(o.first.connection).add(sample{first: o.first, offset: offset, byteCount: len(o.buffer), due: o.due, delay: o.delay, end: now, err: err})
	return now
}

// runClosedLoop starts every slot. A slot's next append starts in the callback
// of its last, so the generator adds no thread hand-off.
func (r *run) runClosedLoop() {
	connectionCount, slotCount := r.options.Connections, r.options.Connections*r.options.Depth
	connectionShares := newShares(r.options)
	for slot := range slotCount {
		// Every connection has one slot, and the rest follow the skew.
		index := slot
		if slot >= connectionCount {
			index = connectionShares.findConnection((float64(slot-connectionCount) + 0.5) / float64(slotCount-connectionCount))
		}
		r.startSlot(index)
	}
}

func (r *run) startSlot(connectionIndex int) {
	r.outstanding.Add(1)
	o := &operation{run: r}
	next := func(now time.Duration) {
		if r.isOver(now) {
			r.outstanding.Done()
			return
		}
		o.prepare(connectionIndex, now)
		o.send()
	}
	o.done = func(offset uint64, err error) {
		if now := o.record(offset, err); err == nil {
			next(now)
		} else {
			time.AfterFunc(failureDelay, func() { next(r.getElapsed()) })
		}
	}
	next(r.getElapsed())
}

// runOpenLoop returns when the last append has started. The schedulers take
// turns: scheduler k of n starts appends k, k+n, k+2n and so on.
func (r *run) runOpenLoop() {
	appendRate := float64(r.options.Rate) / float64(r.options.BatchSize)
	schedulerCount := max(1, min(int(appendRate*max(1, r.options.Bursts.RateFactor)/appendsPerScheduler+0.5), runtime.GOMAXPROCS(0)/2))
	if r.options.Polls {
		schedulerCount = (schedulerCount + 1) / 2 // None of their time goes to sleeping and waking.
	}
	connectionShares := newShares(r.options)
	var pool sync.Pool
	pool.New = func() any {
		o := &operation{run: r}
		o.done = func(offset uint64, err error) {
			o.record(offset, err)
			r.outstandingBytes.Add(-int64(len(o.buffer) + operationBytes))
			pool.Put(o)
			r.outstanding.Done()
		}
		return o
	}
	var schedulers sync.WaitGroup
	for first := range schedulerCount {
		schedulers.Go(func() {
			var core affinity.Reservation // Otherwise the kernel wakes the readers of replies on this busy core.
			defer core.Release()
			if !r.options.Polls {
				defer usePreciseSleep()()
			}
			for index, renewedAt := first, time.Duration(0); ; index += schedulerCount {
				due := r.options.Bursts.getDueTime(time.Duration(float64(index) * float64(time.Second) / appendRate))
				now, isDue := r.waitUntil(due)
				if !isDue {
					return
				}
				if now-renewedAt > maxSleep {
					renewedAt = now
					core.Renew()
				}
				o, _ := pool.Get().(*operation)
				o.delay = now - due
				o.prepare(connectionShares.findConnection(rand.Float64()), due)
				r.outstanding.Add(1)
				r.outstandingBytes.Add(int64(len(o.buffer) + operationBytes))
				o.send()
			}
		})
	}
	schedulers.Wait()
}

// usePreciseSleep gives the goroutine a thread whose sleeps the kernel does not round up by
// the default 50 µs. The caller must release it: a thread that ends with its goroutine
// sends Pdeathsig to every process that it had started for other goroutines.
func usePreciseSleep() (releaseThread func()) {
	runtime.LockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) // A failure shows in Report.ScheduleDelay.
	return func() {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) // 0 restores the default.
		runtime.UnlockOSThread()
	}
}

// waitUntil sleeps until due, and returns false if the run is over first. It
// sleeps in the kernel, because Go's timers fire up to a millisecond late.
func (r *run) waitUntil(due time.Duration) (time.Duration, bool) {
	for !r.isOver(due) {
		now := r.getElapsed()
		remaining := due - now
		if r.outstandingBytes.Load() > maxOutstandingBytes {
			remaining = time.Millisecond
		}
		if remaining <= 0 {
			return now, true
		}
		if r.options.Polls {
			_, _ = unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0)
			continue
		}
		duration := unix.NsecToTimespec(int64(min(remaining, maxSleep)))
		_ = unix.Nanosleep(&duration, nil) // After an interruption, the loop sleeps again.
	}
	return 0, false
}
