package admin

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

var lastSegmentPoint = ids.Point{Position: savedPoint.Position - units.MiB, Offset: savedPoint.Offset - 1000}

// keepOnlyLastSegment makes the named nodes current replicas that still copy their history.
func keepOnlyLastSegment(cluster *fakeCluster, names ...string) {
	for _, name := range names {
		node := cluster.processes[name].Node
		node.Copy.Ranges, node.Report.First = ids.RangeSet{{First: lastSegmentPoint, End: savedPoint}}, lastSegmentPoint
	}
}

func TestPredictionNamesTheHistoryThatOnlyTheSiteHas(t *testing.T) {
	const expected = "offsets 9000000 to 9998999"
	cluster := newFakeCluster(t, "main-1", "main-2", "main-3", "east-1")
	keepOnlyLastSegment(cluster, "main-1", "main-2", "main-3")
	prediction := predictLog(cluster.getStatus(), "east")
	expectEqual(t, "the outcome", topology.OutcomeLosesHistory, prediction.Outcome)
	expectEqual(t, "the missing records", expected, topology.FormatRanges(prediction.MissingRanges))
	cluster.processes["main-1"].Node.Primary.ArchiveCopy = &topology.Copy{Ranges: ids.RangeSet{{First: firstPoint, End: lastSegmentPoint}}}
	expectEqual(t, "the outcome with an archive", topology.OutcomeContinues, predictLog(cluster.getStatus(), "east").Outcome)

	cluster = newFakeCluster(t)
	keepOnlyLastSegment(cluster, "east-1", "east-2")
	prediction = predictLog(cluster.getStatus(), "main")
	expectEqual(t, "the outcome without the commit set", topology.OutcomeNeedsOverride, prediction.Outcome)
	expectEqual(t, "the records that the override misses", expected, topology.FormatRanges(prediction.MissingRanges))
	expectEqual(t, "whether the loss is given as a time", false, prediction.LossSeconds != nil)
}

func TestPredictionCountsAMembersOwnWindow(t *testing.T) {
	cluster := newFakeCluster(t, "main-1", "main-2", "main-3", "east-1")
	cluster.configuration.FindMemberByName("east-1").History = &topology.HistoryWindow{UntilTrim: true}
	cluster.processes["east-1"].Node.Copy.Ranges = ids.RangeSet{{End: savedPoint}}
	expectEqual(t, "the missing records", "offsets 0 to 8999999", topology.FormatRanges(predictLog(cluster.getStatus(), "east").MissingRanges))
}

func TestRecoveryPlanNamesTheHistoryThatNoSurvivorHas(t *testing.T) {
	for expected, alterCluster := range map[string]func(*fakeCluster){
		"offsets 9000000 to 9998999": func(cluster *fakeCluster) { keepOnlyLastSegment(cluster, "east-1", "east-2") },
		"offsets 70 to 8999999": func(cluster *fakeCluster) {
			cluster.configuration.HasConsumers = true
			cluster.processes["east-1"].Node.LastPlan = &wire.LastPlan{Epoch: 2, HeldOffset: new(ids.Offset(70))}
		},
		"offsets 9000000 to 9999999": func(cluster *fakeCluster) { // Before the finalization, no standby reports the trim that it has applied.
			cluster.configuration.Policy.History, cluster.configuration.TrimOffset = topology.HistoryWindow{UntilTrim: true}, savedPoint.Offset
		},
		"offsets 80 to 8999999": func(cluster *fakeCluster) { // The standbys have released log by a trim that they have not reached.
			cluster.configuration.Policy.History, cluster.configuration.TrimOffset = topology.HistoryWindow{UntilTrim: true}, savedPoint.Offset
			for _, name := range []string{"east-1", "east-2"} {
				cluster.processes[name].Node.Report.Applied = topology.ReleaseOffsets{IsKnown: true, Trim: 80}
			}
		},
	} {
		cluster := newFakeCluster(t)
		alterCluster(cluster)
		planned := planWithout(cluster, time.Now(), "main-1", "main-2", "main-3").Logs[0].Override
		expectEqual(t, "the missing records", expected, topology.FormatRanges(planned.MissingRanges))
		expectEqual(t, "lost_after", time.Time{}, planned.LostAfter)
	}
}

func TestRemovalWithoutAPrimaryGuardsTheHolds(t *testing.T) {
	for name, test := range map[string]struct {
		heldOffset, archivedEnd ids.Offset
		isRefused               bool
	}{
		"both inside the survivors' logs": {firstPoint.Offset, firstPoint.Offset, false},
		"consumer":                        {70, firstPoint.Offset, true},
		"archive":                         {firstPoint.Offset, 70, true},
	} {
		cluster := newFakeCluster(t)
		cluster.configuration.HasConsumers, cluster.configuration.Archive.ID = true, "archive"
		survivor := cluster.processes["main-2"].Node
		survivor.LastPlan = &wire.LastPlan{Epoch: 2, HeldOffset: &test.heldOffset}
		survivor.ArchiveExtent = &wire.ArchiveExtent{End: ids.Point{Offset: test.archivedEnd}}
		cluster.killProcesses("main-1", "east-1")
		lost := findHistoryLoss(cluster.getStatus(), cluster.configuration, topology.Change{Kind: topology.KindRemoveStandby, Name: "east-1"})
		expectEqual(t, "whether the removal is refused for: "+name, test.isRefused, len(lost) > 0)
	}
}

func TestPredictionCountsNoFormerArchive(t *testing.T) {
	cluster, archived := newFakeCluster(t), ids.RangeSet{{End: savedPoint}}
	keepOnlyLastSegment(cluster, "east-1", "east-2")
	cluster.configuration.Archive.Generation = 2
	cluster.processes["main-1"].Node.Primary.ArchiveCopy = &topology.Copy{Epoch: 1, Ranges: archived}
	survivor := cluster.processes["east-1"].Node
	survivor.Archive, survivor.ArchiveExtent = &wire.ArchiveReport{Generation: 1}, &wire.ArchiveExtent{Ranges: archived}
	expectEqual(t, "the missing records", "offsets 9000000 to 9998999", topology.FormatRanges(predictLog(cluster.getStatus(), "main").MissingRanges))
}

func TestPredictionOfAnOverrideUndoesTheCommitsThatTheSurvivorsLack(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.configuration.HasConsumers = true
	cluster.processes["main-1"].Node.LastPlan = &wire.LastPlan{Epoch: 2, HeldOffset: new(savedPoint.Offset)}
	cluster.processes["east-1"].Node.LastPlan = &wire.LastPlan{Epoch: 1, HeldOffset: new(ids.Offset(70))}
	expectEqual(t, "the missing records", "offsets 70 to 8999999", topology.FormatRanges(predictLog(cluster.getStatus(), "main").MissingRanges))
}
