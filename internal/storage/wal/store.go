package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// logDirectoryFormat names the subdirectory of each log but ids.DefaultLog.
const logDirectoryFormat = "log-%d"

// Options configures a Store. A zero field selects its default.
type Options struct {
	// FS defaults to vfs.OS.
	FS vfs.FS
	// Directory is the node's data directory.
	Directory string
	// CacheBytes bounds the durable log that all logs together keep in memory.
	CacheBytes int64
	// ReserveBytes is the space on the volume that GetFreeBytes excludes.
	ReserveBytes int64
	// JournalBytes is the size of a new journal.
	JournalBytes int64
	// RunTasks runs the writes of a large flush, and returns when all have returned. It
	// may run them in any order, and should run them at once. The default runs them in turn.
	RunTasks func(tasks []func())
}

// settings is equal in a store and its logs, and never changes.
type settings struct {
	fs            *vfs.Monitor
	dataDirectory string
	reserveBytes  int64
	blockSize     int64
	runTasks      func(tasks []func())
}

// GetFS returns the file system through which the node's other files must be written, so that GetDiskProgress covers them.
func (s *settings) GetFS() vfs.FS { return s.fs }

// GetDataDirectory returns Options.Directory.
func (s *settings) GetDataDirectory() string { return s.dataDirectory }

// GetDiskProgress returns vfs.Monitor.GetProgressCount, without I/O.
func (s *settings) GetDiskProgress() uint64 { return s.fs.GetProgressCount() }

// Store is a locked data directory: its logs, and the journal, metadata, cache capacity and free
// space that they share. It is safe for concurrent use. See journal/host-store.md.
type Store struct {
	settings
	directory  string
	cacheBytes ids.Position
	lock       io.Closer
	journal    journal
	ballast    ballast
	metadata   *Metadata
	// isSecondRecovery is set after errReadAgain.
	isSecondRecovery bool
	// appendedBytes counts the appends of all logs.
	appendedBytes atomic.Int64
	// logCount is len(logs).
	logCount atomic.Int64

	// mutex serializes the life cycle of logs, Maintain and Close, and is acquired before any mutex of a log.
	mutex sync.Mutex
	// logs and logsByID hold the open logs.
	logs       []*Log
	logsByID   map[ids.LogID]*Log
	closedLogs map[ids.LogID]*closedLog
	// leftovers holds the directories in which the start found an interrupted creation, or a deletion that it could not finish.
	leftovers []ids.LogID
	// spareOwnerCount is the number of logs that have a spare, during Maintain. maintenanceCount counts its calls.
	spareOwnerCount, maintenanceCount int
	recentAppends                     recentAppends
	// preparedSpareBytes is what this Maintain has allocated since it refreshed the free space.
	preparedSpareBytes int64
	// hasCurrentFormat is set by raiseFormatVersion.
	hasCurrentFormat bool
}

// OpenStore locks the data directory and recovers all its logs, of which ids.DefaultLog always
// exists. All recovered log is durable. Any other log that fails to open stays closed; see OpenLogs.
func OpenStore(options Options) (*Store, error) {
	for isSecondRecovery := false; ; {
		s := newStore(options, isSecondRecovery)
		switch err := s.open(); {
		case err == nil:
			return s, nil
		case errors.Is(err, errReadAgain):
			isSecondRecovery = true
		case !vfs.IsNoSpace(err) || !s.shrinkBallast():
			return nil, fmt.Errorf("open the log in %s: %w", options.Directory, err)
		}
	}
}

