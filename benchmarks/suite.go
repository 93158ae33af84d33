package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/experiment"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	smallRecordBytes = 100
	// sustainedShare of the offered rate must be saved for the sweep to go on.
	sustainedShare = 0.95
	// trialTimeout allows for a peer that decodes its whole log before it answers.
	trialTimeout = 2 * time.Minute
)

// suite is the state of one run.
type suite struct {
	*settings
	workDirectory string
	progress      io.Writer
	results       *results
	round         int
}

// runSuite returns what it measured even if it ends early.
func runSuite(ctx context.Context, options *settings, progress io.Writer) (_ *results, err error) {
	s := &suite{settings: options, progress: progress}
	isMemoryBacked := vfs.IsMemoryBacked(s.directory)
	if isMemoryBacked && !s.allowsMemoryBacked {
		return nil, fmt.Errorf("--directory %s is memory-backed, expected a disk", s.directory)
	}
	if s.workDirectory, err = os.MkdirTemp(s.directory, "epochlog-benchmarks-"); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(s.workDirectory)) }()
	// PostgreSQL may run as another user.
	if err := os.Chmod(s.workDirectory, 0o711); err != nil {
		return nil, err
	}
	systems, err := s.prepareSystems(ctx)
	if err != nil {
		return nil, err
	}
	s.results = &results{
		Version: resultsVersion, Date: time.Now().UTC().Format(time.DateOnly), Cores: runtime.GOMAXPROCS(0), MemoryBacked: isMemoryBacked,
		RoundCount: s.roundCount, TrialSeconds: s.duration.Seconds(), Rate: s.rate, Connections: s.connectionCount,
	}
	for _, current := range systems {
		s.results.Systems = append(s.results.Systems, systemInfo{Name: current.name, Description: current.description})
	}
	for s.round = 1; s.round <= s.roundCount; s.round++ {
		s.runInDirectory(ctx, floorName, s.measureFloor)
		for _, current := range systems {
			if current.executable != "" && slices.Contains(s.scenarios, scenarioBirchmoor) {
				s.runInDirectory(ctx, current.name, func(ctx context.Context, directory string) error { return s.measureBirchmoor(ctx, directory, current) })
			}
			s.measureSystem(ctx, current)
		}
		slices.Reverse(systems)
	}
	return s.results, ctx.Err()
}

// prepareSystems finds or builds every program before anything is timed.
func (s *suite) prepareSystems(ctx context.Context) ([]*system, error) {
	var systems []*system
	var errs []error
	add := func(prepared *system, err error) { systems, errs = append(systems, prepared), append(errs, err) }
	fmt.Fprintln(s.progress, "Building the servers.")
	if slices.Contains(s.systems, epochlogName) {
		add(s.buildEpochlog(ctx))
	}
	if slices.Contains(s.systems, postgresName) {
		add(s.preparePostgres(ctx))
	}
	for _, name := range []string{natsName, natsNoFsyncName} {
		if slices.Contains(s.systems, name) {
			add(prepareNATS(ctx, name))
		}
	}
	if slices.Contains(s.systems, etcdName) {
		add(prepareEtcd(ctx))
	}
	return systems, errors.Join(errs...)
}

// runInDirectory gives measure an empty directory, and records its error.
func (s *suite) runInDirectory(ctx context.Context, name string, measure func(context.Context, string) error) {
	if ctx.Err() != nil {
		return
	}
	syscall.Sync() // The previous system's writeback and deletions must not slow this one.
	directory, err := os.MkdirTemp(s.workDirectory, "")
	if err == nil {
		err = errors.Join(measure(ctx, directory), os.RemoveAll(directory))
	}
	if err != nil {
		s.addTrial(trial{System: name}, nil, err)
	}
}

func (s *suite) measureSystem(ctx context.Context, current *system) {
	if !slices.ContainsFunc(s.scenarios, func(name string) bool { return name != scenarioBirchmoor }) {
		return
	}
	s.runInDirectory(ctx, current.name, func(ctx context.Context, directory string) error {
		return current.runCluster(ctx, directory, func(run runTrialFunc) error {
			// The light scenarios come first, so that no backlog of a heavy one disturbs them.
			for _, scenario := range []string{scenarioSingle, scenarioSweep, scenarioConcurrent, scenarioShared, scenarioBatchedSmall, scenarioBatched} {
				if slices.Contains(s.scenarios, scenario) {
					s.runScenario(ctx, run, current, scenario)
				}
			}
			return ctx.Err()
		})
	})
}

func (s *suite) runScenario(ctx context.Context, run runTrialFunc, current *system, scenario string) {
	switch scenario {
	case scenarioSingle:
		s.runTrial(ctx, run, trial{System: current.name, Scenario: scenario, shape: shape{Connections: 1}})
	case scenarioSweep:
		for _, rate := range s.sweepRates {
			saved := s.runTrial(ctx, run, trial{System: current.name, Scenario: scenario, Rate: rate, shape: shape{Connections: current.sweepConnections}})
			if saved < sustainedShare*float64(rate) {
				return
			}
		}
	default:
		for _, candidate := range current.shapes[scenario] {
			s.runTrial(ctx, run, trial{System: current.name, Scenario: scenario, shape: candidate})
		}
	}
}

// runTrial records one trial, and returns its records per second, or 0 if it failed.
func (s *suite) runTrial(ctx context.Context, run runTrialFunc, planned trial) float64 {
	if ctx.Err() != nil {
		return 0
	}
	planned.Connections = min(planned.Connections, s.connectionCount)
	load := bench.Options{
		Rate: planned.Rate, Connections: planned.Connections, Depth: planned.Depth, BatchSize: planned.BatchSize,
		Size: experiment.RecordBytes, Duration: s.duration, Warmup: min(s.duration/4, time.Second), Timeout: trialTimeout,
	}
	if planned.Scenario == scenarioBatchedSmall {
		load.Size = smallRecordBytes
	}
	report, err := run(ctx, load, planned.Mode)
	if err = errors.Join(err, ctx.Err()); err == nil {
		err = checkReport(report)
	}
	if err != nil {
		s.addTrial(planned, nil, err)
		return 0
	}
	s.addTrial(planned, getReportValues(report), nil)
	return report.RecordsPerSecond
}

// checkReport returns an error unless every record was saved and read back intact.
func checkReport(report *bench.Report) error {
	if !report.Verified || report.Saved == 0 || report.Refused+report.Unknown+report.Mismatched > 0 {
		return fmt.Errorf("%d records saved, %d refused, %d unknown, %d read back wrong, verified %t %s",
			report.Saved, report.Refused, report.Unknown, report.Mismatched, report.Verified, report.FirstError)
	}
	return nil
}

func getReportValues(report *bench.Report) values {
	return values{metricRate: report.RecordsPerSecond, metricP50: report.P50Ms, metricP99: report.P99Ms}
}

func (s *suite) addTrial(finished trial, measured values, err error) {
	finished.Round, finished.Values = s.round, measured
	for name, value := range measured {
		measured[name] = roundFigure(value)
	}
	if err != nil {
		finished.Error = fmt.Sprintf("%.600s", err)
	}
	s.results.Trials = append(s.results.Trials, finished)
	fmt.Fprintf(s.progress, "%s %s: %v %s\n", time.Now().Format(time.TimeOnly), finished.describe(), measured, finished.Error)
}
