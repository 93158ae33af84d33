// Package affinity sets the cores on which the threads of this process run. Linux only.
package affinity

import (
	"errors"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// ListCores returns the cores on which the calling thread may run.
func ListCores() (cores []int) {
	set := getOwnSet()
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// MoveThread restricts the calling thread, and so the processes that it starts, to cores. It does nothing without cores.
func MoveThread(cores []int) error {
	if len(cores) == 0 {
		return nil
	}
	return moveThread(0, newSet(cores...))
}

// MoveProcess restricts every thread to cores.
func MoveProcess(cores []int) error {
	runtime.GOMAXPROCS(len(cores))
	return moveThreads(newSet(cores...), nil)
}

// getOwnSet returns an empty set on a machine with over 1,024 cores.
func getOwnSet() (set unix.CPUSet) {
	_ = unix.SchedGetaffinity(0, &set)
	return set
}

func newSet(cores ...int) (set unix.CPUSet) {
	for _, core := range cores {
		set.Set(core)
	}
	return set
}

// moveThread takes 0 for the calling thread.
func moveThread(threadID int, set unix.CPUSet) error {
	return os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(threadID, &set))
}

// moveThreads makes two passes, for the threads that start during the first.
func moveThreads(set unix.CPUSet, reserved map[int]int) error {
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if _, isReserved := reserved[id]; !isReserved {
				if err := moveThread(id, set); err != nil && !errors.Is(err, unix.ESRCH) {
					return err
				}
			}
		}
	}
	return nil
}