func newStore(options Options, isSecondRecovery bool) *Store {
	s := &Store{
		settings: settings{
			fs: &vfs.Monitor{FS: cmp.Or(options.FS, vfs.OS)}, dataDirectory: options.Directory, reserveBytes: cmp.Or(options.ReserveBytes, DefaultReserveBytes),
		},
		directory:  filepath.Join(options.Directory, logDirectoryName),
		cacheBytes: ids.Position(cmp.Or(options.CacheBytes, DefaultCacheBytes)),

		isSecondRecovery: isSecondRecovery,
		logsByID:         map[ids.LogID]*Log{},
		closedLogs:       map[ids.LogID]*closedLog{},
	}
	s.journal.path, s.journal.size = filepath.Join(s.directory, journalName), cmp.Or(options.JournalBytes, DefaultJournalBytes)
	s.journal.lastGenerations = map[ids.LogID]journalGeneration{}
	if s.runTasks = options.RunTasks; s.runTasks == nil {
		s.runTasks = runInTurn
	}
	return s
}

func (s *Store) open() (err error) {
	if err := s.fs.MkdirAll(s.directory); err != nil {
		return err
	}
	if s.lock, err = s.fs.Lock(filepath.Join(s.dataDirectory, lockName)); err != nil {
		return err
	}
	if err := s.recoverLogs(); err != nil {
		return errors.Join(err, s.Close())
	}
	return nil
}

func (s *Store) recoverLogs() (err error) {
	if s.blockSize, err = s.fs.GetBlockSize(filepath.Join(s.dataDirectory, lockName)); err != nil {
		return err
	}
	s.recoverBallast()
	if err := s.loadJournal(); err != nil {
		return err
	}
	if err := s.loadMetadata(); err != nil {
		return err
	}
	if s.isSecondRecovery || errors.Is(s.metadata.loadError, envelope.ErrCorrupt) {
		if err := vfs.CheckReads(s.fs, s.directory); err != nil {
			return err
		}
	}
	first := s.newLog(ids.DefaultLog)
	if err := first.recoverLog(); err != nil {
		return errors.Join(err, first.closeFiles())
	}
	s.addRecoveredLog(first)
	return s.recoverOtherLogs()
}

func formatSubdirectory(id ids.LogID) string {
	if id == ids.DefaultLog {
		return ""
	}
	return fmt.Sprintf(logDirectoryFormat, id)
}

func (s *Store) getLogDirectory(id ids.LogID) string {
	return filepath.Join(s.directory, formatSubdirectory(id))
}

func (s *Store) newLog(id ids.LogID) *Log {
	l := &Log{settings: s.settings, store: s, id: id, directory: s.getLogDirectory(id), isSecondRecovery: s.isSecondRecovery}
	l.cache.capacity = s.cacheBytes
	l.cache.publish()
	return l
}

func (s *Store) addLog(l *Log) {
	s.logs, s.logsByID[l.id] = append(s.logs, l), l
	s.logCount.Store(int64(len(s.logs)))
	delete(s.journal.recovered.entries, l.id)
}

// addRecoveredLog runs before the first journal write.
func (s *Store) addRecoveredLog(l *Log) {
	if s.addLog(l); l.state.Stored != l.state.End {
		s.journal.pinRing(l, l.state.End.Position)
	}
}

// ListLogs returns the open logs, ids.DefaultLog first.
func (s *Store) ListLogs() []*Log {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.logs)
}

// Close releases the files and the lock. It flushes a log only if its segments lack log of the journal.
func (s *Store) Close() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lock == nil {
		return nil
	}
	for _, l := range s.logs {
		if view := l.getSnapshot(); view.failure == nil && view.Stored != view.Durable {
			err = errors.Join(err, ignoreError(l.Flush(), ErrNoSpace))
		}
		err = errors.Join(err, l.applyPendingIfIdle(), l.closeFiles())
	}
	if s.journal.file != nil {
		err = errors.Join(err, s.journal.file.Close())
	}
	err, s.lock = errors.Join(err, s.lock.Close()), nil
	return err
}

// Open is OpenStore for a caller that needs only ids.DefaultLog.
func Open(options Options) (*Log, error) {
	store, err := OpenStore(options)
	if err != nil {
		return nil, err
	}
	return store.logs[0], nil
}

// Maintain is Store.Maintain for a log from Open.
func (l *Log) Maintain() (more bool, err error) { return l.store.Maintain() }

// Close is Store.Close for a log from Open.
func (l *Log) Close() error { return l.store.Close() }
