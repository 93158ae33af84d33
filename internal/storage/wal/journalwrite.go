package wal

import (
	"errors"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	// maxJournalWriteBytes bounds one write, and so what StartJournalWrite copies on its caller's thread.
	maxJournalWriteBytes = 2 << 20
	// maxJournaledSegments bounds the files that the next Flush must create, and so its duration.
	maxJournaledSegments = 32
)

var errJournalSync = errors.New("sync the journal")

// JournalWrite is a write that makes the log durable: after Seal, Data must be written to File at Offset,
// and synced. Execute does that. A caller that does it in another way first calls PrepareSubmission, and passes the result to Finish.
type JournalWrite struct {
	File   vfs.File
	Data   []byte
	Offset int64

	log     *Log
	group   *writeGroup
	endMark flushMark
}

// writeGroup holds the pages of the writes that have started since the last Seal. They reach the disk as one.
type writeGroup struct {
	pages  pageBuffer
	offset int64
	logs   []*Log
	// finishedCount is the number of logs whose writes have finished.
	finishedCount int
}

// SetJournalSaved sets the saved point that later journal writes carry, and a recovery passes to RecordSaved. It does no I/O.
func (l *Log) SetJournalSaved(saved ids.Point) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.journal.saved = saved
}

func (l *Log) getJournalSavedLocked() ids.Point {
	if l.journal.saved.Position > l.durableMark.end.Position {
		return l.durableMark.end
	}
	return l.journal.saved
}

// StartJournalWrite returns, without I/O, the write for all log that is not durable. If there is none, it
// writes only the flush mark and the saved point. It returns nil if the log is a job for Flush.
// Until the write is finished, the caller must not start another of this log or remove log. A Flush may run beside it.
// In one store, no two calls of it, Seal and Finish may run at once.
func (l *Log) StartJournalWrite() *JournalWrite {
	w := &l.journal.write
	header, isReserved := l.reserveJournalSpace()
	end := w.endMark.end.Position
	if !isReserved || l.verifyUnflushed(header.position, end) != nil {
		return nil
	}
	copyLog := func(destination []byte, position ids.Position) bool {
		return l.copyFromCache(destination, position) == nil
	}
	if !w.group.pages.addEntry(l.id, &header, int(end-header.position), copyLog) {
		return nil // A Flush has stored it meanwhile.
	}
	w.group.logs = append(w.group.logs, l)
	return w
}

// reserveJournalSpace returns the header of the write's entries, unless the journal cannot take the log now.
func (l *Log) reserveJournalSpace() (header journalEntry, isReserved bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	j, own, state := &l.store.journal, &l.journal, &l.state
	byteCount := int(state.End.Position - state.Durable.Position)
	newSegmentCount := len(l.segments) - countSegmentsBefore(l.segments, state.Durable.Position)
	if computeEntriesEnd(0, byteCount) > maxJournalWriteBytes || newSegmentCount > 1 || len(l.indexes) > maxJournaledSegments {
		return header, false
	}
	if j.ringBytes.Load() == 0 {
		j.isRequested.Store(true)
		return header, false
	}
	// Entries are replayed only onto a segment, and the segments must have room for them.
	if l.failure != nil || state.Stored == state.First || l.getFreeBytesLocked() <= 0 {
		return header, false
	}
	if !own.isOpen {
		if own.needsStartFence || state.Stored != state.Durable || own.end > state.Durable.Position {
			return header, false
		}
		own.generation, own.isOpen = own.generation+1, true
	}
	for len(j.live) > 0 && j.live[0].isStored(l) {
		j.live[0], j.live = liveWrite{}, j.live[1:]
	}
	if own.end <= state.Stored.Position {
		own.unstoredSince = j.usedBytes.Load()
	}
	group := j.reserveGroup(byteCount, l.blockSize)
	if group == nil {
		return header, false
	}
	own.end = state.End.Position
	j.live = append(j.live, liveWrite{group.offset, l, own.generation, own.end})
	own.write = JournalWrite{File: j.file, log: l, group: group, endMark: new(l.getSnapshotLocked()).getEndMark()}
	return journalEntry{
		generation: own.generation, position: state.Durable.Position,
		mark: l.durableMark, lastSegment: own.write.endMark.segment, saved: l.getJournalSavedLocked(),
	}, true
}

// isStored reports whether the segments have all of the write that no fence voids. The caller
// holds the mutex of locked. Nothing else holds the mutexes of two logs, so they need no order.
func (w *liveWrite) isStored(locked *Log) bool {
	l := w.log
	if l != locked {
		l.mutex.Lock()
		defer l.mutex.Unlock()
	}
	return w.generation < l.journal.generation || min(w.end, l.journal.end) <= l.state.Stored.Position
}

