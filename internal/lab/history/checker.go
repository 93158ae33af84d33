// Package history records what clients and operators observe of a cluster, and
// checks it against each of the service's promises.
//
// Client calls are checked as they return, in constant time. Every record is
// unique and a result names its offset, so the only possible linearization is
// the order of offsets. It respects real time exactly if no call returns an
// offset below the floor: the highest saved offset that any call had returned
// when this one began. The tests compare that rule with porcupine's search.
//
// The package does no network I/O and shares no logic with the servers.
package history

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// Options configures a Checker.
type Options struct {
	// Directory holds three unlinked files that grow by 24 bytes for each record.
	Directory string
	// StartOffset is the saved offset before the run. The run must be the only
	// writer from there on.
	StartOffset ids.Offset
	// MaxPause is the longest wait that an async change may cause.
	MaxPause time.Duration
	// Faults is shared by the checkers of one cluster's logs. It defaults to an empty one.
	Faults *FaultTimeline
	// ExternalFaults means that faults happen without RecordFault, so the checks
	// that ask whether an event had a cause are skipped.
	ExternalFaults bool
	// ExternalWriter means that appends happen without BeginAppend, so the checks
	// that need their records or their results are skipped.
	ExternalWriter bool
}

// Checker checks one log during one run. It is safe for concurrent use.
type Checker struct {
	options Options
	runID   uint64

	mutex  sync.Mutex
	report Report
	// floor is the highest saved offset that any returned call has proved.
	floor ids.Offset
	// lastNumber and lastSavedNumber are the latest append that was called, and
	// the latest that was acknowledged. Numbers start at 1.
	lastNumber, lastSavedNumber uint64
	offsets, appends, digests   *table
	// unknownShortCount counts the records without an identity in appends of unknown outcome.
	unknownShortCount int
	// failedPipelines holds the append numbers of each, in order of submission.
	failedPipelines [][]uint64

	// deletedAt is when the log's deletion returned, or zero.
	deletedAt time.Time

	timeline timeline
	cluster  clusterState
}

// NewChecker returns a Checker, which Finish releases.
func NewChecker(options Options) (*Checker, error) {
	offsets, err := newTable(options.Directory)
	if err != nil {
		return nil, err
	}
	appends, err := newTable(options.Directory)
	if err != nil {
		return nil, errors.Join(err, offsets.close())
	}
	digests, err := newTable(options.Directory)
	if err != nil {
		return nil, errors.Join(err, offsets.close(), appends.close())
	}
	options.Faults = cmp.Or(options.Faults, &FaultTimeline{})
	return &Checker{
		options: options, runID: rand.Uint64(), report: newReport(), floor: options.StartOffset,
		timeline: timeline{pendingAppends: map[uint64]time.Time{}},
		offsets:  offsets, appends: appends, digests: digests, cluster: newClusterState(),
	}, nil
}

// GetFloor returns the highest saved offset that any returned call has proved.
func (c *Checker) GetFloor() ids.Offset {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.floor
}

// IsPassing reports whether no promise has been violated so far.
func (c *Checker) IsPassing() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.report.IsPassing()
}

// RecordCheck records a check that the caller made itself.
func (c *Checker) RecordCheck(promise Promise, failure error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.check(promise, failure == nil, "%v", failure)
}

// RecordResumption records that a consumer was resumed at offset next. Its commits were acknowledged up to the
// offset acknowledged, and requested up to requested.
func (c *Checker) RecordResumption(name string, next, acknowledged, requested ids.Offset) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.check(PromiseConsumerResumes, acknowledged <= next && next <= requested,
		"consumer %s resumes at offset %d, expected %d to %d", name, next, acknowledged, requested)
}

// RecordDeletion records that the log's deletion has returned. No later call may be acknowledged, or learn the log's end.
func (c *Checker) RecordDeletion() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deletedAt, c.report.DeletedLogs = time.Now(), 1
}

// checkNotDeleted is for a call that only an existing log can answer.
func (c *Checker) checkNotDeleted(call Call, description string) {
	if !c.deletedAt.IsZero() {
		c.report.check(PromiseLogsIsolated, call.start.Before(c.deletedAt),
			"%s succeeded, but began %v after the log's deletion had returned", description, call.start.Sub(c.deletedAt))
	}
}

// Finish makes the checks that need the whole run, and returns the report. The
// caller must first have read the log from firstRetained to its end. An error
// means that the checker itself failed.
func (c *Checker) Finish(firstRetained ids.Offset) (*Report, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.Faults = c.options.Faults.getCount()
	c.checkEpochs()
	c.checkReleases()
	if !c.options.ExternalWriter {
		c.checkOffsets(firstRetained)
		c.checkFailedPipelines()
		c.checkAsyncChanges()
	}
	return &c.report, errors.Join(c.offsets.close(), c.appends.close(), c.digests.close())
}
