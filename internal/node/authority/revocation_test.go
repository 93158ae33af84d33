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
	peers := newTestPeers()
	member, removed := wire.Peer{Endpoint: wire.Endpoint{Name: "a"}, IsWitness: true}, wire.Peer{Endpoint: wire.Endpoint{Name: "seed"}, IsWitness: true}
	require.Equal(t, "the effect of a removed witness", peers.RecordRevocation(removed, storedEpoch+9), false)
	require.Equal(t, "the effect of a node with a witness's name", peers.RecordRevocation(wire.Peer{Endpoint: member.Endpoint}, storedEpoch+9), false)
	require.Equal(t, "the effect of a known epoch", peers.RecordRevocation(member, storedEpoch), false)
	require.Equal(t, "the effect of a later epoch", peers.RecordRevocation(member, storedEpoch+1), true)
	peers.SetConfiguration(newView(topology.Configuration{Epoch: storedEpoch + 1}))
	require.Equal(t, "IsRevoked once that epoch is known", peers.IsRevoked(), false)
}

func TestEmptyNodeAcceptsOnlyItsSeeds(t *testing.T) {
	peers := NewPeers([]wire.Endpoint{{Name: "seed"}}, nil)
	require.Equal(t, "IsEndorsed for an unknown witness", peers.IsEndorsed("unknown", &wire.Announce{}), false)
	require.Equal(t, "IsEndorsed for a seed", peers.IsEndorsed("seed", &wire.Announce{}), true)
}

func TestNodeWithoutTheWitnessKeyAcceptsOnlyItsSeeds(t *testing.T) {
	peers := newTestPeers()
	require.Equal(t, "IsEndorsed for an unknown witness", peers.IsEndorsed("unknown", &wire.Announce{}), false)
	require.Equal(t, "IsEndorsed for a seed", peers.IsEndorsed("seed", &wire.Announce{}), true)
}

func TestUnconfirmedNodeBacksOff(t *testing.T) {
	peers, pollCount := newTestPeers(), 0
	for elapsed := time.Duration(0); elapsed < 20*time.Second; elapsed += 10 * time.Millisecond {
		if targets, _ := peers.PlanPoll(time.Unix(1e9, 0).Add(elapsed), false, false, false); len(targets) > 0 {
			pollCount++
		}
	}
	if pollCount < 50 || pollCount > 60 {
		t.Errorf("the node polled %d times in 20 s, expected 50 to 60", pollCount)
	}
}

func TestOnlyAnOverrideThatTheNodeLacksAbandonsIt(t *testing.T) {
	peers := NewPeers(nil, newView(topology.Configuration{Epoch: 90, ForcedTerm: 90, EarlierForcedTerms: []ids.Term{0, 20}}))
	require.Equal(t, "the effect of an earlier override", peers.RecordHalt(newView(topology.Configuration{ForcedTerm: 20})), false)
	require.Equal(t, "the effect of a separate override", peers.RecordHalt(newView(topology.Configuration{ForcedTerm: 50})), true)
	peers.SetConfiguration(newView(topology.Configuration{Epoch: 91, ForcedTerm: 91, EarlierForcedTerms: []ids.Term{0, 20, 50}}))
	require.Equal(t, "IsAbandoned after the adoption", peers.IsAbandoned(), false)
}
