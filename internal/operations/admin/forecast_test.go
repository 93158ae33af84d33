package admin

import (
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

func TestSlowStandbyHasNoTimeLimitIfTheArchiveWillTakeItsHold(t *testing.T) {
	type fixture struct {
		node    *wire.NodeStatus
		view    *wire.StandbyStatus
		archive *wire.ArchiveStatus
	}
	for name, example := range map[string]struct {
		edit     func(fixture)
		expected Severity
	}{
		"hold on the nodes":           {func(fixture) {}, SeverityWarning},
		"hold in the archive":         {func(f fixture) { f.view.HeldBytes = 0 }, SeverityWarning},
		"standby without access":      {func(f fixture) { f.node.Archive.ID = "" }, SeverityCritical},
		"failing uploads":             {func(f fixture) { f.archive.Failure.Fault = wire.ArchiveUnreachable }, SeverityCritical},
		"next record is not archived": {func(f fixture) { f.archive.Extent.Ranges[0].End = firstPoint }, SeverityCritical},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, archive := newArchivedCluster(t, units.MiB)
			cluster.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "max_hold_bytes", Value: "11GiB"})
			cluster.configuration.Archive.ID = "archive"
			node, view, lagBytes := cluster.processes["east-1"].Node, cluster.getView("east-1"), savedPoint.Position-firstPoint.Position
			node.Archive, node.Lag.Staleness = &wire.ArchiveReport{ID: "archive"}, wire.UnknownStaleness
			view.Copy.Saved, view.Lag.Bytes, view.HeldBytes, view.ReceiveBytesPerSecond = firstPoint, uint64(lagBytes), int64(lagBytes), 10*units.MiB
			example.edit(fixture{node, view, archive})

			status := cluster.getStatus()
			member := status.FindMember("east-1")
			expectEqual(t, "severity", example.expected, requireFinding(t, status.Findings, "not_gaining").Severity)
			expectEqual(t, "whether HoldSecondsLeft is set", example.expected == SeverityCritical, member.HoldSecondsLeft != nil)
			expectEqual(t, "IsFallingBehind", true, member.IsFallingBehind())
		})
	}
}
