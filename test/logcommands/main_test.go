// Package logcommands tests the commands and the HTTP paths for many logs, against clusters of real processes.
package logcommands

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

const (
	exitUsage   = 2
	exitRefused = 3
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// startCluster starts main-1 to main-3, east-1 and three witnesses. A write needs one synchronous standby.
func startCluster(t *testing.T) *clustertest.Cluster {
	t.Parallel()
	sites := []devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 2}, {Name: "east", NodeCount: 1, WitnessCount: 1}}
	topology := devcluster.NewTopology(sites)
	topology.Policy.SyncStandbys, topology.Policy.SyncTimeout = 1, 10*time.Minute
	return clustertest.Start(t, topology)
}

// expectRun runs a command line whose arguments have no spaces, and checks its exit status and some parts of its output.
func expectRun(t *testing.T, cluster *clustertest.Cluster, status int, commandLine string, parts ...string) string {
	t.Helper()
	result := cluster.Run("", strings.Fields(commandLine)...)
	output := result.Stdout + result.Stderr
	if result.Status != status || slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(output, part) }) {
		t.Fatalf("epochlog %s: expected exit status %d and %q, actual %v", commandLine, status, parts, result)
	}
	return output
}

func runJSON[T any](t *testing.T, cluster *clustertest.Cluster, commandLine string) (report T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(cluster.MustRun("", append(strings.Fields(commandLine), "--json")...)), &report))
	return report
}

func listLogs(t *testing.T, cluster *clustertest.Cluster, pattern string) []admin.LogSummary {
	t.Helper()
	return runJSON[admin.LogList](t, cluster, "log list --log "+pattern).Logs
}

func listLogNames(t *testing.T, cluster *clustertest.Cluster) (names []string) {
	t.Helper()
	for _, log := range listLogs(t, cluster, "*") {
		names = append(names, log.Name)
	}
	return names
}
