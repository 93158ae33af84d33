package logcommands

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

// tolerateSlowHost keeps a pause of the machine from causing a failover, or from ending a drain.
func tolerateSlowHost(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	expectRun(t, cluster, 0, "policy set failure_timeout 10m --yes")
}

func TestDrainIsShownAndCanceled(t *testing.T) {
	cluster := startCluster(t)
	tolerateSlowHost(t, cluster)
	cluster.CreateLogs("orders", "--replicas", "main=3")
	name := listLogs(t, cluster, "orders")[0].Primary
	expectRun(t, cluster, exitRefused, "drain main-9", "no data node is named")
	expectRun(t, cluster, exitRefused, "drain witness-1", "is a witness")
	expectRun(t, cluster, exitUsage, "drain "+name+" --log orders", "--log")

	expectRun(t, cluster, 0, "drain "+name+" --wait --reason kernel", "is drained, and may be stopped")
	for _, log := range listLogs(t, cluster, "*") {
		isAwaited := log.Primary == name || slices.Contains(log.Synchronous, name)
		require.Equal(t, "whether it is in the commit set of "+log.Name, isAwaited, false)
	}
	expectRun(t, cluster, 0, "drain "+name+" --wait", "is drained")
	expectRun(t, cluster, 0, "status", "running, drained", "epochlog drain "+name+" --cancel")
	expectRun(t, cluster, 0, "history", "started to drain "+name, "kernel")
	expectRun(t, cluster, exitRefused, "switchover --to "+name, "is draining")

	expectRun(t, cluster, 0, "drain "+name+" --cancel --wait", "may enter commit sets again")
	expectRun(t, cluster, 0, "switchover --log orders --wait --to "+name, name+" is the primary")
}

func TestBlockedDrainSaysWhyAndEndsWithTheProcess(t *testing.T) {
	cluster := startCluster(t)
	tolerateSlowHost(t, cluster)
	cluster.CreateLogs("pair", "--replicas", "main=2")
	name := listLogs(t, cluster, "pair")[0].Primary
	const reason = "the log has no spare sync_eligible replica"
	expectRun(t, cluster, 1, "drain "+name+" --wait", "cannot leave 1 commit set", "in log pair", reason)

	cluster.Must(cluster.Terminate(name))
	output, err := os.ReadFile(cluster.GetLogPath(name))
	require.NoError(t, err)
	require.Equal(t, "whether the node logs the reason", strings.Contains(string(output), reason), true)
	expectRun(t, cluster, exitRefused, "drain "+name, "does not answer")
	cluster.Must(cluster.Start(name))
	status := cluster.AwaitStatus("the node is back", func(status *admin.Status) bool { return status.FindMember(name).Readable })
	require.Equal(t, "whether it is still draining", status.FindMember(name).Drain != nil, false)
}

func TestTerminatedPrimaryHandsOver(t *testing.T) {
	cluster := startCluster(t)
	tolerateSlowHost(t, cluster)
	cluster.CreateLogs("orders", "--replicas", "main=3")
	orders := cluster.ForLog("orders")
	orders.MustRun("a\n", "append")
	name := orders.AwaitHealthy().Primary
	cluster.Must(cluster.Terminate(name))
	history := expectRun(t, orders, 0, "history", "switched over from "+name, name+" is draining")
	require.Equal(t, "whether there was a failover", strings.Contains(history, "failed over from "+name), false)
	orders.MustRun("b\n", "append")
	require.Equal(t, "records", orders.MustRun("", "read"), "a\nb\n")
}
