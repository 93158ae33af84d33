package httpapi_test

import (
	"context"
	"encoding/json"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	benchmarkConsumerCount = 10_000
	consumersPerClient     = 100
)

// BenchmarkWritersBesideConsumers measures the writers' latency on three data nodes in $TMPDIR, in alternating
// rounds with and without 10,000 consumers that each commit once a second. It needs about 16 idle cores.
//
//	go test ./test/httpapi -run '^$' -bench WritersBesideConsumers -benchtime 1x -v
func BenchmarkWritersBesideConsumers(b *testing.B) {
	const roundCount = 3
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // It runs between rounds: real consumers would not share the nodes' cores.
	description := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 3}})
	cluster, err := devcluster.Open(devcluster.Options{Directory: b.TempDir(), Executable: clustertest.GetBinary(b), Topology: description, DirectLocal: true})
	require.NoError(b, err)
	defer cluster.Close()
	_, err = cluster.WaitUntilHealthy(b.Context())
	require.NoError(b, err)
	options, err := client.LoadOptions(cluster.GetContextPath())
	require.NoError(b, err)
	consumers := createBenchmarkConsumers(b, options)
	latest := followLatestCursor(b, options)

	for _, rate := range []string{"40000", "2000"} {
		var p99s [2][]float64
		for round := range 2 * roundCount {
			runtime.GC()
			ctx, stop := context.WithCancel(b.Context())
			var committers sync.WaitGroup
			var commitCount atomic.Int64
			startedAt := time.Now()
			for index, consumer := range consumers[:round%2*len(consumers)] {
				committers.Go(func() {
					due := startedAt.Add(time.Duration(index) * time.Second / benchmarkConsumerCount)
					for ; wait.Sleep(ctx, time.Until(due)) == nil; due = due.Add(time.Second) {
						if consumer.Commit(ctx, *latest.Load()) == nil {
							commitCount.Add(1)
						}
					}
				})
			}
			output, err := clustertest.NewCommand(ctx, b, "bench", "--context", cluster.GetContextPath(), "--rate", rate, "--connections", "256",
				"--warmup", "2s", "--duration", "6s", "--no-verify", "--json").Output()
			commitRate := float64(commitCount.Load()) / time.Since(startedAt).Seconds()
			stop()
			committers.Wait()
			require.NoError(b, err)
			var report bench.Report
			require.NoError(b, json.Unmarshal(output, &report))
			p99s[round%2] = append(p99s[round%2], report.P99Ms)
			fmt.Printf("%.0f records/s, %.0f commits/s: p50 %.3f ms, p99 %.3f ms\n", report.RecordsPerSecond, commitRate, report.P50Ms, report.P99Ms)
		}
		slices.Sort(p99s[0])
		slices.Sort(p99s[1])
		b.ReportMetric(p99s[1][roundCount/2]/p99s[0][roundCount/2], "p99-ratio-at-"+rate)
	}
}

func createBenchmarkConsumers(b *testing.B, options client.Options) []*client.Consumer {
	consumers := make([]*client.Consumer, benchmarkConsumerCount)
	var creations errgroup.Group
	for first := 0; first < len(consumers); first += consumersPerClient {
		logClient, err := client.New(options)
		require.NoError(b, err)
		b.Cleanup(logClient.Close)
		creations.Go(func() (err error) {
			for index := first; index < first+consumersPerClient && err == nil; index++ {
				name := fmt.Sprint("consumer-", index)
				if _, _, err = logClient.CreateConsumer(b.Context(), name, client.ConsumerSettings{}); err == nil {
					consumers[index], err = logClient.ResumeConsumer(b.Context(), name)
				}
			}
			return err
		})
	}
	require.NoError(b, creations.Wait())
	return consumers
}

// followLatestCursor stands for the consumers' reads, which are the same with and without commits.
func followLatestCursor(b *testing.B, options client.Options) *atomic.Pointer[client.Cursor] {
	logClient, err := client.New(options)
	require.NoError(b, err)
	b.Cleanup(logClient.Close)
	latest := new(atomic.Pointer[client.Cursor])
	latest.Store(new(client.Cursor))
	go func() {
		reader := logClient.NewReader(client.ReadOptions{Follow: true, AnyNode: true})
		defer reader.Close()
		for record, err := reader.Next(b.Context()); err == nil; record, err = reader.Next(b.Context()) {
			if reader.Buffered() == 0 {
				latest.Store(new(record.GetCursor()))
			}
		}
	}()
	return latest
}
