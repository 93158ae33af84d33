package faults

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	maxStepCount  = 4
	maxImageCount = 2
	changeTimeout = 5 * time.Second
)

// episode is one round of overlapping faults.
type episode struct {
	*scheduler
	// resetTimeout restarts the timeout of the episode, for one that has a fixed amount of work and injects no fault.
	resetTimeout func()
	random       *rand.Rand
	// target is the log whose roles select the processes.
	target *logSession
	// configuration is that of target at the start of the episode.
	configuration *topology.View
	// The disks that were replaced so far, which the fault model limits.
	lostNodeDisks, lostWitnessDisks int
	changes                         sync.WaitGroup
}

// overlapSlowdownsAndFaults starts the faults on slow disks or links, and under other retention settings.
func (e *episode) overlapSlowdownsAndFaults(ctx context.Context) error {
	defer e.changes.Wait()
	for range 1 + e.random.IntN(maxStepCount) {
		if err := pickElement(e.random, []func(context.Context) error{e.limitProcesses, e.dropPackets, e.varyRetention})(ctx); err != nil {
			return err
		}
	}
	return e.overlapFaults(ctx)
}

func (e *episode) overlapFaults(ctx context.Context) error {
	return e.overlapSteps(ctx, func() {})
}

// overlapSteps calls beforeDelay after each fault.
func (e *episode) overlapSteps(ctx context.Context, beforeDelay func()) error {
	defer e.changes.Wait()
	steps := []func(context.Context) error{
		e.killProcesses, e.killProcesses, e.restartProcesses, e.pauseProcesses, e.pauseProcesses,
		e.partitionProcesses, e.partitionProcesses, e.degradeLink, e.wipeDisk, e.rollBackDisk, e.submitChange, e.submitChange,
	}
	if err := e.saveImage(); err != nil {
		return err
	}
	for range 1 + e.random.IntN(maxStepCount) {
		if err := pickElement(e.random, steps)(ctx); err != nil {
			return err
		}
		beforeDelay()
		wait.Sleep(ctx, e.pickDelay())
	}
	e.Log("  end every fault")
	return e.RestoreAll()
}

// pickDelay favors the moments at which the cluster reacts: at once, and around
// each of its timeouts.
func (e *episode) pickDelay() time.Duration {
	syncTimeout, failureTimeout := e.configuration.Policy.SyncTimeout, e.configuration.FailureTimeout
	base := pickElement(e.random, []time.Duration{
		0, 30 * time.Millisecond, syncTimeout, failureTimeout, failureTimeout, 2 * failureTimeout,
	})
	return time.Duration(float64(base) * (0.8 + 0.5*e.random.Float64()))
}

// pickProcess favors the current primary and its synchronous standbys.
func (e *episode) pickProcess() string {
	current := e.target.admin.LearnConfiguration(nil)
	commitSet := current.ListCommitSetNames()
	switch e.random.IntN(8) {
	case 0, 1, 2:
		return commitSet[0]
	case 3, 4:
		return pickElement(e.random, commitSet[min(1, len(commitSet)-1):])
	case 5:
		return pickElement(e.random, current.Members).Name
	default:
		return pickElement(e.random, current.Witnesses).Name
	}
}

// pickGroup returns one process, a site, a random subset or every process.
func (e *episode) pickGroup() []string {
	processes, single := e.cluster.ListProcesses(), e.pickProcess()
	site := e.cluster.FindProcess(single).Site
	choice := e.random.IntN(10)
	return listNames(processes, func(process devcluster.Process) bool {
		return process.Name == single || choice == 0 || choice <= 2 && process.Site == site || choice == 3 && e.random.IntN(3) == 0
	})
}

func (e *episode) applyToGroup(description string, apply func(...string) error) error {
	names := e.pickGroup()
	e.Log("  %s %s", description, strings.Join(names, " "))
	return apply(names...)
}

func (e *episode) killProcesses(context.Context) error { return e.applyToGroup("kill", e.Kill) }

func (e *episode) pauseProcesses(context.Context) error { return e.applyToGroup("pause", e.Pause) }

func (e *episode) restartProcesses(context.Context) error {
	return e.applyToGroup("kill and restart", func(names ...string) error {
		if err := e.Kill(names...); err != nil {
			return err
		}
		return e.Restore(names...)
	})
}

