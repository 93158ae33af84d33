package witness

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestWitnessStopsOnAnUnknownCommand(t *testing.T) {
	core := newCluster(t, 1, "main").hosts["w1"].core
	index := core.replica.index + 1
	err := core.applyEntry(&raftpb.Entry{Index: new(index), Term: new(core.replica.term), Data: []byte(`{"later_command":{"log":1}}`)})
	require.ErrorContains(t, err, `does not know: {"later_command"`)
	require.Equal(t, "the applied index", core.replica.index, index-1)
}
