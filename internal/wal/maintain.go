package wal

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/epochlog/epochlog/internal/vfs"
)

const (
	maxSpareCount = 2
	// One step of Maintain deletes files until it reaches either of these limits.
	maxDeletedBytes = 32 << 20
	maxDeletedFiles = 64
	// maxFillBytes is how many zeros one step of Maintain writes.
	maxFillBytes = 1 << 20
	// maxHeadroomBytes bounds the zeros ahead of a segment of unknown length.
	maxHeadroomBytes = 8 << 20
	// bulkFlushBytes is the mean flush size above which zero-filling costs more
	// bandwidth than it saves in latency.
	bulkFlushBytes = 128 << 10
	// recentSegmentCount is how many segments predict the length of the next.
	recentSegmentCount = 4
)

// Maintain does one bounded step of background work: it recycles or deletes
// released segments, prepares the next segment's file, and refreshes the free
// space. It reports whether more work is waiting. A full volume is no error.
func (l *Log) Maintain() (more bool, err error) {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	view := l.getSnapshot()
	if view.failure != nil {
		return false, view.failure
	}
	refreshSpace := func(*snapshot) (bool, error) { return false, l.refreshSpace() }
	for _, step := range []func(*snapshot) (bool, error){l.reclaimFiles, l.shrinkSegment, refreshSpace, l.prepareFiles} {
		didWork, err := step(&view)
		if err != nil && !errors.Is(err, ErrNoSpace) {
			return false, fmt.Errorf("maintain the log: %w", err)
		}
		more = more || didWork && err == nil
	}
	return more, nil
}

// computeMaxFileBytes returns the file size that a complete segment may keep.
func computeMaxFileBytes(segmentBytes int64) int64 {
	return roundUpToBlock(segmentBytes + segmentBytes/32 + computeMaxIndexBytes(segmentBytes))
}

// shrinkSegment frees the unused end of a file that was prepared for a longer segment.
func (l *Log) shrinkSegment(*snapshot) (found bool, err error) {
	l.mutex.Lock()
	if len(l.space.oversized) == 0 {
		l.mutex.Unlock()
		return false, nil
	}
	start := l.space.oversized[0]
	l.space.oversized = l.space.oversized[1:]
	isComplete := l.writer != nil && start < l.writer.start.Position
	l.mutex.Unlock()
	view := l.getSnapshot()
	if !isComplete || start < view.First.Position {
		return true, nil
	}
	target := view.findExtent(start)
	return true, updateFile(l.fs, l.getPath(target.segment), func(file vfs.File) error {
		size, err := file.GetSize()
		if err != nil {
			return err
		}
		return file.Truncate(min(size, computeMaxFileBytes(target.getFileOffset(target.end.Position))))
	})
}

// reclaimFiles reports whether it found a file to recycle or delete.
func (l *Log) reclaimFiles(view *snapshot) (found bool, err error) {
	// With First in the hint, deletions need no order and no directory sync.
	next := l.hint
	if next.describeFirst(view); len(view.segments) > 0 && next.hasFirst && next.first != l.hint.first {
		if err := l.storeHint(next); err != nil {
			return false, err
		}
	}
	for fileCount, byteCount := 0, int64(0); fileCount < maxDeletedFiles && byteCount < maxDeletedBytes; fileCount++ {
		size, ok, err := l.reclaimFile(view)
		if !ok || err != nil {
			return found, markNoSpace(err)
		}
		found, byteCount = true, byteCount+size
	}
	return found, nil
}

// reclaimFile recycles or deletes one file, if there is one. Only the holder of
// maintenanceMutex removes entries from the queues.
func (l *Log) reclaimFile(view *snapshot) (size int64, found bool, err error) {
	space := l.getSpace()
	isReleased := len(space.released) > 0 && space.released[0].start.Position < l.hint.first.start.Position
	switch {
	case isReleased:
		file := space.released[0]
		size = file.size
		if file.isRecyclable && len(space.spares) < maxSpareCount && space.volumeFreeBytes >= l.reserveBytes &&
			size <= 2*max(view.predictFileBytes(), blockSize) {
			err = l.recycleFile(l.getPath(file.segment))
		} else {
			err = l.fs.Remove(l.getPath(file.segment))
		}
	case len(space.garbage) > 0:
		size, err = space.garbage[0].size, l.fs.Remove(space.garbage[0].path)
	default:
		return 0, false, nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, true, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.space.reclaimableBytes -= size; isReleased {
		l.space.released = l.space.released[1:]
	} else {
		l.space.garbage = l.space.garbage[1:]
	}
	return size, true, nil
}

func (l *Log) recycleFile(path string) error {
	sparePath := l.reserveSparePath()
	if err := l.fs.Rename(path, sparePath); err != nil {
		return err
	}
	err := l.addSpare(sparePath)
	if err != nil {
		l.addGarbage(sparePath, 0)
	}
	return err
}

// predictFileBytes returns the size that the next segment's file should have:
// that of the longest recent segment, with its index and some variation.
func (s *snapshot) predictFileBytes() int64 {
	var length int64
	for index := max(0, len(s.segments)-recentSegmentCount); index < len(s.segments); index++ {
		recent := s.getExtent(index)
		length = max(length, recent.getFileOffset(recent.end.Position), int64(recent.start.Position-recent.previousPosition))
	}
	return length + length/256
}

// prepareFiles does one step toward files in which a flush overwrites blocks.
// Such a flush changes no metadata, and takes half the time of one that
// allocates. It reports whether it did anything.
func (l *Log) prepareFiles(view *snapshot) (bool, error) {
	l.mutex.Lock()
	writer, space := l.writer, l.space
	l.mutex.Unlock()
	if space.volumeFreeBytes < l.reserveBytes {
		return len(space.spares) > 0, l.discardSpares()
	}
	if writer == nil {
		return false, nil
	}
	if len(space.spares) == 0 {
		return true, l.addSpare(l.reserveSparePath())
	}
	if space.meanFlushBytes >= bulkFlushBytes {
		return false, nil
	}
	file, missingBytes := writer.file, countMissingHeadroom(view, writer)
	if missingBytes <= 0 {
		file = space.spares[0]
		missingBytes = view.predictFileBytes() - file.size.Load()
		if missingBytes < file.size.Load()/64 && missingBytes < maxFillBytes {
			return false, nil
		}
	}
	fillBytes := min(roundUpToBlock(missingBytes), maxFillBytes)
	if fillBytes <= 0 || space.volumeFreeBytes-fillBytes < l.reserveBytes {
		return false, nil
	}
	// The sync may have consumed the report of an error in a concurrent flush.
	return true, l.fail(file.extend(fillBytes))
}

// countMissingHeadroom returns how far to extend the file being written. A
// segment that outgrows its predecessor, as the first one does, is kept ahead
// of the writer in proportion to its length, so an idle log stays small.
func countMissingHeadroom(view *snapshot, writer *segmentWriter) int64 {
	length, size := max(0, writer.getFileOffset(view.Durable.Position)), writer.file.size.Load()
	headroom := min(length, maxHeadroomBytes)
	if size-length >= headroom/2 || writer.start != view.LastCheckpoint {
		return 0
	}
	if previousLength := int64(writer.start.Position - writer.previousPosition); length <= previousLength+previousLength/64 {
		return min(previousLength-size, headroom)
	}
	return length + headroom - size
}
