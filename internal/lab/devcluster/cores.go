package devcluster

import (
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/affinity"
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
	if c.cores, err = newCorePlan(affinity.ListCores(), len(nodes)); err != nil {
		return err
	}
	return affinity.MoveProcess(c.cores[separateNodeCount])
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
	all := affinity.ListCores()
	spare := slices.DeleteFunc(slices.Clone(all), func(core int) bool {
		return slices.ContainsFunc(processes, func(process Process) bool { return slices.Contains(process.Cores, core) })
	})
	if len(spare) == 0 || len(spare) == len(all) {
		return nil
	}
	return affinity.MoveProcess(spare)
}
