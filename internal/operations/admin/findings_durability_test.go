package admin

import (
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestMemoryBackedDirectoryDrawsAFinding(t *testing.T) {
	for name, expected := range map[string]Severity{
		"main-1": SeverityCritical, "main-2": SeverityCritical, "east-1": SeverityWarning, "witness-1": SeverityWarning,
	} {
		cluster := newFakeCluster(t)
		cluster.processes[name].MemoryBacked = true
		status := cluster.getStatus()
		expectEqual(t, "severity for "+name, expected, requireFinding(t, status.Findings, "memory_backed").Severity)
		expectEqual(t, "severity of the check", expected, CheckStatus(status, CheckOptions{}).Severity)
	}
}

func TestNoSynchronousStandbyDrawsAFinding(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "sync_standbys", Value: "0"})
	expectEqual(t, "severity", SeverityWarning, requireFinding(t, cluster.getStatus().Findings, "single_copy").Severity)
}

func TestFullDiskOfAnAppointeeThatDoesNotLeadYetDrawsAFinding(t *testing.T) {
	cluster := newFakeCluster(t)
	appointee := cluster.processes["main-1"].Node
	appointee.Primary, appointee.FreeBytes = nil, 0
	finding := requireFinding(t, cluster.getStatus().Findings, "disk_full")
	expectEqual(t, "severity", SeverityCritical, finding.Severity)
	expectContains(t, finding.Message, "main-1")
}
