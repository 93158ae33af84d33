package history

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestRemovalGivesUpADamagedLastCopyOnlyOnRequest(t *testing.T) {
	r, removal := newReplica(), topology.Change{Kind: topology.KindRemoveStandby, Name: "n2"}
	r.Configuration.Policy.History = topology.HistoryWindow{UntilTrim: true}
	for index, log := range []*fakeLog{{first: 100, end: 1050}, {end: 1050, damaged: makeRanges(0, 100)}} {
		r.Member = &r.Configuration.Members[index]
		removal.Copies = append(removal.Copies, newKeeper(r, log).DescribeCopy(r, r.Saved.Position, false, false))
	}
	require.Equal(t, "lost log", r.Configuration.FindHistoryLoss(removal), makeRanges(0, 100))
}

func TestDamagedLastCopyOfASilentMemberIsGuardedByEveryPrimary(t *testing.T) {
	keepEverything := func(c *topology.Configuration) { c.Policy.History = topology.HistoryWindow{UntilTrim: true} }
	term := startTerm(keepEverything)
	term.attach(1, &fakeLog{first: 600, end: 1050, damaged: makeRanges(600, 700)}, 1)
	term.Standbys[1].IsAttached = false
	term.update()

	var stored Stored
	encoded, err := json.Marshal(term.keeper.TakeSnapshot(&term.Replica))
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &stored)))
	successor := startTerm(keepEverything)
	successor.keeper.SetLedger(stored.Ledger)
	successor.update()

	for name, primary := range map[string]*testTerm{"same primary": term, "successor": successor} {
		status := wire.PrimaryStatus{Standbys: make([]wire.StandbyStatus, len(primary.Standbys))}
		primary.FillStatus(&primary.Cluster, &status)
		require.Equal(t, "damaged log in the view of the "+name, status.Standbys[1].Copy.Damaged, makeRanges(600, 700))
	}
}

func TestDamagedLastSegmentIsNoCopy(t *testing.T) {
	r := newReplica()
	described := newKeeper(r, &fakeLog{end: 1050, damaged: makeRanges(1000, 1050)}).DescribeCopy(r, r.Saved.Position, false, true)
	require.Equal(t, "the saved ranges", described.GetSavedRanges(), makeRanges(0, 1000))
	require.Equal(t, "the damaged ranges", described.Damaged, makeRanges(1000, 1050))
}

func TestHeldLogIsReleasedOnceItsLossIsRecorded(t *testing.T) {
	r := newReplica()
	r.Configuration.HasConsumers = true
	k := newKeeper(r, &fakeLog{first: 700, end: 1050})
	k.SetDirectory(&wire.Directory{Epoch: r.Configuration.Epoch, Absent: makeRanges(0, 700), HeldOffset: new(ids.Offset(0))})
	for _, losses := range [][]topology.Loss{nil, {{Ranges: makeRanges(0, 700)}}} {
		r.Configuration.Losses = losses
		k.UpdateCatalog(r, nil)
		require.Equal(t, "whether offset 0 is released", new(k.GetCatalog(r)).IsReleased(0), len(losses) > 0)
	}
}
