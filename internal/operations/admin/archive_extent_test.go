package admin

import (
	"net/http"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

// newArchivedCluster returns a cluster whose archive lacks the last lagBytes of the saved log, and the primary's view of it.
func newArchivedCluster(t *testing.T, lagBytes ids.Position) (*fakeCluster, *wire.ArchiveStatus) {
	cluster, end := newFakeCluster(t), ids.Point{Position: savedPoint.Position - lagBytes, Offset: savedPoint.Offset - 100}
	cluster.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "s3://bucket"})
	archive := &wire.ArchiveStatus{Extent: &wire.ArchiveExtent{Ranges: ids.RangeSet{{End: end}}, End: end}, HeldBytes: int64(lagBytes)}
	cluster.processes["main-1"].Node.Primary.Archive = archive
	return cluster, archive
}

func TestInheritanceFindingNamesEveryAncestor(t *testing.T) {
	cluster, archive := newArchivedCluster(t, 0)
	cluster.configuration.Archive.Ancestors = []topology.Ancestor{{Cluster: "first", End: firstPoint}, {Cluster: "second", End: savedPoint}}
	archive.Extent.Inherited = archive.Extent.Ranges
	expectContains(t, requireFinding(t, cluster.getStatus().Findings, "archive_inherited").Message, "keep the objects of cluster first and of cluster second")

	cluster.killProcesses("main-1")
	expectContains(t, requireFinding(t, cluster.getStatus().Findings, "archive_inherited").Message, "no primary has confirmed")
}

func TestVerifyWithoutAPrimaryExpectsTheEndThatTheNodesKnow(t *testing.T) {
	cluster, archive := newArchivedCluster(t, 0)
	cluster.killProcesses("main-1", "main-3", "east-2")
	storedEnd := archive.Extent.End.Offset
	for _, name := range []string{"main-2", "east-1"} {
		cluster.processes[name].Node.Archive = &wire.ArchiveReport{}
		cluster.processes[name].serve = func(*http.Request) (int, any, error) {
			return http.StatusOK, wire.ArchiveCheck{End: storedEnd, SegmentCount: 1, IsFinished: true}, nil
		}
	}
	verifyArchive := func() *ArchiveVerification {
		result, err := cluster.newClient().VerifyArchive(t.Context(), func(_, _, _ ids.Offset) {})
		expectEqual(t, "error", nil, err)
		return result
	}
	expectContains(t, verifyArchive().Error, "no reachable node knows its expected end")

	cluster.processes["main-2"].Node.ArchiveExtent = archive.Extent
	cluster.processes["east-1"].Node.ArchiveExtent = &wire.ArchiveExtent{End: firstPoint}
	result := verifyArchive()
	expectEqual(t, "error of an intact archive", "", result.Error)
	expectEqual(t, "problem count of an intact archive", 0, len(result.Problems))

	storedEnd = firstPoint.Offset
	expectContains(t, verifyArchive().Problems, "the objects are missing")
}

func TestArchivedHoldInsideTheWindowHasNoTimeLimit(t *testing.T) {
	cluster, _ := newArchivedCluster(t, units.MiB)
	cluster.killProcesses("east-1")
	view := cluster.getView("east-1")
	view.Copy.Saved, view.HeldBytes = firstPoint, units.MiB
	expectEqual(t, "seconds left", nil, cluster.getStatus().FindMember("east-1").HoldSecondsLeft)

	view.HeldBytes = int64(savedPoint.Position - firstPoint.Position)
	expectEqual(t, "whether a standby without access to the archive has a time limit", true, cluster.getStatus().FindMember("east-1").HoldSecondsLeft != nil)
}

func TestArchiveReleaseKeepsTheTimeLimitOfAHold(t *testing.T) {
	cluster, archive := newArchivedCluster(t, units.GiB)
	cluster.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "max_hold_bytes", Value: "11GiB"})
	cluster.killProcesses("east-1")
	view := cluster.getView("east-1")
	view.HeldBytes, view.IsHeldInArchive = 5*units.GiB, true
	archive.Failure.Fault, archive.HeldBytes = wire.ArchiveUnreachable, 0
	expectEqual(t, "seconds left for 10 GiB at 40 MiB/s", 256, *cluster.getStatus().FindMember("east-1").HoldSecondsLeft)
}

func TestArchiveReleaseHasTheBasisOfThePrimary(t *testing.T) {
	cluster, archive := newArchivedCluster(t, units.GiB)
	archive.Release.Offset, archive.ReleaseBasis = 10, topology.ReleaseBasis{ForcedTerm: 3, Generation: 2}
	change, err := cluster.getStatus().MakeArchiveRelease()
	if err != nil || change.ReleaseBasis == nil {
		t.Fatalf("MakeArchiveRelease returned %+v and %v, expected a ReleaseBasis", change, err)
	}
	expectEqual(t, "ReleaseBasis", archive.ReleaseBasis, *change.ReleaseBasis)
}
