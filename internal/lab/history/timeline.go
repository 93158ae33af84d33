package history

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Effect is what a fault does to a process.
type Effect int

// The effects of faults.
const (
	// EffectStopped: the process is killed.
	EffectStopped Effect = iota + 1
	// EffectPaused: the process is frozen.
	EffectPaused
	// EffectPartitioned: some of its traffic with a witness is dropped or delayed.
	EffectPartitioned
	// EffectDiskReplaced: its disk is emptied or rolled back, and it has not
	// caught up yet.
	EffectDiskReplaced
)

// Interval is a span of time. A zero End means that it has not ended.
type Interval struct{ Start, End time.Time }

func (i Interval) overlaps(other Interval) bool {
	return (i.End.IsZero() || !i.End.Before(other.Start)) && (other.End.IsZero() || !other.End.Before(i.Start))
}

// Fault is one effect on one process.
type Fault struct {
	Node   string
	Effect Effect
	Interval
}

type asyncChange struct {
	promise     Promise
	description string
	isMove      bool
	Interval
}

// timeline holds the rare events of a run.
type timeline struct {
	asyncChanges []asyncChange
	// pauses is the union of the appends that failed or exceeded MaxPause, and longWaits that of the latter.
	pauses, longWaits []Interval
	// pendingAppends has the start of each append without an outcome, by its number.
	pendingAppends map[uint64]time.Time
}

// FaultTimeline holds the faults of a cluster. It is safe for concurrent use, and its zero value is empty.
type FaultTimeline struct {
	mutex  sync.Mutex
	faults []*Fault
}

// RecordFault records a fault that starts now. Call it just before injecting
// the fault, and the returned function just after undoing it.
func (t *FaultTimeline) RecordFault(node string, effect Effect) (end func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	fault := &Fault{Node: node, Effect: effect, Interval: Interval{Start: time.Now()}}
	t.faults = append(t.faults, fault)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		fault.End = time.Now()
	}
}

func (t *FaultTimeline) getCount() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return uint64(len(t.faults))
}

func (t *FaultTimeline) hasFault(node string, interval Interval, effects ...Effect) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.faults, func(fault *Fault) bool {
		return fault.Node == node && slices.Contains(effects, fault.Effect) && fault.overlaps(interval)
	})
}

// RecordMove records that replicas or primaries moved during interval, while the cluster had no fault.
// That allows a switchover, and so the refusal that refers an HTTP client to the new primary, but no failover or long wait.
func (c *Checker) RecordMove(description string, interval Interval) {
	c.recordChange(asyncChange{promise: PromiseAsyncChangeWithoutPause, description: description, Interval: interval, isMove: true})
}

// RecordAsyncChange records that an async standby was added or removed during
// interval, while the cluster had no fault.
func (c *Checker) RecordAsyncChange(description string, interval Interval) {
	c.recordChange(asyncChange{promise: PromiseAsyncChangeWithoutPause, description: description, Interval: interval})
}

// RecordAsyncSlowdown records that async standbys had slow disks or links during
// interval, while the cluster had no other fault.
func (c *Checker) RecordAsyncSlowdown(description string, interval Interval) {
	c.recordChange(asyncChange{promise: PromiseAsyncLags, description: description, Interval: interval})
}

// RecordOtherLogsChange records that only other logs were created, deleted or moved during interval, while the cluster had no fault.
func (c *Checker) RecordOtherLogsChange(description string, interval Interval) {
	c.recordChange(asyncChange{promise: PromiseLogsIsolated, description: description, Interval: interval})
}

func (c *Checker) recordChange(change asyncChange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timeline.asyncChanges = append(c.timeline.asyncChanges, change)
}

// HasPendingAppend reports whether an append that began before instant has no outcome yet.
func (c *Checker) HasPendingAppend(instant time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(slices.Collect(maps.Values(c.timeline.pendingAppends)), instant.After)
}

func (c *Checker) recordWait(call AppendCall, failed bool) {
	delete(c.timeline.pendingAppends, call.number)
	wait := Interval{Start: call.start, End: time.Now()}
	isLong := wait.End.Sub(wait.Start) > c.options.MaxPause
	if isLong {
		c.timeline.longWaits = addToUnion(c.timeline.longWaits, wait)
	}
	if isLong || failed {
		c.timeline.pauses = addToUnion(c.timeline.pauses, wait)
	}
}

// addToUnion requires that wait ends after all of pauses.
func addToUnion(pauses []Interval, wait Interval) []Interval {
	for len(pauses) > 0 && pauses[len(pauses)-1].overlaps(wait) {
		if previous := pauses[len(pauses)-1]; previous.Start.Before(wait.Start) {
			wait.Start = previous.Start
		}
		pauses = pauses[:len(pauses)-1]
	}
	return append(pauses, wait)
}

func (c *Checker) checkAsyncChanges() {
	for _, change := range c.timeline.asyncChanges {
		var pause Interval
		pauses := c.timeline.pauses
		if change.isMove {
			pauses = c.timeline.longWaits
		}
		index := slices.IndexFunc(pauses, change.overlaps)
		if index >= 0 {
			pause = pauses[index]
		}
		c.report.check(change.promise, index < 0, "during %q, appends failed or waited over %v from %s to %s",
			change.description, c.options.MaxPause, formatTime(pause.Start), formatTime(pause.End))
		newTerm := slices.ContainsFunc(c.cluster.epochs, func(epoch Epoch) bool {
			isAllowed := change.isMove && epoch.Change.Kind == topology.KindSwitchover
			return epoch.startsTerm() && !isAllowed && change.overlaps(Interval{Start: epoch.Change.Time, End: epoch.Change.Time})
		})
		c.report.check(change.promise, !newTerm, "a new term began during %q", change.description)
	}
}
