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
