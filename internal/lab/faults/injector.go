package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

// Injector injects faults into a local cluster and tells a Session's checker
// about them. Its methods take the names of processes, not of sites. It is not
// safe for concurrent use.
type Injector struct {
	session *Session
	cluster *devcluster.Cluster
	// The functions that end the recorded faults.
	processFaults             map[string][]func()
	networkFaults, diskFaults []func()
}

// NewInjector returns an Injector for the cluster that session runs against.
func NewInjector(session *Session, cluster *devcluster.Cluster) *Injector {
	return &Injector{session: session, cluster: cluster, processFaults: map[string][]func(){}}
}

// Kill kills processes at one moment.
func (i *Injector) Kill(names ...string) error {
	return i.haltProcesses(names, history.EffectStopped, i.cluster.Kill)
}

// Terminate stops processes with SIGTERM.
func (i *Injector) Terminate(names ...string) error {
	return i.haltProcesses(names, history.EffectStopped, i.cluster.Terminate)
}

// Pause freezes processes.
func (i *Injector) Pause(names ...string) error {
	return i.haltProcesses(names, history.EffectPaused, i.cluster.Pause)
}

func (i *Injector) haltProcesses(names []string, effect history.Effect, halt func(...string) error) error {
	i.session.isFaultActive.Store(true)
	for _, name := range names {
		i.processFaults[name] = append(i.processFaults[name], i.session.timeline.RecordFault(name, effect))
	}
	if err := halt(names...); err != nil {
		return err
	}
	for _, name := range names {
		i.session.setHalted(name, true)
	}
	return nil
}

func (i *Injector) recordDiskFaults(names []string) {
	for _, name := range names {
		i.diskFaults = append(i.diskFaults, i.session.timeline.RecordFault(name, history.EffectDiskReplaced))
	}
}

// Restore resumes or starts processes.
func (i *Injector) Restore(names ...string) error {
	for _, name := range names {
		i.session.setHalted(name, false)
	}
	err := errors.Join(i.cluster.Resume(names...), i.cluster.Start(names...))
	for _, name := range names {
		endFaults(i.processFaults[name])
		delete(i.processFaults, name)
	}
	return err
}

// Wipe kills processes and empties their disks.
func (i *Injector) Wipe(names ...string) error {
	i.recordDiskFaults(names)
	return errors.Join(i.Kill(names...), i.cluster.Wipe(names...))
}

// SaveImage freezes running processes for as long as it takes to copy their disks.
func (i *Injector) SaveImage(names ...string) error {
	return errors.Join(i.Pause(names...), i.cluster.SaveImage(names...), i.Restore(names...))
}

// RollBack kills processes and puts their saved images in place of their disks.
func (i *Injector) RollBack(names ...string) error {
	i.recordDiskFaults(names)
	return errors.Join(i.Kill(names...), i.cluster.RestoreImage(names...))
}

// AddPartition drops traffic until Heal.
func (i *Injector) AddPartition(partition linkemulator.Partition) error {
	i.recordNetworkFault(partition.Blocks)
	return i.cluster.AddPartition(partition)
}

// DegradeLink shapes a link until Heal.
func (i *Injector) DegradeLink(link linkemulator.Link) error {
	i.recordNetworkFault(link.Connects)
	return i.cluster.SetLink(link)
}

// Limit slows the disks or interfaces of processes until RestoreAll. The checker
// is not told, since no limit justifies a failover or a resync.
func (i *Injector) Limit(limits devcluster.Limits, names ...string) error {
	i.session.isFaultActive.Store(true)
	return i.cluster.SetLimits(limits, names...)
}

func (i *Injector) recordNetworkFault(affects func(source, target linkemulator.Host) bool) {
	i.session.isFaultActive.Store(true)
	processes := i.cluster.ListProcesses()
	for _, process := range processes {
		if slices.ContainsFunc(processes, func(other devcluster.Process) bool {
			return other.IsWitness && (affects(process.Host, other.Host) || affects(other.Host, process.Host))
		}) {
			i.networkFaults = append(i.networkFaults, i.session.timeline.RecordFault(process.Name, history.EffectPartitioned))
		}
	}
}

// Heal ends every partition and restores every link.
func (i *Injector) Heal() {
	i.cluster.Heal()
	i.cluster.ResetLinks()
	endFaults(i.networkFaults)
	i.networkFaults = nil
}

func endFaults(ends []func()) {
	for _, end := range ends {
		end()
	}
}

// RestoreAll ends every fault.
func (i *Injector) RestoreAll() error {
	i.Heal()
	i.cluster.ResetLimits()
	return i.Restore(slices.Collect(maps.Keys(i.processFaults))...)
}

// waitUntilHealthy waits for every log, and returns the status of `default`.
func (i *Injector) waitUntilHealthy(ctx context.Context) (*admin.Status, error) {
	status, err := i.cluster.WaitUntilHealthy(ctx)
	if err != nil {
		return nil, err
	}
	return status, i.session.waitForNamedLogs(ctx)
}

// waitForRecovery waits until the cluster is healthy. From then on a replaced
// disk no longer justifies a resync.
func (i *Injector) waitForRecovery(ctx context.Context) (*admin.Status, error) {
	status, err := i.waitUntilHealthy(ctx)
	if err == nil {
		endFaults(i.diskFaults)
		i.diskFaults = nil
	}
	return status, err
}

// waitUntilStable waits until the cluster is healthy and the writers have seen it.
func (i *Injector) waitUntilStable(ctx context.Context) error {
	if _, err := i.waitUntilHealthy(ctx); err != nil {
		return err
	}
	i.endShortTimeouts(ctx)
	return i.waitForEarlierAppends(ctx)
}

// waitForEarlierAppends keeps the backlog of a fault or a large record from counting against what follows.
func (i *Injector) waitForEarlierAppends(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	start := time.Now()
	for _, log := range i.session.listLogs() {
		for log.checker.HasPendingAppend(start) {
			if err := wait.Sleep(ctx, 10*time.Millisecond); err != nil {
				return describeFailure("an append to "+log.name+" did not end although the cluster is healthy", err)
			}
		}
	}
	return ctx.Err()
}

// endShortTimeouts returns once no append has a short timeout. One that expires
// is a failed append, which the checker cannot tell from a pause.
func (i *Injector) endShortTimeouts(ctx context.Context) {
	if i.session.isFaultActive.Swap(false) {
		wait.Sleep(ctx, minAppendTimeout+maxAppendTimeout)
	}
}

// ApplyAsyncChange adds or removes an async standby of a stable cluster, and has
// the checker look for a pause or a failover meanwhile.
func (i *Injector) ApplyAsyncChange(ctx context.Context, change topology.Change) error {
	i.endShortTimeouts(ctx)
	start := time.Now()
	err := i.cluster.ApplyChange(ctx, change)
	wait.Sleep(ctx, PromisedMaxPause) // Releasing the log outlasts the change.
	description := fmt.Sprintf("%s %s%s", change.Kind, change.Name, change.Member.Name)
	interval := history.Interval{Start: start, End: time.Now()}
	i.session.defaultLog.checker.RecordAsyncChange(description, interval)
	for _, log := range i.session.listNamedLogs() { // The node may be in their commit sets.
		log.checker.RecordMove(description, interval)
	}
	if err == nil && change.Kind == topology.KindRemoveStandby {
		err = i.checkNodeHasNoReplica(ctx, change.Name)
	}
	return err
}
