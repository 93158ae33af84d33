// Package wal stores the logs of one data node. Each is a directory of segment files,
// and its most recent batches in memory. docs/internals/formats.md describes the files.
//
// These invariants hold on disk at every moment:
//
//   - A file gets its segment name only when its first batch, and every batch
//     before it, is durable. So only the last segment can have a torn tail.
//   - Every byte below the manifest's saved point was durable. An invalid batch
//     there is damage, and is never mistaken for a torn tail.
//   - No write touches a block that holds the only copy of a durable byte. See
//     doublewrite.go.
//
// These hold whenever a flush starts:
//
//   - No header after the end of the log carries its own position. Truncation
//     and recovery erase such headers, and a recycled file held lower positions.
//   - The cache holds every byte that is not yet in the segments.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	// FormatVersion is the version of the log directory, stored in its manifest. Version 6 has the layout of 5, and a metadata file.
	FormatVersion = 6
	// DefaultCacheBytes holds a whole segment of the default size.
	DefaultCacheBytes = 96 << 20
	// DefaultReserveBytes leaves room for appends that were already accepted
	// and for the node's metadata.
	DefaultReserveBytes = 256 << 20

	lockName                = "lock"
	logDirectoryName        = "log"
	quarantineDirectoryName = "quarantine"
)

var (
	// ErrDiscontinuous reports batches that do not continue the log.
	ErrDiscontinuous = errors.New("batch does not continue the log")
	// ErrNoSpace reports a full volume. The call can be repeated.
	ErrNoSpace = errors.New("no space left for the log")
	// ErrReleased reports a position or offset before State.First.
	ErrReleased = errors.New("log was released")
	// ErrOutOfRange reports a position or offset after State.End, or a position
	// that is not a boundary between batches.
	ErrOutOfRange = errors.New("not a batch boundary of the log")
	// ErrDamaged reports stored log that is missing or fails its checksum.
	ErrDamaged = errors.New("log is damaged")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("log is closed")
)

// State describes a log at one moment. An empty log has the zero State.
type State struct {
	// Durable ends the log that survives a crash, and Stored the part of that which is in the segments.
	First, End, Durable, Stored ids.Point
	// LastChecksum is the checksum of the batch that ends at End.
	LastChecksum record.Checksum
	// Terms is shared and must not be modified.
	Terms record.TermHistory
	// LastCheckpoint is the start of the last segment.
	LastCheckpoint ids.Point
}

// Log is an open log. It is safe for concurrent use, starts no goroutine and
// reads no clock. Its mutexes are acquired in the order of their declaration.
type Log struct {
	settings
	store     *Store
	id        ids.LogID
	directory string
	// isSecondRecovery is set after errReadAgain, and isNew if this opening has created the log.
	isSecondRecovery, isNew bool
	maintenanceError        atomic.Pointer[error]
	// isSuspended is set while the log's files are closed.
	isSuspended atomic.Bool
	// throttle is that of the flush in progress, or nil. flushMutex guards it.
	throttle Throttle

	// scrubMutex guards the progress of Scrub.
	scrubMutex    sync.Mutex
	scrubPosition ids.Position
	// scrubEnd is where the log ended when this pass began, or 0. A log may grow faster than it is scrubbed.
	scrubEnd        ids.Position
	scrubGeneration uint64

	// flushMutex serializes the writers of log bytes.
	flushMutex  sync.Mutex
	staging     [maxConcurrentWrites]stagingBuffer
	doublewrite doublewrite
	// storedMark goes into the next patch. It is not after State.Stored.
	storedMark flushMark

	// maintenanceMutex serializes changes to the manifest and to unused files.
	// Flush acquires it only in fenceStalePages.
	maintenanceMutex sync.Mutex
	manifest         manifest
	// manifestBytes is the size of each of its two copies.
	manifestBytes int64
	// unsafeCopy is the index of a copy of the manifest that may be torn or old.
	unsafeCopy int64
	// hasUnsyncedRename outlasts a call of renameReleased that fails.
	hasUnsyncedRename bool

	// A replacement of manifestFile holds manifestFileMutex and maintenanceMutex.
	manifestFileMutex sync.RWMutex
	manifestFile      vfs.File

	// scrubStateMutex serializes the writers of the scrub state.
	scrubStateMutex sync.Mutex
	storedScrub     scrubState
	// isScrubStatePadded is true if the file exists, and has space for a state with damage.
	isScrubStatePadded bool

	// mutex guards the remaining fields, and is never held during I/O.
	mutex   sync.Mutex
	state   State
	cache   cache
	journal journalState
	// saved and hasManifestFirst are copies of the manifest's fields.
	saved            ids.Point
	hasManifestFirst bool
	// durableMark goes into the next journal pages. It is not after State.Durable.
	durableMark flushMark
	// unverifiedEnd is the end of the last batch from AppendSplit.
	unverifiedEnd ids.Position
	// segments is never modified in place, so a copy of it is a snapshot.
	segments []segment
	// detached holds the ranges before First, in order, and is never modified in place.
	detached []segmentRun
	// unstoredRelease is the released log that the manifest still retains.
	unstoredRelease ids.RangeSet
	// isFirstPinned suspends Release while segments are detached or adopted.
	isFirstPinned bool
	// indexes belong to the last segments, whose files have no index yet.
	indexes []*index
	// writer is nil until a segment exists on disk. Changing it also requires
	// flushMutex.
	writer *segmentWriter
	// pending is durable in the doublewrite file, and not yet in its segment.
	// Changing it also requires flushMutex.
	pending patch
	// damage is sorted, and covers the detached ranges too.
	damage []Range
	// suspected holds the segments that had damage before the restart, until they are read again.
	suspected []Range
	// termsInferred is set if recovery could not read the last checkpoint, or the start of a later term.
	termsInferred bool
	// termDamage is the damage that may then hide the start of a term. It is all after exactTermsEnd.
	termDamage    []Range
	exactTermsEnd ids.Point
	// generation changes when stored bytes do, so that a reader can tell a
	// concurrent truncation or repair from damage.
	generation uint64
	space      space
	tornTails  []TornTail
	failure    error
	// diverged holds the paths of ListDivergedQuarantines. If hasNoDiverged is true, maintenance need not look for any.
	diverged      []string
	hasNoDiverged bool
}

