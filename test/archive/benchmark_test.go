package archive

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/s3test"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// benchmarkCluster has three nodes in its commit set and one more, all on the disk of $TMPDIR.
type benchmarkCluster struct {
	*devcluster.Cluster
	b *testing.B
}

// startBenchmarkCluster keeps the store of "s3" in memory, where it stands for other machines' disks.
func startBenchmarkCluster(b *testing.B, store string) *benchmarkCluster {
	directory, err := os.MkdirTemp("", "archive-benchmark") //nolint:usetesting // The store's b.TempDir must be on another volume.
	require.NoError(b, err)
	b.Cleanup(func() { _ = os.RemoveAll(directory) })
	description := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 4, WitnessCount: 3}})
	description.Nodes[3].AsyncOnly = true
	description.Policy.History, description.Policy.SegmentBytes = topology.HistoryWindow{Bytes: 128 << 20}, 64<<20
	description.Policy.Archive.Interval = 5 * time.Second
	opened, err := devcluster.Open(devcluster.Options{Directory: directory, Executable: clustertest.GetBinary(b), Topology: description, DirectLocal: true})
	require.NoError(b, err)
	b.Cleanup(opened.Close)
	c := &benchmarkCluster{opened, b}
	_, err = c.WaitUntilHealthy(b.Context())
	require.NoError(b, err)
	switch store {
	case "file":
		c.run("policy", "set", "archive_url", "file://"+directory+"/archive")
	case "s3":
		b.Setenv("TMPDIR", "/dev/shm")
		server := s3test.Start(b)
		for _, node := range description.Nodes {
			s3test.WriteSettings(b, filepath.Join(filepath.Dir(c.GetConfigPath(node.Name)), config.ArchiveSettingsFileName), server.DirectEndpoint)
		}
		c.run("policy", "set", "archive_url", "s3://"+s3test.Bucket)
	default:
		return c
	}
	c.run("bench", "--duration", "10ms")
	c.awaitArchived()
	return c
}

func (c *benchmarkCluster) run(arguments ...string) string {
	result := clustertest.RunBinary(c.b, c.GetDirectory(), "", append([]string{"--context", c.GetContextPath()}, arguments...)...)
	if result.Status != 0 {
		c.b.Fatalf("epochlog %q: %v", arguments, result)
	}
	return result.Stdout
}

// awaitArchived also waits for the node that is read from, since a read ends where that node's log does.
func (c *benchmarkCluster) awaitArchived() *admin.Status {
	status, err := c.GetAdmin().WaitUntil(c.b.Context(), func(status *admin.Status) bool {
		return status.SavedOffset != nil && status.Archive != nil && status.Archive.EndOffset != nil && *status.Archive.EndOffset == *status.SavedOffset &&
			status.FindMember("main-4").LagBytes != nil && *status.FindMember("main-4").LagBytes == 0
	})
	require.NoError(c.b, err)
	return status
}

func (c *benchmarkCluster) offerLoad(flags string) (report bench.Report) {
	require.NoError(c.b, json.Unmarshal([]byte(c.run(strings.Fields("bench --json "+flags)...)), &report))
	return report
}

// BenchmarkCommits measures what uploads cost commits at 40 MB/s.
func BenchmarkCommits(b *testing.B) {
	for _, store := range []string{"none", "s3", "file"} {
		b.Run(store, func(b *testing.B) {
			report := startBenchmarkCluster(b, store).offerLoad("--rate 40000 --connections 300 --warmup 2s --duration 8s --no-verify")
			b.ReportMetric(report.P50Ms, "p50-ms")
			b.ReportMetric(report.P99Ms, "p99-ms")
		})
	}
}

// BenchmarkFullLoad offers 400 MB/s, measures how much of it is not archived at the end, and reads it all from the archive.
func BenchmarkFullLoad(b *testing.B) {
	for _, store := range []string{"none", "s3", "file"} {
		b.Run(store, func(b *testing.B) {
			c := startBenchmarkCluster(b, store)
			report := c.offerLoad("--rate 390000 --batch 64 --connections 32 --duration 6s --no-verify")
			b.ReportMetric(report.MegabytesPerSecond, "write-MB/s")
			b.ReportMetric(report.P50Ms, "p50-ms")
			if store == "none" {
				return
			}
			status, err := c.GetAdmin().GetStatus(b.Context())
			require.NoError(b, err)
			b.ReportMetric(float64(*status.Archive.HeldBytes)/1e6, "behind-MB")
			b.ReportMetric(c.measureRead(*c.awaitArchived().SavedOffset), "read-MB/s")
			c.run("verify")
		})
	}
}

// measureRead relies on the client's check of every batch and offset.
func (c *benchmarkCluster) measureRead(end client.Offset) float64 {
	logClient, err := devcluster.NewClient(c.GetDirectory())
	require.NoError(c.b, err)
	defer logClient.Close()
	reader, startedAt := logClient.NewReader(client.ReadOptions{Node: "main-4", IncludeArchive: true}), time.Now()
	defer reader.Close()
	var byteCount, recordCount int
	for {
		record, err := reader.Next(c.b.Context())
		if errors.Is(err, io.EOF) {
			require.Equal(c.b, "record count", client.Offset(recordCount), end)
			return float64(byteCount) / 1e6 / time.Since(startedAt).Seconds()
		}
		require.NoError(c.b, err)
		byteCount, recordCount = byteCount+len(record.Data), recordCount+1
	}
}
