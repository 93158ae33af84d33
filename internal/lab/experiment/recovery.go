package experiment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

// asyncFaultDuration is how long an async standby stays paused or dead.
const asyncFaultDuration = 2 * time.Second

// step acts on the member that an event is about.
type step func(ctx context.Context, e *Experiment, name string) error

// Event is something whose cost to the writers can be measured.
type Event struct {
	Name string
	// role selects the member. Only the steps of inject are measured; afterwards
	// every fault is ended and restore runs.
	role                     topology.Role
	prepare, inject, restore []step
	shapesSite               bool
}

var events = []Event{
	{Name: "none", role: topology.RolePrimary, inject: []step{waitBriefly}},
	{Name: "async-added", role: topology.RoleAsync, prepare: []step{removeMember, wipeProcess}, inject: []step{addMember}},
	{Name: "async-removed", role: topology.RoleAsync, inject: []step{removeMember, waitBriefly}, restore: []step{addMember}},
	{Name: "async-paused", role: topology.RoleAsync, inject: []step{pauseProcess, waitBriefly, restoreProcess, waitForCatchUp}},
	{Name: "async-killed", role: topology.RoleAsync, inject: []step{killProcess, waitBriefly, restoreProcess, waitForCatchUp}},
	{Name: "switchover", role: topology.RolePrimary, inject: []step{switchOver}},
	{Name: "sync-killed", role: topology.RoleSync, inject: []step{killProcess, waitForReplacement}, restore: []step{endProbation}},
	{Name: "primary-killed", role: topology.RolePrimary, inject: []step{killProcess, waitForReplacement}},
	{Name: "sync-frozen", role: topology.RoleSync, inject: []step{pauseProcess, waitForReplacement}, restore: []step{endProbation}},
	{Name: "sync-cut-off", role: topology.RoleSync, inject: []step{isolateProcess, waitForReplacement}, restore: []step{endProbation}, shapesSite: true},
	{Name: "primary-frozen", role: topology.RolePrimary, inject: []step{pauseProcess, waitForReplacement}},
	{Name: "primary-cut-off", role: topology.RolePrimary, inject: []step{isolateProcess, waitForReplacement}, shapesSite: true},
	{Name: "async-slow-disk", role: topology.RoleAsync, inject: []step{delayFlushes, waitWhileSlow, restoreProcess, waitForCatchUp}},
	{Name: "sync-slow-disk", role: topology.RoleSync, inject: []step{delayFlushes, waitForReplacement}, restore: []step{endProbation}},
	{Name: "sync-slow-link", role: topology.RoleSync, inject: []step{delayLink, waitForReplacement}, restore: []step{endProbation}, shapesSite: true},
	{Name: "sync-lossy-link", role: topology.RoleSync, inject: []step{dropPackets, waitForReplacement}, restore: []step{endProbation}, shapesSite: true},
	{Name: "sync-flapping", role: topology.RoleSync, inject: []step{flapLink}, restore: []step{endProbation}, shapesSite: true},
	{Name: "interface-full", role: topology.RolePrimary, inject: []step{limitEgress, waitWhileSlow}, shapesSite: true},
}

// ListEventNames returns the names that FindEvent accepts.
func ListEventNames() []string {
	var names []string
	for _, event := range events {
		names = append(names, event.Name)
	}
	return names
}

// FindEvent returns the event with the given name.
func FindEvent(name string) (Event, error) {
	if index := slices.Index(ListEventNames(), name); index >= 0 {
		return events[index], nil
	}
	return Event{}, fmt.Errorf("unknown event %q; expected one of %s", name, strings.Join(ListEventNames(), ", "))
}

// NeedsEmulatedSite reports whether the event cuts or shapes a link inside a site, which
// devcluster.Options.DirectLocal rules out.
func (v Event) NeedsEmulatedSite() bool { return v.shapesSite }

// Recovery holds what the trials of one event cost the writers.
type Recovery struct {
	Event string `json:"event"`
	// Stall is the time to the next saved append, on the slowest connection. It
	// covers detection, the change of roles and every client's move.
	Stall Trials `json:"stall"`
	// Wait is the longest wait of any append, so it covers the backlog too.
	Wait Trials `json:"wait"`
	// Duration is the time until status shows that the event is over: for a fault of the commit set, that the member was replaced.
	Duration Trials `json:"duration"`
	// P99After is measured while the fault still lasts.
	P99Before Trials `json:"p99_before"`
	P99After  Trials `json:"p99_after"`
}

// Trials holds one duration for each trial.
type Trials struct {
	MedianMs float64   `json:"median_ms"`
	WorstMs  float64   `json:"worst_ms"`
	TrialsMs []float64 `json:"trials_ms"`
}

func (t *Trials) add(durationMs float64) {
	t.TrialsMs = append(t.TrialsMs, durationMs)
	sorted := slices.Sorted(slices.Values(t.TrialsMs))
	t.MedianMs, t.WorstMs = (sorted[len(sorted)/2]+sorted[(len(sorted)-1)/2])/2, sorted[len(sorted)-1]
}

