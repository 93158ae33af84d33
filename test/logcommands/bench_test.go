package logcommands

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestBenchLoadsOnlyItsActiveLogs(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	for _, flags := range []string{"--logs 0", "--active-logs 2", "--logs 2 --active-logs 3", "--logs 3 --connections 2", "--logs 2 --log-skew 1", "--log-prefix a"} {
		require.Equal(t, "exit status of "+flags, cluster.Run("", strings.Fields("bench "+flags)...).Status, 2)
	}
	var report bench.Report
	output := cluster.MustRun("", strings.Fields("bench --logs 3 --active-logs 2 --log-skew 1 --log-prefix load --rate 200 --duration 1s --json")...)
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.Equal(t, "whether the logs were read back", report.Verified, true)
	require.Equal(t, "count of logs with a figure", len(report.Logs.LongestWaitsMs), 2)
	countRecords := func(name string) int { return strings.Count(cluster.MustRun("", "read", "--log", name), "\n") }
	require.Equal(t, "records in the active logs", countRecords("load-1")+countRecords("load-2"), 200)
	require.Equal(t, "records in the other logs", countRecords("load-3")+countRecords("default"), 0)
}
