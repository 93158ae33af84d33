package transport

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func startPipedMeshPair(t *testing.T, bytesPerSecond rate.Limit) (*meshPair, *pipeNetwork) {
	network, proxyURL := newPipeNetwork(t, bytesPerSecond)
	pair := newMeshPair(t)
	pair.receiver.serveListener(t, network)
	pair.dialer.Proxy = proxyURL
	return pair, network
}

// No later message reveals the loss of one that was written after a keepalive.
func TestMeshReplacesAConnectionThatLostItsLastMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair, network := startPipedMeshPair(t, rate.Inf)
		pair.deliverPoll(t, 1)
		time.Sleep(3*keepaliveInterval + minSilenceTimeout)
		require.Equal(t, "dials of an idle link", network.dialCount.Load(), 1)

		pair.deliverPoll(t, 2)
		network.generation.Add(1)
		pair.sendPoll(3)
		require.WaitUntil(t, 2*keepaliveInterval+minSilenceTimeout, "the mesh dials again", func() bool { return network.dialCount.Load() > 1 })
	})
}

// A witness's full snapshot, over 20 Mbit/s, takes twice the silence timeout.
func TestMeshSendsALargeMessageOverASlowLinkAndLetsOthersPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair, _ := startPipedMeshPair(t, 2_500_000)
		padding := append(append([]byte{'"'}, bytes.Repeat([]byte{'x'}, 11<<20)...), '"')
		pair.sender.Send(pair.receiver.endpoint, &wire.Control{Poll: &wire.Poll{Epochs: wire.Epochs{ids.DefaultLog: 1}}, Witness: padding})
		pair.sendPoll(2)
		require.WaitUntil(t, testTimeout, "both messages arrive", func() bool { return len(pair.received) == 2 })
		require.Equal(t, "the epoch of the first message", (<-pair.received).epoch, 2)
		require.Equal(t, "the epoch of the second message", (<-pair.received).epoch, 1)
	})
}
