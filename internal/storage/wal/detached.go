package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// The log is one contiguous range, from First to End. Older log that does not adjoin it
// stays in detached ranges, which can be read and released but not appended to:
//
//	[detached)   gap   [detached)   gap   [First ................ End)
//
// Their segment files are in the log's directory, and the manifest lists the ranges. So
// Detach and Adopt each take effect with one write of the manifest.

// rangeBounds is what the manifest stores of a detached range.
type rangeBounds struct {
	first ids.Position
	end   ids.Point
	// lastTerm wrote the batch that ends at end. It tells whether an override has replaced the range.
	lastTerm ids.Term
}

// segmentRun is a contiguous range. segments is not empty, and never modified in place.
type segmentRun struct {
	segments []segment
	end      ids.Point
	lastTerm ids.Term
}

func (r segmentRun) getRange() ids.Range { return ids.Range{First: r.segments[0].start, End: r.end} }

func listBounds(runs []segmentRun) (bounds []rangeBounds) {
	for _, run := range runs {
		bounds = append(bounds, rangeBounds{run.segments[0].start.Position, run.end, run.lastTerm})
	}
	return bounds
}

// isDetached reports whether the segment at start belongs to a detached range.
func (m *manifest) isDetached(start ids.Position) bool {
	return slices.ContainsFunc(m.detached, func(bounds rangeBounds) bool { return bounds.first <= start && start < bounds.end.Position })
}

// splitDetached divides the segment files of a directory into the detached ranges and the others.
func (m *manifest) splitDetached(segments []segment) (detached []segmentRun, others []segment) {
	for _, bounds := range m.detached {
		if from, to := countSegmentsBefore(segments, bounds.first), countSegmentsBefore(segments, bounds.end.Position); from < to {
			detached = append(detached, segmentRun{slices.Clone(segments[from:to]), bounds.end, bounds.lastTerm})
		}
	}
	return detached, slices.DeleteFunc(segments, func(s segment) bool { return m.isDetached(s.start.Position) })
}

// getDetachedEnd returns the end of the last detached range, or 0.
func getDetachedEnd(detached []segmentRun) ids.Position {
	if len(detached) == 0 {
		return 0
	}
	return detached[len(detached)-1].end.Position
}

func (s *snapshot) newDetachedView(run segmentRun) *snapshot {
	return &snapshot{
		State:    State{First: run.segments[0].start, End: run.end, Durable: run.end, Stored: run.end},
		segments: run.segments, cacheStart: noLimit, generation: s.generation, isDetached: true,
	}
}

// listViews returns a view of each detached range and then s, unless the log is empty.
func (s *snapshot) listViews() (views []*snapshot) {
	for _, run := range s.detached {
		views = append(views, s.newDetachedView(run))
	}
	if len(s.segments) > 0 {
		views = append(views, s)
	}
	return views
}

// selectRange returns a view of the first detached range that matches, or else s.
func (s *snapshot) selectRange(matches func(ids.Range) bool) *snapshot {
	for _, run := range s.detached {
		if matches(run.getRange()) {
			return s.newDetachedView(run)
		}
	}
	return s
}

// selectPosition returns the view through which the byte at position is read.
func (s *snapshot) selectPosition(position ids.Position) *snapshot {
	return s.selectRange(func(stored ids.Range) bool { return stored.Contains(position) })
}

// ListDetached returns the detached ranges in order, without I/O.
func (l *Log) ListDetached() (ranges []ids.Range) {
	for _, run := range l.getSnapshot().detached {
		ranges = append(ranges, run.getRange())
	}
	return ranges
}

