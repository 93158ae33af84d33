package pki

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestRevocationByNameCoversAnEarlierReleasesCertificateFromAClockThatWasAhead(t *testing.T) {
	now := time.Now()
	identity := Identity{Name: "reports", Serial: "a1", IssuedAt: now.Add(30 * time.Minute)}
	require.Equal(t, "IsRevoked", identity.IsRevoked([]topology.Revocation{{Name: "reports", IssuedBefore: now}}), true)
}

func TestStaleConfigurationWithdrawsNoLearnedRevocation(t *testing.T) {
	earlier, later := time.Unix(100, 0), time.Unix(200, 0)
	var learned LearnedRevocations
	learned.Merge([]topology.Revocation{{Name: "east-1", IssuedBefore: later}, {Serial: "0A"}})
	hasGrown := learned.Merge([]topology.Revocation{{Name: "east-1", IssuedBefore: earlier}})
	require.Equal(t, "the growth by an earlier revocation", hasGrown, false)
	require.ErrorContains(t, learned.CheckServer(Identity{Name: "east-1", Serial: "b", Supersedes: earlier}), "is revoked")
	require.ErrorContains(t, learned.CheckServer(Identity{Name: "east-2", Serial: "a"}), "is revoked")
	require.NoError(t, learned.CheckServer(Identity{Name: "east-1", Serial: "c", Supersedes: later}))
}

// Without a witness majority, 14876c23 copied the replaced certificate's time of issue into Supersedes.
func TestRevocationByNameCoversAnOfflineRenewalFromAClockThatWasAhead(t *testing.T) {
	now := time.Now()
	identity := Identity{Name: "reports", Serial: "a1", Supersedes: now.Add(30 * time.Minute)}
	revocations := []topology.Revocation{{Name: "reports", IssuedBefore: now}}
	require.Equal(t, "IsRevoked by a revocation of 14876c23, which it may follow", identity.IsRevoked(revocations), false)
	var learned LearnedRevocations
	learned.Merge(revocations)
	revocations[0].Generation = 1
	require.Equal(t, "IsRevoked", identity.IsRevoked(revocations), true)
	require.Equal(t, "hasGrown", learned.Merge(revocations), true)
	require.ErrorContains(t, learned.CheckServer(identity), "is revoked")
	identity.Generation = 2
	require.Equal(t, "IsRevoked by an outdated list", identity.IsRevoked(revocations), false)
}
