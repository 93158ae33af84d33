package affinity

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// sampleInterval spans enough of the ticks in which /proc/stat counts.
	sampleInterval = 500 * time.Millisecond
	statTick       = 10 * time.Millisecond
	// maxForeignCores leaves room for the kernel's own threads, and for an agent or two.
	maxForeignCores = 0.5
)

// exclusivity is measured only while something asks for it, and never on the caller's thread.
var exclusivity struct {
	isExclusive, isSampling atomic.Bool
}

func areCoresExclusive() bool {
	reservations.Lock()
	isAllowed := reservations.threads != nil
	reservations.Unlock()
	if isAllowed && exclusivity.isSampling.CompareAndSwap(false, true) {
		go func() {
			defer exclusivity.isSampling.Store(false)
			exclusivity.isExclusive.Store(measureForeignCores() < maxForeignCores)
		}()
	}
	return exclusivity.isExclusive.Load()
}

// measureForeignCores returns how many of this process's cores other processes use, over sampleInterval.
func measureForeignCores() float64 {
	reservations.Lock()
	cores := getOwnSet()
	for _, core := range reservations.threads {
		cores.Set(core)
	}
	reservations.Unlock()
	before, startedAt := readForeignTime(cores), time.Now()
	time.Sleep(sampleInterval)
	return (readForeignTime(cores) - before).Seconds() / time.Since(startedAt).Seconds()
}

func readForeignTime(cores unix.CPUSet) time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // Only a bad argument fails.
	stat, _ := os.ReadFile("/proc/stat")         // Without /proc, no other thread can be moved either.
	return parseBusyTime(string(stat), cores) - time.Duration(usage.Utime.Nano()+usage.Stime.Nano())
}

// parseBusyTime sums the time that processes have run on cores.
func parseBusyTime(stat string, cores unix.CPUSet) (total time.Duration) {
	for line := range strings.Lines(stat) {
		var core int
		var user, nice, system int64
		if _, err := fmt.Sscanf(line, "cpu%d %d %d %d", &core, &user, &nice, &system); err == nil && !strings.HasPrefix(line, "cpu ") && cores.IsSet(core) {
			total += time.Duration(user+nice+system) * statTick
		}
	}
	return total
}
