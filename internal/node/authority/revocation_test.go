package authority

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestOnlyAMemberWithALaterEpochRevokesTheNode(t *testing.T) {
	witnesses, replica := newTestWitnesses()
	revoke := func(from wire.Peer, epoch ids.Epoch) bool {
		witnesses.RecordRevocation(from, epoch)
		return witnesses.IsRevoked()
	}
	member, removed := wire.Peer{Endpoint: wire.Endpoint{Name: "a"}, IsWitness: true}, wire.Peer{Endpoint: wire.Endpoint{Name: "seed"}, IsWitness: true}
	require.Equal(t, "the effect of a removed witness", revoke(removed, storedEpoch+9), false)
	require.Equal(t, "the effect of a node with a witness's name", revoke(wire.Peer{Endpoint: member.Endpoint}, storedEpoch+9), false)
	require.Equal(t, "the effect of a known epoch", revoke(member, storedEpoch), false)
	require.Equal(t, "the effect of a later epoch", revoke(member, storedEpoch+1), true)
	replica.view = newView(topology.Configuration{Epoch: storedEpoch + 1})
	require.Equal(t, "IsRevoked once that epoch is known", witnesses.IsRevoked(), false)
}

func TestEmptyNodeAcceptsOnlyItsSeeds(t *testing.T) {
	witnesses := NewWitnesses([]wire.Endpoint{{Name: "seed"}}, &fakeReplica{})
	require.Equal(t, "IsEndorsed for an unknown witness", witnesses.IsEndorsed("unknown", &wire.Announce{}), false)
	require.Equal(t, "IsEndorsed for a seed", witnesses.IsEndorsed("seed", &wire.Announce{}), true)
}

func TestNodeWithoutTheWitnessKeyAcceptsOnlyItsSeeds(t *testing.T) {
	witnesses, _ := newTestWitnesses()
	require.Equal(t, "IsEndorsed for an unknown witness", witnesses.IsEndorsed("unknown", &wire.Announce{}), false)
	require.Equal(t, "IsEndorsed for a seed", witnesses.IsEndorsed("seed", &wire.Announce{}), true)
}

func TestOnlyAnOverrideThatTheNodeLacksAbandonsIt(t *testing.T) {
	peers := NewPeers(time.Time{}, newView(topology.Configuration{Epoch: 90, ForcedTerm: 90, EarlierForcedTerms: []ids.Term{0, 20}}))
	require.Equal(t, "the effect of an earlier override", peers.RecordHalt(newView(topology.Configuration{ForcedTerm: 20})), false)
	require.Equal(t, "the effect of a separate override", peers.RecordHalt(newView(topology.Configuration{ForcedTerm: 50})), true)
	peers.SetConfiguration(newView(topology.Configuration{Epoch: 91, ForcedTerm: 91, EarlierForcedTerms: []ids.Term{0, 20, 50}}))
	require.Equal(t, "IsAbandoned after the adoption", peers.IsAbandoned(), false)
}
