package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Each write that blocks in the kernel takes a thread.
func TestStalledDiskBlocksABoundedNumberOfWrites(t *testing.T) {
	const logCount, maxBlockedWriteCount = 48, 32
	n := startNode(t)
	var clients []*testClient
	for _, log := range n.createLogs(logCount - 1) {
		client := waitForPrimary(log, n).connect(wire.ServiceClient)
		client.log, clients = log.id, append(clients, client)
	}
	resume := holdMutex(t, &n.disk.suspension)
	for _, client := range clients {
		client.send(client.encodeAppend([]byte("record")))
	}
	var err error
	for deadline := time.Now().Add(2 * time.Second); err == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if writeCount := n.disk.segmentWriteCount.Load(); writeCount > maxBlockedWriteCount {
			err = fmt.Errorf("%d writes of %d logs are blocked, expected at most %d", writeCount, logCount, maxBlockedWriteCount)
		}
	}
	resume()
	knownbug.AllowFailure(t, "A stalled disk takes a thread for each log", "are blocked", err) // A slow host may start too few writes before the deadline.
	for _, client := range clients {
		client.requireResult(wire.CodeOK)
	}
}
