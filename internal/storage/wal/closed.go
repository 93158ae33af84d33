package wal

import (
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// A log other than ids.DefaultLog is closed after it has failed, or failed to open, until OpenLogs or DeleteLogs succeeds.
// The journal may have the only copy of some of its saved records. Maintain copies those pages to a file beside the ring,
// which recovery reads with it. Until that is durable the ring keeps them, and the other logs flush to their segments once it is full.
//
// The file is not in the log's directory, which may be what has failed. A fence voids its pages as it does those of the ring.
const copiedPagesFormat = logDirectoryFormat + ".journal"

// closedLog has its pages in journal.recovered.
type closedLog struct {
	// pin is the Log that the ring's live writes name, or nil once the pages are copied.
	pin *Log
}

// CloseLogs makes every later write of each log return ErrClosed. No journal write of it may be in progress.
// It skips ids.DefaultLog, and a log that is not open.
func (s *Store) CloseLogs(logIDs []ids.LogID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeLogs(logIDs)
}

func (s *Store) closeLogs(logIDs []ids.LogID) {
	for _, id := range logIDs {
		if l := s.logsByID[id]; l != nil && id != ids.DefaultLog {
			s.journal.recovered.entries[id], s.journal.lastGenerations[id] = l.takeUnstoredEntries()
			_ = l.closeFiles() // The next opening recovers them.
			s.closedLogs[id] = &closedLog{pin: l}
			delete(s.logsByID, id)
		}
	}
	s.logs = slices.DeleteFunc(s.logs, func(l *Log) bool { return s.logsByID[l.id] == nil })
	s.logCount.Store(int64(len(s.logs)))
	s.divideCache()
}

// takeUnstoredEntries ends the writes, and returns the durable log that the segments lack. The cache has all
// of that, unless the log has failed while it was discarding it.
func (l *Log) takeUnstoredEntries() (entries []journalEntry, generation journalGeneration) {
	_ = l.recordFailure(ErrClosed)
	defer l.excludeWriters()()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	view, end := l.getSnapshotLocked(), min(l.state.Durable.Position, l.journal.end)
	entry := journalEntry{generation: l.journal.generation, position: view.Stored.Position, mark: l.durableMark, offset: outsideRingOffset}
	for entry.saved = l.getJournalSavedLocked(); entry.position < end; entry.position = entry.getEnd() {
		owner := view.findExtent(entry.position)
		entry.lastSegment = owner.segment
		entry.data = make([]byte, min(min(end, owner.end.Position)-entry.position, pageBytes-pageHeaderBytes))
		if l.copyFromCache(entry.data, entry.position) != nil {
			break
		}
		entries = append(entries, entry)
	}
	if len(entries) == 0 && entry.generation > 0 && entry.mark.end.Position > l.manifest.saved.Position {
		// The mark proves that invalid bytes in the last stored batches are damage.
		entry.lastSegment, entry.data = entry.mark.segment, nil
		entries = append(entries, entry)
	}
	return entries, l.journal.generation
}

// outsideRingOffset is the journalEntry.offset that no page of the ring follows.
const outsideRingOffset = -pageBytes

// addUnrecoveredLog runs before the first journal write. The log's fence may be unreadable, so all its pages are kept.
func (s *Store) addUnrecoveredLog(l *Log) {
	pin := s.newLog(l.id)
	if len(s.journal.recovered.entries[l.id]) > 0 {
		pin.journal.end = noLimit
		s.journal.pinRing(pin, noLimit)
	}
	s.closedLogs[l.id] = &closedLog{pin: pin}
}

// copyPinnedPages leaves any error to the next step of Maintain. It costs the other logs only speed.
func (s *Store) copyPinnedPages() {
	for _, id := range slices.Sorted(maps.Keys(s.closedLogs)) {
		if closed := s.closedLogs[id]; closed.pin != nil && s.copyPages(id) == nil {
			closed.pin.endJournal()
			closed.pin = nil
		}
	}
}

func (s *Store) copyPages(id ids.LogID) error {
	var pages pageBuffer
	for _, entry := range s.journal.recovered.entries[id] {
		pages.addEntry(id, &entry, len(entry.data), func(destination []byte, position ids.Position) bool {
			copy(destination, entry.data[position-entry.position:])
			return true
		})
	}
	if pages.length == 0 {
		return nil
	}
	return vfs.WriteFileAtomic(s.fs, s.getCopiedPagesPath(id), pages.seal(pageBytes))
}

func (s *Store) getCopiedPagesPath(id ids.LogID) string {
	return filepath.Join(s.directory, fmt.Sprintf(copiedPagesFormat, id))
}

// releaseClosedLog runs once the log's pages are in its segments, or it is deleted.
func (s *Store) releaseClosedLog(id ids.LogID) {
	if closed := s.closedLogs[id]; closed != nil && closed.pin != nil {
		closed.pin.endJournal()
	}
	delete(s.closedLogs, id)
	_ = s.fs.Remove(s.getCopiedPagesPath(id)) // One that remains is like a page that the ring has not overwritten.
}

func (image *journalImage) addCopiedPages(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	if err != nil {
		return ignoreError(err, fs.ErrNotExist)
	}
	for _, name := range names {
		id, isCopy := parseLogName(name, copiedPagesFormat)
		if !isCopy {
			continue
		}
		copied, err := readPages(fileSystem, filepath.Join(directory, name))
		if err != nil {
			return err
		}
		for _, entry := range copied.entries[id] {
			entry.offset = outsideRingOffset
			image.entries[id] = append(image.entries[id], entry)
		}
	}
	return nil
}
