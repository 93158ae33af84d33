package devcluster

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// On loopback, the kernel runs a woken thread on its waker's CPU, which no separate machine would
// do. So the nodes that commits wait for, and the load generator, can each get cores of their own.

// MinSeparateCores is the number of cores from which that is worth it.
const MinSeparateCores = 24

// These weights divide the cores. The first node is the first primary.
const (
	primaryWeight   = 10
	standbyWeight   = 4
	generatorWeight = 7
	// separateNodeCount is the default size of the commit set. Witnesses and further nodes share one part.
	separateNodeCount = 3
	maxSharedWeight   = 7
)

// ListCores returns the cores on which the calling thread may run.
func ListCores() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // Fails only with over 1,024 cores, which are then not separated.
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// corePlan holds the cores of each separate node, and last those that the other processes share.
// The generator gets the cores that it does not name.
type corePlan [separateNodeCount + 1][]int

func newCorePlan(cores []int, nodeCount int) (plan corePlan, err error) {
	weights := [len(plan)]int{primaryWeight, standbyWeight, standbyWeight, min(maxSharedWeight, 1+max(0, nodeCount-separateNodeCount))}
	remainingWeight := generatorWeight + primaryWeight + 2*standbyWeight + weights[separateNodeCount]
	if len(cores) <= len(plan) {
		return plan, fmt.Errorf("separate cores need at least %d, and this process may use %d", len(plan)+1, len(cores))
	}
	for index, weight := range weights {
		count := max(1, min(len(cores)*weight/remainingWeight, len(cores)-(len(plan)-index)))
		plan[index], cores, remainingWeight = cores[:count], cores[count:], remainingWeight-weight
	}
	return plan, nil
}

// separateCores also moves the supervisor, which runs the link emulator.
func (c *Cluster) separateCores() (err error) {
	nodes := slices.DeleteFunc(slices.Clone(c.manifest.Processes), func(definition Definition) bool { return definition.IsWitness })
	if c.cores, err = newCorePlan(ListCores(), len(nodes)); err != nil {
		return err
	}
	return moveToCores(c.cores[separateNodeCount])
}

// selectCores returns the cores of the next process to be registered, or nil for any.
func (c *Cluster) selectCores(definition Definition) []int {
	if definition.IsWitness {
		return c.cores[separateNodeCount]
	}
	nodes := slices.DeleteFunc(slices.Clone(c.processes), func(process *managedProcess) bool { return process.IsWitness })
	return c.cores[min(len(nodes), separateNodeCount)]
}

// UseSpareCores moves the calling process to the cores that processes leave, if they have their own.
func UseSpareCores(processes []Process) error {
	all := ListCores()
	spare := slices.DeleteFunc(slices.Clone(all), func(core int) bool {
		return slices.ContainsFunc(processes, func(process Process) bool { return slices.Contains(process.Cores, core) })
	})
	if len(spare) == 0 || len(spare) == len(all) {
		return nil
	}
	return moveToCores(spare)
}

// moveToCores makes two passes, for the threads that start during the first.
func moveToCores(cores []int) error {
	runtime.GOMAXPROCS(len(cores))
	for range 2 {
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := setAffinity(id, cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}

// setAffinity does nothing without cores. Thread 0 is the caller's.
func setAffinity(threadID int, cores []int) error {
	if len(cores) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(threadID, &set))
}
