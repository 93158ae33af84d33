package wal

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// Release moves First to the last segment start that is at most before and
// whose checkpoint is durable, and releases the detached segments that end by before.
// It does no I/O: Maintain removes the files, and
// until it has run, a restart brings them back.
func (l *Log) Release(before ids.Position) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.state.Stored == l.state.First || l.isFirstPinned {
		return
	}
	detached := l.detached
	if l.releaseDetached(before); len(detached) > 0 && before > detached[0].segments[0].start.Position {
		l.unstoredRelease = l.unstoredRelease.Union(listRunRanges(detached).Subtract(listRunRanges(l.detached)))
	}
	if count := countSegmentsBefore(l.segments, min(before, l.state.Stored.Position-1)+1) - 1; count > 0 {
		l.unstoredRelease = l.unstoredRelease.Union(ids.NewRangeSet(ids.Range{First: l.state.First, End: l.segments[count].start}))
		l.releaseSegments(count, true)
		l.state.First = l.segments[0].start
		l.cache.dropBefore(l.state.First.Position)
		l.forgetDamage(Range{0, l.state.First.Position})
	}
}

func listRunRanges(runs []segmentRun) (ranges ids.RangeSet) {
	for _, run := range runs {
		ranges = ranges.Union(ids.NewRangeSet(run.getRange()))
	}
	return ranges
}

// ListUnstoredReleases returns, without I/O, the released log that a restart would bring back.
func (l *Log) ListUnstoredReleases() ids.RangeSet {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.unstoredRelease
}

// releaseSegments queues the first count segments for Maintain.
func (l *Log) releaseSegments(count int, isRecyclable bool) {
	for index, released := range l.segments[:count] {
		size := estimateFileBytes(l.segments, index)
		l.space.addUnused(unusedFile{segment: released, size: size, isRecyclable: isRecyclable})
		l.space.maxAppendedBytes += size
	}
	l.segments = l.segments[count:]
}

// estimateFileBytes returns the length of a segment, or zero for the last one.
func estimateFileBytes(segments []segment, index int) int64 {
	return segments[index].getFileOffset(segments[min(index+1, len(segments)-1)].start.Position)
}

// FindSegmentStart returns the highest segment start that is at most position,
// or First. It does no I/O.
func (l *Log) FindSegmentStart(position ids.Position) ids.Point {
	view := l.getSnapshot()
	if position <= view.First.Position || len(view.segments) == 0 {
		return view.First
	}
	return view.findExtent(position).start
}

// FindSegment returns the finished or detached segment that has position. It does no I/O.
func (l *Log) FindSegment(position ids.Position) (bounds ids.Range, isFound bool) {
	view := l.getSnapshot()
	owner := view.selectPosition(position)
	index := countSegmentsBefore(owner.segments, position+1) - 1
	if index < 0 || index == len(owner.segments)-1 && !owner.isDetached {
		return ids.Range{}, false
	}
	found := owner.getExtent(index)
	return ids.Range{First: found.start, End: found.end}, true
}

// FindReleaseLimit returns the highest segment start before which every record
// is below offset, or 0. It does no I/O.
func (l *Log) FindReleaseLimit(offset ids.Offset) ids.Position {
	view := l.getSnapshot()
	if index := findSegmentByOffset(view.segments, offset); index >= 0 {
		return view.segments[index].start.Position
	}
	return view.findDetachedLimit(offset)
}

// FindAgeLimit returns the highest segment start before which every record is
// older than cutoff, or First. It does no I/O.
func (l *Log) FindAgeLimit(cutoff time.Time) ids.Position {
	view := l.getSnapshot()
	limit := view.First.Position
	// A linear search, because batch times go backward when a clock does.
	for _, next := range view.segments[min(1, len(view.segments)):] {
		if !time.Unix(0, next.previousUnixNano).Before(cutoff) {
			break
		}
		limit = next.start.Position
	}
	return limit
}

// GetTerms returns State.Terms, for a caller that does not import this package.
func (l *Log) GetTerms() record.TermHistory { return l.GetState().Terms }
