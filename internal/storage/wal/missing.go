package wal

import (
	"errors"
	"slices"

	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// checkFiles records, at start-up, the damage that missing and short segment files leave.
func (l *Log) checkFiles() error {
	view := l.getSnapshot()
	for _, run := range view.listViews() {
		for index := range run.segments {
			if !l.isFileSuspect(run, index) {
				continue
			}
			current := run.getExtent(index)
			if _, err := l.checkSegment(run, current); err != nil {
				return err
			}
			if err := l.addMissingSuccessor(current); err != nil {
				return err
			}
		}
	}
	return nil
}

// isFileSuspect reports whether the segment at index has to be scanned.
func (l *Log) isFileSuspect(run *snapshot, index int) bool {
	current := run.getExtent(index)
	switch isLast := index == len(run.segments)-1; {
	case isLast && run.isDetached: // No later name reveals a missing successor, and the file may be preallocated.
		stored, _ := l.findIndex(current)
		return stored == nil
	case isLast:
		return false // recoverTail has scanned it.
	case run.segments[index+1].previousPosition != current.start.Position:
		return true
	case index > 0 && !run.isDetached && current.segment != l.manifest.savedSegment: // The manifest lists those two, with or without a file.
		return false
	}
	file, err := l.fs.Open(l.getPath(current.segment), vfs.ReadOnly)
	if err != nil {
		return true
	}
	size, err := file.GetSize()
	return errors.Join(err, file.Close()) != nil || size < current.getFileOffset(current.end.Position)
}

// addMissingSuccessor lists the segment after owner if its file is missing, so that owner
// counts as intact. Only owner's index tells its end from the start of damage.
func (l *Log) addMissingSuccessor(owner extent) error {
	damaged, found := l.findDamage(owner.end.Position - 1)
	if !found || damaged.From <= owner.start.Position {
		return nil
	}
	data := make([]byte, computeMaxIndexBytes(owner.getFileOffset(damaged.From)))
	if err := l.readSegment(owner.segment, data, damaged.From); err != nil && !isMediaError(err) {
		return err
	}
	if stored, end := decodeIndex(data, owner.start); stored != nil && end.Position == damaged.From {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.insertStored(segment{end, owner.start.Position, stored.latestUnixNano})
	}
	return nil
}

// insertStored adds a segment that starts inside the log or a detached range. The caller holds the mutex.
func (l *Log) insertStored(added segment) {
	index := slices.IndexFunc(l.detached, func(run segmentRun) bool { return run.getRange().Contains(added.start.Position) })
	if index < 0 {
		l.segments = insertSegment(l.segments, added)
		return
	}
	l.detached = slices.Clone(l.detached)
	l.detached[index].segments = insertSegment(l.detached[index].segments, added)
}