// ListIntactRanges returns, in order and without I/O, what a peer can copy: the detached
// ranges and the segments that end by limit, except for segments with known damage,
// be it known only from before the restart.
func (l *Log) ListIntactRanges(limit ids.Position) (ranges []ids.Range) {
	view, damage := l.getSnapshotWithDamage()
	runs := view.detached
	if count := countSegmentsBefore(view.segments, min(limit, view.Stored.Position)+1) - 1; count > 0 {
		runs = append(slices.Clip(runs), segmentRun{segments: view.segments[:count], end: view.segments[count].start})
	}
	for _, run := range runs {
		rest := run.getRange()
		for _, damaged := range damage {
			if damaged.To <= rest.First.Position || damaged.From >= rest.End.Position {
				continue
			}
			if end := run.segments[max(0, countSegmentsBefore(run.segments, damaged.From+1)-1)].start; end.Position > rest.First.Position {
				ranges = append(ranges, ids.Range{First: rest.First, End: end})
			}
			if rest.First = rest.End; damaged.To <= run.segments[len(run.segments)-1].start.Position {
				rest.First = run.segments[countSegmentsBefore(run.segments, damaged.To)].start
			}
		}
		if rest.First != rest.End {
			ranges = append(ranges, rest)
		}
	}
	return ranges
}

// Detach durably turns the whole log into a detached range, and leaves the log empty.
// The next Append must start at or after the end of that range. After ErrNoSpace the log is unchanged.
func (l *Log) Detach() error {
	defer l.excludeWriters()()
	if err := l.flushLocked(); err != nil {
		return err
	}
	view := l.getSnapshot()
	if len(view.segments) == 0 {
		return nil
	}
	if err := l.recordFailure(l.growManifest(len(view.detached) + 1)); err != nil {
		return fmt.Errorf("detach the log: %w", err)
	}
	// The segment's file must hold all of it, and no patch may apply to a file that later replaces it.
	if err := l.recordFailure(l.stageBytes(patch{})); err != nil {
		return fmt.Errorf("detach the log: %w", err)
	}
	l.mutex.Lock()
	l.detached = append(slices.Clip(l.detached), segmentRun{l.segments, l.state.End, l.state.Terms.LastTerm()})
	l.isFirstPinned = true // A release would now take segments of the detached range.
	l.mutex.Unlock()
	defer l.unpinFirst()
	return l.failTruncation(l.emptyLog(""))
}

// pinFirst suspends Release until unpinFirst. The caller holds maintenanceMutex.
func (l *Log) pinFirst() snapshot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isFirstPinned = true
	return l.getSnapshotLocked()
}

func (l *Log) unpinFirst() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isFirstPinned = false
}

// CheckDetached reports, without I/O, whether a detached range is no part of the log that has terms,
// and whether one ends after limit.
func (l *Log) CheckDetached(terms record.TermHistory, limit ids.Position) (hasDiverged, exceedsLimit bool) {
	detached := l.getSnapshot().detached
	if len(detached) == 0 {
		return false, false
	}
	last := detached[len(detached)-1]
	return !last.isPartOf(terms), last.end.Position > limit
}

func (r segmentRun) isPartOf(terms record.TermHistory) bool {
	return terms.FindTermBefore(r.end.Position) == r.lastTerm
}

