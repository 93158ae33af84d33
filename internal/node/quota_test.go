package node

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

// The limited log saves an append every 16 ms, so it never counts as stalled for lack of progress.
func TestAppendsThatWaitForMaxWriteRateLeaveTheBudgetToOtherLogs(t *testing.T) {
	n := startCluster(t, 0, func(*config.Node) {}, "main-1")[0]
	change := topology.Change{
		Kind: topology.KindCreateLog, Name: "limited", Placement: topology.Placement{IsAll: true, HomeSite: "main"},
		Settings: []topology.Setting{{Key: "max_write_rate", Value: "4MiB"}},
	}
	log := &testLog{id: n.submitChanges(witness.Request{Change: change})[0].Result.Current.Log, name: change.Name}
	appendToEach([]*testLog{log}, 1, n)
	replica := n.FindReplica(log.id)

	const appendBytes, appendCount = 64 << 10, 256
	payload := record.Payload(nil).AppendRecord(makeRecord(appendBytes))
	message := wire.Append{NotBefore: wire.AnyOffset, ExpectedOffset: wire.AnyOffset, Checksum: payload.ComputeChecksum(), Payload: payload}
	results := make(chan wire.AppendResult, appendCount)
	var released sync.WaitGroup
	released.Add(appendCount)
	for range appendCount {
		go func() { results <- replica.Append(t.Context(), message, released.Done) }()
	}
	released.Wait()
	// The appends that are sequenced and not saved yet may still be charged.
	isQueueUncharged := false
	require.WaitUntil(t, testTimeout, "the log uses less of the budget than its queue has", func() bool {
		done := make(chan struct{})
		replica.post(func(time.Time) {
			isQueueUncharged = replica.core.GetQueuedBytes() > n.unsaved.usedBytes.Load()
			close(done)
		})
		<-done
		return isQueueUncharged
	})

	savedCount := 0
	for range appendCount {
		if result := <-results; result.Code == wire.CodeOK {
			savedCount++
		} else if result.Code != wire.CodeOverloaded || !strings.Contains(result.Message, "max_write_rate") {
			t.Errorf("result is %+v, expected a saved append or a refusal that names max_write_rate", result)
		}
	}
	require.Equal(t, "stored appends", int(must(replica.GetBounds(t.Context()))(t).SavedOffset)-1, savedCount)
	require.WaitUntil(t, testTimeout, "the whole budget is free", func() bool { return n.unsaved.usedBytes.Load() == 0 })
}

// A refusal would end the stream of the receiver in the node's process.
func TestAttachedReceiverIsNotRefusedWhileOthersFillTheBudget(t *testing.T) {
	n := startNode(t)
	defer n.occupyBudget()()
	results := make(chan wire.Code, 1)
	message := wire.Append{NotBefore: wire.AnyOffset, ExpectedOffset: wire.AnyOffset}
	done := func(result *wire.AppendResult) { results <- result.Code }
	require.NoError(t, n.GetDefaultReplica().StartWALAppend(message, [][]byte{makeRecord(64 << 10)}, done))
	require.Equal(t, "whether it was refused for overload", <-results == wire.CodeOverloaded, false)
}
