package admin

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestSlowMemberIsNamedWithTheCommandThatHelps(t *testing.T) {
	for _, test := range []struct{ name, code, command string }{
		{"main-1", "slow_primary", "epochlog switchover --to main-2"},
		{"main-3", "slow_standby", "epochlog standby add NAME --site main --address HOST:PORT"},
	} {
		cluster := newFakeCluster(t)
		reported := &wire.Bottleneck{Name: test.name, Resource: wire.ResourceDisk, Delay: 60 * time.Millisecond, NextDelay: 50 * time.Millisecond}
		cluster.processes["main-1"].Node.Primary.Bottleneck = reported
		report := CheckStatus(cluster.getStatus(), CheckOptions{})
		expectEqual(t, "severity without an outlier", SeverityOK, report.Severity)
		expectContains(t, report.Summary, "60ms, set by the disk of "+test.name)

		reported.NextDelay = time.Millisecond
		report = CheckStatus(cluster.getStatus(), CheckOptions{})
		expectEqual(t, "severity", SeverityWarning, report.Severity)
		expectEqual(t, "command", test.command, requireFinding(t, report.Findings, test.code).Command)
	}
}

func TestEverySlowMemberIsNamedAndNoneIsSuggestedAsThePrimary(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.processes["main-1"].Node.Primary.Bottleneck = &wire.Bottleneck{
		Name: "main-2", Resource: wire.ResourceDisk, Delay: 400 * time.Millisecond, NextDelay: time.Millisecond,
		Others: []wire.Bottleneck{{Name: "main-1", Resource: wire.ResourceDisk, Delay: 200 * time.Millisecond, NextDelay: time.Millisecond}},
	}
	report := CheckStatus(cluster.getStatus(), CheckOptions{})
	for _, code := range []string{"slow_primary", "slow_standby"} {
		expectEqual(t, "command of "+code, "epochlog switchover --to main-3", requireFinding(t, report.Findings, code).Command)
	}
	expectContains(t, cluster.getStatus().Bottleneck.String(), "400ms, set by the disk of main-2 and the disk of main-1")
}

func TestSlowDiskBehindARemoteStandInIsNamed(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.configuration.CommitSet[2].Member = cluster.configuration.FindMemberByName("east-1").ID
	cluster.processes["main-1"].Node.Primary.Bottleneck = &wire.Bottleneck{
		Name: "east-1", Resource: wire.ResourceLink, Delay: 40 * time.Millisecond, NextDelay: time.Millisecond,
	}
	expectEqual(t, "the cause with healthy disks", "the link of east-1", cluster.getStatus().Bottleneck.Cause)

	cluster.getView("main-3").FlushTime = 100 * time.Millisecond
	status := cluster.getStatus()
	expectContains(t, status.Bottleneck.String(), "set by the slow disk of main-3 (100ms for a flush)")
	expectContains(t, requireFinding(t, status.Findings, "slow_disk").Message, "main-3 takes 100ms")

	cluster.killProcesses("main-2")
	cluster.getView("main-2").Connected = false
	expectEqual(t, "the cause after the loss of a node", "the link of east-1", cluster.getStatus().Bottleneck.Cause)
}

func TestUnexplainedDelayNamesOnlyTheMember(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.processes["main-1"].Node.Primary.Bottleneck = &wire.Bottleneck{
		Name: "main-1", Resource: wire.ResourceUnknown, Delay: 40 * time.Millisecond, NextDelay: time.Millisecond,
	}
	status := cluster.getStatus()
	expectEqual(t, "the description", "40ms, set by main-1", status.Bottleneck.String())
	expectContains(t, requireFinding(t, status.Findings, "slow_primary").Message, "the primary main-1 makes commits take 40ms")
}