// CutDetached durably removes the newest detached log of an empty log, until
// CheckDetached finds nothing. If any has diverged, it keeps them in the directory that it returns.
func (l *Log) CutDetached(terms record.TermHistory, limit ids.Position) (quarantineDirectory string, err error) {
	defer l.excludeWriters()()
	view := l.getSnapshot()
	if view.failure != nil {
		return "", view.failure
	}
	if len(view.segments) > 0 || len(view.detached) == 0 {
		return "", errors.New("cut the detached ranges: the log is not empty, or has none")
	}
	removal := truncation{first: view.detached[0].segments[0].start.Position}
	if hasDiverged, _ := l.CheckDetached(terms, limit); hasDiverged {
		if removal.quarantineName, err = l.createQuarantine(LabelDiverged); err != nil {
			return "", fmt.Errorf("quarantine a detached range: %w", err)
		}
	}
	kept := slices.Clone(view.detached)
	for len(kept) > 0 {
		run := &kept[len(kept)-1]
		if run.isPartOf(terms) && run.end.Position <= limit {
			break
		}
		last := run.segments[len(run.segments)-1]
		lastTerm := terms.FindTermBefore(last.start.Position)
		if !run.isPartOf(terms) {
			end, err := l.quarantineDivergedTail(extent{last, run.end}, terms, limit, removal.quarantineName)
			if err == nil && end != last.start {
				run.end, run.lastTerm = end, terms.FindTermBefore(end.Position)
				break
			}
			if err == nil {
				lastTerm, err = l.readTermBefore(view.selectPosition(last.start.Position), last)
			}
			if err != nil {
				return "", fmt.Errorf("cut the detached ranges: %w", err)
			}
		}
		if *run = (segmentRun{run.segments[:len(run.segments)-1], last.start, lastTerm}); len(run.segments) == 0 {
			kept = kept[:len(kept)-1]
		}
	}
	l.mutex.Lock()
	l.generation++
	l.detached = kept
	l.forgetDamage(Range{getDetachedEnd(kept), noLimit})
	l.mutex.Unlock()
	if err := l.failTruncation(l.emptyDirectory(removal)); err != nil || removal.quarantineName == "" {
		return "", err
	}
	return l.finishQuarantine(removal.quarantineName), nil
}

// quarantineDivergedTail returns the end, by limit, of the batches of source that are part of the log with
// terms, and copies the others to a quarantine. It returns the start of source if that keeps no record.
func (l *Log) quarantineDivergedTail(source extent, terms record.TermHistory, limit ids.Position, quarantineName string) (ids.Point, error) {
	end := source.start
	err := l.scanSegment(source.segment, func(s *scanner) {
		s.scan(source.end.Position, source.end.Position, func(batch record.Batch) {
			if position := batch.End().Position; position <= limit && batch.Term == terms.FindTermBefore(position) {
				end = batch.End()
			}
		})
	})
	if err != nil || end.Offset == source.start.Offset {
		return source.start, err
	}
	return end, l.copySegmentTail(source, end, quarantineName)
}

// readTermBefore returns the term of the batch before a segment, which its checkpoint has too, or 0 if both are damaged.
func (l *Log) readTermBefore(run *snapshot, next segment) (ids.Term, error) {
	batch, err := l.readBatch(run, next.start.Position)
	if errors.Is(err, ErrDamaged) && next.start != run.First {
		batch, err = l.readBatchBefore(run, next.start.Position)
	}
	return batch.Term, ignoreError(err, ErrDamaged)
}

// releaseDetached queues the detached segments that end by before for Maintain. The caller holds the mutex.
func (l *Log) releaseDetached(before ids.Position) {
	for len(l.detached) > 0 {
		run := l.detached[0]
		count := countSegmentsBefore(run.segments, before+1) - 1
		if run.end.Position <= before {
			count = len(run.segments)
		}
		if count <= 0 {
			return
		}
		for index, released := range run.segments[:count] {
			size := released.getFileOffset(run.end.Position)
			if index+1 < len(run.segments) {
				size = estimateFileBytes(run.segments, index)
			}
			l.space.addUnused(unusedFile{segment: released, size: size})
			l.space.maxAppendedBytes += size
		}
		if run.segments = run.segments[count:]; len(run.segments) > 0 {
			l.forgetDamage(Range{0, run.segments[0].start.Position})
			l.detached = slices.Concat([]segmentRun{run}, l.detached[1:])
			return
		}
		l.forgetDamage(Range{0, run.end.Position})
		l.detached = l.detached[1:]
	}
}

// findDetachedLimit is FindReleaseLimit for an offset before First.
func (s *snapshot) findDetachedLimit(offset ids.Offset) (limit ids.Position) {
	for _, run := range s.detached {
		if run.end.Offset <= offset {
			limit = run.end.Position
		} else if index := findSegmentByOffset(run.segments, offset); index >= 0 {
			return run.segments[index].start.Position
		}
	}
	return limit
}
