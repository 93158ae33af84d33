// Package operations tests the operator's commands, and the runbooks, as a user
// runs them against a cluster of real processes.
package operations

import (
	"testing"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// startCluster starts a cluster that `epochlog dev` commands can control.
func startCluster(t *testing.T, topology *config.Topology) *clustertest.Cluster {
	t.Helper()
	cluster := clustertest.Start(t, topology)
	listening, stopped := make(chan struct{}), make(chan error, 1)
	go func() { stopped <- cluster.Serve(t.Context(), func() { close(listening) }) }()
	select {
	case <-listening:
		t.Cleanup(func() { cluster.Must(<-stopped) })
	case err := <-stopped:
		t.Fatal(err)
	}
	return cluster
}

// provisionHost makes a stopped process that is not in the configuration. The
// link emulator relays only to addresses that it knows.
func provisionHost(cluster *clustertest.Cluster, name, site string, isWitness bool) {
	_, err := cluster.AddProcess(name, site, isWitness)
	cluster.Must(err)
	cluster.Must(cluster.Kill(name))
	cluster.Must(cluster.Wipe(name))
}
