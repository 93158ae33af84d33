package wal

import (
	"errors"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// Repair durably replaces the first damaged range that a peer's whole batches
// reach, or its beginning. It ignores the batches outside the range, and returns
// ErrDiscontinuous if the others do not fit the log around them.
func (l *Log) Repair(batches []byte) error {
	defer l.excludeWriters()()
	view := l.getSnapshot()
	first, _ := record.ParseHeader(batches) // selectRepairBatches reports an error.
	from, to, found := l.GetDamageAfter(first.Start.Position)
	if view.failure != nil || !found {
		return view.failure
	}
	selected, err := selectRepairBatches(batches, Range{from, to})
	if err != nil || len(selected) == 0 {
		return err
	}
	err = l.retryIfStale(func(view *snapshot) error { return l.checkRepair(view, selected, to) })
	if err != nil {
		return err
	}
	for len(selected) > 0 {
		count := 1
		for count < len(selected) && selected[count].Kind != record.KindCheckpoint {
			count++
		}
		if err := l.rewriteBatches(selected[:count]); err != nil {
			return l.recordFailure(fmt.Errorf("repair the log: %w", err))
		}
		selected = selected[count:]
	}
	return nil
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
	for _, batch := range batches {
		if batch.Kind == record.KindCheckpoint && batch.Start.Position > l.writer.start.Position {
			return fmt.Errorf("%w: a segment starts at position %d, inside the last one", ErrDiscontinuous, batch.Start.Position)
		}
		if expected := selectTermsBefore(view.Terms, batch.Start.Position+1).LastTerm(); batch.Term != expected && !l.termsInferred {
			return fmt.Errorf("%w: term at position %d is %d, expected %d", ErrDiscontinuous, batch.Start.Position, batch.Term, expected)
		}
	}
	if first.Start.Position > view.First.Position {
		previous, err := l.readBatchBefore(view, first.Start.Position)
		if err == nil {
			err = (&State{End: previous.End(), LastChecksum: previous.Checksum}).checkSuccessor(first.Header)
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	if last.End().Position != damageEnd {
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

// rewriteBatches stores consecutive batches of one segment, creating its file
// if that is missing.
func (l *Log) rewriteBatches(batches []record.Batch) error {
	view, first := l.getSnapshot(), batches[0]
	if first.Start.Position < view.First.Position {
		return nil
	}
	target := view.findExtent(first.Start.Position).segment
	isMissing := first.Kind == record.KindCheckpoint && first.Start != target.start
	if isMissing {
		target = segment{first.Start, target.start.Position, first.UnixNano}
	}
	var data []byte
	var repaired State
	for _, batch := range batches {
		data = append(data, batch.Bytes...)
		repaired.replay(batch)
	}
	if err := l.checkDirectory(); err != nil {
		return err
	}
	if err := updateFile(l.fs, l.getPath(target), func(vfs.File) error { return nil }); err != nil {
		return err
	}
	if err := l.fs.SyncDirectory(l.directory); err != nil {
		return err
	}
	rewritten := patch{target, target.getFileOffset(first.Start.Position), data}
	if err := l.overwriteSegment(target, data, rewritten.offset); err != nil {
		return err
	}
	if writer := l.writer; writer.segment == target {
		rewritten.applyTo(writer.partialBlock, writer.getTail().offset)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.generation++
	l.forgetDamage(Range{first.Start.Position, repaired.End.Position})
	if l.termsInferred {
		l.state.Terms = mergeTerms(l.state.Terms, repaired.Terms)
	}
	if isMissing && target.start.Position < l.state.First.Position {
		l.space.addUnused(unusedFile{segment: target})
	} else if isMissing {
		l.segments = insertSegment(l.segments, target)
	}
	return nil
}
