package admin

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
	"github.com/epochlog/epochlog/internal/witness"
)

func TestStandbyWhoseDiskHangsIsAWarning(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.processes["east-1"].Node.Report.Healthy = false
	report := CheckStatus(cluster.getStatus(), CheckOptions{})
	expectEqual(t, "severity", SeverityWarning, report.Severity)
	expectContains(t, requireFinding(t, report.Findings, "flush_stalled").Message, "the disk of east-1")
}

func TestUnknownLagExceedsMaxLag(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.processes["east-1"].Node.Lag.Staleness = wire.UnknownStaleness
	report := CheckStatus(cluster.getStatus(), CheckOptions{MaxLag: time.Hour})
	expectEqual(t, "severity", SeverityWarning, report.Severity)
	expectContains(t, requireFinding(t, report.Findings, "lagging").Message, "the lag of east-1 is unknown")
}

func TestHoldInAWorkingArchiveHasNoTimeLimit(t *testing.T) {
	cluster, archive := newFakeCluster(t), &wire.ArchiveStatus{}
	cluster.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "s3://bucket"})
	cluster.killProcesses("east-1")
	cluster.processes["main-1"].Node.Primary.Archive, cluster.getView("east-1").IsHeldInArchive = archive, true
	status := cluster.getStatus()
	expectEqual(t, "seconds left", nil, status.FindMember("east-1").HoldSecondsLeft)
	expectEqual(t, "severity", SeverityWarning, requireFinding(t, status.Findings, "member_unreachable").Severity)

	archive.Failure.Fault = wire.ArchiveNoAccess
	expectEqual(t, "severity while uploads fail", SeverityCritical, requireFinding(t, cluster.getStatus().Findings, "member_unreachable").Severity)
}

func TestDiskForecastIgnoresBurstsAndPauses(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "history_age", Value: "7d"})
	primary := cluster.processes["main-1"].Node.Primary
	primary.AverageBytesPerSecond = new(int64(1000))
	expectEqual(t, "severity in a burst", SeverityOK, CheckStatus(cluster.getStatus(), CheckOptions{}).Severity)

	primary.WriteBytesPerSecond, primary.AverageBytesPerSecond = 0, new(int64(10*units.MiB))
	expectContains(t, requireFinding(t, CheckStatus(cluster.getStatus(), CheckOptions{}).Findings, "disk_filling").Message, "10 MiB/s")
}

func TestSuspicionOfAnUnhealthyPrimaryNamesItsDisk(t *testing.T) {
	for reason, expected := range map[string]string{witness.ReasonUnhealthy: "repair its disk", "no reply for 2s": "repair the network"} {
		cluster := newFakeCluster(t)
		report := cluster.processes["witness-2"].Witness
		report.Term, report.PrimaryUnreachable = 2, reason
		expectContains(t, requireFinding(t, cluster.getStatus().Findings, "primary_suspected").Message, expected)
	}
}

func TestConnectedStandbyThatNeedsAResyncIsNotToldToConnect(t *testing.T) {
	for isConnected, expected := range map[bool]string{true: "once a test of its link has passed", false: "once it is connected"} {
		cluster := newFakeCluster(t)
		cluster.configuration.FindMemberByName("east-1").State = topology.StateNeedsResync
		cluster.getView("east-1").Connected = isConnected
		expectContains(t, requireFinding(t, cluster.getStatus().Findings, "needs_resync").Message, expected)
	}
}

func TestFindingOfAStandbyThatNeedsAResyncAgreesWithItsHeldBytes(t *testing.T) {
	for heldBytes, expected := range map[int64]string{0: "no log is held for east-1", 512: "512 B is held for east-1 until the witnesses"} {
		for _, isConnected := range []bool{true, false} {
			cluster := newFakeCluster(t)
			cluster.configuration.FindMemberByName("east-1").State = topology.StateNeedsResync
			view := cluster.getView("east-1")
			view.Connected, view.HeldBytes = isConnected, heldBytes
			expectContains(t, requireFinding(t, cluster.getStatus().Findings, "needs_resync").Message, expected)
		}
	}
}
