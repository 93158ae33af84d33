package httpapi_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/provision"
)

func TestHealthListener(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	addresses := map[string]string{"east-1": findFreeAddress(t), "witness-3": findFreeAddress(t)}
	for name, address := range addresses {
		process, err := config.LoadProcess(cluster.GetConfigPath(name))
		require.NoError(t, err)
		process.HealthAddress = address
		require.NoError(t, provision.WriteProcess(cluster.GetConfigPath(name), process))
		require.NoError(t, errors.Join(cluster.Terminate(name), cluster.Start(name)))
	}
	awaitStatus := func(name, path string, expected int) {
		t.Helper()
		clustertest.WaitUntil(t, func() error {
			actual, err := sendRequest(t.Context(), http.DefaultClient, http.MethodGet, "http://"+addresses[name]+path, "", nil)
			return errors.Join(err, expectStatus(name+path, actual, expected))
		})
	}
	awaitStatus("witness-3", "/readyz", http.StatusOK)
	awaitStatus("witness-3", "/metrics", http.StatusNotFound)
	awaitStatus("east-1", "/standby?max_lag=2s", http.StatusOK)

	removeStandby(t, cluster, "east-1")
	awaitStatus("east-1", "/readyz", http.StatusServiceUnavailable)
	awaitStatus("east-1", "/livez", http.StatusOK)
	cluster.Must(cluster.Kill("witness-1", "witness-2"))
	awaitStatus("witness-3", "/readyz", http.StatusServiceUnavailable)
	awaitStatus("witness-3", "/livez", http.StatusOK)
}

// removeStandby repeats the removal while the guard refuses it because another node is stalled.
func removeStandby(t *testing.T, cluster *clustertest.Cluster, name string) {
	clustertest.WaitUntil(t, func() error {
		err := cluster.RemoveStandby(cluster.NewContext(), name)
		if err != nil && !strings.Contains(err.Error(), "reachable") {
			t.Fatal(err)
		}
		return err
	})
}
