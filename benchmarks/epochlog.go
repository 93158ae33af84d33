package main

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
)

// In modeShared, a shape's connections are writers that share sharedClientCount clients, as the peers' writers do.
const (
	modeShared        = "shared"
	sharedClientCount = 16
)

// buildEpochlog builds the server in the parent module, with that module's dependencies.
func (s *suite) buildEpochlog(ctx context.Context) (*system, error) {
	executable := filepath.Join(s.workDirectory, epochlogName)
	if _, err := runProgram(exec.CommandContext(ctx, "go", "build", "-C", "..", "-o", executable, "./cmd/epochlog")); err != nil {
		return nil, err
	}
	version, err := readVersion(ctx, executable, "version")
	return &system{
		name: epochlogName, executable: executable, sweepConnections: 16,
		description: version + ", default settings; 3 of 3 replicas flush",
		shapes: map[string][]shape{
			scenarioConcurrent:   {{Connections: s.connectionCount}},
			scenarioShared:       {{Connections: s.connectionCount, Mode: modeShared}},
			scenarioBatched:      {{Connections: 16, Depth: 512}, {Connections: 16, Depth: 8, BatchSize: 128}},
			scenarioBatchedSmall: {{Connections: 16, Depth: 4096}, {Connections: 16, Depth: 8, BatchSize: 1000}},
		},
		runCluster: func(ctx context.Context, directory string, use func(runTrialFunc) error) error {
			layout := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: replicaCount, WitnessCount: 3}})
			options := devcluster.Options{Directory: directory, Executable: executable, Topology: layout, DirectLocal: true}
			return devcluster.RunTemporary(ctx, options, func(cluster *devcluster.Cluster) error {
				return use(func(ctx context.Context, load bench.Options, mode string) (*bench.Report, error) {
					return runEpochlogTrial(ctx, cluster, load, mode)
				})
			})
		},
	}, err
}

func runEpochlogTrial(ctx context.Context, cluster *devcluster.Cluster, load bench.Options, mode string) (*bench.Report, error) {
	// A standby that the last trial overloaded must be synchronous again.
	if _, err := newExperiment(cluster, load).WaitUntilNormal(ctx); err != nil {
		return nil, err
	}
	options, err := client.LoadOptions(cluster.GetContextPath())
	if err != nil {
		return nil, err
	}
	target, err := bench.NewLogTarget(options)
	if err != nil {
		return nil, err
	}
	defer target.Close()
	if mode == modeShared {
		target.ShareClients(load.Connections, sharedClientCount)
	}
	report, err := bench.Run(ctx, load, target)
	if crashes := cluster.ListCrashes(); len(crashes) > 0 {
		err = errors.Join(err, errors.New(strings.Join(crashes, "\n")))
	}
	return report, err
}
