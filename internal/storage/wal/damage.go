package wal

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// Range is the positions [From, To).
type Range struct {
	From ids.Position `json:"from"`
	To   ids.Position `json:"to"`
}

// subtractRange returns the parts of ranges that are outside removed.
func subtractRange(ranges []Range, removed Range) []Range {
	var result []Range
	for _, current := range ranges {
		if current.From < removed.From {
			result = append(result, Range{current.From, min(current.To, removed.From)})
		}
		if current.To > removed.To {
			result = append(result, Range{max(current.From, removed.To), current.To})
		}
	}
	return result
}

// insertRange returns sorted ranges that include added.
func insertRange(ranges []Range, added Range) []Range {
	ranges = append(subtractRange(ranges, added), added)
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.From, b.From) })
	return ranges
}

// forgetDamage records that span is intact, or no longer stored. The caller holds the mutex.
func (l *Log) forgetDamage(span Range) {
	l.damage, l.suspected = subtractRange(l.damage, span), subtractRange(l.suspected, span)
	l.termDamage = subtractRange(l.termDamage, span)
}

// getSnapshotWithDamage also returns the damaged and the suspected ranges of that moment, in order.
func (l *Log) getSnapshotWithDamage() (snapshot, []Range) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	damage := l.damage
	for _, span := range l.suspected {
		damage = insertRange(damage, span)
	}
	return l.getSnapshotLocked(), damage
}

// GetDamage returns the lowest range from First on that is known to be damaged, without I/O.
// Both ends are batch boundaries.
func (l *Log) GetDamage() (from, to ids.Position, found bool) { return l.GetDamageAfter(0) }

// GetDamageAfter is GetDamage for the ranges that end after position.
func (l *Log) GetDamageAfter(position ids.Position) (from, to ids.Position, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, damaged := range l.damage {
		if damaged.To > max(position, getDetachedEnd(l.detached)) {
			return damaged.From, damaged.To, true
		}
	}
	return 0, 0, false
}

func (l *Log) findDamage(position ids.Position) (Range, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, damaged := range l.damage {
		if damaged.From <= position && position < damaged.To {
			return damaged, true
		}
	}
	return Range{}, false
}

func (l *Log) checkKnownDamage(position ids.Position) error {
	if damaged, found := l.findDamage(position); found {
		return fmt.Errorf("%w from position %d to %d", ErrDamaged, damaged.From, damaged.To)
	}
	return nil
}

// recordDamage stores the result of a scan of span. It returns errStale if that has
// since been truncated, repaired or released, which may explain what the scan saw.
func (l *Log) recordDamage(view *snapshot, span Range, damage []Range) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current := l.getSnapshotLocked()
	if l.generation != view.generation || span.From < current.selectPosition(span.From).First.Position {
		return errStale
	}
	l.suspected = subtractRange(l.suspected, span)
	for _, damaged := range damage {
		l.damage = insertRange(l.damage, damaged)
	}
	return nil
}

// checkSegment scans the durable part of a segment, records its damage, and
// returns an index of its valid batches.
func (l *Log) checkSegment(view *snapshot, source extent) (*index, error) {
	rebuilt := newIndex(source.start)
	return rebuilt, l.verifySegment(view, source, rebuilt.addBatch)
}

// verifySegment is checkSegment for a caller that visits the valid batches itself.
func (l *Log) verifySegment(view *snapshot, source extent, visit func(record.Batch)) error {
	end := min(source.end.Position, view.Stored.Position)
	var damage []Range
	err := l.scanSegment(source.segment, func(s *scanner) {
		if end == view.End.Position && !view.isDetached {
			s.knownEnd, s.knownChecksum = end, view.LastChecksum
		} else if next, err := l.peekHeader(view, view.findExtent(end).segment, end); err == nil {
			s.knownEnd, s.knownChecksum = next.Start.Position, next.PreviousChecksum
		}
		_, damage = s.scan(end, end, visit)
	})
	// After an error that no block explains, the scan reports the remainder as damaged.
	if err != nil && (!vfs.IsUnreadable(err) || len(damage) == 0) {
		return err
	}
	if err = l.recordDamage(view, Range{source.start.Position, end}, damage); err == nil && len(damage) > 0 {
		if end == view.Stored.Position && !view.isDetached && l.GetState().End.Position > end { // A flush may have overwritten it during the scan.
			l.recheckLastBlock(view)
		}
		_ = l.storeScrubState(nil) // The next StoreScrubState tries again, and reports the error.
	}
	return err
}

// diagnoseFailedRead tells damage from a transient fault, and from a span that the caller chose
// wrongly. After a transient fault it returns the first batch of span. A peer may discard its log
// on ErrOutOfRange, so that takes a verified batch that crosses an end of span.
func (l *Log) diagnoseFailedRead(view *snapshot, source extent, span Range) (found record.Batch, err error) {
	l.dropCache(source.segment) // The page cache may hold an intact copy.
	err = l.verifySegment(view, source, func(batch record.Batch) {
		if batch.Start.Position <= span.From && span.From < batch.End().Position {
			found = record.Batch{Header: batch.Header, Bytes: slices.Clone(batch.Bytes)}
		}
	})
	switch {
	case err != nil:
	case found.Bytes == nil:
		err = cmp.Or(l.checkKnownDamage(span.From), errStale) // The scrub may have cleared the damage since.
	case found.Start.Position != span.From || found.End().Position > span.To:
		err = newBoundaryError(span)
	}
	return found, err
}

// FindIntactEnd returns the end of the last intact batch that ends by position, or else First.
// position must be a batch boundary, or inside known damage. Truncate accepts the result.
func (l *Log) FindIntactEnd(position ids.Position) (end ids.Point, err error) {
	err = l.retryIfStale(func(view *snapshot) error {
		if position > view.End.Position { // A truncation may have overtaken the caller.
			return fmt.Errorf("%w: position %d is after the end %d", ErrOutOfRange, position, view.End.Position)
		}
		for end = view.First; position > view.First.Position; {
			batch, err := l.readBatchBefore(view, position)
			damaged, isDamaged := l.findDamage(position - 1)
			if !isDamaged {
				end = batch.End()
				return err
			}
			position = damaged.From
		}
		return nil
	})
	return end, err
}
