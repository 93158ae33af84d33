package node

import (
	"math/rand/v2"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Every link of this package's tests is striped, however slow the machine is.
func init() { minStripedRate = 0 }

func TestStripedAndOrdinaryFramesArriveInOrder(t *testing.T) {
	nodes := startCluster(t, 1, "main-1", "main-2", "main-3")
	primary := nodes[0]
	client, data := primary.connect(wire.ServiceClient), make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for range 4 {
		for _, recordBytes := range []int{100, 200 << 10, len(data), 1000, 600 << 10} {
			client.requireSaved(data[:recordBytes])
		}
	}
	expected := primary.replica.disk.Log.GetState()
	for _, standby := range nodes[1:] { // One is synchronous, and the other gets grants.
		log := standby.replica.disk.Log
		require.WaitUntil(t, testTimeout, "the standby has the log", func() bool { return log.GetState().End == expected.End })
		require.Equal(t, "checksum of the log", log.GetState().LastChecksum, expected.LastChecksum)
		require.Equal(t, "links of the standby", standby.attachCount.Load(), 1)
	}
}
