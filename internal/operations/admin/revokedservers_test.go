package admin

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// newClusterWithRevokedWitness lets witness-1 answer first, as the only witness of a higher epoch that revokes revokedNames.
func newClusterWithRevokedWitness(t *testing.T, revokedNames ...string) *fakeCluster {
	cluster := newFakeCluster(t)
	separate := *cluster.configuration
	separate.Epoch, separate.Witnesses, separate.Members = 100, separate.Witnesses[:1], separate.Members[:3]
	for _, name := range revokedNames {
		separate.Revocations = append(separate.Revocations, topology.Revocation{Name: name, IssuedBefore: time.Now()})
	}
	cluster.configuration.Revocations = []topology.Revocation{{Name: "witness-1", IssuedBefore: time.Now()}}
	for _, process := range cluster.processes {
		process.replyDelay = 10 * time.Millisecond
	}
	revoked := cluster.processes["witness-1"]
	revoked.Configuration, revoked.Witness.Epoch, revoked.replyDelay = &separate, separate.Epoch, 0
	cluster.processes["witness-2"].Witness.State = revoked.Witness.State
	return cluster
}

func TestConfigurationOfARevokedServerIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newClusterWithRevokedWitness(t)
		require.Equal(t, "the epoch of the status", cluster.getStatus().Epoch, 2)
		configuration, err := cluster.newClient().GetConfiguration(t.Context())
		require.NoError(t, err)
		require.Equal(t, "the epoch of the configuration", configuration.Epoch, 2)
		time.Sleep(time.Second) // The requests that were not awaited end.
	})
}

func TestRevokedServerCannotSilenceTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newClusterWithRevokedWitness(t, "witness-2", "witness-3", "main-1", "main-2", "main-3", "east-1", "east-2")
		_, err := cluster.newClient().GetStatus(t.Context())
		require.ErrorContains(t, err, "witness-1 (serial 1) is revoked")
	})
}
