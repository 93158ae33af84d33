package admin

import (
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/units"
)

func TestDiskFullNamesTheArchiveOnlyIfItsHoldKeepsTheLog(t *testing.T) {
	const releaseCommand, windowCommand = "epochlog archive release", "epochlog policy set history_bytes SIZE"
	// Each node retains 1 GiB.
	for name, example := range map[string]struct {
		heldBytes, policyWindowBytes, ownWindowBytes ids.Position
		expected                                     string
	}{
		"hold before the windows":         {900 * units.MiB, units.MiB, units.MiB, releaseCommand},
		"hold inside the policy's window": {900 * units.MiB, units.GiB, units.MiB, windowCommand},
		"hold inside the node's window":   {900 * units.MiB, units.MiB, units.GiB, windowCommand},
		"small hold":                      {100 * units.MiB, units.MiB, units.MiB, windowCommand},
	} {
		for _, member := range []string{"main-1", "east-1"} {
			t.Run(name+" on "+member, func(t *testing.T) {
				cluster, _ := newArchivedCluster(t, example.heldBytes)
				node := cluster.processes[member].Node
				node.Copy.PolicyStart.Position, node.Copy.OwnStart.Position = savedPoint.Position-example.policyWindowBytes, savedPoint.Position-example.ownWindowBytes
				node.FreeBytes, cluster.processes["main-1"].Node.Primary.Writable = 0, member != "main-1"
				finding := requireFinding(t, cluster.getStatus().Findings, "disk_full")
				expectEqual(t, "command", example.expected, finding.Command)
				expectEqual(t, "whether the message names the hold", example.expected == releaseCommand, strings.Contains(finding.Message, "is held for the archive"))
			})
		}
	}
}

func TestDiskFullDoesNotBlameTheArchiveForTheUnfinishedSegment(t *testing.T) {
	cluster, _ := newArchivedCluster(t, 900*units.MiB)
	cluster.configuration.Policy.SegmentBytes = units.GiB
	node := cluster.processes["east-1"].Node
	node.FreeBytes, node.Copy.PolicyStart, node.Copy.OwnStart = 0, savedPoint, savedPoint
	expectEqual(t, "command", "epochlog policy set history_bytes SIZE", requireFinding(t, cluster.getStatus().Findings, "disk_full").Command)
}
