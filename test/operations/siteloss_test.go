package operations

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// TestSiteLossRunbookWithSeveralLogs compares the prediction and the plan with what becomes of each log.
func TestSiteLossRunbookWithSeveralLogs(t *testing.T) {
	t.Parallel()
	page, prelude := loadRunbooks(t)
	_, section, _ := strings.Cut(page, "\n## Lose the main site, and return to it\n")
	section, _, _ = strings.Cut(section, "\n## ")
	description := devcluster.NewTopology([]devcluster.Site{
		{Name: "main", NodeCount: 3, WitnessCount: 1}, {Name: "east", NodeCount: 2, WitnessCount: 1},
		{Name: "west", NodeCount: 1, WitnessCount: 1},
	})
	description.Nodes[5].AsyncOnly = true
	description.Policy.SyncTimeout = clustertest.NewStableTopology().Policy.SyncTimeout
	cluster := startCluster(t, description)
	cluster.CreateLogs("lone", "--replicas", "main=3,west=1", "--home-site", "main")
	cluster.CreateLogs("spanning", "--replicas", "main=2,east=2", "--home-site", "main")
	startedAt := time.Now()
	for _, name := range []string{"default", "lone", "spanning"} {
		log := cluster.ForLog(name)
		log.MustRun("replicated\n", "append")
		log.AwaitHealthy()
		awaitReplication(log)
	}
	cluster.AwaitLocalCommitSet("main")

	expectedOutcomes := map[string]topology.SiteLossOutcome{
		"default": topology.OutcomeNeedsOverride, "lone": topology.OutcomeNeedsOverride, "spanning": topology.OutcomeNeedsOperator,
	}
	var report admin.SiteLossReport
	result := cluster.Run("", "check", "--assume-lost", "main", "--json", "--timeout", "30s")
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &report))
	require.Equal(t, "the exit status of check", result.Status, 1)
	require.Equal(t, "the count of predictions", len(report.Logs), len(expectedOutcomes))
	for _, log := range report.Logs {
		require.Equal(t, "the outcome of "+log.Name, log.Outcome, expectedOutcomes[log.Name])
	}
	require.Equal(t, "the exit status for an unknown site", cluster.Run("", "check", "--assume-lost", "mian").Status, 3)

	cluster.Must(cluster.Pause("main")) // No commit set changes between the ends of two processes.
	lostAt := time.Now()
	runShellScript(t, cluster, prelude+extractScript(section))

	var plan admin.RecoveryPlan
	require.NoError(t, json.Unmarshal([]byte(readFile(t, filepath.Join(cluster.GetDirectory(), "plan.json"))), &plan))
	require.Equal(t, "the count of planned logs", len(plan.Logs), len(expectedOutcomes))
	for _, log := range plan.Logs {
		status := cluster.ForLog(log.Name).AwaitHealthy()
		isForced := expectedOutcomes[log.Name] == topology.OutcomeNeedsOverride
		require.Equal(t, "whether "+log.Name+" was forced", status.Configuration.ForcedTerm != 0, isForced)
		require.Equal(t, "the primary's site of "+log.Name, status.FindMember(status.Primary).Site, "main")
		require.Equal(t, "sync_standbys of "+log.Name, status.Configuration.Policy.SyncStandbys, 2)
		require.Equal(t, "normal_sync_standbys of "+log.Name, status.Configuration.Policy.NormalSyncStandbys, 0)
		history, err := cluster.GetAdmin().ForLog(log.Name).GetHistory(cluster.NewContext())
		require.NoError(t, err)
		isTemporary := func(entry topology.HistoryEntry) bool { return entry.Change.IsTemporary }
		require.Equal(t, "whether "+log.Name+" had a temporary change", slices.ContainsFunc(history, isTemporary), true)
		require.Equal(t, "the first record of "+log.Name, cluster.ForLog(log.Name).MustRun("", "read", "--count", "1"), "replicated\n")
		if isForced && (log.Override.LostAfter.After(lostAt) || log.Override.LostAfter.Before(startedAt.Add(-time.Minute))) {
			t.Errorf("lost_after of %s is %v, and the site was lost at %v", log.Name, log.Override.LostAfter, lostAt)
		}
	}
	expectStalePlanToChangeNothing(t, cluster, &plan)
}

func expectStalePlanToChangeNothing(t *testing.T, cluster *clustertest.Cluster, plan *admin.RecoveryPlan) {
	result := cluster.Run("", "failover", "--allow-data-loss", "--log", "*", "--plan", "plan.json", "--yes")
	if result.Status == 0 || !strings.Contains(result.Stderr, "3 log(s) were not recovered") {
		t.Errorf("a stale plan has the result %v", result)
	}
	cluster.MustRun("", "failover", "--allow-data-loss", "--log", "*", "--yes")
	for _, log := range plan.Logs {
		require.Equal(t, "sync_standbys of "+log.Name, cluster.ForLog(log.Name).GetStatus().Configuration.Policy.SyncStandbys, 2)
	}
	require.NoError(t, os.WriteFile(filepath.Join(cluster.GetDirectory(), "empty.json"), []byte("{}"), 0o600))
	result = cluster.Run("", "failover", "--allow-data-loss", "--log", "*", "--plan", "empty.json", "--yes")
	require.Equal(t, "the exit status for a file that is no plan", result.Status, 3)
}

func TestStoredRecoveryPlanSparesAPrimaryThatHasReturned(t *testing.T) {
	t.Parallel()
	description := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 1}, {Name: "east", NodeCount: 1, WitnessCount: 3}})
	description.Policy.SyncStandbys = 0
	cluster := startCluster(t, description)
	cluster.MustRun("replicated\n", "append")
	awaitReplication(cluster)
	cluster.Must(cluster.Pause("main"))
	plan := cluster.MustRun("", "failover", "--allow-data-loss", "--log", "*", "--dry-run", "--json")
	require.NoError(t, os.WriteFile(filepath.Join(cluster.GetDirectory(), "plan.json"), []byte(plan), 0o600))

	cluster.MustRun("", "dev", "partition", "main", "--directory", cluster.GetDirectory())
	cluster.Must(cluster.Resume("main"))
	cluster.MustRun("saved after the plan\n", "append")
	result := cluster.Run("", "failover", "--allow-data-loss", "--log", "*", "--plan", "plan.json", "--yes")
	if result.Status == 0 || !strings.Contains(result.Stderr, "1 log(s) were not recovered") {
		t.Errorf("a plan from before the return of the primary has the result %v", result)
	}
	cluster.Heal()
	require.Equal(t, "the records", cluster.MustRun("", "read"), "replicated\nsaved after the plan\n")
}
