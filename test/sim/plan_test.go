package sim

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
)

const planDirectory = "testdata/plans"

var storePlansFlag = flag.Bool("store-plans", false, "store the plan of each failed seed in "+planDirectory)

func storeFailedPlan(t *testing.T, s *simulation) {
	t.Helper()
	if !*storePlansFlag {
		t.Logf("seed %d: repeat it with -store-plans, and commit its plan with the fix", s.seed)
		return
	}
	plan := *s.plan
	plan.MilestoneFaults = selectElements(plan.MilestoneFaults, func(planned plannedAction) bool { return planned.MilestoneIndex < s.milestoneCount })
	encoded, err := json.Marshal(&plan)
	path := filepath.Join(planDirectory, fmt.Sprintf("%s-%d.json", t.Name(), s.seed))
	err = errors.Join(err, os.MkdirAll(planDirectory, 0o700), os.WriteFile(path, append(encoded, '\n'), 0o600))
	if err != nil {
		t.Errorf("store %s: %v", path, err)
	}
}

// runStoredPlan runs encoded, a faultPlan.
func runStoredPlan(t *testing.T, encoded []byte, output tracer) (failure error) {
	t.Helper()
	var plan faultPlan
	require.NoError(t, json.Unmarshal(encoded, &plan))
	forEachSeed(plan.Seed, 1, func(seed uint64) bool {
		s := newSimulation(seed, output)
		if violation := s.catchViolation(func() { s.runPlan(&plan) }); violation != nil {
			failure = violation
		}
		return true
	})
	return failure
}

// openPlanFailures has the failure of each stored plan whose bug is open. A change of timing can hide it.
var openPlanFailures = map[string]string{
	"TestRandomFaultsWithSlowCopies-81000027.json": "skips the log from .* which the members hold for it",
}

// Each of these plans has failed once.
func TestStoredPlans(t *testing.T) {
	if testing.Short() {
		t.Skip("short mode is for the race detector")
	}
	t.Parallel()
	entries, err := os.ReadDir(planDirectory)
	require.NoError(t, err)
	for _, entry := range entries {
		t.Run(entry.Name(), func(t *testing.T) {
			t.Parallel()
			encoded, err := os.ReadFile(filepath.Join(planDirectory, entry.Name()))
			require.NoError(t, err)
			failure := runStoredPlan(t, encoded, newFlagTracer())
			if pattern, isOpen := openPlanFailures[entry.Name()]; isOpen {
				knownbug.AllowFailure(t, "A standby can skip log that only a silent member has", pattern, failure)
			} else {
				require.NoError(t, failure)
			}
		})
	}
}

func TestStoredPlanRunsLikeItsSeed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		var expected, actual bytes.Buffer
		s := newSimulation(seed, tracer{output: &expected})
		if failure := s.catchViolation([]func(){s.runSeed, s.runSeedWithArchive}[seed]); failure != nil {
			t.Fatalf("seed %d: %v", seed, failure)
		}
		encoded, err := json.Marshal(s.plan)
		require.NoError(t, err)
		require.NoError(t, runStoredPlan(t, encoded, tracer{output: &actual}))
		require.Equal(t, fmt.Sprintf("whether seed %d and its plan have equal traces", seed), actual.String() == expected.String(), true)
	}
}

func (s *simulation) drawFromEachStream() []uint64 {
	numbers := []uint64{s.random.Uint64()}
	for _, h := range s.hosts {
		for _, stream := range []randomStream{h.streams.steps, h.streams.wakeups, h.streams.network, h.streams.disk} {
			numbers = append(numbers, stream.random.Uint64())
		}
	}
	return numbers
}

// recordActions runs the plan of seed. It returns the time, the name and the first random number of each timed action.
func recordActions(t *testing.T, seed uint64, hasUnrelatedDraws bool) (actions []string, stepCount uint64) {
	t.Helper()
	s := newSimulation(seed, tracer{})
	var drawUnrelated func()
	drawUnrelated = func() {
		if hasUnrelatedDraws {
			s.drawFromEachStream()
		}
		s.schedule(100*time.Millisecond, drawUnrelated)
	}
	drawUnrelated()
	plan := drawPlan(seed, drawParameters(seed))
	for index, planned := range plan.Actions {
		plan.Actions[index].Action.run = func(s *logSimulation) {
			actions = append(actions, fmt.Sprint(s.now, planned.Action.name, s.random.Uint64()))
			planned.Action.run(s)
		}
	}
	if failure := s.catchViolation(func() { s.runPlan(plan) }); failure != nil {
		t.Fatalf("seed %d: %v", seed, failure)
	}
	return actions, s.eventCount
}

func TestUnrelatedDrawsChangeNoPlannedAction(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		expected, stepCount := recordActions(t, seed, false)
		actual, changedStepCount := recordActions(t, seed, true)
		if len(expected) == 0 || stepCount == changedStepCount {
			t.Fatalf("seed %d has %d actions, and takes %d steps with and %d without the draws", seed, len(expected), changedStepCount, stepCount)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the actions of seed %d are %q with unrelated draws, expected %q", seed, actual, expected)
		}
	}
}