func (t Trials) String() string { return fmt.Sprintf("%.1f / %.1f ms", t.MedianMs, t.WorstMs) }

// MeasureRecovery measures trialCount occurrences of event under load.
func (e *Experiment) MeasureRecovery(ctx context.Context, event Event, trialCount int) (Recovery, error) {
	recovery := Recovery{Event: event.Name}
	_, err := e.RunUnderLoad(ctx, func(ctx context.Context) error {
		for e.trialIndex = range trialCount {
			if err := e.runTrial(ctx, event, &recovery); err != nil {
				return fmt.Errorf("%s, trial %d: %w", event.Name, e.trialIndex+1, err)
			}
		}
		return nil
	})
	return recovery, err
}

func (e *Experiment) runTrial(ctx context.Context, event Event, recovery *Recovery) error {
	status, name, err := e.selectMember(ctx, event.role)
	if err != nil {
		return err
	}
	if err := errors.Join(e.runSteps(ctx, name, event.prepare...), wait.Sleep(ctx, settleDuration)); err != nil {
		return err
	}
	var duration time.Duration
	before, window, err := e.recordWindow(ctx, func(ctx context.Context) error {
		defer func(startedAt time.Time) { duration = time.Since(startedAt) }(time.Now())
		return e.runSteps(ctx, name, event.inject...)
	})
	if err != nil {
		return err
	}
	if after := e.Cluster.GetAdmin().LearnConfiguration(nil); event.role != topology.RolePrimary && after.Term != status.Term {
		return fmt.Errorf("a false failover began term %d", after.Term)
	}
	waitMs, stallMs := findLongestWaits(window)
	e.Log("%s, trial %d: stall %.1f ms, longest wait %.1f ms, over after %d ms", event.Name, e.trialIndex+1, stallMs, waitMs, duration.Milliseconds())
	recovery.Stall.add(stallMs)
	recovery.Wait.add(waitMs)
	recovery.Duration.add(float64(duration.Milliseconds()))
	recovery.P99Before.add(measureSettledP99Ms(before))
	recovery.P99After.add(measureSettledP99Ms(window))
	return e.runSteps(ctx, name, append([]step{restoreProcess}, event.restore...)...)
}

func (e *Experiment) runSteps(ctx context.Context, name string, steps ...step) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for _, run := range steps {
		if err := run(ctx, e, name); err != nil {
			return err
		}
	}
	return nil
}

func killProcess(_ context.Context, e *Experiment, name string) error { return e.Cluster.Kill(name) }

func pauseProcess(_ context.Context, e *Experiment, name string) error { return e.Cluster.Pause(name) }

func isolateProcess(_ context.Context, e *Experiment, name string) error {
	return e.Cluster.AddPartition(linkemulator.Partition{From: linkemulator.Selector{name}})
}

func wipeProcess(_ context.Context, e *Experiment, name string) error {
	return errors.Join(e.Cluster.Kill(name), e.Cluster.Wipe(name), e.Cluster.Start(name))
}

func restoreProcess(_ context.Context, e *Experiment, name string) error {
	e.Cluster.Heal()
	e.Cluster.ResetLinks()
	e.Cluster.ResetLimits()
	return errors.Join(e.Cluster.Resume(name), e.Cluster.Start(name))
}

func addMember(ctx context.Context, e *Experiment, name string) error {
	return e.Cluster.ApplyChange(ctx, e.Cluster.FindProcess(name).NewAddChange())
}

func removeMember(ctx context.Context, e *Experiment, name string) error {
	return e.Cluster.RemoveStandby(ctx, name)
}

func switchOver(ctx context.Context, e *Experiment, _ string) error {
	return e.Cluster.ApplyChange(ctx, topology.Change{Kind: topology.KindRequestSwitchover})
}

// endProbation starts a new term. The primary would otherwise take the trials for one
// flapping standby, and keep it out of the commit set for longer after each.
func endProbation(ctx context.Context, e *Experiment, name string) error {
	if _, err := e.Cluster.WaitUntilHealthy(ctx); err != nil {
		return err
	}
	return switchOver(ctx, e, name)
}

func waitBriefly(ctx context.Context, _ *Experiment, _ string) error {
	return wait.Sleep(ctx, asyncFaultDuration)
}

func waitForCatchUp(ctx context.Context, e *Experiment, _ string) error {
	_, err := e.WaitUntilNormal(ctx)
	return err
}

// waitForReplacement waits until the cluster takes writes without the member in
// its commit set.
func waitForReplacement(ctx context.Context, e *Experiment, name string) error {
	_, err := e.Cluster.GetAdmin().WaitUntil(ctx, func(status *admin.Status) bool {
		return status.Writable && !slices.Contains(status.Configuration.ListCommitSetNames(), name)
	})
	return err
}
