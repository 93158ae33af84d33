package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// truncation says which segment files to remove, and where to.
type truncation struct {
	// first is the first retained position. Files before it are released.
	first ids.Position
	// end is the new end of the log, or zero to empty it.
	end ids.Position
	// quarantineName is the directory that receives the files, if any.
	quarantineName string
}

// Truncate durably removes the log from to onward, after any Flush in
// progress. If to is not after First, the log becomes empty. A crash leaves a
// prefix of the old log that includes everything durable before to. After
// ErrNoSpace the log is unchanged.
func (l *Log) Truncate(to ids.Point) error {
	defer l.excludeWriters()()
	return l.truncateLocked(to, "")
}

func (l *Log) truncateLocked(to ids.Point, quarantineName string) error {
	view := l.getSnapshot()
	switch {
	case view.failure != nil || to == view.End && len(view.segments) > 0:
		return view.failure
	case len(view.segments) == 0:
		return nil
	}
	if err := l.checkDirectory(); err != nil {
		return err
	}
	if l.writer != nil && l.writer.attemptedEnd > to.Position {
		if err := l.recordFailure(l.store.runWithBallast(l.prepareDoublewrite)); err != nil {
			return fmt.Errorf("truncate the log: %w", err)
		}
	}
	if to.Position <= view.First.Position {
		return l.failTruncation(l.emptyLog(quarantineName))
	}
	checksum, err := l.findChecksum(&view, to)
	if err != nil {
		return fmt.Errorf("truncate the log: %w", err)
	}
	last := view.findExtent(to.Position - 1)
	lastIndex, err := l.loadIndexBefore(&view, last, to)
	if err != nil {
		return fmt.Errorf("truncate the log: %w", err)
	}
	if err := l.fenceJournal(to.Position); err != nil {
		return l.failTruncation(err)
	}
	if !l.truncateMemory(to, checksum, lastIndex) {
		return l.failTruncation(l.emptyLog(quarantineName))
	}
	next := l.manifest
	if next.saved.Position > to.Position {
		next.describeSaved(&view, to, checksum)
	}
	next.truncation = truncation{view.First.Position, to.Position, quarantineName}
	return l.failTruncation(l.truncateFiles(last, next))
}

// failTruncation makes any error final, since memory and disk now disagree.
func (l *Log) failTruncation(err error) error {
	if err == nil {
		return nil
	}
	return l.recordFailure(errors.New("truncate the log: " + err.Error()))
}

// truncateMemory runs before the files change, so that no reader sees them
// change. It returns false if a concurrent Release has passed to.
func (l *Log) truncateMemory(to ids.Point, checksum record.Checksum, lastIndex *index) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if to.Position <= l.state.First.Position {
		return false
	}
	l.generation++
	l.segments = slices.Clip(l.segments[:countSegmentsBefore(l.segments, to.Position)])
	l.indexes = append(slices.DeleteFunc(l.indexes, func(open *index) bool {
		return open.points[0].Position >= lastIndex.points[0].Position
	}), lastIndex)
	l.cache.truncate(to.Position)
	l.forgetDamage(Range{to.Position, noLimit})
	l.state.End, l.state.LastChecksum, l.state.LastCheckpoint = to, checksum, lastIndex.points[0]
	l.state.Terms = selectTermsBefore(l.state.Terms, to.Position)
	for _, point := range []*ids.Point{&l.state.Durable, &l.state.Stored, &l.journal.saved} {
		if to.Position < point.Position {
			*point = to
		}
	}
	for _, mark := range []*flushMark{&l.durableMark, &l.storedMark} {
		if to.Position < mark.end.Position {
			*mark = new(l.getSnapshotLocked()).getEndMark()
		}
	}
	l.space.isWriteRefused = false
	return true
}

