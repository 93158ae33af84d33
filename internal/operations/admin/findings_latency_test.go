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
