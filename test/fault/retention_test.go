package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func awaitDiskBytesBelow(t *testing.T, c *clustertest.Cluster, limit int64, names ...string) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		for _, name := range names {
			if actual := c.MeasureDiskBytes(name); actual >= limit {
				paths, _ := filepath.Glob(filepath.Join(c.GetDataDirectory(name), "*", "*"))
				return fmt.Errorf("%s occupies %d bytes in %d files, expected less than %d bytes", name, actual, len(paths), limit)
			}
		}
		return nil
	})
}

func TestRemovalOfDeadStandbyFreesLogAlthoughThePrimaryDies(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, newTwoSiteTopology())
	c.Must(c.inject.Kill("east-2"))
	c.awaitRecords(12 * windowRecords)
	if held := c.MeasureDiskBytes("main-2"); held < 10*historyBytes {
		t.Fatalf("main-2 occupies %d bytes, expected it to hold all the log that east-2 lacks", held)
	}

	_, err := c.GetAdmin().Submit(c.NewContext(), topology.Change{Kind: topology.KindRemoveStandby, Name: "east-2"})
	c.Must(err)
	c.Must(c.inject.Kill("main-1"))
	c.awaitReplacement("main-1")
	c.Must(c.inject.Restore("main-1"))
	awaitDiskBytesBelow(t, c.Cluster, 6*historyBytes, "main-1", "main-2", "main-3", "east-1")
}

func TestPausedStandbyResumesFromItsOwnPositionAfterFailover(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, newTwoSiteTopology())
	before := c.GetStatus().FindMember("east-2")
	c.Must(c.inject.Pause("east-2"))
	c.awaitRecords(3 * windowRecords)
	c.Must(c.inject.Kill("main-1"))
	c.awaitReplacement("main-1")
	c.awaitRecords(3 * windowRecords)
	c.Must(c.inject.RestoreAll())

	expectEqual(t, "the member ID of east-2", c.AwaitHealthy().FindMember("east-2").ID, before.ID)
	expectEqual(t, "the number of resyncs", countChanges(c.Cluster, topology.KindDropHold), 0)
}

func TestRemovalOfStandbyThatHoldsThousandsOfSegments(t *testing.T) {
	t.Parallel()
	description := newTwoSiteTopology()
	description.Policy.History.Bytes, description.Policy.SegmentBytes = 64<<10, 1<<10
	c := startLoadedCluster(t, description)
	c.Must(c.inject.Kill("east-2"))
	countFiles := func() int {
		paths, _ := filepath.Glob(filepath.Join(c.GetDataDirectory("main-1"), "*", "*"))
		return len(paths)
	}
	for countFiles() < 2000 {
		c.awaitRecords(100)
	}

	c.Must(c.inject.ApplyAsyncChange(c.NewContext(), topology.Change{Kind: topology.KindRemoveStandby, Name: "east-2"}))
	c.AwaitStatus("the held log is released", func(status *admin.Status) bool {
		retained := status.FindMember("main-1").RetainedBytes
		return retained != nil && *retained < historyBytes
	})
	clustertest.WaitUntil(t, func() error {
		if count := countFiles(); count > 200 {
			return fmt.Errorf("main-1 has %d files, expected at most 200", count)
		}
		return nil
	})
}

func TestInterruptedCopyOverSlowLinkResumes(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, newTopology(newSite("main", 3, 3)))
	c.awaitRecords(2 * windowRecords)
	joiner, err := c.AddProcess("far-1", "far", false)
	c.Must(err)
	c.Must(c.SetLink(linkemulator.Link{A: "main", B: "far", Shape: linkemulator.Shape{BytesPerSecond: recordBytes * recordRate / 8}}))
	_, err = c.GetAdmin().Submit(c.NewContext(), joiner.NewAddChange())
	c.Must(err)
	awaitFinding(c.Cluster, "not_gaining", "far-1")
	copying := c.AwaitFullStatus("the copy has begun", func(status *admin.Status) bool {
		retained := status.FindMember("far-1").RetainedBytes
		return retained != nil && *retained > segmentBytes
	}).FindMember("far-1")

	time.Sleep(2 * time.Second) // An async standby flushes rarely.
	c.Must(c.inject.Kill("far-1"))
	c.Must(c.inject.Restore("far-1"))
	resumed := c.AwaitFullStatus("the copy continues", func(status *admin.Status) bool {
		member := status.FindMember("far-1")
		if member.Reachable && *member.RetainedBytes < segmentBytes/2 {
			t.Fatalf("far-1 is back to %d bytes of log, from %d", *member.RetainedBytes, *copying.RetainedBytes)
		}
		return member.Reachable && *member.RetainedBytes > *copying.RetainedBytes
	}).FindMember("far-1")
	expectEqual(t, "the member ID", resumed.ID, copying.ID)
	c.ResetLinks()
	c.AwaitHealthy()
}