// truncateFiles ends the stored log at next.truncation.end, inside last.
func (l *Log) truncateFiles(last extent, next manifest) error {
	writer, end := l.writer, next.truncation.end
	if writer == nil || writer.attemptedEnd <= end {
		return nil
	}
	staleEnd := max(writer.attemptedEnd, writer.staleEnd)
	if next.isTruncating = writer.start.Position >= end; next.isTruncating {
		staleEnd = last.end.Position + 1 // Its index and its patch are stale too.
	} else {
		last.segment, next.truncation = writer.segment, truncation{}
	}
	if next.isTruncating || next.saved != l.manifest.saved {
		if err := l.storeManifest(next); err != nil {
			return err
		}
	}
	if err := l.applyTruncation(); err != nil {
		return err
	}
	if err := l.resumeWriter(last.segment, min(end, writer.end), staleEnd); err != nil {
		return err
	}
	if err := l.eraseStale(l.writer); err != nil {
		return err
	}
	return l.finishTruncation()
}

func (l *Log) emptyLog(quarantineName string) error {
	l.mutex.Lock()
	first := l.state.First.Position
	l.generation++
	l.state, l.segments, l.indexes, l.termsInferred = State{}, nil, nil, false
	l.durableMark, l.storedMark = flushMark{}, flushMark{}
	l.forgetDamage(Range{getDetachedEnd(l.detached), noLimit})
	l.cache.reset(0)
	l.space.isWriteRefused = false
	l.mutex.Unlock()
	// The log may restart at any position, even one that a spare once held.
	if err := errors.Join(l.replaceWriter(nil), l.discardSpares()); err != nil {
		return err
	}
	return l.emptyDirectory(truncation{first: first, quarantineName: quarantineName})
}

// emptyDirectory removes every segment file, released ones included, except for the detached ranges.
func (l *Log) emptyDirectory(removal truncation) error {
	l.forgetReleased()
	if err := l.storeManifest(manifest{isTruncating: true, truncation: removal, detached: listBounds(l.getSnapshot().detached), fence: l.endJournal()}); err != nil {
		return err
	}
	if err := l.applyTruncation(); err != nil {
		return err
	}
	return l.finishTruncation()
}

// applyTruncation removes the files of the truncation in the manifest, if any.
func (l *Log) applyTruncation() error {
	if !l.manifest.isTruncating {
		return nil
	}
	segments, _, err := listFiles(l.fs, l.directory)
	if err == nil {
		_, segments = l.manifest.splitDetached(segments)
		_, err = l.removeTruncatedFiles(segments, l.manifest.truncation)
	}
	return err
}

// removeTruncatedFiles returns the segments that remain.
func (l *Log) removeTruncatedFiles(segments []segment, removal truncation) ([]segment, error) {
	keptCount := countSegmentsBefore(segments, removal.end)
	for index, removed := range segments[keptCount:] {
		var err error
		if removal.quarantineName == "" || removed.start.Position < removal.first {
			err = l.discardFile(l.getPath(removed), estimateFileBytes(segments, keptCount+index))
		} else {
			err = l.moveToQuarantine(l.getPath(removed), removal.quarantineName, removed)
		}
		if err != nil && removed.start.Position >= l.manifest.getDetachedEnd() {
			return nil, err
		} else if err != nil { // It is released, and cannot pass for log, so Maintain may try again.
			l.mutex.Lock()
			l.space.addUnused(unusedFile{segment: removed})
			l.mutex.Unlock()
		}
	}
	if removal.quarantineName != "" {
		if err := l.syncQuarantine(removal.quarantineName); err != nil {
			return nil, err
		}
	}
	return segments[:keptCount], l.fs.SyncDirectory(l.directory)
}

// discardFile leaves the deletion, which is slow for a large file, to Maintain, unless the rename fails.
func (l *Log) discardFile(path string, fileBytes int64) error {
	sparePath := l.reserveSparePath()
	l.addGarbage(sparePath, fileBytes)
	if l.fs.Rename(path, sparePath) == nil {
		return nil
	}
	return l.fs.Remove(path)
}

func (l *Log) finishTruncation() error {
	if !l.manifest.isTruncating {
		return nil
	}
	next := l.manifest
	next.isTruncating, next.truncation = false, truncation{}
	return l.storeManifest(next)
}
