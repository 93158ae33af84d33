package admin

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/witness"
)

// planWithout returns the plan while the witnesses ask for an override, and the named nodes are down.
func planWithout(cluster *fakeCluster, requestedAt time.Time, names ...string) *RecoveryPlan {
	for _, process := range cluster.processes {
		if process.Node != nil {
			process.Node.Report.Confirmed = true
		}
	}
	cluster.killProcesses(names...)
	cluster.processes["witness-1"].Witness.Command = "epochlog failover --allow-data-loss"
	return buildRecoveryPlan("cluster", []*Status{cluster.getStatus()}, topology.KindAllowDataLoss, requestedAt)
}

func TestRecoveryPlanGivesTheLossAsATimeAndLowersSyncStandbys(t *testing.T) {
	cluster, now := newFakeCluster(t), time.Now().Truncate(time.Second)
	cluster.processes["east-1"].Node.Report.End.Position--
	cluster.processes["east-2"].Node.Lag.Staleness = 7 * time.Second
	log := planWithout(cluster, now, "main-1", "main-2", "main-3").Logs[0]
	expectEqual(t, "the appointee", "east-2", log.Override.Appointee)
	expectEqual(t, "the age of the loss", 7*time.Second, now.Sub(log.Override.LostAfter))
	expectEqual(t, "sync_standbys", 1, *log.SyncStandbys)
}

func TestRecoveryPlanForcesNoLogThatHasAnotherWay(t *testing.T) {
	for expected, lost := range map[string][]string{
		"main-3 can take over without loss": {"main-1", "main-2"},
		"but it still runs":                 nil,
	} {
		plan := planWithout(newFakeCluster(t), time.Now(), lost...)
		expectEqual(t, "the count of changed logs", 0, len(plan.Logs))
		expectContains(t, fmt.Sprint(plan.Blocked), expected)
	}
}

func TestConfirmedRecoveryPlanGoesNoFurtherThanACurrentOne(t *testing.T) {
	planSiteLoss := func() *RecoveryPlan { return planWithout(newFakeCluster(t), time.Now(), "main-1", "main-2", "main-3") }
	for expected, change := range map[string]func(current *RecoveryPlan){
		"but it still runs":     func(current *RecoveryPlan) { *current = *planWithout(newFakeCluster(t), time.Now()) },
		"without this plan":     func(current *RecoveryPlan) { current.Logs = nil },
		"the plan has log_id":   func(current *RecoveryPlan) { current.Logs[0].LogID++ },
		"needs no override":     func(current *RecoveryPlan) { current.Logs[0].Override = nil },
		"more standbys run now": func(current *RecoveryPlan) { current.Logs[0].SyncStandbys = nil },
		"missing_ranges":        func(current *RecoveryPlan) { current.Logs[0].Override.MissingRanges = []topology.OffsetRange{{End: 1}} },
		"now known to be saved": func(current *RecoveryPlan) { current.Logs[0].Override.KnownSavedOffset++ },
	} {
		confirmed, current := planSiteLoss(), planSiteLoss()
		confirmed.RestrictTo(current)
		expectEqual(t, "the error under an equal plan", "", confirmed.Logs[0].Error)
		change(current)
		confirmed.RestrictTo(current)
		if err := new(Client).ExecuteRecovery(t.Context(), confirmed, ""); err != nil {
			t.Errorf("a log with an Error was submitted: %v", err)
		}
		expectContains(t, confirmed.Logs[0].Error, expected)
	}
}

func TestRecoveryPlanKeepsSyncSites(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.configuration.Policy.SyncSites = 2
	plan := planWithout(cluster, time.Now(), "main-1", "main-2", "main-3")
	expectEqual(t, "the count of changed logs", 0, len(plan.Logs))
	expectContains(t, fmt.Sprint(plan.Blocked), "sync_sites 1")
}

func TestPredictionTakesTheLagOfTheBestSurvivor(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.processes["east-1"].Node.Lag.Staleness, cluster.processes["east-2"].Node.Lag.Staleness = 9*time.Second, 4*time.Second
	expectEqual(t, "the loss in seconds", 4, *predictLog(cluster.getStatus(), "main").LossSeconds)
	cluster.killProcesses("witness-3")
	expectEqual(t, "the outcome with a witness down", topology.OutcomeNoWrites, predictLog(cluster.getStatus(), "main").Outcome)
}

func TestCheckWarnsIfNoCopyOutlivesOneOfSeveralSites(t *testing.T) {
	status := newFakeCluster(t, "main-1", "main-2", "main-3").getStatus()
	expectEqual(t, "the severity", SeverityWarning, requireFinding(t, CheckStatus(status, CheckOptions{}).Findings, "single_site").Severity)
	status.Configuration.Policy.Archive.URL = "file:///archive"
	expectEqual(t, "the count of findings with an archive", 0, len(CheckSiteRecovery(status.Configuration)))
}

func TestOverrideOfOneLogSaysThatWritesWaitForASecondSite(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.configuration.Policy.SyncSites = 2
	cluster.killProcesses("main-1", "main-2", "main-3")
	result := witness.Result{Previous: cluster.configuration, Current: cluster.configuration, Evidence: &witness.Evidence{Appointee: "east-1"}}
	outcome := buildOutcome(cluster.getStatus(), topology.Change{Kind: topology.KindAllowDataLoss}, result)
	expectContains(t, fmt.Sprint(outcome.Notes), "sync_sites stays 2")
}
