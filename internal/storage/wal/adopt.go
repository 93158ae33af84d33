package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// errReleasedFileRemains prevents only the adoption of that file's range, and is not final.
var errReleasedFileRemains = errors.New("a released segment file cannot be removed")

// Adopt durably stores finished imports, which must be contiguous and newest first.
//
// One that lies inside the log or a detached range replaces a finished segment that has known
// damage or no file, and otherwise changes nothing. The others add log before First. They must
// end where stored log starts, unless mayDetach, and they replace a detached range's last
// segment if that is shorter. After an error, only some of the newest may have been adopted.
func (l *Log) Adopt(imports []*Import, mayDetach bool) error {
	for index := 1; index < len(imports); index++ {
		if err := imports[index].chain.checkSuccessor(imports[index-1].getCheckpoint()); err != nil {
			return err
		}
	}
	for len(imports) > 0 {
		count, err := l.adoptNewest(imports, mayDetach)
		if err != nil {
			return err
		}
		imports = imports[count:]
	}
	return nil
}

// adoptNewest takes one atomic step of Adopt, and returns how many imports that has consumed.
func (l *Log) adoptNewest(imports []*Import, mayDetach bool) (count int, err error) {
	// Only a replacement excludes flushes, and only until the doublewrite file cannot undo it.
	if view := l.getSnapshot(); view.containsImport(imports[0]) {
		return 1, l.replaceSegment(imports[0])
	}
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	view := l.pinFirst()
	defer l.unpinFirst()
	if count = slices.IndexFunc(imports, view.containsImport); count < 0 {
		count = len(imports)
	}
	if view.failure != nil || count == 0 {
		return 0, view.failure
	}
	return count, l.extendBackward(view, imports[:count], mayDetach)
}

// containsImport reports whether one stored range covers all of candidate.
func (s *snapshot) containsImport(candidate *Import) bool {
	run, _ := s.findStored(candidate.segment.start.Position)
	return run != nil && candidate.chain.End.Position <= run.Stored.Position
}

