package admin

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// newUpgradingCluster runs the next release, except on the named processes.
func newUpgradingCluster(t *testing.T, outdatedNames ...string) *fakeCluster {
	cluster := newFakeCluster(t, "main-1", "main-2", "main-3", "east-1")
	for name, process := range cluster.processes {
		process.Build = &version.Build{Release: "2.0.0", Commit: "bbbb", Versions: version.NewRange(version.Newest + 1)}
		if slices.Contains(outdatedNames, name) {
			process.Build = &version.Build{Release: "1.0.0", Commit: "aaaa", Versions: version.GetSupported()}
		}
		if process.Node != nil {
			process.Node.Copy.IsCurrent = true
		}
	}
	return cluster
}

func TestCheckNamesTheReleaseOfEachProcess(t *testing.T) {
	report := CheckStatus(newUpgradingCluster(t, "east-1", "witness-2").getStatus(), CheckOptions{})
	mismatch := requireFinding(t, report.Findings, "release_mismatch")
	expectEqual(t, "severity", SeverityWarning, mismatch.Severity)
	expectContains(t, mismatch.Message, "1.0.0 (aaaa) on witness-2")
	expectContains(t, mismatch.Message, "east-1; 2.0.0 (bbbb) on witness-1")

	report = CheckStatus(newUpgradingCluster(t).getStatus(), CheckOptions{})
	expectEqual(t, "severity", SeverityOK, requireFinding(t, report.Findings, "upgrade_unfinalized").Severity)
	expectContains(t, report.Summary, "release 2.0.0 (bbbb) on every reachable process")
}

func TestFinalizationNeedsEveryBuildOrAnExplicitSkip(t *testing.T) {
	findReason := func(cluster *fakeCluster, skipped ...string) string {
		change := topology.Change{Kind: topology.KindFinalizeUpgrade, Version: version.Newest + 1, Skipped: skipped}
		return findObstacle(cluster.getStatus(), change, cluster.configuration, cluster.configuration)
	}
	cluster := newUpgradingCluster(t, "east-1")
	expectContains(t, findReason(cluster), "the build of east-1 does not support")
	expectContains(t, findReason(cluster, "east-1"), "the build of east-1 does not support")
	cluster.killProcesses("east-1", "witness-3")
	expectContains(t, findReason(cluster), "--skip witness-3,east-1")
	expectContains(t, findReason(cluster, "east-1"), "--skip witness-3")
	expectEqual(t, "the obstacle", "", findReason(cluster, "east-1", "witness-3"))
}

func TestRestartIsBlockedWhileTheClusterNeedsTheProcess(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*fakeCluster)
		expected string
	}{
		"healthy":         {func(*fakeCluster) {}, ""},
		"stopped standby": {func(c *fakeCluster) { c.killProcesses("east-1") }, "main-1 main-2 main-3"},
		"drained standby": {func(c *fakeCluster) { c.processes["east-1"].Node.Drain = &wire.DrainStatus{} }, "main-1 main-2 main-3"},
		"stopped witness": {func(c *fakeCluster) { c.killProcesses("witness-3") }, "witness-1 witness-2"},
		"no majority":     {func(c *fakeCluster) { c.killProcesses("witness-2", "witness-3") }, "east-1 main-1 main-2 main-3 witness-1"},
		"stale commit set": {
			func(c *fakeCluster) { c.processes["main-2"].Node.Report.Process.Boot = "later" }, "east-1 main-1 main-2 main-3",
		},
	} {
		cluster := newUpgradingCluster(t)
		test.prepare(cluster)
		status := cluster.getStatus()
		blockers := findRestartBlockers(status, &LogStatuses{Logs: []*Status{status}, isComplete: true})
		expectEqual(t, name, test.expected, strings.Join(slices.Sorted(maps.Keys(blockers)), " "))
	}
}
