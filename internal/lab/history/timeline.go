package history

import (
	"maps"
	"slices"
	"time"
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
	Interval
}

// timeline holds the rare events of a run.
type timeline struct {
	faults       []*Fault
	asyncChanges []asyncChange
	// pauses is the union of the appends that failed or exceeded MaxPause.
	pauses []Interval
	// pendingAppends has the start of each append without an outcome, by its number.
	pendingAppends map[uint64]time.Time
}

// RecordFault records a fault that starts now. Call it just before injecting
// the fault, and the returned function just after undoing it.
func (c *Checker) RecordFault(node string, effect Effect) (end func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fault := &Fault{Node: node, Effect: effect, Interval: Interval{Start: time.Now()}}
	c.timeline.faults = append(c.timeline.faults, fault)
	c.report.Faults++
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		fault.End = time.Now()
	}
}

// RecordAsyncChange records that an async standby was added or removed during
// interval, while the cluster had no fault.
func (c *Checker) RecordAsyncChange(description string, interval Interval) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timeline.asyncChanges = append(c.timeline.asyncChanges, asyncChange{PromiseAsyncChangeWithoutPause, description, interval})
}

// RecordAsyncSlowdown records that async standbys had slow disks or links during
// interval, while the cluster had no other fault.
func (c *Checker) RecordAsyncSlowdown(description string, interval Interval) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timeline.asyncChanges = append(c.timeline.asyncChanges, asyncChange{PromiseAsyncLags, description, interval})
}

func (t *timeline) hasFault(node string, interval Interval, effects ...Effect) bool {
	return slices.ContainsFunc(t.faults, func(fault *Fault) bool {
		return fault.Node == node && slices.Contains(effects, fault.Effect) && fault.overlaps(interval)
	})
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
	if !failed && wait.End.Sub(wait.Start) <= c.options.MaxPause {
		return
	}
	pauses := c.timeline.pauses
	for len(pauses) > 0 && pauses[len(pauses)-1].overlaps(wait) {
		if previous := pauses[len(pauses)-1]; previous.Start.Before(wait.Start) {
			wait.Start = previous.Start
		}
		pauses = pauses[:len(pauses)-1]
	}
	pauses = append(pauses, wait)
	c.timeline.pauses = pauses
}

func (c *Checker) checkAsyncChanges() {
	for _, change := range c.timeline.asyncChanges {
		var pause Interval
		index := slices.IndexFunc(c.timeline.pauses, change.overlaps)
		if index >= 0 {
			pause = c.timeline.pauses[index]
		}
		c.report.check(change.promise, index < 0, "during %q, appends failed or waited over %v from %s to %s",
			change.description, c.options.MaxPause, formatTime(pause.Start), formatTime(pause.End))
		newTerm := slices.ContainsFunc(c.cluster.epochs, func(epoch Epoch) bool {
			return epoch.startsTerm() && change.overlaps(Interval{Start: epoch.Change.Time, End: epoch.Change.Time})
		})
		c.report.check(change.promise, !newTerm, "a new term began during %q", change.description)
	}
}
