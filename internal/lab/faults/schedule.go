package faults

import (
	"context"
	"errors"
	"fmt"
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
	// Duration is the time after which no further episode starts.
	Duration time.Duration
	// Log receives a line for each step.
	Log func(format string, values ...any)
}

// scheduler is the state of RunSchedule.
type scheduler struct {
	*Injector
	Schedule
	// imageOwners holds the processes that have a saved image, oldest first.
	imageOwners []string
}

// RunSchedule runs episodes until the schedule's time is over, ctx ends or a
// promise is violated. It leaves no fault in effect.
func (i *Injector) RunSchedule(ctx context.Context, schedule Schedule) {
	s := &scheduler{Injector: i, Schedule: schedule}
	deadline := time.Now().Add(schedule.Duration)
	for number := uint64(1); time.Now().Before(deadline) && ctx.Err() == nil && i.session.checker.IsPassing(); number++ {
		err := errors.Join(s.runEpisode(ctx, number), i.RestoreAll())
		if crashes := i.cluster.ListCrashes(); err == nil && len(crashes) > 0 {
			err = errors.New(strings.Join(crashes, "; "))
		}
		if ctx.Err() == nil {
			i.session.checker.RecordCheck(history.PromiseRightAnswers, describeFailure(fmt.Sprintf("episode %d", number), err))
		}
	}
}

func (s *scheduler) runEpisode(ctx context.Context, number uint64) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	status, err := s.waitForRecovery(ctx)
	if err != nil {
		return err
	}
	s.Log("episode %d: epoch %d, commit set %s, saved offset %d",
		number, status.Epoch, strings.Join(status.Configuration.ListCommitSetNames(), " "), s.session.checker.GetFloor())
	// A source for each episode keeps one different draw from changing the rest.
	e := &episode{scheduler: s, random: rand.New(rand.NewPCG(s.Seed, number)), configuration: status.Configuration}
	if number%5 == 1 {
		err = e.replaceAsyncStandby(ctx)
	} else {
		err = e.overlapFaults(ctx)
	}
	if err != nil {
		return err
	}
	if err := s.restoreMembership(ctx); err != nil {
		return err
	}
	return s.session.WaitForProgress(ctx, s.session.options.Connections)
}

// restoreMembership waits for recovery, and adds again what was removed.
func (s *scheduler) restoreMembership(ctx context.Context) error {
	status, err := s.cluster.WaitUntilHealthy(ctx)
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
	if err := e.waitUntilStable(ctx); err != nil {
		return err
	}
	configuration, err := e.cluster.GetAdmin().GetConfiguration(ctx)
	if err != nil {
		return err
	}
	candidates := slices.DeleteFunc(slices.Clone(configuration.Members), func(member topology.Member) bool {
		return configuration.IsInCommitSet(member.ID)
	})
	if len(candidates) == 0 {
		return nil
	}
	name := pickElement(e.random, candidates).Name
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
