package poller

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/transport"
)

// startBlockedSend sends more than the kernel's buffers hold, and checks that the poller still reads.
func startBlockedSend(t *testing.T, output []byte) (client *testClient, polled *polledConn, result chan error) {
	t.Helper()
	client, polled = startServerWith(t, (*Group).AdoptPinned).connectPair(t)
	result = make(chan error, 1)
	go func() { result <- polled.Send(output) }()
	require.NoError(t, client.Send([]byte("input")))
	polled.awaitInput(t, []byte("input"), transport.ErrWouldBlock)
	return client, polled, result
}

func TestSendOnAPinnedSocketWaitsForThePeerWithoutThePoller(t *testing.T) {
	output := makeData(32 << 20)
	client, _, result := startBlockedSend(t, output)
	received := make([]byte, len(output))
	_, err := io.ReadFull(client, received)
	require.NoError(t, err)
	require.NoError(t, <-result)
	require.Equal(t, "whether the output has arrived unchanged", bytes.Equal(received, output), true)
}

func TestCloseEndsASendOnAPinnedSocket(t *testing.T) {
	_, polled, result := startBlockedSend(t, makeData(32<<20))
	_ = polled.Close()
	require.ErrorIs(t, <-result, net.ErrClosed)
}
