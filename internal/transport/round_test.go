package transport

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/epochlog/epochlog/internal/require"
)

func TestSplitRoundsKeepInputInOrderAndVisitsExclusive(t *testing.T) {
	server := startPolledServer(t)
	// Their overhead alone makes a round of all of them too costly for one goroutine.
	const connectionCount, pieceBytes = maxInlineCost/visitOverheadBytes + 8, 1021
	clients, connections := make([]*Conn, connectionCount), make([]*polledConn, connectionCount)
	for index := range clients {
		clients[index], connections[index] = server.connectPair(t)
	}
	var running sync.WaitGroup
	var isFinished atomic.Bool
	defer running.Wait()
	defer isFinished.Store(true)
	running.Go(func() { // A second poll, as during a slow flush.
		for round := server.poller.NewRound(); !isFinished.Load(); {
			for _, polled := range connections {
				polled.RequestPoll()
			}
			round.PollInBackground()
		}
	})
	data := makeData(64*pieceBytes + connectionCount)
	for start := 0; start < 64*pieceBytes; start += pieceBytes {
		for index, client := range clients {
			require.NoError(t, client.Send(data[index+start:][:pieceBytes]))
		}
	}
	for index, polled := range connections {
		polled.awaitInput(t, data[index:][:64*pieceBytes], ErrWouldBlock)
		require.Equal(t, "the count of overlapping visits", polled.overlapCount.Load(), 0)
	}
}

func TestBusyConnectionStarvesNoOther(t *testing.T) {
	server := startPolledServer(t)
	busyClient, busy := server.connectPair(t)
	client, polled := server.connectPair(t)
	// Whatever is read is sent again, so the socket is never drained.
	var sending sync.Mutex
	var readCount atomic.Int64
	sendInput := func(data []byte) error {
		sending.Lock()
		defer sending.Unlock()
		return busyClient.Send(data)
	}
	busy.readHook.Store(new(func() {
		for buffer := make([]byte, 1<<10); ; readCount.Add(1) {
			if byteCount, err := busy.Read(buffer); err != nil || sendInput(buffer[:byteCount]) != nil {
				return
			}
		}
	}))
	require.NoError(t, sendInput(makeData(32<<10)))
	require.WaitUntil(t, testTimeout, "the connection is busy", func() bool { return readCount.Load() > 100 })
	require.NoError(t, client.Send([]byte("data")))
	polled.awaitInput(t, []byte("data"), ErrWouldBlock)
	previousCount := readCount.Load()
	require.WaitUntil(t, testTimeout, "the busy connection gets further visits", func() bool {
		return readCount.Load() > previousCount+2*maxVisitBytes>>10
	})
}
