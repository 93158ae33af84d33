package faults

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/lab/history"
)

// faultState is what an Injector tells the load and the checkers of all logs.
type faultState struct {
	timeline history.FaultTimeline
	// isFaultActive lets some writers use timeouts that are short enough to produce refused and unknown outcomes.
	isFaultActive atomic.Bool

	haltedMutex sync.Mutex
	haltedSince map[string]time.Time
}

func newFaultState() *faultState { return &faultState{haltedSince: map[string]time.Time{}} }

// setHalted must be called after a process has stopped, and before it runs again.
func (f *faultState) setHalted(name string, isHalted bool) {
	f.haltedMutex.Lock()
	defer f.haltedMutex.Unlock()
	if !isHalted {
		delete(f.haltedSince, name)
	} else if f.haltedSince[name].IsZero() {
		f.haltedSince[name] = time.Now()
	}
}

func (f *faultState) listHaltedSince(moment time.Time) (names []string) {
	f.haltedMutex.Lock()
	defer f.haltedMutex.Unlock()
	for name, since := range f.haltedSince {
		if since.Before(moment) {
			names = append(names, name)
		}
	}
	return names
}
