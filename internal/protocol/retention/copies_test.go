package retention

import (
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestSilentMemberMayHaveItsPendingLog(t *testing.T) {
	pending := ids.RangeSet{{End: ids.Point{Position: 1000, Offset: 10}}}
	for contact, expected := range map[Contact]ids.RangeSet{Silent: pending, Confirmed: nil} {
		assignment := Assignment{Holder: Holder{Account: wire.Account{Member: 1, Pending: pending}, Contact: contact}, Windows: Claim{{}}}
		if actual := (&Plan{Owed: everything}).DescribeCopy(&assignment, 1).Ranges; !slices.Equal(actual, expected) {
			t.Errorf("with contact %d, the copy has %v, expected %v", contact, actual, expected)
		}
	}
}

// No account shows the log of an Unknown member, so no other member is known to miss it.
func TestUnknownMemberMayHaveTheLastCopyOfAnotherWindow(t *testing.T) {
	for name, test := range map[string]struct {
		subject    Holder
		ownerState topology.State
		firstKept  int
		expected   ids.RangeSet
	}{
		"unknown":            {Holder{}, topology.StateActive, 12, ids.RangeSet{{First: makePoint(4), End: makePoint(12)}}},
		"window is complete": {Holder{}, topology.StateActive, 4, nil},
		"window has no hold": {Holder{}, topology.StateNeedsResync, 12, nil},
		"new":                {Holder{IsNew: true}, topology.StateActive, 12, nil},
		"reported no log":    {Holder{Contact: Silent}, topology.StateActive, 12, nil},
	} {
		configuration := &topology.Configuration{Epoch: 1, Policy: topology.Policy{History: topology.HistoryWindow{Bytes: 2}}, Members: []topology.Member{
			{ID: 1, Name: "primary", State: topology.StateActive},
			{ID: 2, Name: "owner", State: test.ownerState, History: &topology.HistoryWindow{Bytes: logEnd - 4}},
			{ID: 3, Name: "subject", State: topology.StateActive},
		}}
		stored := ids.NewSuffix(makePoint(test.firstKept))
		test.subject.Member = 3
		plan := Decide(&Input{Configuration: configuration, Locate: locateWindow, LocateLate: locateWindow, Holders: []Holder{
			{Account: wire.Account{Member: 1, Epoch: 1, Has: stored, End: logEnd}, Contact: Confirmed},
			{Account: wire.Account{Member: 2, Epoch: 1, Has: stored, End: logEnd}, Contact: Confirmed},
			test.subject,
		}})
		removal := topology.Change{Kind: topology.KindRemoveStandby, Name: "subject"}
		for index := range plan.Assignments {
			removal.Copies = append(removal.Copies, plan.DescribeCopy(&plan.Assignments[index], 1))
		}
		if actual := configuration.FindHistoryLoss(removal); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the removal may lose %v, expected %v", name, actual, test.expected)
		}
	}
}
