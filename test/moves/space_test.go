package moves

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestFullDiskIsBlamedOnTheLargestLog(t *testing.T) {
	t.Parallel()
	layout := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 1, WitnessCount: 1}})
	layout.Policy.SyncStandbys, layout.Policy.SegmentBytes, layout.Nodes[0].ReserveBytes = 0, 256<<10, 4<<20
	cluster := clustertest.Start(t, layout)
	cluster.CreateLogs("large", "small", "--set", "history_until_trim=true")
	large, small := cluster.ForLog("large"), cluster.ForLog("small")
	cluster.Must(cluster.SetLimits(devcluster.Limits{DiskCapacityBytes: cluster.MeasureDisk("main-1") + 12<<20}, "main-1"))
	writer := large.NewClient()
	// findRefusal returns nil while the log accepts writes.
	findRefusal := func(log *clustertest.Cluster) error {
		if status := log.GetStatus(); !status.Writable {
			return errors.New(status.Reason)
		}
		return nil
	}
	clustertest.WaitUntil(t, func() error {
		for range 10 {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			_, _ = writer.Append(ctx, make([]byte, 128<<10)) // The status shows whether the disk is the cause of an error.
			cancel()
		}
		if findRefusal(large) == nil {
			return errors.New("the disk is not full")
		}
		return nil
	})
	small.MustRun("record\n", "append")
	cluster.Must(findRefusal(small))

	// Another program takes the rest. The free space stays negative, whatever the node frees of its spares.
	cluster.Must(cluster.SetLimits(devcluster.Limits{DiskCapacityBytes: cluster.MeasureDisk("main-1") - 2<<20}, "main-1"))

	for log, expected := range map[*clustertest.Cluster]string{large: "epochlog trim --log large", small: "epochlog log list"} {
		status := log.AwaitStatus("the reason suggests "+expected, func(status *admin.Status) bool {
			return strings.Contains(status.Reason, expected)
		})
		advice := fmt.Sprint(status.Reason, log.MustRun("", "status"))
		require.Equal(t, "whether this suggests a change of the small log: "+advice, strings.Contains(advice, "--log small"), false)
	}

	cluster.DeleteLogs("large")
	small.MustRun("record\n", "append")
}

func TestLogsThatFitOnlyOneByOneAreNotBothPlaced(t *testing.T) {
	t.Parallel()
	const logBytes, recordBytes = 8 << 20, 64 << 10
	layout := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 1, WitnessCount: 1}, {Name: "east", NodeCount: 1}})
	layout.Policy.SyncStandbys, layout.Policy.SegmentBytes, layout.Nodes[1].ReserveBytes = 0, 256<<10, 4<<20
	cluster := clustertest.Start(t, layout)
	names := createLogs(cluster, 2, "--replicas", "main=1", "--set", "wan_compression=false")
	for _, name := range names {
		cluster.ForLog(name).MustRun(strings.Repeat(strings.Repeat("x", recordBytes)+"\n", logBytes/recordBytes), "append")
	}
	cluster.Must(cluster.SetLimits(devcluster.Limits{DiskCapacityBytes: cluster.MeasureDisk("east-1") + layout.Nodes[1].ReserveBytes + 15<<20}, "east-1"))
	// The first log is then still being copied when the second is judged.
	cluster.Must(cluster.SetLink(linkemulator.Link{A: "main", B: "east", Shape: linkemulator.Shape{BytesPerSecond: 128 << 10}}))
	place := func(name string) clustertest.Result {
		return cluster.Run("", "log", "place", name, "--replicas", "main=1,east=1", "--yes")
	}
	first := place(names[0])
	require.Equal(t, "the exit status of "+first.String(), first.Status, 0)

	var err error
	if second := place(names[1]); !strings.Contains(second.String(), "would have to copy") {
		err = fmt.Errorf("the second placement gave status %d, expected a refusal for space: %v", second.Status, second)
	}

	knownbug.ExpectFailure(t, "Several logs that move to one node can fill it together", "gave status 0", err)
}
