package admin

import (
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
	"github.com/epochlog/epochlog/internal/witness"
)

func TestHealthyClusterHasNoFindings(t *testing.T) {
	status := newFakeCluster(t).getStatus()
	expectEqual(t, "writable", true, status.Writable)
	expectEqual(t, "primary", "main-1", status.Primary)
	expectEqual(t, "saved offset", savedPoint.Offset, *status.SavedOffset)
	expectEqual(t, "witness majority", true, status.WitnessMajority)
	report := CheckStatus(status, CheckOptions{CertificateWarning: DefaultCertificateWarning})
	expectEqual(t, "findings", "[]", fmt.Sprint(report.Findings))
	expectEqual(t, "severity", SeverityOK, report.Severity)
}

func TestDeposedPrimaryIsNeverWritable(t *testing.T) {
	for name, depose := range map[string]func(*fakeCluster){
		"another process knows the new term": func(cluster *fakeCluster) {
			set := cluster.configuration.CommitSet
			cluster.commitChange(topology.Change{Kind: topology.KindSwitchover, IfEpoch: 2, Proposer: set[0], Successor: set[1]}, "main-1")
		},
		"it alone is reachable and cannot confirm its term": func(cluster *fakeCluster) {
			for name, process := range cluster.processes {
				process.isKilled = name != "main-1"
			}
			cluster.processes["main-1"].Bounds = nil
		},
		"another process answers at its address": func(cluster *fakeCluster) {
			cluster.processes["main-1"].Node.Report.Process.Boot = "other"
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newFakeCluster(t)
			depose(cluster)
			status := cluster.getStatus()
			if status.Writable || status.Reason == "" || status.SavedOffset != nil {
				t.Errorf("expected no writes, a reason and no saved offset, actual %v, %q, %v", status.Writable, status.Reason, status.SavedOffset)
			}
		})
	}
}

func TestUnknownNumbersAreNull(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.killProcesses("main-1", "witness-1", "witness-2")
	cluster.processes["east-1"].Node.Lag.Staleness = wire.UnknownStaleness
	status := cluster.getStatus()
	expectEqual(t, "lower bound", savedPoint.Offset, status.MinSavedOffset)
	expectContains(t, requireFinding(t, status.Findings, "no_witness_majority").Message, "start or reconnect witness-1, witness-2")

	encoded, err := json.Marshal([]any{status.SavedOffset, status.FindMember("east-1"), status.FindWitness("witness-1")})
	if err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{`[null,`, `"lag_records":null`, `"lag_seconds":null`, `"held_bytes":null`, `"epoch":null`} {
		expectContains(t, string(encoded), expected)
	}
}

func TestFrozenProcessesCostOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		names := []string{"main-1", "main-2", "main-3"}
		for index := range 64 {
			names = append(names, fmt.Sprintf("east-%d", index))
		}
		cluster := newFakeCluster(t, names...)
		for _, name := range names[3:] {
			cluster.processes[name].isFrozen = true
		}
		started := time.Now()
		status := cluster.getStatus()
		expectEqual(t, "elapsed time", DefaultReplyTimeout, time.Since(started))
		expectEqual(t, "writable", true, status.Writable)
		expectEqual(t, "detail", "no reply within 1s", status.FindMember("east-7").Detail)
	})
}

func TestOneLiveSeedFindsTheCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		cluster.addProcess("retired-1").isFrozen = true
		started := time.Now()
		status, err := cluster.newClient("retired-1", "retired-2", "east-2").GetStatus(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		expectEqual(t, "writable", true, status.Writable)
		expectEqual(t, "time spent on a departed seed", 0, time.Since(started))

		_, err = cluster.newClient("retired-1", "retired-2").GetStatus(t.Context())
		expectContains(t, err, "retired-2: connection refused")
		expectContains(t, err, "retired-1: no reply within 1s")
	})
}

func TestHoldForecastUsesTheNearestLimit(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.killProcesses("east-1")
	cluster.getView("east-1").HeldBytes = units.GiB
	cluster.processes["east-2"].Node.FreeBytes = 40 * units.GiB

	status := cluster.getStatus()
	member := status.FindMember("east-1")
	expectEqual(t, "seconds left", 1024, *member.HoldSecondsLeft)
	expectEqual(t, "limit", "the disk capacity of east-2", member.HoldLimit)
	finding := requireFinding(t, status.Findings, "member_unreachable")
	expectEqual(t, "severity", SeverityCritical, finding.Severity)
	expectEqual(t, "command", "epochlog standby remove east-1", finding.Command)

	cluster.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "max_hold_bytes", Value: "11GiB"})
	expectEqual(t, "seconds left", 256, *cluster.getStatus().FindMember("east-1").HoldSecondsLeft)

	cluster.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "s3://bucket"})
	cluster.processes["main-1"].Node.Primary.Archive = &wire.ArchiveStatus{HeldBytes: units.GiB, Failure: wire.ArchiveFailure{Fault: wire.ArchiveUnreachable}}
	cluster.getView("east-1").HeldBytes, cluster.getView("east-1").IsHeldInArchive = 20*units.GiB, true
	expectEqual(t, "seconds left with 19 GiB of archived log", 256, *cluster.getStatus().FindMember("east-1").HoldSecondsLeft)
}

