package history

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestRemovalGivesUpADamagedLastCopyOnlyOnRequest(t *testing.T) {
	r, removal := newReplica(), topology.Change{Kind: topology.KindRemoveStandby, Name: "n2"}
	r.Configuration.Policy.History = topology.HistoryWindow{UntilTrim: true}
	for index, log := range []*fakeLog{{first: 100, end: 1050}, {end: 1050, damaged: makeRanges(0, 100)}} {
		r.Member = &r.Configuration.Members[index]
		removal.Copies = append(removal.Copies, newKeeper(r, log).DescribeCopy(r, r.Saved.Position, false))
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
