package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

// Schedule describes a series of episodes. Each starts from a healthy cluster,
// overlaps a few faults and operator changes, undoes them, and must end healthy.
type Schedule struct {
	// Seed fixes the choices. The processes' timing still differs between runs.
	Seed uint64
	// Episodes is the cycle of kinds, from ListEpisodeKinds. The default, which
	// needs no writer in the session, is one async change and four of faults.
	Episodes []string
	// Duration is the time after which no further episode starts. Zero means one cycle.
	Duration time.Duration
	// Log receives a line for each step.
	Log func(format string, values ...any)
}

// FullCycle has every kind of episode.
var FullCycle = []string{
	"async-change", "faults", "log-faults", "overload", "slow-faults", "log-changes", "hold-limit", "faults", "log-faults", "slow-async",
	"slow-faults", "last-copy", "faults", "log-deletion", "slow-member", "slow-faults", "flapping", "faults", "log-faults", "site-loss",
}

// nodeEpisodes use async standbys as nodes, so they take the roles of `default`. Any log can be the target of the others.
var nodeEpisodes = []string{"async-change", "hold-limit", "last-copy", "slow-async"}

var episodeKinds = map[string]func(*episode, context.Context) error{
	"async-change": (*episode).replaceAsyncStandby,
	"faults":       (*episode).overlapFaults,
	"log-faults":   (*episode).overlapLogChangesAndFaults,
	"log-deletion": (*episode).deleteCutOffLog,
	"log-changes":  (*episode).changeLogs,
	"slow-faults":  (*episode).overlapSlowdownsAndFaults,
	"overload":     (*episode).overloadClient,
	"hold-limit":   (*episode).testHoldAcrossSwitchover,
	"site-loss":    (*episode).loseSite,
	"last-copy":    (*episode).testLastCopy,
	"slow-async":   (*episode).slowAsyncStandbys,
	"slow-member":  (*episode).slowCommitSetMember,
	"flapping":     (*episode).flapSyncStandby,
}

// ListEpisodeKinds returns the names that Schedule.Episodes may hold.
func ListEpisodeKinds() []string { return slices.Sorted(maps.Keys(episodeKinds)) }

// Validate returns an error that names the first unknown kind of episode.
func (s Schedule) Validate() error {
	for _, kind := range s.Episodes {
		if episodeKinds[kind] == nil {
			return fmt.Errorf("unknown episode %q; expected one of %s", kind, strings.Join(ListEpisodeKinds(), ", "))
		}
	}
	return nil
}

// scheduler is the state of RunSchedule.
type scheduler struct {
	*Injector
	Schedule
	// imageOwners holds the processes that have a saved image, oldest first.
	imageOwners   []string
	initialPolicy topology.Policy
}

// RunSchedule runs episodes until the schedule's time is over, ctx ends or a
// promise is violated. It leaves no fault in effect.
func (i *Injector) RunSchedule(ctx context.Context, schedule Schedule) {
	if len(schedule.Episodes) == 0 {
		schedule.Episodes = []string{"async-change", "faults", "faults", "faults", "faults"}
	}
	s := &scheduler{Injector: i, Schedule: schedule, initialPolicy: i.session.defaultLog.admin.LearnConfiguration(nil).Policy}
	deadline := time.Now().Add(schedule.Duration)
	isDue := func(number uint64) bool {
		return time.Now().Before(deadline) || schedule.Duration == 0 && number <= uint64(len(schedule.Episodes))
	}
	for number := uint64(1); isDue(number) && ctx.Err() == nil && i.session.isPassing(); number++ {
		err := errors.Join(s.runEpisode(ctx, number), i.RestoreAll())
		if crashes := i.cluster.ListCrashes(); err == nil && len(crashes) > 0 {
			err = errors.New(strings.Join(crashes, "; "))
		}
		if ctx.Err() == nil {
			i.session.defaultLog.checker.RecordCheck(history.PromiseRightAnswers, describeFailure(fmt.Sprintf("episode %d", number), err))
		}
	}
}

