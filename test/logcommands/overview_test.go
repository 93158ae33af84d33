package logcommands

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const exitCritical = 2

// fetchFromProcesses concatenates the responses of the running processes.
func fetchFromProcesses(t *testing.T, cluster *clustertest.Cluster, path string) (text string) {
	configuration := cluster.GetStatus().Configuration
	for _, endpoint := range append(admin.ListWitnessEndpoints(configuration), admin.ListNodeEndpoints(configuration)...) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+endpoint.Address+path, nil)
		require.NoError(t, err)
		if response, err := cluster.GetAdmin().GetHTTPClient().Do(request); err == nil {
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			text += string(body)
		}
	}
	return text
}

func TestMonitoringSeesALogThatIsDownWhileDefaultIsWritable(t *testing.T) {
	cluster := startCluster(t)
	cluster.CreateLogs("orders", "ward")
	cluster.CreateLogs("single", "--replicas", "east=1", "--set", "sync_standbys=0")
	cluster.CreateLogs("pair", "--replicas", "main=2")
	cluster.Must(cluster.Kill("east-1"))

	// Failovers and new connections end by themselves.
	clustertest.WaitUntil(t, func() error {
		all := runCheck(t, cluster)
		for _, name := range []string{"default", "orders", "ward", "single", "pair"} {
			for _, expected := range runCheck(t, cluster, "--log", name).Findings {
				if !slices.ContainsFunc(all.Findings, func(finding admin.Finding) bool {
					return finding.Code == expected.Code && finding.Severity == expected.Severity &&
						(slices.Contains(finding.Logs, name) || strings.Contains(finding.Code, "witness"))
				}) {
					return fmt.Errorf("the log %s has %+v, which is not in %+v", name, expected, all.Findings)
				}
			}
		}
		if overview := runJSON[admin.Status](t, cluster, "status").Overview; overview.CriticalCount != 1 {
			return fmt.Errorf("expected one critical log in %+v", overview)
		}
		return nil
	})
	output := expectRun(t, cluster, exitCritical, "check", "EPOCHLOG CRITICAL: single: ", "pair: the loss of one node stops writes",
		"3 logs (default, orders, ward): east-1 is unreachable")
	require.Equal(t, "mentions of the dead node's outage", strings.Count(output, "start it, or retire it"), 1)
	expectRun(t, cluster, 1, "check --log default")
	expectRun(t, cluster, 0, "status", "accepted by 4 of 5 logs", "UNHEALTHY LOG", "single         CRITICAL")
	expectRun(t, cluster, 0, "status --log default", "Saved offset:")
	status := runJSON[admin.Status](t, cluster, "status")
	require.Equal(t, "log and writes at the top level", fmt.Sprint(status.Log, status.Writable), "defaulttrue")

	require.Equal(t, "whether /v1/check names the log", strings.Contains(fetchFromProcesses(t, cluster, admin.PathCheck), `"single: `), true)
	clustertest.WaitUntil(t, func() error {
		const series = `epochlog_log_problem{log="single",member="",problem="no_primary",severity="critical"} 1`
		if text := fetchFromProcesses(t, cluster, "/metrics"); !strings.Contains(text, series) {
			return fmt.Errorf("no process exports %s", series)
		}
		return nil
	})

	survivor := listLogs(t, cluster, "pair")[0]
	cluster.Must(cluster.Kill(survivor.Synchronous[0]))
	clustertest.WaitUntil(t, func() error {
		if reason := listLogs(t, cluster, "pair")[0].Reason; !strings.Contains(reason, "add one with `epochlog log place pair --replicas") {
			return fmt.Errorf("the refusal is %q, expected one that suggests log place", reason)
		}
		return nil
	})
}

func TestChangeOfTheHomeSiteKeepsAConcurrentPlacement(t *testing.T) {
	cluster := startCluster(t)
	cluster.CreateLogs("orders", "--replicas", "main=2,east=1")
	// The request is made as if before the next command, and so carries no count of replicas.
	change := topology.Change{Kind: topology.KindSetPlacement, Key: topology.HomeSiteKey, Placement: topology.Placement{HomeSite: "east"}}
	cluster.MustRun("", "log", "place", "orders", "--replicas", "main=3,east=1", "--yes")
	outcome, err := cluster.GetAdmin().ForLog("orders").Submit(t.Context(), change)
	require.NoError(t, err)
	require.Equal(t, "placement", outcome.Configuration.Placement,
		topology.Placement{Replicas: map[string]int{"main": 3, "east": 1}, HomeSite: "east"})
	expectRun(t, cluster, 0, "log place orders --home-site main --yes")
	require.Equal(t, "replicas", listLogs(t, cluster, "orders")[0].Placement, outcome.Configuration.Placement.String())
}

func runCheck(t *testing.T, cluster *clustertest.Cluster, flags ...string) (report admin.CheckReport) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("", append([]string{"check", "--json"}, flags...)...).Stdout), &report))
	return report
}
