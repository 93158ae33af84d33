// Package moves tests the moves of replicas between nodes, against clusters of real processes that take writes meanwhile.
package moves

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// appendInterval paces each log's writer.
const appendInterval = 20 * time.Millisecond

func TestMain(m *testing.M) { clustertest.Main(m) }

// startCluster starts main-1 to main-4 and three witnesses. With one synchronous standby, a log has three replicas.
func startCluster(t *testing.T) *clustertest.Cluster {
	t.Parallel()
	layout := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 4, WitnessCount: 3}})
	layout.Policy.SyncStandbys = 1
	return clustertest.Start(t, layout)
}

func createLogs(cluster *clustertest.Cluster, count int, flags ...string) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint("log-", index))
	}
	cluster.CreateLogs(slices.Concat(names, flags)...)
	return names
}

func formatRecord(name string, offset int) []byte { return fmt.Appendf(nil, "%s %0200d", name, offset) }

// startWriters appends to each log until stop is called, which returns the counts of records. No append may fail.
func startWriters(t *testing.T, cluster *clustertest.Cluster, names []string) (stop func() []int) {
	root, counts, longestWaits := cluster.NewClient(), make([]int, len(names)), make([]time.Duration, len(names))
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for index, name := range names {
		writers.Go(func() {
			log, ticker := root.Log(name), time.NewTicker(appendInterval)
			defer log.Close()
			defer ticker.Stop()
			for ; ctx.Err() == nil; <-ticker.C {
				start := time.Now()
				offset, err := log.Append(t.Context(), formatRecord(name, counts[index]))
				if err != nil || int(offset) != counts[index] {
					t.Errorf("append %d to %s returned offset %d and the error %v", counts[index], name, offset, err)
					return
				}
				counts[index]++
				longestWaits[index] = max(longestWaits[index], time.Since(start))
			}
		})
	}
	stop = func() []int {
		cancel()
		writers.Wait()
		t.Logf("the logs have at least %d records, and the longest append took %v", slices.Min(counts), slices.Max(longestWaits))
		return counts
	}
	t.Cleanup(writers.Wait)
	return stop
}

func getConfiguration(cluster *clustertest.Cluster, name string) *topology.View {
	return cluster.ForLog(name).GetStatus().Configuration
}

// findReadProblem returns an error unless node serves exactly the first count records of the log name.
func findReadProblem(ctx context.Context, root *client.Client, name, node string, count int) error {
	return findReadProblemFrom(ctx, root, name, node, nil, count)
}

// findReadProblemFrom takes client.ReadOptions.From. With an offset, node may pass the read on to another member.
func findReadProblemFrom(ctx context.Context, root *client.Client, name, node string, from *client.Offset, count int) error {
	log := root.Log(name)
	defer log.Close()
	reader := log.NewReader(client.ReadOptions{Node: node, From: from})
	defer reader.Close()
	for offset := 0; ; offset++ {
		record, err := reader.Next(ctx)
		switch {
		case errors.Is(err, io.EOF) && offset == count:
			return nil
		case err != nil:
			return fmt.Errorf("read record %d of %d of %s from %s: %w", offset, count, name, node, err)
		case !slices.Equal(record.Data, formatRecord(name, offset)):
			return fmt.Errorf("record %d of %s on %s is %.40q", offset, name, node, record.Data)
		}
	}
}

// requireCompleteReplicas waits until each log has replicaCount replicas with all its records, and returns their counts by node.
func requireCompleteReplicas(t *testing.T, cluster *clustertest.Cluster, names []string, counts []int, replicaCount int) map[string]int {
	t.Helper()
	root, replicas := cluster.NewClient(), map[string]int{}
	for index, name := range names {
		status := cluster.ForLog(name).AwaitStatus("the log has its replicas", func(status *admin.Status) bool {
			return len(status.Configuration.Members) == replicaCount
		})
		require.Equal(t, "the losses of "+name, len(status.Configuration.Losses), 0)
		for _, member := range status.Configuration.Members {
			replicas[member.Name]++
			clustertest.WaitUntil(t, func() error { return findReadProblem(cluster.NewContext(), root, name, member.Name, counts[index]) })
		}
	}
	return replicas
}

// waitForLogDirectories waits until node has the files of count logs besides `default`.
func waitForLogDirectories(t *testing.T, cluster *clustertest.Cluster, node string, count int) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		entries, err := os.ReadDir(filepath.Join(cluster.GetDataDirectory(node), "log"))
		entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool {
			return !strings.HasPrefix(entry.Name(), "log-") || entry.Name() == "log-0"
		})
		if err != nil || len(entries) != count {
			return fmt.Errorf("%s has the directories %v, expected %d; the error is %w", node, entries, count, err)
		}
		return nil
	})
}

func TestRemovalAndRebalanceKeepEveryRecord(t *testing.T) {
	cluster := startCluster(t)
	names := createLogs(cluster, 12)
	stop := startWriters(t, cluster, names)

	cluster.MustRun("", "standby", "remove", "main-2", "--yes", "--wait")
	cluster.Must(cluster.AddStandby(cluster.NewContext(), "main-5", "main"))
	waitForLogDirectories(t, cluster, "main-5", 0)
	cluster.MustRun("", "rebalance", "--yes", "--wait")

	replicas := requireCompleteReplicas(t, cluster, names, stop(), 3)
	require.Equal(t, "the replicas", replicas, map[string]int{"main-1": 9, "main-3": 9, "main-4": 9, "main-5": 9})
	primaryCount := 0
	for _, name := range names {
		if getConfiguration(cluster, name).ListCommitSetNames()[0] == "main-5" {
			primaryCount++
		}
	}
	require.Equal(t, "the primaries on the new node", primaryCount, 3)
	for node, count := range replicas {
		waitForLogDirectories(t, cluster, node, count)
	}
}

func TestDeadNodeIsReplacedAndReturnsWithoutItsReplicas(t *testing.T) {
	cluster := startCluster(t)
	names := createLogs(cluster, 8)
	cluster.CreateLogs("everywhere", "--replicas", "all")
	stop, stopEverywhere := startWriters(t, cluster, names), startWriters(t, cluster, []string{"everywhere"})

	cluster.Must(cluster.Kill("main-4"))
	cluster.MustRun("", "standby", "remove", "main-4", "--yes", "--wait")
	cluster.Must(cluster.Start("main-4"))
	cluster.MustRun("", "standby", "resync", "main-4", "--yes", "--wait")

	replicas := requireCompleteReplicas(t, cluster, names, stop(), 3)
	require.Equal(t, "the replicas", replicas, map[string]int{"main-1": 8, "main-2": 8, "main-3": 8})
	requireCompleteReplicas(t, cluster, []string{"everywhere"}, stopEverywhere(), 4)
	waitForLogDirectories(t, cluster, "main-4", 1)
}
