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

// EstimatePosition returns the position of offset, which r must contain, if all records have one size.
func (r Range) EstimatePosition(offset Offset) Position {
	share := float64(offset-r.First.Offset) / float64(r.End.Offset-r.First.Offset)
	return r.First.Position + Position(share*float64(r.End.Position-r.First.Position))
}

// RaiseTo returns the best lower bound that p and bound give together.
func (p Point) RaiseTo(bound Point) Point {
	return Point{Position: max(p.Position, bound.Position), Offset: max(p.Offset, bound.Offset)}
}
