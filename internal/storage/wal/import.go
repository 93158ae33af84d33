package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// The log grows backward by whole segments. An Import checks one segment and writes it to a
// file with a spare's name, which a restart deletes. Adopt checks it against its neighbors,
// and only then makes it part of the log.

// ExportedSegment describes a segment that a peer is about to copy.
type ExportedSegment struct {
	ids.Range
	// Previous is the start of the segment before it, or its own if that is unknown.
	Previous ids.Position
}

// FindSegmentEndingBy returns, without I/O, the newest segment that ends at or before
// position and takes no further batch.
func (l *Log) FindSegmentEndingBy(position ids.Position) (ExportedSegment, bool) {
	view := l.getSnapshot()
	if count := countSegmentsBefore(view.segments, min(position, view.Durable.Position)+1) - 1; count > 0 {
		return view.getExtent(count - 1).export(), true
	}
	for _, run := range slices.Backward(view.detached) {
		if run.end.Position <= position {
			return extent{run.segments[len(run.segments)-1], run.end}.export(), true
		}
		if count := countSegmentsBefore(run.segments, position+1) - 1; count > 0 {
			return extent{run.segments[count-1], run.segments[count].start}.export(), true
		}
	}
	return ExportedSegment{}, false
}

func (e extent) export() ExportedSegment {
	return ExportedSegment{ids.Range{First: e.start, End: e.end}, e.previousPosition}
}

// Import receives one segment. It is not safe for concurrent use. It ends with Adopt or Discard.
type Import struct {
	log   *Log
	terms record.TermHistory
	path  string
	// file is nil once Finish or Discard has run.
	file      vfs.File
	fileBytes int64
	// unwritten starts at fileBytes, in aligned memory.
	unwritten []byte

	// The first batch sets these fields.
	segment          segment
	index            *index
	previousChecksum record.Checksum
	chain            State
}

// StartImport begins a segment whose predecessor starts at previous. buffer is optional
// memory from an earlier Finish.
func (l *Log) StartImport(previous ids.Position, buffer []byte) (*Import, error) {
	path := l.reserveSparePath()
	file, err := l.fs.Open(path, vfs.ReadWrite|vfs.Create|vfs.Direct)
	if err != nil {
		return nil, markNoSpace(err)
	}
	return &Import{log: l, terms: l.GetState().Terms, path: path, file: file, unwritten: buffer[:0], segment: segment{previousPosition: previous}}, nil
}

// GetRange returns what has been written.
func (i *Import) GetRange() ids.Range { return ids.Range{First: i.segment.start, End: i.chain.End} }

// Write verifies the segment's next whole batches: their checksums, their chain, and their
// terms against the log's term history.
func (i *Import) Write(batches []byte) error {
	for batch, err := range record.Batches(batches) {
		if err == nil {
			err = batch.Verify()
		}
		if err == nil {
			err = i.addBatch(batch.Header)
		}
		if err != nil {
			return err
		}
	}
	for piece := range slices.Chunk(batches, maxImportWriteBytes) {
		if err := i.writeBlocks(piece, false); err != nil {
			return err
		}
	}
	return nil
}

const maxImportWriteBytes = 1 << 20

func (i *Import) addBatch(header record.Header) error {
	isFirst, position := i.index == nil, header.Start.Position
	if isFirst != (header.Kind == record.KindCheckpoint) {
		return fmt.Errorf("%w: the batch at position %d has kind %d, and a segment has one checkpoint, at its start", ErrDiscontinuous, position, header.Kind)
	}
	if expected := i.terms.FindTermBefore(position + 1); header.Term != expected {
		return fmt.Errorf("%w: term at position %d is %d, expected %d", ErrDiscontinuous, position, header.Term, expected)
	}
	if isFirst {
		i.segment = segment{header.Start, min(i.segment.previousPosition, position), header.UnixNano}
		i.index, i.previousChecksum = newIndex(header.Start), header.PreviousChecksum
	} else if err := i.chain.checkSuccessor(header); err != nil {
		return err
	}
	i.index.add(header)
	i.chain.advance(header)
	return nil
}

// writeBlocks adds data to the file. It keeps a partial block back, unless isLast.
func (i *Import) writeBlocks(data []byte, isLast bool) error {
	blockSize, length := i.log.blockSize, int64(len(i.unwritten)+len(data))
	if size := roundUp(length, blockSize); size > int64(cap(i.unwritten)) {
		i.unwritten = append(allocateStaging(size)[:0], i.unwritten...)
	}
	i.unwritten = append(i.unwritten, data...)
	writeBytes := length - length%blockSize
	if isLast {
		writeBytes = roundUp(length, blockSize)
		clear(i.unwritten[length:writeBytes])
	}
	if writeBytes == 0 {
		return nil
	}
	if _, err := i.file.WriteAt(i.unwritten[:writeBytes], i.fileBytes); err != nil {
		return markNoSpace(err)
	}
	i.fileBytes += writeBytes
	i.unwritten = i.unwritten[:copy(i.unwritten, i.unwritten[min(writeBytes, length):])]
	return nil
}

