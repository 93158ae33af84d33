package authority

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestOnlyAMemberWithALaterEpochRevokesTheNode(t *testing.T) {
	peers := newTestPeers()
	member, removed := wire.Peer{Endpoint: wire.Endpoint{Name: "a"}, IsWitness: true}, wire.Peer{Endpoint: wire.Endpoint{Name: "seed"}, IsWitness: true}
	require.Equal(t, "the effect of a removed witness", peers.RecordRevocation(removed, storedEpoch+9), false)
	require.Equal(t, "the effect of a node with a witness's name", peers.RecordRevocation(wire.Peer{Endpoint: member.Endpoint}, storedEpoch+9), false)
	require.Equal(t, "the effect of a known epoch", peers.RecordRevocation(member, storedEpoch), false)
	require.Equal(t, "the effect of a later epoch", peers.RecordRevocation(member, storedEpoch+1), true)
	peers.SetConfiguration(&topology.Configuration{Epoch: storedEpoch + 1})
	require.Equal(t, "IsRevoked once that epoch is known", peers.IsRevoked(), false)
}
