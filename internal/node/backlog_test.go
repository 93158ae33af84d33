package node

import (
	"sync"
	"testing"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

func TestStalledLogsLeaveTheBudgetToOtherLogs(t *testing.T) {
	nodes := startCluster(t, 0, func(*config.Node) {}, "main-1", "main-2", "east-1")
	n, standby := nodes[0], nodes[2]
	logs := []*testLog{{name: topology.DefaultLogName}}
	for _, name := range []string{"stalled-1", "stalled-2"} {
		change := topology.Change{
			Kind: topology.KindCreateLog, Name: name, Placement: topology.Placement{IsAll: true, HomeSite: "main"},
			Settings: []topology.Setting{{Key: "sync_standbys", Value: "2"}},
		}
		log := &testLog{id: n.submitChanges(witness.Request{Change: change})[0].Result.Current.Log, name: name}
		if waitForPrimary(log, nodes...).Host != n.Host {
			n.submitChanges(witness.Request{Change: topology.Change{Kind: topology.KindRequestSwitchover, Log: log.id, Name: "main-1"}})
		}
		logs = append(logs, log)
	}
	appendToEach(logs, 1, n)

	resume := holdMutex(t, &standby.disk.suspension)
	const appendBytes, appendCount = 1 << 20, 2 * maxUnsavedBytes >> 20
	payload := record.Payload(nil).AppendRecord(makeRecord(appendBytes))
	message := wire.Append{NotBefore: wire.AnyOffset, ExpectedOffset: wire.AnyOffset, Checksum: payload.ComputeChecksum(), Payload: payload}
	results := make(chan wire.AppendResult, appendCount)
	var released sync.WaitGroup
	released.Add(appendCount)
	for index := range appendCount {
		go func() { results <- n.FindReplica(logs[1+index%2].id).Append(t.Context(), message, released.Done) }()
	}
	released.Wait()
	require.WaitUntil(t, testTimeout, "the stalled logs use none of the budget", func() bool { return n.unsaved.usedBytes.Load() == 0 })
	n.connect(wire.ServiceClient).requireSaved(makeRecord(record.MaxRecordBytes))

	resume()
	savedCount := 0
	for range appendCount {
		if result := <-results; result.Code == wire.CodeOK {
			savedCount++
		} else if result.Code != wire.CodeOverloaded && result.Code != wire.CodeUnavailable {
			t.Errorf("result is %+v, expected a saved append or a temporary refusal", result)
		}
	}
	if savedCount == 0 || savedCount == appendCount {
		t.Errorf("%d of %d appends were saved, expected only those within the logs' shares", savedCount, appendCount)
	}
	storedCount := 0
	for _, log := range logs[1:] {
		storedCount += int(must(n.FindReplica(log.id).GetBounds(t.Context()))(t).SavedOffset) - 1
	}
	require.Equal(t, "stored appends", storedCount, savedCount)
}