// Finish makes the file durable, and returns its buffer for the next StartImport.
func (i *Import) Finish() (buffer []byte, err error) {
	if i.index == nil {
		return nil, fmt.Errorf("%w: the segment has no batch", ErrDiscontinuous)
	}
	if err = i.writeBlocks(i.index.encode(i.chain.End), true); err == nil {
		err = i.file.Sync()
	}
	err = errors.Join(err, i.file.Close())
	buffer, i.file, i.unwritten, i.index = i.unwritten, nil, nil, nil
	return buffer, err
}

// Discard leaves the file to Maintain. After Finish it does no I/O, and after Adopt nothing.
func (i *Import) Discard() {
	if i.file != nil {
		_ = i.file.Close() // Its content no longer matters.
	}
	if i.path != "" {
		i.log.addGarbage(i.path, i.fileBytes)
	}
	i.file, i.path = nil, ""
}

// Adopt durably adds finished imports to the log. They must be contiguous and newest first, and end
// at First or where a detached range starts, unless mayDetach. They replace a detached range's last
// segment if that is shorter. After ErrDiscontinuous or ErrTooManyRanges, the log is unchanged.
func (l *Log) Adopt(imports []*Import, mayDetach bool) error {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	l.mutex.Lock()
	l.isFirstPinned = true
	l.mutex.Unlock()
	defer l.unpinFirst()
	view := l.getSnapshot()
	if view.failure != nil {
		return view.failure
	}
	imports = slices.Clone(imports)
	slices.Reverse(imports)
	detached, prepended, err := l.planAdoption(&view, imports, mayDetach)
	if err != nil {
		return err
	}
	if err := l.storeAdoption(&view, imports, detached, prepended); err != nil {
		return l.recordFailure(fmt.Errorf("add older segments to the log: %w", err))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.detached = detached; len(prepended) > 0 {
		l.segments, l.state.First = slices.Concat(prepended, l.segments), prepended[0].start
		l.detachedDamage = subtractRange(l.detachedDamage, Range{l.state.First.Position, noLimit})
	}
	return nil
}

// planAdoption returns the detached ranges that result, and the segments that join the log before First.
// imports is oldest first.
func (l *Log) planAdoption(view *snapshot, imports []*Import, mayDetach bool) (detached []segmentRun, prepended []segment, err error) {
	oldest, newest := imports[0], imports[len(imports)-1]
	added := segmentRun{end: newest.chain.End, lastTerm: newest.chain.Terms.LastTerm()}
	for index, current := range imports {
		if index > 0 {
			if err := imports[index-1].chain.checkSuccessor(current.getCheckpoint()); err != nil {
				return nil, nil, err
			}
		}
		added.segments = append(added.segments, current.segment)
	}
	if view.Durable == view.First || added.end.Position > view.First.Position || !added.isPartOf(view.Terms) {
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
		checkpoint, err := l.readBatch(view.selectPosition(successor.Position), successor.Position)
		if err == nil {
			err = newest.chain.checkSuccessor(checkpoint.Header)
		}
		if err != nil && !errors.Is(err, ErrDamaged) { // Then the terms must suffice, as for a repair.
			return nil, nil, err
		}
	} else if !mayDetach {
		return nil, nil, fmt.Errorf("%w: %+v does not end at %+v", ErrDiscontinuous, added.getRange(), successor)
	}
	if count := len(before); count > 0 && before[count-1].end.Position == oldest.segment.start.Position {
		end := before[count-1].end.Position
		last, err := l.readBatchBefore(view.selectPosition(end-1), end)
		if err == nil {
			err = (&State{End: last.End(), LastChecksum: last.Checksum}).checkSuccessor(oldest.getCheckpoint())
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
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
	case len(before)+len(after) >= MaxDetachedRanges/2 && len(before)+len(after) == len(view.detached):
		return nil, nil, ErrTooManyRanges // The other half is left for Detach.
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
		case last.start != oldest.segment.start || run.end.Position > oldest.chain.End.Position:
			return nil, nil, fmt.Errorf("%w: %+v overlaps the detached range %+v", ErrDiscontinuous, added.getRange(), run.getRange())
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
	isRenamed := false
	for index, file := range l.getSpace().unused {
		if !file.isReleased() || file.segment.start.Position < first {
			continue
		}
		path := l.reserveSparePath()
		if err := ignoreError(l.fs.Rename(l.getPath(file.segment), path), fs.ErrNotExist); err != nil {
			return markNoSpace(err)
		}
		l.mutex.Lock()
		l.space.unused[index] = unusedFile{sparePath: path, size: file.size}
		l.mutex.Unlock()
		isRenamed = true
	}
	if !isRenamed {
		return nil
	}
	return l.fs.SyncDirectory(l.directory)
}