func (e *episode) partitionProcesses(context.Context) error {
	partition := linkemulator.Partition{From: e.pickGroup(), OneWay: e.random.IntN(3) == 0}
	if e.random.IntN(2) == 0 {
		partition.To = listNames(e.cluster.ListProcesses(), func(process devcluster.Process) bool {
			return !partition.From.Matches(process.Host) && e.random.IntN(3) > 0
		})
		if len(partition.To) > 0 && e.random.IntN(2) == 0 {
			partition.From, partition.To = partition.To, partition.From
		}
	}
	e.Log("  partition %s from %s (one way: %t)",
		strings.Join(partition.From, " "), cmp.Or(strings.Join(partition.To, " "), "the rest"), partition.OneWay)
	return e.AddPartition(partition)
}

// degradeLink makes messages arrive late, even after the link is restored.
func (e *episode) degradeLink(context.Context) error {
	link := linkemulator.Link{A: e.pickProcess(), B: e.cluster.FindProcess(e.pickProcess()).Site}
	link.RoundTrip, link.Jitter = e.pickDelay()/2, e.pickDelay()/4
	e.Log("  delay the link from %s to %s by %v, plus up to %v", link.A, link.B, link.RoundTrip, link.Jitter)
	return e.DegradeLink(link)
}

// saveImage keeps a few images, which age until an episode uses one.
func (e *episode) saveImage() error {
	name := e.pickProcess()
	if len(e.imageOwners) == maxImageCount || slices.Contains(e.imageOwners, name) {
		return nil
	}
	e.Log("  save an image of %s", name)
	e.imageOwners = append(e.imageOwners, name)
	return e.SaveImage(name)
}

func (e *episode) wipeDisk(context.Context) error {
	if name := e.pickProcess(); e.claimDiskLoss(name) {
		return e.replaceDisk("wipe", name, e.Wipe)
	}
	return nil
}

func (e *episode) rollBackDisk(context.Context) error {
	if len(e.imageOwners) == 0 || !e.claimDiskLoss(e.imageOwners[0]) {
		return nil
	}
	name := e.imageOwners[0]
	e.imageOwners = e.imageOwners[1:]
	return e.replaceDisk("roll back", name, e.RollBack)
}

// claimDiskLoss keeps the episode within the fault model: one disk of any commit
// set stays intact, and so do those of all witnesses but one.
func (e *episode) claimDiskLoss(name string) bool {
	if e.cluster.FindProcess(name).IsWitness {
		e.lostWitnessDisks++
		return e.lostWitnessDisks == 1 && len(e.configuration.Witnesses) >= 3
	}
	e.lostNodeDisks++
	return e.lostNodeDisks < len(e.configuration.CommitSet)
}

func (e *episode) replaceDisk(description, name string, replace func(...string) error) error {
	restartsAtOnce := e.random.IntN(2) == 0
	e.Log("  %s %s (restart at once: %t)", description, name, restartsAtOnce)
	if err := replace(name); err != nil || !restartsAtOnce {
		return err
	}
	return e.Restore(name)
}

// submitChange runs beside the faults, which may well make it fail.
func (e *episode) submitChange(ctx context.Context) error {
	name := e.pickProcess()
	change := topology.Change{Kind: topology.KindRemoveWitness, Name: name}
	if !e.cluster.FindProcess(name).IsWitness {
		change = pickElement(e.random, []topology.Change{
			{Kind: topology.KindRequestSwitchover},
			{Kind: topology.KindRequestSwitchover, Name: pickElement(e.random, e.configuration.Members).Name},
			{Kind: topology.KindRemoveStandby, Name: name},
			{Kind: topology.KindResyncStandby, Name: pickElement(e.random, e.configuration.Members).Name},
			{Kind: topology.KindSetPolicy, Key: "max_record_bytes", Value: strconv.Itoa(minRecordLimit + e.random.IntN(maxRecordBytes-minRecordLimit))},
		})
	} else if !e.claimDiskLoss(name) {
		return nil
	}
	log := e.target
	if change.IsClusterWide() || change.Kind == topology.KindRemoveStandby {
		log = e.session.defaultLog
	}
	e.submitInBackground(ctx, log, change)
	return nil
}

func (e *episode) submitInBackground(ctx context.Context, log *logSession, change topology.Change) {
	e.Log("  submit to %s: %s %s%s %s", log.name, change.Kind, change.Name, change.Key, change.Value)
	e.changes.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, changeTimeout)
		defer cancel()
		if _, err := log.admin.Submit(ctx, change); err != nil {
			e.Log("  %s: %v", change.Kind, err)
		}
	})
}
