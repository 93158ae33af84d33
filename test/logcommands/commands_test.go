package logcommands

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestLogIsCreatedUsedDeletedAndCreatedAgain(t *testing.T) {
	cluster := startCluster(t)
	expectRun(t, cluster, 0, "log create orders billing --dry-run", "would be created")
	require.Equal(t, "logs after a dry run", listLogNames(t, cluster), []string{"default"})
	expectRun(t, cluster, 0, "log create orders billing --set history_until_trim=true --wait", "created", "the 2 logs accept writes")
	expectRun(t, cluster, 0, "log create orders --wait", "already exists")
	require.Equal(t, "logs", listLogNames(t, cluster), []string{"billing", "default", "orders"})

	orders := cluster.ForLog("orders")
	orders.MustRun("a\nb\n", "append")
	orders.MustRun("c\n", "append", "--log", "billing")
	for name, expected := range map[string]string{"orders": "a\nb\n", "billing": "c\n", "default": ""} {
		require.Equal(t, "records of "+name, cluster.MustRun("", "read", "--log", name), expected)
	}
	expectRun(t, orders, 0, "trim 1", "orders: Epoch")
	require.Equal(t, "records after the trim", orders.MustRun("", "read"), "b\n")
	require.Equal(t, "records of the other log", cluster.MustRun("", "read", "--log", "billing"), "c\n")
	expectRun(t, orders, 0, "history", "created log orders")
	orders.AwaitHealthy()
	expectRun(t, orders, 0, "verify", "No difference")
	expectRun(t, orders, 0, "status", "orders (replicas auto, home site main)")

	expectRun(t, cluster, exitRefused, "log delete orders", "up to offset 2", "no archive", "pass --yes")
	expectRun(t, cluster, exitRefused, "log delete orders ordres --yes", "nothing was changed", "no log is named ordres")
	confirmed := orders.GetAdmin()
	expectRun(t, cluster, 0, "log delete orders --yes --wait", "deleted log orders", "no reachable node serves the log")
	expectRun(t, cluster, 0, "log delete orders", "Already deleted")
	expectRun(t, orders, exitRefused, "status", "was deleted")

	cluster.CreateLogs("orders")
	require.Equal(t, "records of the new log", orders.MustRun("", "read"), "")
	// A plan that was confirmed for the old log must not reach the new one.
	_, err := confirmed.Submit(cluster.NewContext(), topology.Change{Kind: topology.KindSetPolicy, Key: "history_age", Value: "1h"})
	require.Equal(t, "whether a change of the old log is refused", admin.WasLogDeleted(err), true)
	outcome, err := confirmed.Submit(cluster.NewContext(), topology.Change{Kind: topology.KindDeleteLog})
	require.NoError(t, err)
	require.Equal(t, "whether the old log's deletion is done", outcome.AlreadyDone, true)
	require.Equal(t, "logs at the end", listLogNames(t, cluster), []string{"billing", "default", "orders"})
}

func TestBadInputNamesItsCauseAndChangesNothing(t *testing.T) {
	cluster := startCluster(t)
	expectRun(t, cluster, 0, "log create pair --replicas main=2 --wait", "Caution: pair: the loss of one node stops writes")
	expectRun(t, cluster, 1, "check --log pair", "the loss of one node stops writes", "epochlog log place pair")
	primary := listLogs(t, cluster, "pair")[0].Primary
	for _, test := range []struct {
		status            int
		commandLine, text string
	}{
		{exitUsage, "log create ok Bad", "lowercase letters"},
		{exitUsage, "log create ok ok", "given twice"},
		{exitUsage, "log create ok --replicas main", "SITE=COUNT"},
		{exitUsage, "log create ok --set history_age", "KEY=VALUE"},
		{exitUsage, "log create ok --log other", "as arguments"},
		{exitRefused, "log create ok --set colour=red", "colour"},
		{exitRefused, "log create ok --replicas north=3", "has no data node"},
		{exitRefused, "log create ok --replicas main=1", "sync_standbys = 1"},
		{exitRefused, "log create ok pair --replicas main=3", "another placement"},
		{exitRefused, "log create ok default", "always exists"},
		{exitRefused, "log delete default --yes", "cannot be deleted"},
		{exitUsage, "log delete pa* --yes", "lowercase letters"},
		{exitRefused, "log place default --replicas all", "on every node"},
		{exitRefused, "status --log nothing", "no log is named nothing"},
		{exitRefused, "trim 0 --log nothing", "no log is named nothing"},
		{exitRefused, "read --log nothing", "no log named"},
		{exitRefused, "policy set history_age 1h --log x-*", "no log matches"},
		{exitUsage, "trim 0 --log=", "lowercase letters"},
		{exitUsage, "trim 0 --log pa*", "acts on one log"},
		{exitUsage, "check --log [", "malformed"},
		{exitUsage, "standby remove east-1 --yes --log pair", "whole cluster"},
		{exitRefused, "standby remove " + primary + " --yes --log pair --allow-history-loss", "is not retiring"},
		{exitUsage, "failover pause --log pair", "whole cluster"},
		{exitUsage, "policy set failure_timeout 3s --log pair", "belongs to all logs"},
		{exitUsage, "standby set east-1 sync_eligible false --log pair", "belongs to all logs"},
	} {
		expectRun(t, cluster, test.status, test.commandLine, test.text)
	}
	require.Equal(t, "logs", listLogNames(t, cluster), []string{"default", "pair"})

	// The variable does not disturb a command that concerns the cluster.
	expectRun(t, cluster.ForLog("pair"), 0, "policy set failure_timeout 3s")
	expectRun(t, cluster.ForLog("Not a name"), 0, "failover pause --for 1m")
	require.Equal(t, "failure_timeout", runJSON[map[string]string](t, cluster, "policy show --log pair")["failure_timeout"], "3s")
}

