package replication

import (
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestExtendedRangesStartAtTheirTrueOffset(t *testing.T) {
	checkpoint, inside, saved := ids.Point{Position: 1000, Offset: 20}, ids.Point{Position: 1200, Offset: 23}, ids.Point{Position: 1500, Offset: 26}
	detached, added := ids.Range{End: ids.Point{Position: 400, Offset: 7}}, ids.Range{First: checkpoint, End: saved}
	for name, test := range map[string]struct {
		account  wire.Account
		expected ids.RangeSet
	}{
		"empty log":                       {wire.Account{End: checkpoint.Position}, ids.RangeSet{added}},
		"empty log with a detached range": {wire.Account{Has: ids.RangeSet{detached}, End: checkpoint.Position}, ids.RangeSet{detached, added}},
		"log that ends inside a segment":  {wire.Account{Has: ids.RangeSet{{End: inside}}, End: inside.Position}, ids.RangeSet{{End: saved}}},
	} {
		if actual := extendRanges(&test.account, checkpoint, saved); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the ranges are %v, expected %v", name, actual, test.expected)
		}
	}
}