// GetID returns the log's ID in its store.
func (l *Log) GetID() ids.LogID { return l.id }

// GetLogCount returns, without I/O, the number of open logs in the store.
func (l *Log) GetLogCount() int { return int(l.store.logCount.Load()) }

// closeFiles writes nothing, and makes every later write fail.
func (l *Log) closeFiles() error {
	l.flushMutex.Lock()
	defer l.flushMutex.Unlock()
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	l.mutex.Lock()
	l.failure = ErrClosed
	l.cache.reset(l.state.End.Position)
	l.mutex.Unlock()
	return ignoreError(l.suspendFiles(), fs.ErrClosed) // A file stays closed if reopenFiles fails.
}

// excludeWriters waits for every call that changes files, and returns the
// function that admits them again. Unless the log has failed, its files are open.
func (l *Log) excludeWriters() (unlock func()) {
	l.flushMutex.Lock()
	l.maintenanceMutex.Lock()
	_ = l.resumeFiles() // The caller finds the error in its snapshot.
	return func() {
		l.maintenanceMutex.Unlock()
		l.flushMutex.Unlock()
	}
}

// GetState returns the current state, without I/O or allocation.
func (l *Log) GetState() State {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.state
}

// HasUncertainTerms reports whether unrepaired damage may hide the start of a
// term from State.Terms.
func (l *Log) HasUncertainTerms() bool {
	_, isUncertain := l.FindUncertainTerms()
	return isUncertain
}

// FindUncertainTerms is HasUncertainTerms, and also returns the point up to which State.Terms is exact.
func (l *Log) FindUncertainTerms() (exactEnd ids.Point, isUncertain bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.exactTermsEnd, len(l.termDamage) > 0
}

// ListSegments returns the start of every segment from First on.
func (l *Log) ListSegments() []ids.Point { return listStarts(l.getSnapshot().segments) }

// ListAllSegments is ListSegments with the segments of the detached ranges, and the gap after each range.
func (l *Log) ListAllSegments() (starts []ids.Point, gaps []ids.Range) {
	view := l.getSnapshot()
	views := view.listViews()
	for index, run := range views {
		if starts = append(starts, listStarts(run.segments)...); index > 0 {
			gaps = append(gaps, ids.Range{First: views[index-1].End, End: run.First})
		}
	}
	return starts, gaps
}

func listStarts(segments []segment) []ids.Point {
	starts := make([]ids.Point, len(segments))
	for index, segment := range segments {
		starts[index] = segment.start
	}
	return starts
}

// snapshot is a consistent view of the log for work outside the mutex.
type snapshot struct {
	State
	segments   []segment
	cacheStart ids.Position
	generation uint64
	failure    error
	detached   []segmentRun
	// isDetached is true for the view of one detached range.
	isDetached bool
}

func (l *Log) getSnapshot() snapshot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getSnapshotLocked()
}

func (l *Log) getSnapshotLocked() snapshot {
	return snapshot{l.state, l.segments, l.cache.start, l.generation, l.failure, l.detached, false}
}

// recordFailure makes err the result of every later write, unless it is nil or
// ErrNoSpace. The content of a file is unknown after a failed write or sync.
func (l *Log) recordFailure(err error) error {
	if err == nil || errors.Is(err, ErrNoSpace) {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failure = cmp.Or(l.failure, err)
	return l.failure
}

// markNoSpace marks a full volume as retryable. It must not be applied to the
// result of a sync, which may have dropped the data.
func markNoSpace(err error) error {
	if vfs.IsNoSpace(err) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return err
}
