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
