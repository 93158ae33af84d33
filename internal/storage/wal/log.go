// Package wal stores the log of one data node: a directory of segment files,
// and the most recent batches in memory. docs/formats.md describes the files.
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
	"io"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	// FormatVersion is the version of the log directory, stored in its manifest.
	FormatVersion = 4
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

// Options configures Open. A zero field selects its default.
type Options struct {
	// FS defaults to vfs.OS.
	FS vfs.FS
	// Directory is the node's data directory.
	Directory string
	// CacheBytes bounds the durable log that is kept in memory.
	CacheBytes int64
	// ReserveBytes is the space on the volume that GetFreeBytes excludes.
	ReserveBytes int64
	// JournalBytes is the size of a new journal.
	JournalBytes int64
	// RunTasks runs the writes of a large flush, and returns when all have returned. It
	// may run them in any order, and should run them at once. The default runs them in turn.
	RunTasks func(tasks []func())
}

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
	fs            vfs.FS
	dataDirectory string
	directory     string
	reserveBytes  int64
	journalBytes  int64
	blockSize     int64
	lock          io.Closer
	runTasks      func(tasks []func())
	// throttle is that of the flush in progress, or nil. flushMutex guards it.
	throttle Throttle

	// scrubMutex guards the progress of Scrub.
	scrubMutex      sync.Mutex
	scrubPosition   ids.Position
	scrubGeneration uint64

	// flushMutex serializes the writers of log bytes.
	flushMutex  sync.Mutex
	staging     [maxConcurrentWrites][]byte
	doublewrite doublewrite

	// maintenanceMutex serializes changes to the manifest and to unused files.
	// Flush acquires it only in fenceStalePages.
	maintenanceMutex sync.Mutex
	manifest         manifest
	// manifestBytes is the size of each of its two copies.
	manifestBytes int64
	// unsafeCopy is the index of a copy of the manifest that may be torn or old.
	unsafeCopy int64
	// newJournalBytes is how many zeros prepareJournal has written.
	newJournalBytes int64

	// A replacement of manifestFile holds manifestFileMutex and maintenanceMutex.
	manifestFileMutex sync.RWMutex
	manifestFile      vfs.File

	// scrubStateMutex serializes the writers of the scrub state.
	scrubStateMutex sync.Mutex
	storedScrub     scrubState

	// mutex guards the remaining fields, and is never held during I/O.
	mutex   sync.Mutex
	state   State
	saved   ids.Point
	cache   cache
	journal journal
	// unverifiedEnd is the end of the last batch from AppendSplit.
	unverifiedEnd ids.Position
	// segments is never modified in place, so a copy of it is a snapshot.
	segments []segment
	// detached holds the ranges before First, in order, and is never modified in place.
	detached []segmentRun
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
	// termsInferred is set if recovery could not read the last checkpoint.
	termsInferred bool
	// generation changes when stored bytes do, so that a reader can tell a
	// concurrent truncation or repair from damage.
	generation uint64
	space      space
	failure    error
}

// Open locks the data directory and recovers its log, or creates an empty one.
// All of the recovered log is durable.
func Open(options Options) (*Log, error) {
	log := &Log{
		fs:            cmp.Or(options.FS, vfs.OS),
		dataDirectory: options.Directory,
		directory:     filepath.Join(options.Directory, logDirectoryName),
		reserveBytes:  cmp.Or(options.ReserveBytes, DefaultReserveBytes),
		journalBytes:  cmp.Or(options.JournalBytes, DefaultJournalBytes),
		cache:         cache{capacity: ids.Position(cmp.Or(options.CacheBytes, DefaultCacheBytes))},
	}
	if log.runTasks = options.RunTasks; log.runTasks == nil {
		log.runTasks = runInTurn
	}
	log.cache.publish()
	if err := log.open(); err != nil {
		return nil, fmt.Errorf("open the log in %s: %w", options.Directory, err)
	}
	return log, nil
}

func (l *Log) open() (err error) {
	if err := l.fs.MkdirAll(l.directory); err != nil {
		return err
	}
	if l.lock, err = l.fs.Lock(filepath.Join(l.dataDirectory, lockName)); err != nil {
		return err
	}
	if err := l.recoverLog(); err != nil {
		l.pending, l.state.Durable = patch{}, l.state.Stored
		return errors.Join(err, l.Close())
	}
	return nil
}

// Close releases the files and the lock. It flushes only if the segments lack log of the journal.
func (l *Log) Close() (err error) {
	if view := l.getSnapshot(); view.failure == nil && view.Stored != view.Durable {
		err = ignoreError(l.Flush(), ErrNoSpace)
	}
	err = errors.Join(err, l.applyPendingIfIdle())
	defer l.excludeWriters()()
	l.mutex.Lock()
	if errors.Is(l.failure, ErrClosed) {
		l.mutex.Unlock()
		return nil
	}
	l.failure = ErrClosed
	l.cache.reset(l.state.End.Position)
	l.mutex.Unlock()
	for _, file := range []vfs.File{l.manifestFile, l.doublewrite.file, l.journal.file} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return errors.Join(err, l.replaceWriter(nil), l.discardSpares(), l.lock.Close())
}

// excludeWriters waits for every call that changes files, and returns the
// function that admits them again.
func (l *Log) excludeWriters() (unlock func()) {
	l.flushMutex.Lock()
	l.maintenanceMutex.Lock()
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
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.termsInferred && len(l.damage) > 0 && l.damage[len(l.damage)-1].To > getDetachedEnd(l.detached)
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
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrNoSpace, err)
	}
	return err
}
