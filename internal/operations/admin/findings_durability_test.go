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

func TestTemporarySyncStandbysDrawsAFindingUntilAnOperatorSetsTheKey(t *testing.T) {
	for _, value := range []string{"1", "2"} {
		cluster := newFakeCluster(t)
		cluster.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "sync_standbys", Value: "1", IsTemporary: true})
		cluster.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "max_record_bytes", Value: "1000"})
		report := CheckStatus(cluster.getStatus(), CheckOptions{})
		finding := requireFinding(t, report.Findings, "lowered_sync_standbys")
		expectEqual(t, "severity", SeverityWarning, finding.Severity)
		expectEqual(t, "command", "epochlog policy set sync_standbys 2", finding.Command)

		cluster.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "sync_standbys", Value: value})
		expectEqual(t, "findings after an operator has set "+value, 0, len(CheckCopyCount(cluster.configuration)))
	}
}