func (s *scheduler) runEpisode(ctx context.Context, number uint64) error {
	ctx, resetTimeout, cancel := wait.WithProgressTimeout(ctx, recoveryTimeout)
	defer cancel()
	kind := s.Episodes[(number-1)%uint64(len(s.Episodes))]
	if kind == "overload" { // It calls resetTimeout, so its total time, with the recovery, needs another bound.
		ctx, cancel = s.cluster.WithAvailableTimeout(ctx, recoveryTimeout)
		defer cancel()
	}
	status, err := s.waitForRecovery(ctx)
	if err != nil {
		return errors.Join(err, context.Cause(ctx))
	}
	target, configuration := s.session.defaultLog, status.Configuration
	if !slices.Contains(nodeEpisodes, kind) {
		target = pickElement(rand.New(rand.NewPCG(number, s.Seed)), s.session.listLogs())
		configuration = target.admin.LearnConfiguration(nil)
	}
	s.Log("episode %d (%s): log %s, epoch %d, commit set %s, saved offset %d",
		number, kind, target.name, configuration.Epoch, strings.Join(configuration.ListCommitSetNames(), " "), target.checker.GetFloor())
	// A source for each episode keeps one different draw from changing the rest.
	e := &episode{
		scheduler: s, random: rand.New(rand.NewPCG(s.Seed, number)), target: target, configuration: configuration, resetTimeout: resetTimeout,
	}
	for _, step := range []func(context.Context) error{
		func(ctx context.Context) error { return episodeKinds[kind](e, ctx) },
		s.restoreRetention, s.restorePlacements, s.restoreMembership, s.waitForProgress, s.session.defaultLog.waitForSharedClients,
		s.checkReplicaFiles, s.session.stopDeletedLogs,
	} {
		if err := step(ctx); err != nil {
			return errors.Join(err, context.Cause(ctx))
		}
	}
	return nil
}

func (s *scheduler) waitForProgress(ctx context.Context) error {
	return runForEachLog(s.session.listLogs(), func(log *logSession) error { return log.waitForProgress(ctx) })
}

// restoreMembership waits for recovery, and adds again what was removed.
func (s *scheduler) restoreMembership(ctx context.Context) error {
	status, err := s.waitUntilHealthy(ctx)
	if err != nil {
		return err
	}
	for _, process := range s.cluster.ListProcesses() {
		if status.FindMember(process.Name) != nil || status.FindWitness(process.Name) != nil {
			continue
		}
		s.Log("  add %s again", process.Name)
		if process.IsWitness {
			if err := errors.Join(s.Wipe(process.Name), s.Restore(process.Name)); err != nil {
				return err
			}
		}
		if err := s.cluster.ApplyChange(ctx, process.NewAddChange()); err != nil {
			return err
		}
	}
	return nil
}

// replaceAsyncStandby removes a standby, restarts it as a non-member and adds it
// again, with no other fault, so that any pause is due to the changes.
func (e *episode) replaceAsyncStandby(ctx context.Context) error {
	defer e.target.suspendLargeRecords()()
	names, err := e.listAsyncStandbys(ctx)
	if err != nil || len(names) == 0 {
		return err
	}
	name := pickElement(e.random, names)
	e.Log("  remove %s, restart it, and add it again", name)
	if err := e.ApplyAsyncChange(ctx, topology.Change{Kind: topology.KindRemoveStandby, Name: name}); err != nil {
		return err
	}
	if err := errors.Join(e.cluster.Kill(name), e.cluster.Start(name)); err != nil {
		return err
	}
	wait.Sleep(ctx, 2*time.Second)
	return e.ApplyAsyncChange(ctx, e.cluster.FindProcess(name).NewAddChange())
}

// listAsyncStandbys waits until the cluster is stable.
func (e *episode) listAsyncStandbys(ctx context.Context) (names []string, err error) {
	if err := e.waitUntilStable(ctx); err != nil {
		return nil, err
	}
	configuration, err := e.cluster.GetAdmin().GetConfiguration(ctx)
	if err != nil {
		return nil, err
	}
	for _, member := range configuration.Members {
		if !configuration.IsInCommitSet(member.ID) {
			names = append(names, member.Name)
		}
	}
	return names, nil
}

func pickElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func listNames(processes []devcluster.Process, isSelected func(devcluster.Process) bool) (names []string) {
	for _, process := range processes {
		if isSelected(process) {
			names = append(names, process.Name)
		}
	}
	return names
}
