package admin

import (
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestCheckWarnsOfATornTail(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.processes["main-1"].Node.TornTails = []wire.TornTail{{Offset: 7, Path: "/data/log/torn"}}
	report := CheckStatus(cluster.getStatus(), CheckOptions{})
	expectEqual(t, "severity", SeverityWarning, report.Severity)
	expectContains(t, requireFinding(t, report.Findings, "torn_tail").Message, "/data/log/torn")
}

func TestCheckNamesAFileThatCannotBeDeleted(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.processes["main-2"].Node.MaintenanceError = "remove /data/log/spare-1: operation not permitted"
	expectContains(t, requireFinding(t, CheckStatus(cluster.getStatus(), CheckOptions{}).Findings, "maintenance_failed").Message, "spare-1")
}