func TestJoiningStandbyThatCannotGainIsReported(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.configuration.FindMemberByName("east-1").State = topology.StateJoining
	view := cluster.getView("east-1")
	view.Lag.Bytes, view.HeldBytes, view.ReceiveBytesPerSecond = units.GiB, units.GiB, 10*units.MiB
	expectContains(t, requireFinding(t, cluster.getStatus().Findings, "not_gaining").Message, "receives 10 MiB/s while the log grows by 40 MiB/s")

	view.ReceiveBytesPerSecond = 104 * units.MiB
	expectEqual(t, "seconds to catch up", 16, *cluster.getStatus().FindMember("east-1").CatchUpSeconds)
}

func TestRecordInFlightOnAnIdleLogIsNoFinding(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.processes["main-1"].Node.Primary.WriteBytesPerSecond = 0
	view, lag := cluster.getView("east-1"), &cluster.processes["east-1"].Node.Lag
	view.Lag.Bytes, view.ReceiveBytesPerSecond, lag.Staleness = 52, 0, 90*time.Millisecond
	expectEqual(t, "finding count", 0, len(cluster.getStatus().Findings))

	lag.Staleness = time.Minute
	requireFinding(t, cluster.getStatus().Findings, "no_progress")
}

func TestWaitingClusterNamesTheCommand(t *testing.T) {
	for command, prepare := range map[string]func(*fakeCluster){
		"epochlog failover --allow-data-loss": func(cluster *fakeCluster) {
			cluster.killProcesses("main-1", "main-2", "main-3")
			leader := cluster.processes["witness-1"].Witness
			leader.WaitingFor, leader.Command = "no primary can be appointed", "epochlog failover --allow-data-loss"
		},
		"epochlog failover resume": func(cluster *fakeCluster) {
			cluster.commitChange(topology.Change{Kind: topology.KindPauseFailover, Time: time.Now(), Until: time.Now().Add(time.Hour)})
			cluster.killProcesses("main-1")
		},
		"epochlog policy set sync_standbys 1": func(cluster *fakeCluster) {
			cluster.killProcesses("main-2", "main-3", "east-1")
			cluster.processes["main-1"].Node.Primary.Writable = false
		},
		"epochlog standby remove east-2": func(cluster *fakeCluster) {
			cluster.getView("east-2").HeldBytes = 50 * units.GiB
			primary := cluster.processes["main-1"].Node
			primary.FreeBytes, primary.Primary.Writable = 0, false
		},
	} {
		t.Run(command, func(t *testing.T) {
			cluster := newFakeCluster(t)
			prepare(cluster)
			finding := cluster.getStatus().Findings[0]
			expectEqual(t, "severity", SeverityCritical, finding.Severity)
			expectEqual(t, "command", command, finding.Command)
		})
	}
}

func TestCheckFindsLatentRisks(t *testing.T) {
	for _, test := range []struct {
		code     string
		severity Severity
		prepare  func(*fakeCluster, *CheckOptions)
	}{
		{"witness_placement", SeverityWarning, func(cluster *fakeCluster, _ *CheckOptions) { cluster.configuration.Witnesses[1].Site = "main" }},
		{"few_witnesses", SeverityWarning, func(cluster *fakeCluster, _ *CheckOptions) {
			cluster.commitChange(topology.Change{Kind: topology.KindRemoveWitness, Name: "witness-3"})
		}},
		{"certificate_expiring", SeverityWarning, func(cluster *fakeCluster, _ *CheckOptions) {
			cluster.processes["witness-2"].CertificateExpiry = time.Now().Add(10 * units.Day)
		}},
		{"certificate_expiring", SeverityCritical, func(_ *fakeCluster, options *CheckOptions) {
			options.ClientCertificateExpiry = time.Now().Add(time.Hour)
		}},
		{"disk_filling", SeverityCritical, func(cluster *fakeCluster, _ *CheckOptions) {
			cluster.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "history_age", Value: "7d"})
		}},
		{"lagging", SeverityWarning, func(cluster *fakeCluster, options *CheckOptions) {
			cluster.processes["east-1"].Node.Lag.Staleness, options.MaxLag = time.Minute, time.Second
		}},
		{"context_outdated", SeverityWarning, func(_ *fakeCluster, options *CheckOptions) {
			options.Context = &config.Context{Nodes: []wire.Endpoint{{Name: "old-1"}, {Name: "old-2"}, {Name: "east-1"}}}
		}},
	} {
		t.Run(test.code, func(t *testing.T) {
			cluster, options := newFakeCluster(t), CheckOptions{CertificateWarning: DefaultCertificateWarning}
			test.prepare(cluster, &options)
			report := CheckStatus(cluster.getStatus(), options)
			expectEqual(t, "summary", requireFinding(t, report.Findings, test.code).Message, report.Summary)
			expectEqual(t, "severity", test.severity, report.Severity)
		})
	}
}

