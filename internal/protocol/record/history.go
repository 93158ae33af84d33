package record

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// TermStart is the point at which a term's first batch begins.
type TermStart struct {
	Term  ids.Term  `json:"term"`
	Start ids.Point `json:"start"`
}

// TermHistory lists every term of a log in order, released ones included.
// One process writes each term and never rewrites it, so two logs that share
// a TermStart are identical up to the end of the shorter copy of that term.
type TermHistory []TermStart

// LastTerm returns the term of the last batch, or 0 for an empty log.
func (h TermHistory) LastTerm() ids.Term {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].Term
}

// FindTerm returns the term that wrote the record at offset.
func (h TermHistory) FindTerm(offset ids.Offset) ids.Term {
	for _, term := range slices.Backward(h) {
		if term.Start.Offset <= offset {
			return term.Term
		}
	}
	return 0
}

// FindTermBefore returns the term of the batch that ends at position.
func (h TermHistory) FindTermBefore(position ids.Position) ids.Term {
	for len(h) > 0 && h[len(h)-1].Start.Position >= position {
		h = h[:len(h)-1]
	}
	return h.LastTerm()
}

// FindCommonEnd returns the end of the longest prefix that two logs share,
// given the history and the end of each.
func FindCommonEnd(left TermHistory, leftEnd ids.Point, right TermHistory, rightEnd ids.Point) ids.Point {
	sharedCount := 0
	for sharedCount < min(len(left), len(right)) && left[sharedCount] == right[sharedCount] {
		sharedCount++
	}
	if sharedCount == 0 {
		return ids.Point{}
	}
	if sharedCount < len(left) {
		leftEnd = left[sharedCount].Start
	}
	if sharedCount < len(right) {
		rightEnd = right[sharedCount].Start
	}
	if leftEnd.Position < rightEnd.Position {
		return leftEnd
	}
	return rightEnd
}
