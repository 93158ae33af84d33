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
	packetLoss   = 0.05

	flapCount    = 4
	flapDowntime = 1200 * time.Millisecond
	flapUptime   = 3800 * time.Millisecond

	// settledCount is the number of intervals, all within settleDuration, that give a settled latency.
	settledCount = 5
)

// addedDelays are used by successive trials. They are below sync_timeout, so that a slow member never stalls.
var addedDelays = []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond}

func (e *Experiment) getAddedDelay() time.Duration { return addedDelays[e.trialIndex%len(addedDelays)] }

// measureSettledP99Ms returns the median p99 of the last intervals.
func measureSettledP99Ms(intervals []bench.Interval) float64 {
	var settled Trials
	for _, interval := range intervals[max(0, len(intervals)-settledCount):] {
		settled.add(interval.P99Ms)
	}
	return settled.MedianMs
}

func waitWhileSlow(ctx context.Context, _ *Experiment, _ string) error {
	return wait.Sleep(ctx, slowDuration)
}

func delayFlushes(_ context.Context, e *Experiment, name string) error {
	return e.Cluster.SetLimits(devcluster.Limits{FlushDelay: e.getAddedDelay()}, name)
}

func delayLink(_ context.Context, e *Experiment, name string) error {
	return e.shapeSiteLink(name, linkemulator.Shape{RoundTrip: e.getAddedDelay()})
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
