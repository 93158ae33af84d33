package poller

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/transport"
)

func TestSplitBatchesKeepInputInOrderAndReadsExclusive(t *testing.T) {
	server := startPolledServer(t)
	// Their overhead alone makes a batch of all of them too costly for one goroutine.
	const connectionCount, pieceBytes = maxInlineCost/readOverheadBytes + 8, 1021
	clients, connections := make([]*testClient, connectionCount), make([]*polledConn, connectionCount)
	for index := range clients {
		clients[index], connections[index] = server.connectPair(t)
	}
	var running sync.WaitGroup
	var isFinished atomic.Bool
	defer running.Wait()
	defer isFinished.Store(true)
	running.Go(func() { // A second poll, as during a slow flush.
		for batch := server.poller.NewEventBatch(); !isFinished.Load(); {
			for _, polled := range connections {
				polled.RequestPoll()
			}
			batch.PollInBackground()
		}
	})
	data := makeData(64*pieceBytes + connectionCount)
	for start := 0; start < 64*pieceBytes; start += pieceBytes {
		for index, client := range clients {
			require.NoError(t, client.Send(data[index+start:][:pieceBytes]))
		}
	}
	for index, polled := range connections {
		polled.awaitInput(t, data[index:][:64*pieceBytes], transport.ErrWouldBlock)
		require.Equal(t, "the count of overlapping reads", polled.overlapCount.Load(), 0)
	}
}

func TestBusyConnectionStarvesNoOther(t *testing.T) {
	server := startPolledServer(t)
	busyClient, busy := server.connectPair(t)
	client, polled := server.connectPair(t)
	// Whatever is read is sent again, and below TLS every read is full, so the socket is never drained.
	const readBytes = 1 << 10
	source, destination := busy.NetConn(), busyClient.NetConn()
	var readCount atomic.Int64
	var isFilled atomic.Bool
	busy.readHook.Store(new(func() {
		for buffer := make([]byte, readBytes); isFilled.Load(); readCount.Add(1) {
			byteCount, err := source.Read(buffer)
			if err == nil {
				_, err = destination.Write(buffer[:byteCount])
			}
			if err != nil {
				return
			}
		}
	}))
	_, err := destination.Write(make([]byte, 32*readBytes))
	require.NoError(t, err)
	isFilled.Store(true)
	busy.RequestPoll()
	require.WaitUntil(t, testTimeout, "the connection is busy", func() bool { return readCount.Load() > 100 })
	require.NoError(t, client.Send([]byte("data")))
	polled.awaitInput(t, []byte("data"), transport.ErrWouldBlock)
	previousCount := readCount.Load()
	require.WaitUntil(t, testTimeout, "the busy connection gets further reads", func() bool {
		return readCount.Load() > previousCount+2*maxReadBytes/readBytes
	})
}
