package witness

import (
	"fmt"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// newStateWithHistory returns the state after epochCount typical removals.
func newStateWithHistory(t testing.TB, epochCount int) *state {
	t.Helper()
	built, err := decodeState(newCluster(t, 1, "main").hosts["w1"].core.replica.encodeSnapshot())
	require.NoError(t, err)
	for index := range epochCount {
		built.getDefaultLog().appendHistory(topology.HistoryEntry{Epoch: ids.Epoch(index + 2), Summary: "removed standby east-1", Change: topology.Change{
			Kind: topology.KindRemoveStandby, Name: "east-1", Request: ids.RequestID(fmt.Sprintf("%026d", index)), IfEpoch: ids.Epoch(index + 1),
			Actor: "admin", Certificate: fmt.Sprintf("%032d", 1), Time: testStart, Reason: "weekly hardware rotation",
		}})
		built.getDefaultLog().evictHistory(1)
	}
	return built
}

func TestHistoryIsBounded(t *testing.T) {
	t.Parallel()
	const epochCount = 30_000
	full := newStateWithHistory(t, epochCount)
	log := full.getDefaultLog()
	keptCount := len(log.History)
	if keptCount < 25_000 || keptCount >= epochCount || log.History[keptCount-1].Epoch != epochCount+1 || len(log.requests) != keptCount {
		t.Errorf("the history keeps %d epochs and %d request IDs", keptCount, len(log.requests))
	}
	if size := len(encodeJSON(full)); 2*size > wire.MaxFrameBytes {
		t.Errorf("a snapshot of %d bytes may not fit in a frame once encoded", size)
	}
}

func BenchmarkSnapshot(b *testing.B) {
	for _, epochCount := range []int{100, 2500, 25_000} {
		built := newStateWithHistory(b, epochCount)
		b.Run(fmt.Sprintf("epochs=%d", epochCount), func(b *testing.B) {
			for b.Loop() {
				b.SetBytes(int64(len(built.encodeSnapshot().GetData())))
			}
		})
	}
}