const smallDiskBytes = 12 << 20

// startWithSmallDisk gives main-1 a file system of its own, in a user namespace.
func startWithSmallDisk(t *testing.T) *clustertest.Cluster {
	t.Helper()
	if output, err := exec.Command("unshare", "-Urm", "mount", "-t", "tmpfs", "tmpfs", t.TempDir()).CombinedOutput(); err != nil {
		t.Skipf("a small file system needs a user namespace: %v: %s", err, output)
	}
	wrapper := filepath.Join(t.TempDir(), "epochlog")
	script := `case "$3" in */main-1/*)
	exec unshare -Urm sh -c 'mount -t tmpfs -o size=$size tmpfs "${3%/*}/data" && exec "$0" "$@"' "$binary" "$@"
esac
exec "$binary" "$@"`
	if err := os.WriteFile(wrapper, fmt.Appendf(nil, "#!/bin/sh\nbinary='%s'\nexport size=%d\n%s\n", clustertest.GetBinary(t), smallDiskBytes, script), 0o700); err != nil {
		t.Fatal(err)
	}
	description := shrinkPolicy(devcluster.NewSmallTopology())
	description.Nodes[0].ReserveBytes = smallDiskBytes / 6
	return clustertest.StartWithExecutable(t, description, wrapper)
}

func appendBytes(c *clustertest.Cluster, writer *client.Client, byteCount int) {
	data := make([]byte, 128<<10)
	for range byteCount / len(data) {
		_, err := writer.Append(c.NewContext(), data)
		c.Must(err)
	}
}

// appendUntilRefused appends up to maxBytes, and returns the first failure.
func appendUntilRefused(t *testing.T, writer *client.Client, maxBytes int) error {
	t.Helper()
	data := make([]byte, 64<<10)
	for range maxBytes / len(data) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		_, err := writer.Append(ctx, data)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

func TestStuckStandbyLosesItsHoldBeforeThePrimaryDiskFills(t *testing.T) {
	t.Parallel()
	c := startWithSmallDisk(t)
	c.Must(c.Pause("east-1"))
	writer := c.NewClient()
	appendBytes(c, writer, 2*smallDiskBytes)
	awaitFinding(c, "needs_resync", "east-1")
	c.Must(c.Resume("east-1"))
	expectEqual(t, "the primary", c.AwaitHealthy().Primary, "main-1")
	c.MustRun("", "verify")
}

func TestFullPrimaryRefusesWritesAndRecoversAfterRemoval(t *testing.T) {
	t.Parallel()
	c := startWithSmallDisk(t)
	// Without a witness majority, the hold cannot be dropped.
	c.Must(c.Pause("east-1", "witness-2", "witness-3"))
	writer := c.NewClient()
	if err := appendUntilRefused(t, writer, 2*smallDiskBytes); !errors.Is(err, client.ErrRefused) {
		t.Fatalf("the error on a full disk is %v, expected a refusal", err)
	}
	awaitFinding(c, "disk_full", "standby remove east-1")

	c.Must(c.Resume("witness-2", "witness-3"))
	c.MustRun("", "standby", "remove", "east-1", "--yes")
	appendBytes(c, writer, 2*smallDiskBytes)
	expectEqual(t, "the primary", c.AwaitHealthy().Primary, "main-1")
}

func TestStandbyThatStopsReadingCostsThePrimaryNoMemory(t *testing.T) {
	if clustertest.IsRaceBuild() {
		t.Skip("the race detector distorts memory use")
	}
	t.Parallel()
	description := newTopology(newSite("main", 2, 1), newSite("east", 1, 0))
	description.Policy.SyncStandbys, description.Policy.SegmentBytes, description.Nodes[0].CacheBytes = 1, clustertest.SegmentBytes, 4<<20
	c := clustertest.Start(t, description)
	writer := c.NewClient()
	appendBytes(c, writer, 32<<20)
	before, err := c.MeasureUsage("main-1")
	c.Must(err)

	c.Must(c.Pause("east-1"))
	appendBytes(c, writer, 128<<20)
	after, err := c.MeasureUsage("main-1")
	c.Must(err)
	if growth := after.PeakResidentBytes - before.PeakResidentBytes; growth > 32<<20 {
		t.Fatalf("the primary's memory grew by %d bytes while 128 MiB were held, expected at most 32 MiB", growth)
	}
}
