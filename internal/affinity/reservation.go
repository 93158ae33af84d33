package affinity

import (
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minSharedCores remain for the threads without a reservation.
const minSharedCores = 2

var reservations struct {
	sync.Mutex
	// threads maps a thread ID to its core. It is nil until AllowReservations.
	threads map[int]int
	// shared holds the cores of all other threads.
	shared unix.CPUSet
}

// AllowReservations is for a program's main package: a reservation moves every thread of the process.
func AllowReservations() {
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0)) // Otherwise it would follow the shared cores.
	reservations.Lock()
	defer reservations.Unlock()
	if reservations.threads == nil {
		reservations.threads = map[int]int{}
	}
}

// Reservation gives one goroutine a core on which no other thread of the process runs. The kernel
// often starts a woken thread on its waker's core, where it delays a busy-polling thread by a whole
// time slice. See journal/commit-path.md. The zero value holds no core.
type Reservation struct {
	threadID int
	core     uint32
}

// IsHeld reports whether the goroutine has a core.
func (r *Reservation) IsHeld() bool { return r.threadID != 0 }

// Renew holds a core for as long as other processes leave this one's cores alone. On shared
// cores, threads that cannot move would end up on the same one. Call it several times a second.
func (r *Reservation) Renew() {
	if areCoresExclusive() {
		r.acquire()
	} else {
		r.Release()
	}
}

// acquire takes the core on which the caller runs, if the process can spare it.
func (r *Reservation) acquire() {
	if r.IsHeld() {
		return
	}
	reservations.Lock()
	defer reservations.Unlock()
	shared := getOwnSet()
	if reservations.threads == nil || shared.Count() <= minSharedCores {
		return
	}
	runtime.LockOSThread()
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&r.core)), 0, 0)
	if moveThread(0, newSet(int(r.core))) != nil {
		runtime.UnlockOSThread()
		return
	}
	r.threadID = unix.Gettid()
	shared.Clear(int(r.core))
	reservations.threads[r.threadID] = int(r.core)
	shareCores(shared)
}

// Release must be called by the goroutine that called Renew, before it ends.
func (r *Reservation) Release() {
	if !r.IsHeld() {
		return
	}
	reservations.Lock()
	defer reservations.Unlock()
	delete(reservations.threads, r.threadID)
	// Any other set comes from an operator who has moved the process.
	if shared := reservations.shared; getOwnSet() == newSet(int(r.core)) {
		shared.Set(int(r.core))
		shareCores(shared)
	}
	r.threadID = 0
	runtime.UnlockOSThread()
}

func shareCores(shared unix.CPUSet) {
	reservations.shared = shared
	_ = moveThreads(shared, reservations.threads) // A thread that stays costs only latency.
}
