package ids_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func newPoint(position int) ids.Point {
	return ids.Point{Position: ids.Position(position), Offset: ids.Offset(position / 3)}
}

// newSetOfBits returns the set that has position N if bit N is set.
func newSetOfBits(bits uint32) (set ids.RangeSet) {
	for position := range 32 {
		switch last := len(set) - 1; {
		case bits>>position&1 == 0:
		case last >= 0 && set[last].End == newPoint(position):
			set[last].End = newPoint(position + 1)
		default:
			set = append(set, ids.Range{First: newPoint(position), End: newPoint(position + 1)})
		}
	}
	return set
}

func TestRangeSetMatchesBitOperations(t *testing.T) {
	for range 10_000 {
		leftBits, rightBits := rand.Uint32()|rand.Uint32(), rand.Uint32()&rand.Uint32()
		left, right := newSetOfBits(leftBits), newSetOfBits(rightBits)
		for name, result := range map[string][2]ids.RangeSet{
			"union":     {left.Union(right), newSetOfBits(leftBits | rightBits)},
			"subtract":  {left.Subtract(right), newSetOfBits(leftBits &^ rightBits)},
			"intersect": {right.Intersect(left), newSetOfBits(leftBits & rightBits)},
		} {
			if !slices.Equal(result[0], result[1]) {
				t.Fatalf("%s of %032b and %032b is %v, expected %v", name, leftBits, rightBits, result[0], result[1])
			}
		}
	}
}

func TestUnionWithATrimmedRangeHidesNoRecord(t *testing.T) {
	whole := ids.NewRangeSet(ids.Range{First: ids.Point{Position: 100, Offset: 10}, End: ids.Point{Position: 900, Offset: 90}})
	trimmed := whole.SelectFrom(ids.Point{Offset: 50})
	for _, other := range []ids.RangeSet{whole, whole.SelectFrom(ids.Point{Position: 200, Offset: 20})} {
		if _, found := trimmed.Union(other).FindOffset(30); !found {
			t.Errorf("the union of %v and %v lacks offset 30", trimmed, other)
		}
	}
}
