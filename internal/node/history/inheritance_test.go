package history

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestAgeWindowCoversNoOlderInheritedLog(t *testing.T) {
	r := newReplica()
	r.Configuration.Policy.History = topology.HistoryWindow{Age: time.Hour}
	r.Configuration.Archive.InheritedAges = []topology.InheritedAge{{End: makePoint(700), Age: time.Hour}}
	k := newKeeper(r, &fakeLog{first: 1000, end: 1050})
	k.UpdateAges(r)
	require.Equal(t, "start of the window", k.FindWindowStart(r), makePoint(700))
}
