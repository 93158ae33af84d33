package admin

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func (c *fakeCluster) setReadiness(names string, readiness wire.Readiness) {
	for name := range strings.FieldsSeq(names) {
		view := c.getView(name)
		if view.Readiness = &readiness; readiness.IsLagging {
			view.Lag = wire.Lag{Bytes: 1 << 30, Staleness: time.Minute}
			c.processes[name].Node.Lag = view.Lag
		}
	}
}

func TestChangeThatWouldStopWritesIsRefusedWithTheReason(t *testing.T) {
	raise := topology.Change{Kind: topology.KindSetPolicy, Key: "sync_standbys", Value: "3"}
	removal := topology.Change{Kind: topology.KindRemoveStandby, Name: "main-1", AllowHistoryLoss: true}
	switchover := topology.Change{Kind: topology.KindRequestSwitchover, Name: "east-1"}
	for name, test := range map[string]struct {
		change    topology.Change
		readiness wire.Readiness
		expected  string
	}{
		"raise":                      {raise, wire.Readiness{}, ""},
		"raise with a lag":           {raise, wire.Readiness{IsLagging: true}, "east-1 has not caught up"},
		"removal with a lag":         {removal, wire.Readiness{IsLagging: true}, ""},
		"removal with a full disk":   {removal, wire.Readiness{IsFull: true}, "east-1 has a full disk"},
		"switchover with a lag":      {switchover, wire.Readiness{IsLagging: true}, ""},
		"switchover without space":   {switchover, wire.Readiness{LacksHistorySpace: true}, "east-1 has too little free space"},
		"switchover without a login": {switchover, wire.Readiness{LacksLogin: true}, "east-1 cannot log in"},
	} {
		cluster := newFakeCluster(t, "main-1", "main-2", "main-3", "east-1")
		cluster.setReadiness("east-1", test.readiness)
		next, err := topology.Apply(cluster.configuration, test.change)
		require.NoError(t, err)
		actual := findObstacle(cluster.getStatus(), test.change, cluster.configuration, next)
		if !strings.Contains(actual, test.expected) || test.expected == "" && actual != "" {
			t.Errorf("%s: the obstacle is %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestRestartIsBlockedWithoutAReadyReplacement(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(*fakeCluster)
		expected string
	}{
		"no primary":             {func(c *fakeCluster) { c.killProcesses("main-1") }, "east-1 main-2 main-3"},
		"lagging spare":          {func(c *fakeCluster) { c.setReadiness("east-1", wire.Readiness{IsLagging: true}) }, "main-1 main-2 main-3"},
		"full spare":             {func(c *fakeCluster) { c.setReadiness("east-1", wire.Readiness{IsFull: true}) }, "main-1 main-2 main-3"},
		"full spare under 0.4.0": {func(c *fakeCluster) { c.processes["east-1"].Node.FreeBytes = 0 }, "main-1 main-2 main-3"},
		"no login":               {func(c *fakeCluster) { c.setReadiness("main-2 main-3 east-1", wire.Readiness{LacksLogin: true}) }, "main-1"},
		"one login":              {func(c *fakeCluster) { c.setReadiness("main-2 east-1", wire.Readiness{LacksLogin: true}) }, ""},
	} {
		cluster := newUpgradingCluster(t)
		test.prepare(cluster)
		status := cluster.getStatus()
		blockers := findRestartBlockers(status, &LogStatuses{Logs: []*Status{status}, isComplete: true})
		expectEqual(t, name, test.expected, strings.Join(slices.Sorted(maps.Keys(blockers)), " "))
	}
}

func TestPredictionCountsOnlyMembersThatCouldServe(t *testing.T) {
	restart := func(c *fakeCluster) {
		for _, name := range []string{"main-1", "main-2", "main-3"} {
			c.processes[name].Node.Report.Process.Boot, c.processes[name].Node.Primary = "later", nil
		}
	}
	for name, test := range map[string]struct {
		prepare  func(*fakeCluster)
		expected topology.SiteLossOutcome
	}{
		"healthy":              {func(*fakeCluster) {}, topology.OutcomeContinues},
		"restarted commit set": {restart, topology.OutcomeNeedsOverride},
		"full standby":         {func(c *fakeCluster) { c.setReadiness("main-2", wire.Readiness{IsFull: true}) }, topology.OutcomeNeedsOperator},
	} {
		cluster := newFakeCluster(t)
		test.prepare(cluster)
		expectEqual(t, name, test.expected, predictLog(cluster.getStatus(), "east").Outcome)
	}
}

func TestCopiesOfSeveralLogsMustFitTogether(t *testing.T) {
	copies := []PlannedCopy{{"east-1", 60, 150}, {"east-1", 60, 150}, {"east-2", 60, 150}}
	expectEqual(t, "the refusal of two logs", nil, CheckCopySpace(copies))
	expectContains(t, CheckCopySpace(append(copies, copies[0])).Error(), "east-1 would have to copy 180 B")
}
