package experiment

import (
	"context"
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// slowDuration is how long a member stays slow.
	slowDuration = 5 * time.Second
	// addedDelay is below sync_timeout, so that a slow member never stalls.
	addedDelay = 100 * time.Millisecond
	packetLoss = 0.05

	flapCount    = 4
	flapDowntime = 1200 * time.Millisecond
	flapUptime   = 3800 * time.Millisecond

	degradedFactor = 3
	// baselineCount is the number of intervals, all within settleDuration, that give the normal latency.
	baselineCount = 5
)

func measureDegradedMs(before, window []bench.Interval) (degradedMs float64) {
	if len(before) == 0 {
		return 0
	}
	var baseline Trials
	for _, interval := range before[max(0, len(before)-baselineCount):] {
		baseline.add(interval.P50Ms)
	}
	previous := before[len(before)-1]
	for _, interval := range window {
		if interval.Saved == 0 || interval.P50Ms > degradedFactor*baseline.MedianMs {
			degradedMs += 1000 * (interval.EndSeconds - previous.EndSeconds)
		}
		previous = interval
	}
	return degradedMs
}

func waitWhileSlow(ctx context.Context, _ *Experiment, _ string) error {
	return wait.Sleep(ctx, slowDuration)
}

func delayFlushes(_ context.Context, e *Experiment, name string) error {
	return e.Cluster.SetLimits(devcluster.Limits{FlushDelay: addedDelay}, name)
}

func delayLink(_ context.Context, e *Experiment, name string) error {
	return e.shapeSiteLink(name, linkemulator.Shape{RoundTrip: addedDelay})
}

func dropPackets(_ context.Context, e *Experiment, name string) error {
	return e.shapeSiteLink(name, linkemulator.Shape{Loss: packetLoss})
}

// shapeSiteLink shapes the link between a process and the rest of its site.
func (e *Experiment) shapeSiteLink(name string, shape linkemulator.Shape) error {
	return e.Cluster.SetLink(linkemulator.Link{A: name, B: e.Cluster.FindProcess(name).Site, Shape: shape})
}

func flapLink(ctx context.Context, e *Experiment, name string) error {
	for range flapCount {
		if err := errors.Join(isolateProcess(ctx, e, name), wait.Sleep(ctx, flapDowntime), restoreProcess(ctx, e, name), wait.Sleep(ctx, flapUptime)); err != nil {
			return err
		}
	}
	return nil
}

// limitEgress leaves the primary bandwidth for half of its standbys, and always
// for more than the synchronous ones.
func limitEgress(_ context.Context, e *Experiment, name string) error {
	configuration := e.Cluster.GetAdmin().LearnConfiguration(nil)
	copyCount := max(float64(len(configuration.Members)-1)/2, float64(configuration.Policy.SyncStandbys)+0.5)
	return e.Cluster.SetLimits(devcluster.Limits{EgressBytesPerSecond: int64(copyCount * float64(e.Load.Rate) * RecordBytes)}, name)
}
