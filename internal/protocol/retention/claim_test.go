package retention

import (
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestTrimOfOneWindowHidesNoRecordOfAnother(t *testing.T) {
	trimmed, untrimmed := ids.Point{Position: 100, Offset: 90}, ids.Point{Position: 200, Offset: 20}
	for _, claim := range []Claim{{trimmed, untrimmed}, {untrimmed, trimmed}} {
		if actual, expected := claim.Select(everything).GetFirst(), (ids.Point{Position: 100, Offset: 20}); actual != expected {
			t.Errorf("%v starts at %v, expected %v", claim, actual, expected)
		}
	}
}
