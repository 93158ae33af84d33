package client_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

// measureAppends runs writerCount calls of write on one Client. Each appends for as long as hasWork.
func measureAppends(b *testing.B, writerCount int, write func(c *client.Client, hasWork func() bool) error) {
	cluster := clustertest.Start(b, clustertest.NewStableTopology())
	cluster.MustRun("", "policy", "set", "segment_bytes", "64MiB", "--yes")
	var writeCount, appendCount atomic.Int64
	options, err := client.LoadOptions(cluster.GetContextPath())
	cluster.Must(err)
	options.Hooks.OnSend = func(int, int) { writeCount.Add(1) }
	c, err := client.New(options)
	cluster.Must(err)
	defer c.Close()
	cluster.Must(c.Connect(b.Context()))
	b.ReportAllocs()
	b.ResetTimer()
	var group errgroup.Group
	for range writerCount {
		group.Go(func() error { return write(c, func() bool { return appendCount.Add(1) <= int64(b.N) }) })
	}
	cluster.Must(group.Wait())
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "appends/s")
	b.ReportMetric(float64(b.N)/float64(writeCount.Load()), "appends/write")
}

// The default buffer holds 4,000 of these appends. Run with -benchtime 160000x.
func BenchmarkGoroutinesOnOneClient(b *testing.B) {
	data := newRandomBytes(4 << 10)
	for _, goroutineCount := range []int{2000, 8000, 40_000} {
		b.Run(fmt.Sprint(goroutineCount), func(b *testing.B) {
			measureAppends(b, goroutineCount, func(c *client.Client, hasWork func() bool) (err error) {
				for err == nil && hasWork() {
					_, err = c.Append(b.Context(), data)
				}
				return err
			})
		})
	}
}

// Run with -benchtime 2000000x.
func BenchmarkPipelinesOnOneClient(b *testing.B) {
	data := newRandomBytes(100)
	for _, pipelineCount := range []int{1, 2, 1000} {
		b.Run(fmt.Sprint(pipelineCount), func(b *testing.B) {
			measureAppends(b, pipelineCount, func(c *client.Client, hasWork func() bool) error {
				pipeline := c.NewPipeline(b.Context())
				for hasWork() && pipeline.Append(func(client.Offset, error) {}, data) == nil {
					continue
				}
				return pipeline.Close()
			})
		})
	}
}

// Ten buffers of appends arrive while the primary is frozen. The result is the
// time from the first save after the failover to the last. Run with -benchtime 1x.
func BenchmarkBacklogAfterAFailover(b *testing.B) {
	data := newRandomBytes(4 << 10)
	cluster := clustertest.Start(b, nil)
	cluster.MustRun("", "policy", "set", "segment_bytes", "64MiB", "--yes")
	c := cluster.NewClient()
	cluster.Must(c.Connect(b.Context()))
	cluster.Must(cluster.Pause(cluster.GetStatus().Primary))
	getFirstSaveTime := sync.OnceValue(time.Now)
	var group errgroup.Group
	for range 10 * client.DefaultBufferBytes / len(data) {
		group.Go(func() error {
			_, err := c.Append(b.Context(), data)
			getFirstSaveTime()
			return err
		})
	}
	cluster.Must(group.Wait())
	b.ReportMetric(time.Since(getFirstSaveTime()).Seconds(), "s/backlog")
}
