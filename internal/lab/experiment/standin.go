package experiment

import (
	"context"
	"time"

	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

// CommitSetLatency is the latency of appends with one commit set.
type CommitSetLatency struct {
	CommitSet []string `json:"commit_set"`
	bench.Latency
}

// MeasureStandIn measures the latency with a local commit set, and then with
// the member that stands in for a dead synchronous standby.
func (e *Experiment) MeasureStandIn(ctx context.Context, duration time.Duration) ([]CommitSetLatency, error) {
	_, name, err := e.selectMember(ctx, topology.RoleSync)
	if err != nil {
		return nil, err
	}
	var results []CommitSetLatency
	for _, steps := range [][]step{nil, {killProcess, waitForReplacement}} {
		if err := e.runSteps(ctx, name, steps...); err != nil {
			return results, err
		}
		report, err := e.RunUnderLoad(ctx, func(ctx context.Context) error { return wait.Sleep(ctx, duration) })
		if err != nil {
			return results, err
		}
		results = append(results, CommitSetLatency{e.Cluster.GetAdmin().LearnConfiguration(nil).ListCommitSetNames(), report.Latency})
	}
	return results, nil
}
