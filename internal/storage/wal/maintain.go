package wal

import (
	"errors"
	"fmt"
)

const (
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

// ErrFailed marks an error of Maintain after which no write succeeds. The process should exit:
// it may attempt no flush that would tell it so.
var ErrFailed = errors.New("the log has failed")

// Maintain does one bounded step of background work: it recycles or deletes
// released segments, prepares the next segment's file, and refreshes the free
// space. It reports whether more work is waiting. A full volume is no error.
// ErrFailed is final, as an error of Flush is.
func (l *Log) Maintain() (more bool, err error) { return l.maintain(true) }

// MaintainWithoutFill is Maintain, but writes no zeros. Those take as much of the device as the log does.
func (l *Log) MaintainWithoutFill() (more bool, err error) { return l.maintain(false) }

func (l *Log) maintain(mayFill bool) (more bool, err error) {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	defer func() {
		if failure := l.getSnapshot().failure; err != nil && failure != nil && !errors.Is(failure, ErrClosed) {
			err = fmt.Errorf("%w: %w", ErrFailed, err)
		}
	}()
	view := l.getSnapshot()
	if view.failure != nil {
		return false, view.failure
	}
	if err := l.checkDirectory(); err != nil {
		return false, err
	}
	refreshSpace := func(*snapshot) (bool, error) { return false, l.refreshSpace() }
	prepareFiles := func(view *snapshot) (bool, error) { return l.prepareFiles(view, mayFill) }
	for _, step := range []func(*snapshot) (bool, error){l.reclaimFiles, l.shrinkSegment, refreshSpace, l.prepareJournal, prepareFiles} {
		didWork, err := step(&view)
		if err != nil && !errors.Is(err, ErrNoSpace) {
			return false, fmt.Errorf("maintain the log: %w", err)
		}
		more = more || didWork && err == nil
	}
	return more, nil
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
func (l *Log) prepareFiles(view *snapshot, mayFill bool) (bool, error) {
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
	if !mayFill || space.meanFlushBytes >= bulkFlushBytes {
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
	fillBytes := min(roundUp(missingBytes, l.blockSize), maxFillBytes)
	if fillBytes <= 0 || space.volumeFreeBytes-fillBytes < l.reserveBytes {
		return false, nil
	}
	// A failed sync is final, as in a flush.
	return true, l.recordFailure(file.extend(fillBytes, l.blockSize))
}

// countMissingHeadroom returns how far to extend the file being written. A
// segment that outgrows its predecessor, as the first one does, is kept ahead
// of the writer in proportion to its length, so an idle log stays small.
func countMissingHeadroom(view *snapshot, writer *segmentWriter) int64 {
	length, size := max(0, writer.getFileOffset(view.Stored.Position)), writer.file.size.Load()
	headroom := min(length, maxHeadroomBytes)
	if size-length >= headroom/2 || writer.start != view.LastCheckpoint {
		return 0
	}
	if previousLength := int64(writer.start.Position - writer.previousPosition); length <= previousLength+previousLength/64 {
		return min(previousLength-size, headroom)
	}
	return length + headroom - size
}
