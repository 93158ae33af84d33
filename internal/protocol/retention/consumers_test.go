package retention

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func makeRange(first, end int) ids.RangeSet {
	return ids.RangeSet{{First: makePoint(first), End: makePoint(end)}}
}

func makeHolder(member ids.MemberID, first int) Holder {
	return Holder{Account: wire.Account{Member: member, Epoch: 1, Has: ids.NewSuffix(makePoint(first)), End: logEnd}, Contact: Confirmed}
}

// newHeldInput has a window from offset 20, a consumer at offset 4, and a member in a site of its own for each of holders.
func newHeldInput(holders ...Holder) *Input {
	configuration := &topology.Configuration{Epoch: 1, Policy: topology.Policy{History: topology.HistoryWindow{Bytes: logEnd - 20}, SyncStandbys: 1}}
	for _, holder := range holders {
		if name := string(rune('0' + holder.Member)); holder.Member == topology.ArchiveHolder {
			configuration.Policy.Archive.URL, configuration.Archive.ID = "file:///archive", "archive"
		} else {
			configuration.Members = append(configuration.Members, topology.Member{ID: holder.Member, Name: name, Site: name, State: topology.StateActive})
		}
	}
	return &Input{Configuration: configuration, Locate: locateWindow, LocateLate: locateWindow, Holders: holders, ConsumerHold: &ConsumerHold{Offset: 4}}
}

func describeCopies(plan *Plan) (copies []topology.Copy) {
	for index := range plan.Assignments {
		copies = append(copies, plan.DescribeCopy(&plan.Assignments[index], 1))
	}
	return copies
}

func TestHeldLogIsUnavailableAndThenLost(t *testing.T) {
	input := newHeldInput(makeHolder(1, 12), makeHolder(2, 0))
	input.Holders[1].Contact = Silent
	require.Equal(t, "the unavailable log", Decide(input).Unavailable, makeRange(4, 12))
	input.Holders[1] = makeHolder(2, 12)
	require.Equal(t, "the lost log", Decide(input).Lost, makeRange(4, 12))
	input.Configuration.Losses = []topology.Loss{{Ranges: makeRange(4, 12)}}
	require.Equal(t, "the count of lost ranges once recorded", len(Decide(input).Lost), 0)
	input.Configuration.Losses, input.ConsumerHold.IsUnknown = nil, true
	require.Equal(t, "the count of lost ranges of an unknown hold", len(Decide(input).Lost), 0)
}

func TestRetiringMemberWaitsForTheCopiesOfHeldLog(t *testing.T) {
	for name, test := range map[string]struct {
		copier    Holder
		syncSites int
		mayLeave  bool
	}{
		"two copies":              {makeHolder(3, 4), 2, true},
		"one copy":                {makeHolder(3, 12), 1, false},
		"one copy and an archive": {makeHolder(topology.ArchiveHolder, 0), 2, false},
	} {
		input := newHeldInput(makeHolder(1, 4), makeHolder(2, 4), test.copier, makeHolder(4, 12))
		configuration := input.Configuration
		configuration.Policy.SyncSites, configuration.Members[1].Retiring = test.syncSites, true
		plan := Decide(input)
		require.Equal(t, "whether it may leave with "+name, configuration.MayLeave(&configuration.Members[1], describeCopies(plan), plan.ConsumerStart, 2), test.mayLeave)
	}
}

func TestArchiveKeepsHeldLog(t *testing.T) {
	input := newHeldInput(makeHolder(1, 12), makeHolder(topology.ArchiveHolder, 0))
	input.Configuration.Policy.Archive.Age = 1
	input.Locate = func(window topology.HistoryWindow, trimOffset ids.Offset) ids.Point {
		if window.Age > 0 {
			return makePoint(logEnd)
		}
		return locateWindow(window, trimOffset)
	}
	require.Equal(t, "the archive's limit", Decide(input).Find(topology.ArchiveHolder).KeepFrom, 4)
}

func TestUnknownMemberMayHaveTheLastCopyOfAHold(t *testing.T) {
	archive := Holder{Account: wire.Account{Epoch: 1, Has: makeRange(0, 4), End: 4}, Contact: Confirmed}
	for name, test := range map[string]struct {
		others []Holder
		hold   *ConsumerHold
	}{
		"consumer":                 {nil, &ConsumerHold{Offset: 4}},
		"consumer that is unknown": {nil, &ConsumerHold{Offset: 4, IsUnknown: true}},
		"archive":                  {[]Holder{archive}, nil},
	} {
		input := newHeldInput(append(test.others, makeHolder(1, 12), Holder{Account: wire.Account{Member: 2}})...)
		input.ConsumerHold = test.hold
		removal := topology.Change{Kind: topology.KindRemoveStandby, Name: "2", Copies: describeCopies(Decide(input))}
		require.Equal(t, "the possible loss for the "+name, input.Configuration.FindHistoryLoss(removal), makeRange(4, 12))
	}
}
