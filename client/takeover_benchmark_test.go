package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/wait"
)

// BenchmarkTakeover times a fence and the new writer's first append, while the former writer offers records of 100 bytes at a rate.
func BenchmarkTakeover(b *testing.B) {
	cluster := clustertest.StartDirect(b, clustertest.NewStableTopology())
	formerClient, nextClient := cluster.NewClient(), cluster.NewClient()
	for _, recordsPerSecond := range []int{0, 40_000, 400_000} {
		b.Run(fmt.Sprint(recordsPerSecond), func(b *testing.B) {
			var durations []time.Duration
			for b.Loop() {
				durations = append(durations, measureTakeover(b, formerClient, nextClient, recordsPerSecond))
			}
			slices.Sort(durations)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "median-ms")
			b.ReportMetric(durations[len(durations)-1].Seconds()*1000, "max-ms")
		})
	}
}

func measureTakeover(b *testing.B, formerClient, nextClient *client.Client, recordsPerSecond int) time.Duration {
	ctx, cancel := context.WithCancel(b.Context())
	token, _, err := formerClient.FenceWriters(ctx)
	require.NoError(b, err)
	former, ended := formerClient.WithWriterToken(token), make(chan error, 1)
	defer former.Close()
	go func() { ended <- appendAtRate(ctx, former, recordsPerSecond) }()
	time.Sleep(300 * time.Millisecond)

	startedAt := time.Now()
	token, last, err := nextClient.FenceWriters(ctx)
	require.NoError(b, err)
	next := nextClient.WithWriterToken(token)
	defer next.Close()
	_, err = next.AppendAfter(ctx, last, []byte("first"))
	duration := time.Since(startedAt)
	require.NoError(b, err)
	cancel()
	if err := <-ended; err != nil && !errors.Is(err, client.ErrWriterFenced) && !errors.Is(err, context.Canceled) {
		b.Fatal(err)
	}
	return duration
}

func appendAtRate(ctx context.Context, writer *client.Client, recordsPerSecond int) error {
	pipeline, data := writer.NewPipeline(ctx), make([]byte, 100)
	for startedAt, count := time.Now(), 0; wait.Sleep(ctx, time.Millisecond) == nil; {
		for dueCount := int(time.Since(startedAt).Seconds() * float64(recordsPerSecond)); count < dueCount; count++ {
			if pipeline.Append(func(client.Offset, error) {}, data) != nil {
				return pipeline.Close()
			}
		}
	}
	return pipeline.Close()
}
