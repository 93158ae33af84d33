package ids

import (
	"cmp"
	"slices"
)

// UnboundedOffset is the end of a range that extends to the end of the log.
const UnboundedOffset Offset = 1<<53 - 1 // The largest integer that every JSON parser reads exactly.

// UnboundedPoint is UnboundedOffset as a Point.
var UnboundedPoint = Point{Position: Position(UnboundedOffset), Offset: UnboundedOffset}

// RangeSet is a set of positions, as ranges that ascend, are not empty and do not touch.
// It is immutable, and its zero value is the empty set.
type RangeSet []Range

// NewRangeSet returns the union of ranges. A range from SelectFrom may start at a higher offset than
// its position has, so a merged range takes the lowest offset, and hides no record of another.
func NewRangeSet(ranges ...Range) (set RangeSet) {
	byFirst := func(left, right Range) int { return cmp.Compare(left.First.Position, right.First.Position) }
	if !slices.IsSortedFunc(ranges, byFirst) {
		ranges = slices.Clone(ranges)
		slices.SortStableFunc(ranges, byFirst)
	}
	for _, next := range ranges {
		switch last := len(set) - 1; {
		case next.First.Position >= next.End.Position:
		case last < 0 || set[last].End.Position < next.First.Position:
			set = append(set, next)
		default:
			if set[last].First.Offset = min(set[last].First.Offset, next.First.Offset); set[last].End.Position < next.End.Position {
				set[last].End = next.End
			}
		}
	}
	return set
}

// NewSuffix returns all log from first on.
func NewSuffix(first Point) RangeSet { return NewRangeSet(Range{First: first, End: UnboundedPoint}) }

// Union returns the positions that are in s or in other.
func (s RangeSet) Union(other RangeSet) RangeSet {
	if len(other) == 0 {
		return s
	}
	var buffer [8]Range // Most sets are short, and their concatenation stays on the stack.
	return NewRangeSet(append(append(buffer[:0], s...), other...)...)
}

// Subtract returns the positions of s that are not in other.
func (s RangeSet) Subtract(other RangeSet) (remaining RangeSet) {
	for _, current := range s {
		for _, removed := range other {
			if removed.End.Position <= current.First.Position || removed.First.Position >= current.End.Position {
				continue
			}
			if removed.First.Position > current.First.Position {
				remaining = append(remaining, Range{First: current.First, End: removed.First})
			}
			current.First = removed.End
		}
		if current.First.Position < current.End.Position {
			remaining = append(remaining, current)
		}
	}
	return remaining
}

// Intersect returns the positions that are in both s and other.
func (s RangeSet) Intersect(other RangeSet) RangeSet { return s.Subtract(s.Subtract(other)) }

// Find returns the range that has the byte at position.
func (s RangeSet) Find(position Position) (Range, bool) {
	return s.findRange(func(r Range) bool { return r.Contains(position) })
}

// FindOffset returns the range that has the record at offset.
func (s RangeSet) FindOffset(offset Offset) (Range, bool) {
	return s.findRange(func(r Range) bool { return r.ContainsOffset(offset) })
}

func (s RangeSet) findRange(matches func(Range) bool) (Range, bool) {
	if index := slices.IndexFunc(s, matches); index >= 0 {
		return s[index], true
	}
	return Range{}, false
}

// GetFirst returns the lowest point of s, or UnboundedPoint if s is empty.
func (s RangeSet) GetFirst() Point {
	if len(s) == 0 {
		return UnboundedPoint
	}
	return s[0].First
}

// GetEnd returns the end of the last range, or the zero Point if s is empty.
func (s RangeSet) GetEnd() Point {
	if len(s) == 0 {
		return Point{}
	}
	return s[len(s)-1].End
}

// CountBytes returns the number of positions in s.
func (s RangeSet) CountBytes() (byteCount int64) {
	for _, r := range s {
		byteCount += int64(r.End.Position - r.First.Position)
	}
	return byteCount
}

// SelectFrom returns the part of s in a window. Both fields of start are lower bounds, so the
// result for a set whose ends are batch boundaries has every record of the window.
func (s RangeSet) SelectFrom(start Point) (selected RangeSet) {
	for _, r := range s {
		if r.End.Position > start.Position && r.End.Offset > start.Offset {
			r.First = Point{Position: max(r.First.Position, start.Position), Offset: max(r.First.Offset, start.Offset)}
			selected = append(selected, r)
		}
	}
	return selected
}

// SelectRecords returns the ranges of s that have a record.
func (s RangeSet) SelectRecords() RangeSet {
	return slices.DeleteFunc(slices.Clone(s), func(r Range) bool { return r.First.Offset >= r.End.Offset })
}
