package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// maxRepairWriteBytes bounds the write for which a repair delays maintenance and truncation.
const maxRepairWriteBytes = 1 << 20

// Repair durably replaces the first damaged range that a peer's whole batches reach, or the part
// of it from its beginning or from a checkpoint. It ignores the batches outside the range, and
// returns ErrDiscontinuous if the others do not fit the log around them.
func (l *Log) Repair(batches []byte) error {
	prepared, err := l.PrepareRepair(batches, nil)
	if err != nil {
		return err
	}
	return prepared.Finish()
}

// PreparedRepair is a repair that lacks only the blocks that its batches share with other log.
type PreparedRepair struct {
	log *Log
	// generation is the log's when the batches were checked. Any other makes the repair do nothing.
	generation uint64
	parts      []repairPart
}

// repairPart is the batches of one segment.
type repairPart struct {
	patch
	state State
	// written is the whole blocks, which need no doublewrite, since they hold nothing but damage.
	written patch
}

// PrepareRepair is the first step of Repair, and does nearly all of its I/O. It excludes no flush. throttle may be nil.
func (l *Log) PrepareRepair(batches []byte, throttle Throttle) (*PreparedRepair, error) {
	prepared := &PreparedRepair{log: l}
	first, _ := record.ParseHeader(batches) // selectRepairBatches reports an error.
	var selected []record.Batch
	err := l.retryIfStale(func(view *snapshot) (err error) {
		from, to, found := l.GetDamageAfter(first.Start.Position)
		if prepared.generation, selected = view.generation, nil; view.failure != nil || !found {
			return view.failure
		}
		if first.Kind == record.KindCheckpoint {
			from = max(from, first.Start.Position)
		}
		if selected, err = selectRepairBatches(batches, Range{from, to}); err != nil || len(selected) == 0 {
			return err
		}
		return l.checkRepair(view, selected, to)
	})
	for len(selected) > 0 && err == nil {
		count := 1
		for count < len(selected) && selected[count].Kind != record.KindCheckpoint {
			count++
		}
		err = prepared.addPart(selected[:count], throttle)
		selected = selected[count:]
	}
	return prepared, ignoreError(err, errStale)
}

// selectRepairBatches returns the verified chain of batches that starts the
// damaged range.
func selectRepairBatches(batches []byte, damaged Range) (selected []record.Batch, err error) {
	var chain State
	for batch, err := range record.Batches(batches) {
		if err == nil {
			err = batch.Verify()
		}
		switch {
		case err != nil:
			return nil, err
		case len(selected) == 0 && batch.End().Position <= damaged.From:
			continue
		case len(selected) > 0 && chain.End.Position == damaged.To:
			return selected, nil
		case len(selected) == 0 && batch.Start.Position != damaged.From || batch.End().Position > damaged.To:
			return nil, fmt.Errorf("%w: it covers positions %d to %d, and the damage %d to %d",
				ErrDiscontinuous, batch.Start.Position, batch.End().Position, damaged.From, damaged.To)
		case len(selected) > 0:
			if err := chain.checkSuccessor(batch.Header); err != nil {
				return nil, err
			}
		}
		chain.advance(batch.Header)
		selected = append(selected, batch)
	}
	return selected, nil
}

