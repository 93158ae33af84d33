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
		report := Report{Process: appointee, Confirmed: true, LastTerm: test.lastTerm, Saved: ids.Point{Offset: 15}, End: ids.Point{Offset: 20}}
		next := &Configuration{CommitSet: []Process{appointee}, ReusedOffset: &test.earlier}
		override := Change{Kind: KindAllowDataLoss, Evidence: &Evidence{Reports: []Report{report}}}
		next.markReusedOffsets(&Configuration{Term: 9, ForcedTerm: 5, CommitSet: []Process{{Member: 2}}}, override)
		if *next.ReusedOffset != test.expected {
			t.Errorf("%s: ReusedOffset is %d, expected %d", name, *next.ReusedOffset, test.expected)
		}
	}
}

func TestOffsetsAreReusedOnlyIfAChangeMayLoseRecords(t *testing.T) {
	const none = -1
	primary, standby := Process{Member: 1, Boot: "boot"}, Process{Member: 2, Boot: "boot"}
	restarted := Process{Member: 2, Boot: "later"}
	for name, test := range map[string]struct {
		kind       Kind
		appointee  Process
		unreported []ids.MemberID
		expected   int
	}{
		"override to a running synchronous standby": {KindTrustDisks, standby, nil, none},
		"override to a restarted one":               {KindTrustDisks, restarted, nil, 20},
		"override that skips the primary's epochs":  {KindTrustDisks, standby, []ids.MemberID{1}, 20},
		"failover": {KindFailover, standby, nil, none},
		"failover that skips the primary's epochs": {KindFailover, standby, []ids.MemberID{1}, 20},
		"swap that skips a standby's epochs":       {KindSetCommitSet, primary, []ids.MemberID{2}, 0},
		"swap without an asynchronous standby":     {KindSetCommitSet, primary, []ids.MemberID{3}, none},
	} {
		change := Change{Kind: test.kind, Unreported: test.unreported}
		if test.appointee != primary {
			report := Report{Process: test.appointee, Confirmed: true, Healthy: true, LastTerm: 9, End: ids.Point{Offset: 20}}
			change.Evidence = &Evidence{Reports: []Report{report}}
		}
		next, actual := &Configuration{CommitSet: []Process{test.appointee}}, none
		next.markReusedOffsets(&Configuration{Term: 9, CommitSet: []Process{primary, standby}}, change)
		if next.ReusedOffset != nil {
			actual = int(*next.ReusedOffset)
		}
		if actual != test.expected {
			t.Errorf("%s: ReusedOffset is %d, expected %d", name, actual, test.expected)
		}
	}
}
