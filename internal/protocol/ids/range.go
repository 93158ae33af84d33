package ids

// Range is the log from First up to, but not including, End.
type Range struct {
	First Point `json:"first"`
	End   Point `json:"end"`
}

// Contains reports whether the range has the byte at position.
func (r Range) Contains(position Position) bool {
	return r.First.Position <= position && position < r.End.Position
}

// ContainsOffset reports whether the range has the record at offset.
func (r Range) ContainsOffset(offset Offset) bool {
	return r.First.Offset <= offset && offset < r.End.Offset
}

// RaiseTo returns the best lower bound that p and bound give together.
func (p Point) RaiseTo(bound Point) Point {
	return Point{Position: max(p.Position, bound.Position), Offset: max(p.Offset, bound.Offset)}
}
