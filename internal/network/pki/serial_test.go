package pki

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestSerialThatAnEarlierReleaseStoredAsTypedIsRevoked(t *testing.T) {
	var credentials Credentials
	credentials.SetRevocations([]topology.Revocation{{Serial: "0A:1B"}})
	require.ErrorContains(t, credentials.TrackPeer(nil, &Identity{Name: "app", Serial: "a1b"}), "is revoked")
}
