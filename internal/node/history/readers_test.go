package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// startRetirement retires n7. The commit set is n1 and n2, so two copies are needed, and every member has offsets 700 to 1050.
func startRetirement() *testTerm {
	term := startTerm(func(c *topology.Configuration) {
		c.Policy.SyncStandbys, c.CommitSet = 1, append(c.CommitSet, topology.Process{Member: 2})
		for id := ids.MemberID(4); id <= 7; id++ {
			c.Members = append(c.Members, topology.Member{ID: id, Name: fmt.Sprint("n", id), State: topology.StateActive})
		}
	})
	for index := range term.Standbys {
		term.attach(index, &fakeLog{first: 700, end: 1050}, 1)
	}
	term.Configuration.FindMemberByName("n7").Retiring = true
	return term
}

// listRequests returns the stored log that each member is asked to read.
func (t *testTerm) listRequests() map[string]ids.RangeSet {
	orders, requests := t.update(), map[string]ids.RangeSet{}
	add := func(name string, directory *wire.Directory) {
		if directory != nil && len(directory.Verification.Ranges) > 0 {
			requests[name] = directory.Verification.Ranges
		}
	}
	add("n1", t.keeper.GetDirectory())
	for index, s := range t.Standbys {
		add(s.Name, orders[index].Directory)
	}
	return requests
}

func (t *testTerm) reportUnverified(id ids.MemberID, unverified ids.RangeSet) {
	holding := t.findStandby(id).Holding
	holding.VerificationEpoch, holding.Unverified = t.getEpoch(), unverified
}

func TestOnlyTheNeededCopiesOfARetiringMemberAreRead(t *testing.T) {
	all := makeRanges(700, 1050)
	for name, test := range map[string]struct {
		change   func(*testTerm)
		expected map[string]ids.RangeSet
	}{
		"no fault": {func(*testTerm) {}, map[string]ids.RangeSet{"n3": all, "n4": all}},
		"silence":  {func(t *testTerm) { t.findStandby(3).IsAttached = false }, map[string]ids.RangeSet{"n4": all, "n5": all}},
		"damage": {
			func(t *testTerm) { t.attach(1, &fakeLog{first: 700, end: 1050, damaged: makeRanges(800, 900)}, 1) },
			map[string]ids.RangeSet{"n3": all, "n4": all, "n5": makeRanges(800, 900)},
		},
		"copy that was read already": {func(t *testTerm) { t.reportUnverified(6, nil) }, map[string]ids.RangeSet{"n3": all}},
		"own window": {
			func(t *testTerm) { t.findStandby(6).History = &topology.HistoryWindow{UntilTrim: true} },
			map[string]ids.RangeSet{"n3": all, "n6": all},
		},
		"too few asynchronous standbys": {
			func(t *testTerm) {
				for id := ids.MemberID(3); id <= 5; id++ {
					t.findStandby(id).IsAttached = false
				}
			},
			map[string]ids.RangeSet{"n2": all, "n6": all},
		},
	} {
		term := startRetirement()
		test.change(term)
		require.Equal(t, name, term.listRequests(), test.expected)
	}
}

func TestAnotherMemberReadsBesideASlowOne(t *testing.T) {
	for name, test := range map[string]struct {
		offsetsPerSecond ids.Offset
		isReplaced       bool
	}{"stalled": {0, true}, "a tenth of the rate": {5, true}, "half of the rate": {25, false}} {
		term := startRetirement()
		term.update()
		for second := range ids.Offset(readerTimeout / time.Second) {
			term.Now = term.Now.Add(time.Second)
			term.reportUnverified(3, makeRanges(700+50*(second+1), 1050))
			term.reportUnverified(4, makeRanges(700+test.offsetsPerSecond*(second+1), 1050))
			term.update()
		}
		requests := term.listRequests()
		require.Equal(t, name+": whether n5 is asked", len(requests["n5"]) > 0, test.isReplaced)
		require.Equal(t, name+": whether n4 goes on", len(requests["n4"]) > 0, true)
	}
}