func TestPatternSelectsSeveralLogs(t *testing.T) {
	cluster := startCluster(t)
	cluster.CreateLogs("lab-1", "lab-2", "ward")
	expectRun(t, cluster, exitRefused, "policy set history_age 1h --log lab-*", "lab-1: Plan", "lab-2: Plan", "pass --yes")
	expectRun(t, cluster, exitUsage, "policy set history_age 1h --log lab-* --if-epoch 1", "single log")
	expectRun(t, cluster, 0, "policy set history_age 1h --log lab-* --yes", "lab-1: Epoch", "lab-2: Epoch")
	policies := runJSON[struct {
		Logs []struct {
			Name   string
			Policy map[string]string
		}
	}](t, cluster, "policy show --log *")
	require.Equal(t, "count of policies", len(policies.Logs), 4)
	for _, log := range policies.Logs {
		require.Equal(t, "whether "+log.Name+" has changed", log.Policy["history_age"] == "1h0m0s", strings.HasPrefix(log.Name, "lab-"))
	}

	expectRun(t, cluster, 0, "switchover --to main-3 --log lab-* --wait", "lab-1: Done", "lab-2: Done")
	for _, log := range listLogs(t, cluster, "lab-*") {
		require.Equal(t, "primary of "+log.Name, log.Primary, "main-3")
		cluster.ForLog(log.Name).AwaitHealthy()
	}
	expectRun(t, cluster, 0, "verify --log lab-*", "Log lab-1:", "Log lab-2:")
	require.Equal(t, "whether check has a verdict", cluster.Run("", "check", "--log", "lab-*").Status <= 1, true)

	status := runJSON[admin.Status](t, cluster, "status --log ward")
	conditional := fmt.Sprintf("policy set max_record_bytes 1MiB --log ward --if-log-id %d --if-epoch ", status.LogID)
	expectRun(t, cluster, exitRefused, fmt.Sprint(conditional, status.Epoch+1), "requires epoch")
	expectRun(t, cluster, 0, fmt.Sprint(conditional, status.Epoch))
}

func TestConditionalChangeDoesNotReachALaterLogOfThatName(t *testing.T) {
	cluster := startCluster(t)
	cluster.CreateLogs("orders")
	condition := fmt.Sprint(" --if-log-id ", listLogs(t, cluster, "orders")[0].ID)
	cluster.DeleteLogs("orders")
	cluster.CreateLogs("orders")
	cluster.MustRun("a\n", "append", "--log", "orders")
	epoch := listLogs(t, cluster, "orders")[0].Epoch
	for commandLine, status := range map[string]int{"log delete orders": 0, "trim 1 --log orders": exitRefused} {
		commandLine = fmt.Sprint(commandLine, " --yes --if-epoch ", epoch)
		expectRun(t, cluster, exitUsage, commandLine, "needs --if-log-id")
		expectRun(t, cluster, status, commandLine+condition, "deleted")
	}
	body := fmt.Sprintf(`{"offset": 1, "if_epoch": %d}`, epoch)
	callProcess(t, cluster, "witness-1", "POST", "/v1/logs/orders/trim", body).expect(t, 400, "malformed")
	require.Equal(t, "records of the new log", cluster.MustRun("", "read", "--log", "orders"), "a\n")
}

func TestHintsOfAClusterCommandIgnoreTheLogOfTheEnvironment(t *testing.T) {
	cluster := startCluster(t)
	cluster.CreateLogs("orders")
	orders := cluster.ForLog("orders")
	addition := "standby add east-1 --site east --history 7d --address " + cluster.FindProcess("east-1").Address
	expectRun(t, orders, exitRefused, addition, "epochlog standby set --log default east-1 history")
	expectRun(t, orders, 0, "standby add east-2 --site east --history 7d --address 127.0.0.1:1 --dry-run", "applies to the log default only")
}