// checkRepair refuses batches from a log that has diverged from this one: they
// must match the term history, and chain to each neighbor that is readable.
func (l *Log) checkRepair(view *snapshot, batches []record.Batch, damageEnd ids.Position) error {
	first, last := batches[0], batches[len(batches)-1]
	if first.Start.Position < view.First.Position {
		return nil
	}
	l.mutex.Lock()
	writer, termsInferred := l.writer, l.termsInferred
	l.mutex.Unlock()
	for _, batch := range batches {
		if batch.Kind == record.KindCheckpoint && (writer == nil || batch.Start.Position > writer.start.Position) {
			return fmt.Errorf("%w: a segment starts at position %d, inside the last one", ErrDiscontinuous, batch.Start.Position)
		}
		if expected := selectTermsBefore(view.Terms, batch.Start.Position+1).LastTerm(); batch.Term != expected && !termsInferred {
			return fmt.Errorf("%w: term at position %d is %d, expected %d", ErrDiscontinuous, batch.Start.Position, batch.Term, expected)
		}
	}
	if first.Start.Position > view.First.Position && !l.followsStoredHeader(view, first.Header) {
		previous, err := l.readBatchBefore(view, first.Start.Position)
		if err == nil {
			err = (&State{End: previous.End(), LastChecksum: previous.Checksum}).checkSuccessor(first.Header)
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	if last.End().Position != damageEnd || l.precedesStoredHeader(view, last.Header) {
		return nil
	}
	next := record.Batch{Header: record.Header{Start: view.End, PreviousChecksum: view.LastChecksum}}
	var err error
	if damageEnd < view.End.Position {
		next, err = l.readBatch(view, damageEnd)
	}
	if err == nil {
		err = (&State{End: last.End(), LastChecksum: last.Checksum}).checkSuccessor(next.Header)
	}
	if errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// followsStoredHeader spares the read of a large neighbor. Its unverified header can confirm the chain, but not refute it.
func (l *Log) followsStoredHeader(view *snapshot, header record.Header) bool {
	position := header.Start.Position
	if _, isDamaged := l.findDamage(position - 1); isDamaged {
		return true // There is nothing to compare with.
	}
	owner := view.findExtent(position - 1)
	start, _, err := l.findBatch(view, owner, func(point ids.Point) bool { return point.Position >= position })
	if err != nil {
		return false
	}
	previous, err := l.peekHeader(view, owner.segment, start.Position)
	return err == nil && previous.End() == header.Start && previous.Checksum == header.PreviousChecksum
}

// precedesStoredHeader is followsStoredHeader for the next batch.
func (l *Log) precedesStoredHeader(view *snapshot, header record.Header) bool {
	end := header.End()
	next, err := l.peekHeader(view, view.findExtent(end.Position).segment, end.Position)
	return err == nil && next.Start == end && next.PreviousChecksum == header.Checksum
}

// runIfCurrent calls write while no truncation or deletion can run. It returns errStale if one has affected position.
func (r *PreparedRepair) runIfCurrent(position ids.Position, write func(*snapshot) error) error {
	l := r.log
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	view := l.pinFirst()
	defer l.unpinFirst()
	if view.failure != nil || view.generation != r.generation || position < view.First.Position {
		return cmp.Or(view.failure, errStale)
	}
	if err := write(&view); err != nil {
		return l.recordFailure(fmt.Errorf("repair the log: %w", err))
	}
	return nil
}

// addPart durably writes the whole blocks of consecutive batches of one segment.
func (r *PreparedRepair) addPart(batches []record.Batch, throttle Throttle) error {
	l, position := r.log, batches[0].Start.Position
	var part repairPart
	for _, batch := range batches {
		part.data = append(part.data, batch.Bytes...)
		part.state.replay(batch)
	}
	var file *writableFile
	err := r.runIfCurrent(position, func(view *snapshot) (err error) {
		part.segment, file, err = l.openForRepair(view, batches[0].Header)
		return err
	})
	if err != nil {
		return err
	}
	defer file.Close()
	part.offset = part.segment.getFileOffset(position)
	part.written = part.clip(part.segment, roundUp(part.offset, l.blockSize), part.getEnd()-part.getEnd()%l.blockSize)
	r.parts = append(r.parts, part)
	if len(part.written.data) == 0 {
		return nil
	}
	aligned, offset := vfs.AllocateAligned(int64(min(len(part.written.data), maxRepairWriteBytes))), part.written.offset
	for chunk := range slices.Chunk(part.written.data, maxRepairWriteBytes) {
		err := runThrottled(throttle, aligned[:copy(aligned, chunk)], int(l.blockSize), func(piece []byte, pieceOffset int) error {
			return r.runIfCurrent(position, func(*snapshot) error { return file.write(piece, offset+int64(pieceOffset)) })
		})
		if err != nil {
			return err
		}
		offset += int64(len(chunk))
	}
	return l.recordFailure(file.Sync())
}

// openForRepair opens the segment of the batch with header, and creates its file if that is missing.
func (l *Log) openForRepair(view *snapshot, header record.Header) (segment, *writableFile, error) {
	target := view.findExtent(header.Start.Position).segment
	isMissing := header.Kind == record.KindCheckpoint && header.Start != target.start
	if isMissing {
		target = segment{header.Start, target.start.Position, header.UnixNano}
		if _, isDamaged := l.findDamage(header.Start.Position - 1); isDamaged {
			target.previousPosition = header.Start.Position // Other files may be missing before it.
		}
	}
	if err := l.checkDirectory(); err != nil {
		return target, nil, err
	}
	file, err := l.openWritable(l.getPath(target), vfs.Create)
	if err != nil {
		return target, nil, err
	}
	if err := l.fs.SyncDirectory(l.directory); err != nil {
		return target, nil, errors.Join(err, file.Close())
	}
	if isMissing {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.insertStored(target)
	}
	return target, file, nil
}

// Finish completes the repair. It excludes flushes for the few blocks that it writes.
func (r *PreparedRepair) Finish() error {
	l := r.log
	defer l.excludeWriters()()
	view := l.getSnapshot()
	if view.failure != nil || view.generation != r.generation {
		return view.failure
	}
	for index := range r.parts {
		if part := &r.parts[index]; part.segment.start.Position >= view.First.Position {
			if err := l.finishRepair(part); err != nil {
				return l.recordFailure(fmt.Errorf("repair the log: %w", err))
			}
		}
	}
	return nil
}

func (l *Log) finishRepair(part *repairPart) error {
	target, remaining := part.segment, []patch{part.patch}
	if written, stored := part.written, l.doublewrite.stored; len(written.data) > 0 {
		// The doublewrite file may hold damaged blocks too, which recovery would write back.
		remaining = []patch{part.clip(target, 0, written.offset), written.clip(stored.segment, stored.offset, stored.getEnd()), part.clip(target, written.getEnd(), part.getEnd())}
	}
	for _, blocks := range remaining {
		if err := l.overwriteSegment(target, blocks.data, blocks.offset); err != nil {
			return err
		}
	}
	if writer := l.writer; writer.segment == target {
		part.applyTo(writer.partialBlock, writer.getTail().offset)
		writer.file.size.Store(max(writer.file.size.Load(), part.getEnd()))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.generation++
	l.forgetDamage(Range{target.start.Position + ids.Position(part.offset), part.state.End.Position})
	if l.termsInferred {
		l.state.Terms = mergeTerms(l.state.Terms, part.state.Terms)
	}
	return nil
}
