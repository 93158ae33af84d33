package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/epochlog/epochlog/internal/protocol/ids"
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

// GetDamage returns the lowest range that is known to be damaged, without I/O.
// Both ends are batch boundaries.
func (l *Log) GetDamage() (from, to ids.Position, found bool) { return l.GetDamageAfter(0) }

// GetDamageAfter is GetDamage for the ranges that end after position.
func (l *Log) GetDamageAfter(position ids.Position) (from, to ids.Position, found bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, damaged := range l.damage {
		if damaged.To > position {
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

// recordDamage returns errStale if the segment that was read has since been
// truncated, repaired or released, which may explain what the read saw.
func (l *Log) recordDamage(view *snapshot, source segment, ranges ...Range) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.generation != view.generation || source.start.Position < l.state.First.Position {
		return errStale
	}
	for _, damaged := range ranges {
		l.damage = insertRange(l.damage, damaged)
	}
	return nil
}

// checkSegment scans the durable part of a segment, records its damage, and
// returns an index of its valid batches.
func (l *Log) checkSegment(view *snapshot, source extent) (*index, error) {
	rebuilt, end := newIndex(source.start), min(source.end.Position, view.Durable.Position)
	var damage []Range
	err := l.scanSegment(source.segment, func(s *scanner) {
		_, damage = s.scan(end, end, rebuilt.addBatch)
	})
	// After an error that no block explains, the scan reports the remainder as damaged.
	if err != nil && !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	if view.isDetached {
		return rebuilt, nil // A read of the damage records it.
	}
	return rebuilt, l.recordDamage(view, source.segment, damage...)
}

// diagnoseFailedRead tells damage from a span that the caller chose wrongly.
func (l *Log) diagnoseFailedRead(view *snapshot, source extent, span Range, cause error) error {
	if view.isDetached {
		return l.recordDetachedDamage(source)
	}
	l.dropCache(source.segment) // The page cache may hold an intact copy.
	if _, err := l.checkSegment(view, source); err != nil {
		return err
	}
	if err := l.checkKnownDamage(span.From); err != nil {
		return err
	}
	if errors.Is(cause, errInvalid) {
		return newBoundaryError(span)
	}
	return cause
}
