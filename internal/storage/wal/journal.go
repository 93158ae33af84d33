package wal

import (
	"errors"
	"math/bits"
	"path/filepath"
	"sync/atomic"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// The journal is a redo log in front of the segments of a store's logs. It makes a little log durable with one
// write to blocks that exist already and hold nothing else, and Flush later stores that log in
// large pieces. It is a ring of pages, each of which holds entries of any logs; see journalpage.go.
//
// Each log has its own generations and fence. The rules:
//
//  1. A page is overwritten only once its bytes are in the segments of their logs, or copied as closed.go describes.
//     After a start, no page is until every log has stored what it replayed.
//  2. Within a generation, a position always has the same byte. So each start and each truncation
//     ends the generation, and the next begins only once the segments have all durable log.
//  3. A truncation stores a fence in the manifest before it removes anything. So does a start that
//     finds pages after the end of the log, which could otherwise chain to a batch that is appended again.
//  4. Recovery takes only a log's own newest generation, up to the fence, and only the batches that
//     continue the segments' checksum chain without a gap.
//  5. Writes reach the disk one at a time, in the order of their starts. A late one whose log a
//     Flush has stored could otherwise overwrite the pages of another log.
//  6. No generation is used twice, even if a start could not read its pages. None is ever more than one above
//     the fence's, because a start stores a fence before it begins one.
//
// See journal/commit-path.md, journal/host-store.md and journal/shared-journal.md.
const (
	journalName = "journal"
	// newJournalName is the journal while it is being filled with zeros.
	newJournalName = journalName + ".tmp"
	// DefaultJournalBytes lasts for over half a second at 40 MB/s.
	DefaultJournalBytes = 32 << 20
	// The ring of a store with more than maxSmallStoreLogs doubles when it forces a Flush, up to maxJournalGrowth times its first size.
	maxSmallStoreLogs = 16
	maxJournalGrowth  = 8
	// A journal is created only if it takes at most 1/journalSpaceDivisor of the free space.
	journalSpaceDivisor = 8
	// maxFillBytes is how many of its zeros one step of Maintain writes.
	maxFillBytes = 1 << 20
	// maxGrowthBytes is the same for a ring that grows. A step for that many logs takes far longer.
	maxGrowthBytes = 16 << 20
)

// journalGeneration numbers the runs of pages, from 1.
type journalGeneration uint64

// journalFence voids the pages of earlier generations, and those of generation from limit on.
type journalFence struct {
	generation journalGeneration
	limit      ids.Position
}

// journal is the ring of a store.
type journal struct {
	path string
	// Maintain prepares file once isRequested, and then sets ringBytes, which only grows.
	isRequested atomic.Bool
	ringBytes   atomic.Int64
	// outgrownBytes is the last value of ringBytes that was too small.
	outgrownBytes atomic.Int64
	// usedBytes counts the bytes of the ring that all writes have taken or skipped.
	usedBytes atomic.Int64
	// submittedCallID is from vfs.Monitor.StartCall. It orders PrepareSubmission before Finish, which otherwise only the kernel does.
	submittedCallID atomic.Uint64

	// The store's mutex guards these fields. file does not change once ringBytes is set.
	file vfs.File
	// size is that of a new ring.
	size int64
	// filledBytes is the end of the zeros that prepareJournal or growJournal has written.
	filledBytes int64
	// recovered is what the ring had at the start. It has pages only for the logs that are not open.
	recovered journalImage
	// lastGenerations holds the last generation in the ring of each log that was deleted or closed.
	lastGenerations map[ids.LogID]journalGeneration

	// The other fields belong to the caller of StartJournalWrite.
	// live holds the writes that the segments may lack, oldest first. The next one starts at nextOffset.
	live       []liveWrite
	nextOffset int64
	// openGroup ends at nextOffset and takes further entries, unless it is nil.
	openGroup  *writeGroup
	freeGroups []*writeGroup
}

type liveWrite struct {
	offset     int64
	log        *Log
	generation journalGeneration
	end        ids.Position
}

// journalState is one log's part of the journal. The log's mutex guards it.
type journalState struct {
	// generation is the log's newest in the ring, and end the end of its log. Unless isOpen, it has ended.
	generation journalGeneration
	end        ids.Position
	isOpen     bool
	// needsStartFence is true from a start until storeStartFence has succeeded.
	needsStartFence bool
	// unstoredSince is a value of journal.usedBytes that precedes every entry which the segments lack.
	unstoredSince int64
	// saved is the argument of SetJournalSaved.
	saved ids.Point
	write JournalWrite
}

// fenceJournal durably keeps the journal's log from limit on out of any recovery. The caller excludes
// the writers. After any error, even ErrNoSpace, a restart may find the fence.
func (l *Log) fenceJournal(limit ids.Position) error {
	l.mutex.Lock()
	j := &l.journal
	fence, isNeeded := journalFence{j.generation, limit}, j.end > limit
	l.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	next := l.manifest
	next.fence = fence
	if err := l.storeManifest(next); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	j.end, j.isOpen = limit, false
	return nil
}

// fenceStalePages voids the pages that a crash left after the durable log. Open does that,
// unless the volume is full. The caller holds flushMutex.
func (l *Log) fenceStalePages() error {
	l.mutex.Lock()
	durable := l.state.Durable.Position
	isNeeded := l.failure == nil && !l.journal.isOpen && l.journal.end > durable
	l.mutex.Unlock()
	if !isNeeded {
		return nil
	}
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	return l.recordFailure(l.fenceJournal(durable))
}

// storeStartFence voids every generation that an earlier process may have used, once the segments have what
// was replayed. The log's position exceeds those of a build without rule 6, and of a lost manifest.
func (l *Log) storeStartFence(*snapshot) (bool, error) {
	l.mutex.Lock()
	j, durable := &l.journal, l.state.Durable.Position
	isDue := j.needsStartFence && l.state.Stored.Position == durable
	next := l.manifest
	next.fence = journalFence{max(j.generation, next.fence.generation+1, journalGeneration(durable)), durable}
	l.mutex.Unlock()
	if !isDue {
		return false, nil
	}
	if err := l.storeManifest(next); err != nil {
		return false, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	j.generation, j.end, j.needsStartFence = next.fence.generation, durable, false
	return true, nil
}

// endJournal returns the fence for a log that becomes empty.
func (l *Log) endJournal() journalFence {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.journal.end, l.journal.isOpen, l.journal.saved = 0, false, ids.Point{}
	return journalFence{generation: l.journal.generation}
}

// prepareJournal writes the next zeros of a new journal in the log's directory. It reports whether it did anything.
func (l *Log) prepareJournal(*snapshot) (bool, error) {
	j := &l.store.journal
	if !j.isRequested.Load() || j.file != nil || !l.hasSpaceForJournal(j.size) {
		return false, nil
	}
	path, size := filepath.Join(l.directory, newJournalName), roundUp(j.size, l.blockSize)
	if end := min(size, j.filledBytes+maxFillBytes); end > j.filledBytes {
		err := updateFile(l.fs, path, func(file vfs.File) error { return writeZeros(file, j.filledBytes, end) })
		if err == nil {
			j.filledBytes = end
		}
		return err == nil, err
	}
	j.filledBytes = 0
	if err := l.fs.Rename(path, j.path); err != nil {
		return false, markNoSpace(err)
	}
	if err := l.fs.SyncDirectory(l.directory); err != nil {
		return true, l.recordFailure(err)
	}
	return true, l.store.openJournal(size)
}

func (s *Store) openJournal(size int64) error {
	file, err := s.fs.Open(s.journal.path, vfs.ReadWrite|vfs.Direct|vfs.Exclusive)
	if err != nil {
		return err
	}
	_ = file.DropCache() // Only advice: a direct write would first have to evict the cached pages.
	s.journal.file = file
	s.journal.ringBytes.Store(size - size%s.blockSize)
	return nil
}

// growJournal writes the next zeros after an outgrown ring. It reports whether it did anything.
func (l *Log) growJournal(*snapshot) (bool, error) {
	j := &l.store.journal
	ringBytes := j.ringBytes.Load()
	size := min(2*ringBytes, roundUp(maxJournalGrowth*j.size, l.blockSize))
	j.filledBytes = max(j.filledBytes, ringBytes)
	if j.outgrownBytes.Load() != ringBytes || size <= ringBytes || !l.hasSpaceForJournal(size) {
		return false, nil
	}
	file, err := l.fs.Open(j.path, vfs.ReadWrite|vfs.Direct)
	if err != nil {
		return false, err
	}
	end := min(size, j.filledBytes+maxGrowthBytes)
	for err == nil && j.filledBytes < end {
		pieceEnd := min(end, j.filledBytes+maxFillBytes)
		if err = writeZeros(file, j.filledBytes, pieceEnd); err == nil {
			j.filledBytes = pieceEnd
		}
	}
	if err == nil && end == size {
		if err = l.recordFailure(file.Sync()); err == nil { // A failure may have dropped a write of the ring.
			j.ringBytes.Store(size)
		}
	}
	return err == nil, errors.Join(err, file.Close())
}

func (l *Log) hasSpaceForJournal(size int64) bool {
	return l.getSpace().volumeFreeBytes+l.store.journal.filledBytes-l.reserveBytes >= journalSpaceDivisor*size
}

// IsJournalSpaceNeeded reports, without I/O, whether the ring will soon need the pages of log that the segments lack.
// Logs differ in how soon, so that those which began together are not flushed together.
func (l *Log) IsJournalSpaceNeeded() bool {
	j := &l.store.journal
	ringBytes := j.ringBytes.Load()
	maxAgeBytes := ringBytes*3/4 - ringBytes*3/8*int64(bits.Reverse8(uint8(l.id)))>>8
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isNeeded := l.journal.end > l.state.Stored.Position && j.usedBytes.Load()-l.journal.unstoredSince > maxAgeBytes
	if isNeeded && l.GetLogCount() > maxSmallStoreLogs {
		j.outgrownBytes.Store(ringBytes)
	}
	return isNeeded
}
