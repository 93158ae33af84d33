package sim

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// runSlots bounds the simulations that run at once, over all tests.
var runSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

// forEachSeed calls run on all cores, for ascending seeds, until a call returns false.
func forEachSeed(firstSeed, seedCount uint64, run func(seed uint64) (continues bool)) {
	var workers sync.WaitGroup
	var isStopped atomic.Bool
	for seed := firstSeed; seed < firstSeed+seedCount && !isStopped.Load(); seed++ {
		runSlots <- struct{}{}
		workers.Go(func() {
			defer func() { <-runSlots }()
			if !run(seed) {
				isStopped.Store(true)
			}
		})
		if newFlagTracer().output != nil {
			workers.Wait() // Traces must not interleave.
		}
	}
	workers.Wait()
}