// replaceSegment renames the file of replacement over a damaged one, or to where one is
// missing. The manifest does not change, so a crash leaves one file or the other.
func (l *Log) replaceSegment(replacement *Import) error {
	start, end := replacement.segment.start, replacement.chain.End
	l.flushMutex.Lock()
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	l.pinFirst()
	defer l.unpinFirst()
	view, damage := l.getSnapshotWithDamage()
	run, owner := view.findStored(start.Position)
	isDamaged := run != nil && slices.ContainsFunc(damage, func(damaged Range) bool {
		return damaged.From < owner.end.Position && damaged.To > owner.start.Position
	})
	err := view.failure
	if err == nil && isDamaged && l.doublewrite.stored.segment.start == owner.start {
		// The blocks of a repair may hold other damage, which recovery would write back.
		err = l.recordFailure(l.stageBytes(patch{}))
	}
	l.flushMutex.Unlock()
	if err != nil || !isDamaged {
		return err
	}
	// A shorter one is a whole segment only if the file after it is missing.
	isPartial := end != owner.end && owner.end != run.End && run.findExtent(owner.end.Position).previousPosition == start.Position
	if isPartial || end.Position > owner.end.Position || !run.isDetached && owner.end.Position >= run.Stored.Position ||
		view.Terms.FindTermBefore(end.Position) != replacement.chain.Terms.LastTerm() {
		return fmt.Errorf("%w: %+v is no finished segment of the log", ErrDiscontinuous, replacement.GetRange())
	}
	if err := errors.Join(l.checkPredecessor(run, replacement), l.checkSuccessorOf(run, replacement)); err != nil {
		return err
	}
	stored := replacement.segment
	if start == owner.start {
		stored = owner.segment
	}
	if err = markNoSpace(l.fs.Rename(replacement.path, l.getPath(stored))); err == nil {
		replacement.path = ""
		err = l.fs.SyncDirectory(l.directory)
	}
	if err != nil {
		return l.recordFailure(fmt.Errorf("replace a damaged segment: %w", err))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.generation++
	l.forgetDamage(Range{start.Position, end.Position})
	if start != owner.start {
		l.insertStored(stored)
	}
	if end != owner.end {
		l.insertStored(segment{end, start.Position, replacement.latestUnixNano})
	}
	return nil
}

// checkPredecessor checks that added continues the batch of run before it. If there
// is none or it is damaged, the terms must suffice, as for a repair.
func (l *Log) checkPredecessor(run *snapshot, added *Import) error {
	start := added.segment.start.Position
	if start <= run.First.Position {
		return nil
	}
	last, err := l.readBatchBefore(run, start)
	if err != nil {
		return ignoreError(err, ErrDamaged)
	}
	return (&State{End: last.End(), LastChecksum: last.Checksum}).checkSuccessor(added.getCheckpoint())
}

// checkSuccessorOf is checkPredecessor for the batch after added.
func (l *Log) checkSuccessorOf(run *snapshot, added *Import) error {
	end := added.chain.End.Position
	if end >= run.End.Position {
		return nil
	}
	next, err := l.readBatch(run, end)
	if err != nil {
		return ignoreError(err, ErrDamaged)
	}
	return added.chain.checkSuccessor(next.Header)
}

// extendBackward adds imports that no stored range contains.
func (l *Log) extendBackward(view snapshot, imports []*Import, mayDetach bool) error {
	imports = slices.Clone(imports)
	slices.Reverse(imports)
	detached, prepended, err := l.planAdoption(&view, imports, mayDetach)
	if err != nil {
		return err
	}
	if err := l.storeAdoption(&view, imports, detached, prepended); errors.Is(err, errReleasedFileRemains) {
		return err
	} else if err != nil {
		return l.recordFailure(fmt.Errorf("add older segments to the log: %w", err))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.detached = detached; len(prepended) > 0 {
		l.segments, l.state.First = slices.Concat(prepended, l.segments), prepended[0].start
	}
	if start := imports[0].segment.start.Position; view.selectPosition(start).isDetached {
		l.generation++
		l.forgetDamage(Range{start, imports[0].chain.End.Position})
	}
	return nil
}

// planAdoption returns the detached ranges that result, and the segments that join the log before First.
// imports is oldest first.
func (l *Log) planAdoption(view *snapshot, imports []*Import, mayDetach bool) (detached []segmentRun, prepended []segment, err error) {
	oldest, newest := imports[0], imports[len(imports)-1]
	added := segmentRun{end: newest.chain.End, lastTerm: newest.chain.Terms.LastTerm()}
	for _, current := range imports {
		added.segments = append(added.segments, current.segment)
	}
	if view.Stored == view.First || added.end.Position > view.First.Position || !added.isPartOf(view.Terms) {
		return nil, nil, fmt.Errorf("%w: %+v of term %d does not precede the log, which starts at %+v", ErrDiscontinuous, added.getRange(), added.lastTerm, view.First)
	}
	before, after, err := view.splitAround(oldest, added)
	if err != nil {
		return nil, nil, err
	}
	successor := view.First
	if len(after) > 0 {
		successor = after[0].segments[0].start
	}
	isAdjoining := successor.Position == added.end.Position
	if isAdjoining {
		if err := l.checkSuccessorOf(view.selectPosition(successor.Position), newest); err != nil {
			return nil, nil, err
		}
	} else if !mayDetach {
		return nil, nil, fmt.Errorf("%w: %+v does not end at %+v", ErrDiscontinuous, added.getRange(), successor)
	}
	if count := len(before); count > 0 && before[count-1].end.Position == oldest.segment.start.Position {
		if err := l.checkPredecessor(view.selectPosition(oldest.segment.start.Position-1), oldest); err != nil {
			return nil, nil, err
		}
		before, added.segments = before[:count-1], slices.Concat(before[count-1].segments, added.segments)
	}

	switch {
	case isAdjoining && len(after) == 0:
		return before, added.segments, nil
	case isAdjoining:
		after[0].segments = slices.Concat(added.segments, after[0].segments)
		return slices.Concat(before, after), nil, nil
	default:
		return slices.Concat(before, []segmentRun{added}, after), nil, nil
	}
}

// splitAround returns the detached ranges before and after added, whose first segment is oldest. If that
// replaces a shorter one, it takes its name, so that one rename does it.
func (s *snapshot) splitAround(oldest *Import, added segmentRun) (before, after []segmentRun, err error) {
	for _, run := range s.detached {
		switch last := run.segments[len(run.segments)-1]; {
		case run.segments[0].start.Position >= added.end.Position:
			after = append(after, run)
		case run.end.Position <= oldest.segment.start.Position:
			before = append(before, run)
		case last.start.Position > oldest.segment.start.Position || run.end.Position > oldest.chain.End.Position:
			return nil, nil, fmt.Errorf("%w: %+v overlaps the detached range %+v", ErrDiscontinuous, added.getRange(), run.getRange())
		case last.start != oldest.segment.start: // The file of the shorter one is missing.
			before = append(before, segmentRun{segments: run.segments, end: oldest.segment.start})
		default:
			oldest.segment, added.segments[0] = last, last
			if len(run.segments) > 1 {
				before = append(before, segmentRun{segments: run.segments[:len(run.segments)-1], end: last.start})
			}
		}
	}
	return before, after, nil
}

// getCheckpoint returns the fields of the first header that chain it to its predecessor.
func (i *Import) getCheckpoint() record.Header {
	return record.Header{Start: i.segment.start, PreviousChecksum: i.previousChecksum, Term: i.chain.Terms[0].Term}
}

// storeAdoption names the files while the manifest still calls them released, so a crash deletes them.
func (l *Log) storeAdoption(view *snapshot, imports []*Import, detached []segmentRun, prepended []segment) error {
	if err := l.growManifest(len(detached)); err != nil {
		return err
	}
	if err := l.storeRetained(view); err != nil {
		return err
	}
	first := imports[0].segment.start.Position
	if len(prepended) > 0 {
		first = prepended[0].start.Position
	}
	if err := l.renameReleased(first); err != nil {
		return err
	}
	for _, current := range imports {
		if err := l.fs.Rename(current.path, l.getPath(current.segment)); err != nil {
			l.addUnnamed(imports, view)
			return markNoSpace(err)
		}
		current.path = ""
	}
	if err := l.fs.SyncDirectory(l.directory); err != nil {
		return err
	}
	next := l.manifest
	if next.detached = listBounds(detached); len(prepended) > 0 {
		next.first = prepended[0]
	}
	err := l.storeManifest(next)
	if err != nil {
		l.addUnnamed(imports, view)
	}
	return err
}

// addUnnamed queues the files that a failed adoption has renamed, and the manifest does not name, as released.
func (l *Log) addUnnamed(imports []*Import, view *snapshot) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, current := range imports {
		if current.path == "" && !view.selectPosition(current.segment.start.Position).isDetached {
			l.space.addUnused(unusedFile{segment: current.segment, size: current.fileBytes})
		}
	}
}

// renameReleased durably takes the segment names from the released files at or after first.
// Such a file may be partly deleted, and would otherwise pass for a segment again.
func (l *Log) renameReleased(first ids.Position) error {
	for index, file := range l.getSpace().unused {
		if !file.isReleased() || file.segment.start.Position < first {
			continue
		}
		path := l.reserveSparePath()
		if err := ignoreError(l.fs.Rename(l.getPath(file.segment), path), fs.ErrNotExist); err != nil {
			return fmt.Errorf("%w: %w", errReleasedFileRemains, markNoSpace(err))
		}
		l.mutex.Lock()
		l.space.unused[index] = unusedFile{sparePath: path, size: file.size}
		l.mutex.Unlock()
		l.hasUnsyncedRename = true
	}
	if !l.hasUnsyncedRename {
		return nil
	}
	l.hasUnsyncedRename = false
	return l.fs.SyncDirectory(l.directory)
}
