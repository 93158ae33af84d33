package history

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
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
