package witness

import (
	"fmt"
	"strings"
	"testing"
	"time"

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
		built.addHistory(built.getDefaultLog(), topology.HistoryEntry{Epoch: ids.Epoch(index + 2), Summary: "removed standby east-1", Change: topology.Change{
			Kind: topology.KindRemoveStandby, Name: "east-1", Request: ids.RequestID(fmt.Sprintf("%026d", index)), IfEpoch: ids.Epoch(index + 1),
			Actor: "admin", Certificate: fmt.Sprintf("%032d", 1), Time: testStart, Reason: "weekly hardware rotation",
		}})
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

func TestFrequentChangesEvictNoOperatorsChange(t *testing.T) {
	t.Parallel()
	s := newStateWithHistory(t, 1)
	log := s.getDefaultLog()
	kept := log.History[1]
	reason := strings.Repeat("x", 1000)
	for index := range 10_000 {
		kind := []topology.Kind{topology.KindTrim, topology.KindSetCommitSet}[index%2]
		change := topology.Change{Kind: kind, Request: ids.RequestID(fmt.Sprint("frequent-", index)), Reason: reason}
		s.putLog(log.Configuration, topology.HistoryEntry{Epoch: ids.Epoch(index + 3), Change: change})
	}
	require.Equal(t, "the operator's change", log.findRequest(kept.Change.Request), &kept)
	require.Equal(t, "the epoch of the last trim", log.findRequest("frequent-9998").Epoch, 10_001)
	if log.findRequest("frequent-0") != nil || log.findRequest("frequent-1") != nil || log.EvictedEpoch == 0 {
		t.Errorf("the history keeps %d entries, and has evicted up to epoch %d", len(log.History), log.EvictedEpoch)
	}
	s.index, s.defaultView.Epoch = 100, 10_002
	lagging := s.summarizeApplied()
	lagging.Index, lagging.Epoch = 50, 3
	require.Equal(t, "divergence from a witness at an evicted epoch", s.divergesFrom(lagging), false)
}

// newFullState returns the most logs, each of which has had a creation, some failovers and their swaps.
func newFullState(t testing.TB) *state {
	t.Helper()
	c, logs := newClusterWithCreatedLogs(t, 1)
	for range 3 {
		name := getPrimaryMember(c.getLeaderState().findConfiguration(logs[0])).Name
		c.killHost(name)
		c.waitUntilLogsAreHealthy(time.Second)
		c.startHost(name)
		c.runFor(time.Second)
	}
	s := c.getLeaderState()
	s.fillCatalog(logs[0], topology.MaxLogCount)
	return s
}

func TestSnapshotOfTheMostLogsFitsInAFrame(t *testing.T) {
	t.Parallel()
	s := newFullState(t)
	totalBytes := 0
	for _, log := range s.Logs {
		totalBytes += log.ClassBytes[classOperator] + log.ClassBytes[classAutomatic] + log.ClassBytes[classTrim]
	}
	snapshot := s.encodeSnapshot()
	t.Logf("%d bytes of history, %d of JSON, %d compressed", totalBytes, s.snapshotBytes, len(snapshot.GetData()))
	if totalBytes > 2*sharedHistoryBytes || 2*len(snapshot.GetData()) > wire.MaxFrameBytes {
		t.Errorf("the histories have %d bytes, and the snapshot %d", totalBytes, len(snapshot.GetData()))
	}
	decoded, err := decodeState(snapshot)
	require.NoError(t, err)
	require.Equal(t, "names", decoded.names, s.names)
}

func BenchmarkSnapshotOfTheMostLogs(b *testing.B) {
	s := newFullState(b)
	snapshot := s.encodeSnapshot()
	b.Run("capture", func(b *testing.B) {
		for b.Loop() {
			_, err := s.capture()
			require.NoError(b, err)
		}
	})
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			s.encodeSnapshot()
		}
	})
	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			_, err := decodeState(snapshot)
			require.NoError(b, err)
		}
	})
}
