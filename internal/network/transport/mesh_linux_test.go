package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

// No later message reveals the loss of one that was written after a keepalive.
func TestMeshReplacesAConnectionThatLostItsLastMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, proxyURL := newPipeNetwork(t)
		pair := newMeshPair(t)
		pair.receiver.serveListener(t, network)
		pair.dialer.Proxy = proxyURL
		pair.deliverPoll(t, 1)
		time.Sleep(3*keepaliveInterval + minSilenceTimeout)
		require.Equal(t, "dials of an idle link", network.dialCount.Load(), 1)

		pair.deliverPoll(t, 2)
		network.generation.Add(1)
		pair.sendPoll(3)
		require.WaitUntil(t, 2*keepaliveInterval+minSilenceTimeout, "the mesh dials again", func() bool { return network.dialCount.Load() > 1 })
	})
}