func TestSuggestedOverrideActsOnItsLog(t *testing.T) {
	cluster := startCluster(t)
	cluster.CreateLogs("far", "--replicas", "main=2,east=1", "--home-site", "main")
	far := cluster.ForLog("far")
	far.MustRun("a\n", "append")
	status := far.AwaitStatus("every replica has the record", func(status *admin.Status) bool {
		east := status.FindMember("east-1")
		saved, isKnown := status.GetSavedOffsetOf(east)
		return isKnown && saved == 1 && status.Writable && east.Role == topology.RoleAsync
	})
	commitSet := status.Configuration.ListCommitSetNames()
	cluster.Must(cluster.Pause(commitSet...))
	cluster.Must(cluster.Kill(commitSet...))
	const override = "epochlog failover --log far --allow-data-loss"
	far.AwaitFullStatus("the status suggests "+override, func(status *admin.Status) bool {
		return slices.ContainsFunc(status.Findings, func(finding admin.Finding) bool { return finding.Command == override })
	})
	expectRun(t, cluster, 0, "log list", "NOT ACCEPTED", override)
	forcedTerm := cluster.GetStatus().Configuration.ForcedTerm
	cluster.Run("", "failover", "--log", "far", "--allow-data-loss", "--yes", "--timeout", "100ms") // One replica takes no writes.
	require.Equal(t, "primary of the log", far.GetStatus().Primary, "east-1")
	require.Equal(t, "forced term of default", cluster.GetStatus().Configuration.ForcedTerm, forcedTerm)
}

func TestLogsAreFoundWhileTheWitnessesAreDown(t *testing.T) {
	cluster := startCluster(t)
	cluster.CreateLogs("orders", "--replicas", "main=2")
	cluster.Must(cluster.Kill("witness-1", "witness-2", "witness-3"))
	require.Equal(t, "whether the log is writable", runJSON[admin.Status](t, cluster, "status --log orders").Writable, true)
	expectRun(t, cluster, 0, "log list", "orders", "logs may be missing")
	expectRun(t, cluster, 1, "status --log nothing", "cannot say whether it exists")
	referral := callProcess(t, cluster, "east-1", "GET", "/v1/logs/orders/bounds", "")
	require.Equal(t, "referral", referral.Primary.Name, listLogs(t, cluster, "orders")[0].Primary)
	callProcess(t, cluster, "east-1", "GET", "/v1/logs/nothing/bounds", "").expect(t, 503, "unavailable")

	// Restarted witnesses that miss one of their own need an override of the cluster, whichever log the operator looks at.
	const override = "epochlog failover --log default --trust-disks"
	orders := cluster.ForLog("orders")
	cluster.Must(cluster.Kill("east-1"))
	cluster.Must(cluster.Start("witness-1", "witness-2"))
	orders.AwaitFullStatus("the status suggests "+override, func(status *admin.Status) bool {
		return slices.ContainsFunc(status.Findings, func(finding admin.Finding) bool { return finding.Command == override })
	})
	expectRun(t, orders, exitRefused, "failover --trust-disks --yes", override)
	expectRun(t, orders, 0, strings.TrimPrefix(override, "epochlog ")+" --yes")
	orders.AwaitStatus("the log has a witness majority", func(status *admin.Status) bool { return status.WitnessMajority && status.Writable })
}

