package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/experiment"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

// A phase of the birchmoor scenario is stored as a trial's Scenario, and its workload as the Mode.
const (
	phaseIdle     = "idle"
	phaseSteady   = "steady"
	phaseChanges  = "changes"
	phaseFailover = "failover"

	workloadFixed = "1 KiB"
	workloadWAL   = "WAL-shaped, skewed"

	timelineStep = 250 * time.Millisecond
	phaseTimeout = 3 * time.Minute
)

var workloadNames = []string{workloadFixed, workloadWAL}

// birchmoor measures nine data nodes and five witnesses in three sites.
type birchmoor struct {
	*suite
	name    string
	cluster *devcluster.Cluster
	// newestStandby numbers the last standby of the site west.
	newestStandby int
}

// phase is one run of the load.
type phase struct {
	status     *admin.Status
	values     values
	eventNames []string
	eventTimes []time.Time
}

func (p *phase) markEvent(name string) {
	p.eventNames, p.eventTimes = append(p.eventNames, name), append(p.eventTimes, time.Now())
}

func newExperiment(cluster *devcluster.Cluster, load bench.Options) *experiment.Experiment {
	return &experiment.Experiment{Cluster: cluster, Load: load}
}

func (s *suite) measureBirchmoor(ctx context.Context, directory string, current *system) error {
	options := devcluster.Options{Directory: directory, Executable: current.executable, Topology: experiment.NewDemoTopology(s.rate), DirectLocal: true}
	return devcluster.RunTemporary(ctx, options, func(cluster *devcluster.Cluster) error {
		b := &birchmoor{suite: s, name: current.name, cluster: cluster, newestStandby: 3}
		// Filling the history window first makes the run without changes recycle segments, as the later ones do.
		fill := func(ctx context.Context) error { return wait.Sleep(ctx, 3*s.duration) }
		if _, err := newExperiment(cluster, b.getLoad(workloadFixed)).RunUnderLoad(ctx, fill); err != nil {
			return fmt.Errorf("fill the history window: %w", err)
		}
		for _, workload := range workloadNames {
			b.runPhase(ctx, phaseSteady, workload, b.measureResources)
			b.runPhase(ctx, phaseChanges, workload, b.replaceStandby)
		}
		b.measureIdle(ctx)
		for _, workload := range workloadNames {
			b.runPhase(ctx, phaseFailover, workload, b.killPrimary)
			if err := b.restartMembers(); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}

func (b *birchmoor) getLoad(workload string) bench.Options {
	load := bench.Options{Rate: b.rate, Connections: b.connectionCount, Size: experiment.RecordBytes, Interval: timelineStep}
	if workload == workloadWAL {
		load.Size, load.Skew = bench.SizeWAL, 1
	}
	return load
}

// runPhase records the latency of the appends that fall due while act runs.
func (b *birchmoor) runPhase(ctx context.Context, name, workload string, act func(context.Context, *phase) error) {
	if ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, phaseTimeout)
	defer cancel()
	planned := trial{System: b.name, Scenario: name, Rate: b.rate, shape: shape{Connections: b.connectionCount, Mode: workload}}
	run := newExperiment(b.cluster, b.getLoad(workload))
	status, err := run.WaitUntilNormal(ctx)
	if err != nil {
		b.addTrial(planned, nil, err)
		return
	}
	current := &phase{status: status, values: values{}}
	report, err := run.RunUnderLoad(ctx, func(ctx context.Context) error { return act(ctx, current) })
	if err == nil && name != phaseFailover && b.cluster.GetAdmin().LearnConfiguration(nil).Term != status.Term {
		err = errors.New("an unplanned failover occurred")
	}
	if err != nil {
		b.addTrial(planned, nil, err)
		return
	}
	maps.Copy(current.values, getReportValues(report))
	current.values[metricPause], current.values[metricScheduleDelay] = report.WorstPauseMs, report.ScheduleDelay.P99Ms
	if b.round == 1 && b.name == epochlogName && workload == workloadFixed && name != phaseSteady {
		planned.Timeline = buildTimeline(report, current)
	}
	b.addTrial(planned, current.values, nil)
}

func buildTimeline(report *bench.Report, source *phase) *timeline {
	built := &timeline{}
	for _, interval := range report.Timeline {
		built.Points = append(built.Points, [3]float64{roundFigure(interval.EndSeconds), roundFigure(interval.P50Ms), roundFigure(interval.P99Ms)})
	}
	for index, name := range source.eventNames {
		built.Events = append(built.Events, event{Name: name, Seconds: roundFigure(source.eventTimes[index].Sub(report.Start).Seconds())})
	}
	return built
}

// measureResources records the busiest member of each role.
func (b *birchmoor) measureResources(ctx context.Context, current *phase) error {
	cores, err := b.measureCores(ctx, 3*b.duration)
	if err != nil {
		return err
	}
	metrics := map[topology.Role]string{topology.RolePrimary: metricPrimaryCores, topology.RoleSync: metricSyncCores, topology.RoleAsync: metricAsyncCores}
	for _, member := range current.status.Members {
		current.values[metrics[member.Role]] = max(current.values[metrics[member.Role]], cores[member.Name])
	}
	return nil
}

func (b *birchmoor) measureIdle(ctx context.Context) {
	// The pause lets the standbys flush and the connections close.
	err := wait.Sleep(ctx, b.duration)
	cores, measureErr := b.measureCores(ctx, b.duration)
	measured := values{}
	for _, used := range cores {
		measured[metricTotalCores] += used
	}
	b.addTrial(trial{System: b.name, Scenario: phaseIdle}, measured, errors.Join(err, measureErr))
}

// measureCores returns the mean number of cores that each running process uses for duration.
func (b *birchmoor) measureCores(ctx context.Context, duration time.Duration) (map[string]float64, error) {
	start := time.Now()
	before, beforeErr := b.readCPUSeconds()
	sleepErr := wait.Sleep(ctx, duration)
	cores, afterErr := b.readCPUSeconds()
	elapsed := time.Since(start).Seconds()
	for name := range cores {
		cores[name] = (cores[name] - before[name]) / elapsed
	}
	return cores, errors.Join(beforeErr, sleepErr, afterErr)
}

func (b *birchmoor) readCPUSeconds() (map[string]float64, error) {
	seconds := map[string]float64{}
	for _, process := range b.cluster.ListProcesses() {
		if process.State != devcluster.StateRunning {
			continue
		}
		// This is the clock of clock_getcpuclockid(3). The ticks in /proc are too coarse for an idle process.
		var used unix.Timespec
		if err := unix.ClockGettime(int32(^process.PID<<3|2), &used); err != nil {
			return nil, fmt.Errorf("read the CPU time of %s: %w", process.Name, err)
		}
		seconds[process.Name] = time.Duration(used.Nano()).Seconds()
	}
	return seconds, nil
}

// replaceStandby keeps its pauses short, so that they barely dilute the percentiles.
func (b *birchmoor) replaceStandby(ctx context.Context, current *phase) error {
	retired, added := fmt.Sprintf("west-%d", b.newestStandby), fmt.Sprintf("west-%d", b.newestStandby+1)
	b.newestStandby++
	current.markEvent("retire")
	if err := b.cluster.RemoveStandby(ctx, retired); err != nil {
		return err
	}
	if err := errors.Join(b.cluster.Terminate(retired), wait.Sleep(ctx, b.duration/2)); err != nil {
		return err
	}
	current.markEvent("add")
	if err := b.cluster.AddStandby(ctx, added, "west"); err != nil {
		return err
	}
	current.markEvent("joined")
	if err := wait.Sleep(ctx, b.duration/2); err != nil {
		return err
	}
	usage, err := b.cluster.MeasureUsage(current.status.Primary)
	current.values[metricPeakMemory] = float64(usage.PeakResidentBytes) / (1 << 20)
	return err
}

func (b *birchmoor) killPrimary(ctx context.Context, current *phase) error {
	current.markEvent("kill the primary")
	if err := b.cluster.Kill(current.status.Primary); err != nil {
		return err
	}
	_, err := b.cluster.GetAdmin().WaitUntil(ctx, func(status *admin.Status) bool { return status.Writable && status.Term > current.status.Term })
	if err != nil {
		return err
	}
	return wait.Sleep(ctx, 3*b.duration/2)
}

func (b *birchmoor) restartMembers() error {
	var names []string
	for _, member := range b.cluster.GetAdmin().LearnConfiguration(nil).Members {
		names = append(names, member.Name)
	}
	return b.cluster.Start(names...)
}