// reserveGroup returns the group that has space for byteCount bytes of log, or nil if the ring is full.
func (j *journal) reserveGroup(byteCount int, blockSize int64) *writeGroup {
	if group := j.openGroup; group != nil {
		size := roundUp(int64(computeEntriesEnd(group.pages.length, byteCount)), blockSize)
		addedBytes := max(0, group.offset+size-j.nextOffset)
		if offset, isFound := j.findSpace(addedBytes); isFound && offset == j.nextOffset && size <= maxJournalWriteBytes {
			j.takeSpace(offset, addedBytes)
			return group
		}
	}
	size := roundUp(int64(computeEntriesEnd(0, byteCount)), blockSize)
	offset, isFound := j.findSpace(size)
	if !isFound {
		return nil
	}
	j.takeSpace(offset, size)
	if count := len(j.freeGroups); count > 0 {
		j.openGroup, j.freeGroups = j.freeGroups[count-1], j.freeGroups[:count-1]
	} else {
		j.openGroup = &writeGroup{}
	}
	j.openGroup.offset = offset
	return j.openGroup
}

// findSpace leaves the end of the ring unused rather than split a write.
func (j *journal) findSpace(byteCount int64) (offset int64, isFound bool) {
	switch ringBytes := j.ringBytes.Load(); {
	case len(j.live) > 0 && j.nextOffset <= j.live[0].offset:
		return j.nextOffset, j.nextOffset+byteCount <= j.live[0].offset
	case j.nextOffset+byteCount <= ringBytes:
		return j.nextOffset, true
	case len(j.live) > 0:
		return 0, byteCount <= j.live[0].offset
	default:
		return 0, byteCount <= ringBytes
	}
}

func (j *journal) takeSpace(offset, byteCount int64) {
	if offset != j.nextOffset {
		j.usedBytes.Add(j.ringBytes.Load() - j.nextOffset)
	}
	j.usedBytes.Add(byteCount)
	j.nextOffset = offset + byteCount
}

// Seal sets Data and Offset. They hold each write for which Includes is true, and no write that starts later.
func (w *JournalWrite) Seal() {
	if j := &w.log.store.journal; j.openGroup == w.group {
		j.openGroup = nil
	}
	w.Data, w.Offset = w.group.pages.seal(w.log.blockSize), w.group.offset
}

// Includes reports whether one write to the disk serves both logs. Its result must then be passed to the Finish of each.
func (w *JournalWrite) Includes(other *JournalWrite) bool { return w.group == other.group }

// Execute does the write, and finishes it.
func (w *JournalWrite) Execute() error {
	w.Seal()
	return w.Finish(w.WriteAndSync())
}

// WriteAndSync follows Seal, and returns the argument for Finish. Any goroutine may call it.
func (w *JournalWrite) WriteAndSync() error {
	if _, err := w.File.WriteAt(w.Data, w.Offset); err != nil {
		return err
	}
	if err := w.File.Sync(); err != nil {
		return fmt.Errorf("%w: %w", errJournalSync, err)
	}
	w.checkFiles()
	return nil
}

// PrepareSubmission precedes a write that bypasses File. It may block, and any goroutine may call it.
// It runs after the log was appended, so files that vanish later could as well have vanished after the write.
func (w *JournalWrite) PrepareSubmission() {
	callID := w.log.fs.StartCall()
	w.checkFiles()
	w.log.store.journal.submittedCallID.Store(callID)
}

// checkFiles fails each log of the write whose files a restart would not find.
func (w *JournalWrite) checkFiles() {
	err := w.File.CheckPath(w.log.store.journal.path)
	for _, l := range w.group.logs {
		if l.recordDetachment(err) == nil {
			_ = l.checkWrittenFiles() // Finish returns the failure.
		}
	}
}

// Finish advances State.Durable, without I/O, unless err is set. Its errors are those of Flush. A full volume
// is no final error, even from a write that includes its sync, because a retry writes every byte again.
func (w *JournalWrite) Finish(err error) error {
	l, j, group := w.log, &w.log.store.journal, w.group
	if group.finishedCount++; group.finishedCount == 1 {
		l.fs.FinishCall(j.submittedCallID.Load())
	}
	if group.finishedCount == len(group.logs) {
		clear(group.logs)
		group.pages.length, group.logs, group.finishedCount = 0, group.logs[:0], 0
		j.freeGroups = append(j.freeGroups, group)
	}
	if w.Data, w.group = nil, nil; errors.Is(err, errJournalSync) {
		return l.recordFailure(err)
	} else if err != nil {
		return l.recordFailure(fmt.Errorf("write the journal: %w", markNoSpace(err)))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure == nil && w.endMark.end.Position > l.state.Durable.Position {
		l.state.Durable, l.durableMark = w.endMark.end, w.endMark
	}
	return l.failure
}