func TestChangeOfNodesWaitsForAllLogs(t *testing.T) {
	cluster := startCluster(t)
	cluster.CreateLogs("a", "b", "c", "d", "--replicas", "main=3")
	cluster.CreateLogs("everywhere", "--replicas", "all")
	for _, name := range listLogNames(t, cluster) {
		cluster.MustRun(name+"\n", "append", "--log", name)
	}
	countReplicas := func(node string) int {
		return len(slices.DeleteFunc(listLogs(t, cluster, "*"), func(log admin.LogSummary) bool {
			return !slices.Contains(log.Replicas, node) || slices.Contains(log.Joining, node)
		}))
	}
	cluster.CreateLogs("large", "--replicas", "all")
	cluster.MustRun(strings.Repeat("record\n", 20_000), "append", "--log", "large")
	plan := runJSON[admin.Outcome](t, cluster, "standby add main-4 --site main --address 127.0.0.1:1 --dry-run")
	isOmitted := slices.ContainsFunc(plan.Notes, func(note string) bool { return strings.Contains(note, "has not answered") })
	require.Equal(t, "whether the plan has the size of the log large", *plan.CopyBytes > 120_000 || isOmitted, true)
	cluster.DeleteLogs("large")

	process, err := cluster.AddProcess("main-4", "main", false)
	cluster.Must(err)
	expectRun(t, cluster, 0, "standby add main-4 --site main --wait --address "+process.Address,
		"also copies the log everywhere", "epochlog rebalance")
	require.Equal(t, "replicas on the new node", countReplicas("main-4"), 2)

	expectRun(t, cluster, 0, "rebalance --dry-run", "to main-4")
	require.Equal(t, "replicas after a dry run", countReplicas("main-4"), 2)
	expectRun(t, cluster, 0, "rebalance --wait", "Done")
	require.Equal(t, "replicas after the rebalance", countReplicas("main-4"), 5)

	expectRun(t, cluster, 0, "standby remove main-1 --yes --wait", "its replicas of 4 logs", "main-1 is removed")
	require.Equal(t, "replicas on the removed node", countReplicas("main-1"), 0)
	expectRun(t, cluster, 0, "standby resync main-1 --yes --wait", "also copies the log everywhere", "also of 1 other logs")
	require.Equal(t, "replicas on the node that was taken back", countReplicas("main-1"), 2)

	leader := listLogs(t, cluster, "b")[0].Primary
	expectRun(t, cluster, 0, "standby set "+leader+" sync_eligible false --yes --wait")
	for _, log := range listLogs(t, cluster, "*") {
		require.Equal(t, "whether "+log.Name+" waits for "+leader, log.Primary == leader || slices.Contains(log.Synchronous, leader), false)
	}

	expectRun(t, cluster, 0, "log place a --replicas main=2,east=1 --home-site east --wait", "east-1 is the primary")
	require.Equal(t, "replicas of the moved log", len(listLogs(t, cluster, "a")[0].Replicas), 3)
	for _, name := range listLogNames(t, cluster) {
		require.Equal(t, "records of "+name, cluster.MustRun("", "read", "--log", name), name+"\n")
	}
}

func TestFailedReplicaIsNamedAndItsNodeRefersClients(t *testing.T) {
	cluster := startCluster(t)
	cluster.CreateLogs("orders", "--replicas", "main=3,east=1", "--home-site", "main")
	orders := cluster.ForLog("orders")
	directory := filepath.Join(cluster.GetDataDirectory("east-1"), "log", fmt.Sprint("log-", orders.AwaitHealthy().LogID))
	cluster.Must(cluster.Terminate("east-1"))
	cluster.Must(os.RemoveAll(directory))
	cluster.Must(os.WriteFile(directory, nil, 0o600)) // The node can neither open the log nor create it again.
	cluster.Must(cluster.Start("east-1"))
	status := orders.AwaitFullStatus("the failure is a finding", func(status *admin.Status) bool {
		return slices.ContainsFunc(status.Findings, func(finding admin.Finding) bool { return finding.Code == "replica_failed" })
	})
	for _, finding := range status.Findings {
		require.Equal(t, "whether the node's removal is suggested", strings.Contains(finding.Command, "standby remove"), false)
	}
	expectRun(t, cluster, 0, "log list", "the replica of orders on east-1 has failed", "not a directory")
	referral := callProcess(t, cluster, "east-1", "GET", "/v1/logs/orders/records", "").expect(t, 421, "not_primary")
	require.Equal(t, "count of the other replicas", len(referral.Replicas), 3)
	cluster.Must(os.Remove(directory))
	clustertest.WaitUntil(t, func() error { return devcluster.FindHealthProblem(orders.GetStatus()) })
}

func TestInspectReadsEachLogOfAKilledNode(t *testing.T) {
	cluster := startCluster(t)
	cluster.CreateLogs("orders", "--replicas", "all")
	cluster.MustRun("a\nb\n", "append", "--log", "orders")
	node := listLogs(t, cluster, "orders")[0].Primary
	cluster.Must(cluster.Kill(node)) // The records may be in the journal alone.
	directory := cluster.GetDataDirectory(node)
	type storedLog struct {
		Name, Directory, Result string
		EndOffset               int `json:"end_offset"`
	}
	logs := runJSON[struct{ Logs []storedLog }](t, cluster, "inspect "+directory).Logs
	require.Equal(t, "logs", logs, []storedLog{{"default", logs[0].Directory, "intact", 0}, {"orders", logs[1].Directory, "intact", 2}})
	for _, selection := range []string{directory + " --log orders", logs[1].Directory} {
		require.Equal(t, "count of records", strings.Count(expectRun(t, cluster, 0, "inspect --records "+selection), "\n"), 2)
	}
	expectRun(t, cluster, 1, "inspect --log nothing "+directory, `0 logs named "nothing"`)
	cluster.Must(os.RemoveAll(logs[1].Directory))
	expectRun(t, cluster, 1, "inspect "+directory, "its files are missing", "cannot be read: orders")
}
