package authority

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestOnlyALaterOverrideWithoutAListOfForcedTermsIsAConflict(t *testing.T) {
	earlier, later := newView(topology.Configuration{Epoch: 8, ForcedTerm: 5}), newView(topology.Configuration{Epoch: 12, ForcedTerm: 7})
	for own, offered := range map[*topology.View]*topology.View{earlier: later, later: earlier} {
		peers := NewPeers(time.Time{}, own)
		require.Equal(t, "DetectOtherOverride", peers.DetectOtherOverride(time.Unix(1e9, 0), offered), offered == later)
		require.Equal(t, "whether there is a conflict", peers.GetConflict() != nil, offered == later)
	}
}

func TestOnlyALaterReadOfTheOwnOverrideEndsAConflict(t *testing.T) {
	own := newView(topology.Configuration{Epoch: 90, ForcedTerm: 90, EarlierForcedTerms: []ids.Term{0}})
	separate := newView(topology.Configuration{Epoch: 50, ForcedTerm: 50, EarlierForcedTerms: []ids.Term{0}})
	peers, now := NewPeers(time.Time{}, own), time.Unix(1e9, 0)
	peers.DetectOtherOverride(now, separate)
	require.Equal(t, "the effect of an earlier read", peers.ResolveConflict(now.Add(-time.Millisecond), own), false)
	require.Equal(t, "the effect of a read of the separate override", peers.ResolveConflict(now, separate), false)
	require.Equal(t, "the effect of a read of the own override", peers.ResolveConflict(now, own), true)
}