func TestRestartIsAdvisedOnlyOnceAFailoverWouldHaveFinished(t *testing.T) {
	for staleness, expected := range map[time.Duration]string{100 * time.Millisecond: "not_writable", time.Minute: "primary_isolated"} {
		cluster := newFakeCluster(t)
		cluster.processes["main-1"].Node.Primary.Writable = false
		for _, name := range []string{"main-2", "main-3", "east-1", "east-2"} {
			cluster.getView(name).Connected, cluster.processes[name].Node.Lag.Staleness = false, staleness
		}
		expectEqual(t, "the first finding", expected, cluster.getStatus().Findings[0].Code)
	}
}

func TestEmptyWitnessBesideAMajorityIsToldToListItsPeers(t *testing.T) {
	var findings findingList
	findings.diagnoseWitness(WitnessStatus{
		Name: "witness-3", Reachable: true, NeedsTrustDisks: true, Epoch: new(ids.Epoch),
		report: &witness.Status{State: witness.StateRestarting, Command: "epochlog failover --trust-disks"},
	})
	expectContains(t, findings[0].Message, "[[witnesses]]")
	expectEqual(t, "the command", "", findings[0].Command)
}

func TestStatusNamesASeparateOverrideAsWhatBlocksWrites(t *testing.T) {
	var findings findingList
	findings.diagnoseWrites(&Status{Reason: "a separate override began term 9", primary: &wire.NodeStatus{HasConflict: true}})
	expectContains(t, findings[0].Message, "a separate override")
}

func TestAnotherMemberAtAnAddressCountsAsUnreachable(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.processes["east-1"], cluster.processes["witness-3"] = cluster.processes["east-2"], cluster.processes["witness-2"]
	status := cluster.getStatus()
	expectEqual(t, "witness-3 is reachable", false, status.FindWitness("witness-3").Reachable)
	expectContains(t, requireFinding(t, CheckStatus(status, CheckOptions{}).Findings, "member_unreachable").Message, "east-2 answers at "+getAddress("east-1"))
}

func TestNodeWithoutAConfigurationIsAdvisedToUpdateItsWitnesses(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.getView("east-1").Connected = false
	cluster.processes["east-1"].Configuration, cluster.processes["east-1"].Node = nil, &wire.NodeStatus{Name: "east-1", FreeBytes: units.GiB}
	finding := requireFinding(t, cluster.getStatus().Findings, "member_disconnected")
	expectContains(t, finding.Message, "[[witnesses]]")
	expectEqual(t, "command", "", finding.Command)
}

func TestForecastsCountTheOtherLogsOnADisk(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.killProcesses("east-1")
	cluster.getView("east-1").HeldBytes = units.GiB
	node, rate := cluster.processes["east-2"].Node, cluster.processes["main-1"].Node.Primary.WriteBytesPerSecond
	node.FreeBytes = 40 * units.GiB
	for others, expected := range map[wire.DiskGrowth]float64{
		{BytesPerSecond: 3 * rate}:                                     256,
		{WindowBytesPerSecond: 3 * rate, WindowBytes: 100 * units.GiB}: 256,
		{WindowBytesPerSecond: 3 * rate, WindowBytes: 10 * units.GiB}:  768,
	} {
		node.OtherLogs = others
		expectEqual(t, "seconds left", expected, *cluster.getStatus().FindMember("east-1").HoldSecondsLeft)
	}

	cluster.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "history_bytes", Value: "30GiB"})
	node.OtherLogs = wire.DiskGrowth{WindowBytesPerSecond: rate, WindowBytes: 30 * units.GiB}
	expectContains(t, requireFinding(t, CheckStatus(cluster.getStatus(), CheckOptions{}).Findings, "disk_filling").Message, "in other logs")
}
