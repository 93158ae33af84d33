package topology

import (
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestReusedRangeStartsWhereTheAppointeeMayDiverge(t *testing.T) {
	for name, test := range map[string]struct {
		lastTerm          ids.Term
		earlier, expected ids.Offset
	}{
		"log of the deposed term":    {lastTerm: 9, earlier: 100, expected: 20},
		"unsaved end of an old term": {lastTerm: 7, earlier: 100, expected: 15},
		"abandoned log":              {lastTerm: 3, earlier: 100, expected: 0},
		"earlier override":           {lastTerm: 9, earlier: 10, expected: 10},
	} {
		appointee := Process{Member: 1, Boot: "boot"}
		report := Report{Process: appointee, Confirmed: true, LastTerm: test.lastTerm, Saved: ids.Point{Offset: 15}}
		next := &Configuration{CommitSet: []Process{appointee}, ForcedEnd: ids.Point{Offset: 20}, ReusedOffset: &test.earlier}
		override := Change{Kind: KindAllowDataLoss, Evidence: &Evidence{Reports: []Report{report}}}
		next.markReusedOffsets(&Configuration{Term: 9, ForcedTerm: 5}, override)
		if *next.ReusedOffset != test.expected {
			t.Errorf("%s: ReusedOffset is %d, expected %d", name, *next.ReusedOffset, test.expected)
		}
	}
}
