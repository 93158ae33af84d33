package sim

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

var (
	firstSeedFlag         = flag.Uint64("seed", 1, "the first seed to run")
	seedCountFlag         = flag.Uint64("seeds", 0, "how many seeds to run, instead of the quick set")
	scenarioSeedCountFlag = flag.Uint64("scenario-seeds", 1, "how many seeds to run each scenario with")
	traceFlag             = flag.Bool("trace-events", false, "print the trace of the one seed in -seed, or of each scenario")
	traceMessagesFlag     = flag.Bool("trace-messages", false, "add every message between servers to the trace")
	maxFailuresFlag       = flag.Int("max-failures", 10, "stop after this many failed seeds")
)

// getQuickSeedCount is smaller in short mode, which CI runs with the race detector.
func getQuickSeedCount() uint64 {
	if testing.Short() {
		return 10
	}
	return 300
}

// requiredStates must each be reached by the quick set. A change that makes the
// faults miss would otherwise pass in silence.
var requiredStates = []string{
	"candidate was warm", "heartbeat covered a quiescent log", "quiescent primary was asked for its bounds",
	"epoch: failover", "epoch: recover", "epoch: switchover", "epoch: trust_disks", "epoch: allow_data_loss",
	"epoch: drop_hold", "epoch: finish_join", "epoch: remove_standby", "epoch: readmit_witness", "epoch: remove_witness",
	"running primary was deposed", "retry was deduplicated", "append with an unknown outcome was saved later", "append refused",
	"linearizable answer: bounds", "linearizable answer: conflict", "read delivered records", "read refused: removed",
	"log was truncated", "log was emptied", "log was released", "disk was rolled back", "disk was wiped", "bit was flipped",
	"crash during a truncation", "flush found the disk full", "process exited on a disk error", "name of a removed node was reused",
	"log was journaled during a flush", "process ended with log in its journal alone",
	"log was relayed", "log was compressed", "producer was released", "link ran out of credit", "client asked a witness",
	"clock was stepped", "hold was inherited",
	"log was detached", "history was backfilled", "gap in a log was closed", "transfer of history failed", "primary backfilled",
	"log was fetched for a repair", "log was fetched to catch up",
	"covered log lost its last copy", "epoch: record_loss", "epoch: set_baseline", "reachable member left the window its copies", "node called itself complete",
	"removed process forged a configuration",
}

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // The heap is small, and the default costs a quarter of the time.
	// The few scenarios that store hundreds of megabytes would otherwise take over 2 GiB for each core.
	debug.SetMemoryLimit(int64(runtime.GOMAXPROCS(0)+1) << 30)
	// The ballast is never touched. It counts as live, so a small heap is collected less often. See journal/simulator-cpu-time.md.
	ballast := make([]byte, 64<<20)
	m.Run()
	runtime.KeepAlive(ballast)
}

func newFlagTracer() tracer {
	if *traceFlag || *traceMessagesFlag {
		return tracer{output: os.Stdout, tracesMessages: *traceMessagesFlag}
	}
	return tracer{}
}

// sweep is the outcome of a range of seeds.
type sweep struct {
	mutex                   sync.Mutex
	seedCount, failureCount int
	simulatedTime           time.Duration
	stepCount               uint64
	// seedCounts holds, for each notable state, how many seeds reached it.
	seedCounts, totalCounts map[string]int
}

// recordRun reports whether the sweep should go on.
func (w *sweep) recordRun(s *simulation, failure *violation) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.seedCount++
	w.simulatedTime += s.now
	w.stepCount += s.eventCount
	for state, count := range s.counts {
		w.seedCounts[state]++
		w.totalCounts[state] += count
	}
	if failure != nil {
		w.failureCount++
	}
	return w.failureCount < *maxFailuresFlag
}

func (w *sweep) formatReport() string {
	var report strings.Builder
	fmt.Fprintf(&report, "%d seeds, %d failed, %d steps, %v of simulated time\n%10s %12s\n",
		w.seedCount, w.failureCount, w.stepCount, w.simulatedTime.Round(time.Second), "seeds", "times")
	for _, state := range slices.Sorted(maps.Keys(w.seedCounts)) {
		fmt.Fprintf(&report, "%10d %12d  %s\n", w.seedCounts[state], w.totalCounts[state], state)
	}
	return report.String()
}

func (w *sweep) requireStates(t *testing.T, states []string) {
	t.Helper()
	for _, state := range states {
		if w.seedCounts[state] == 0 && !testing.Short() {
			t.Errorf("no seed reached the state %q, so the checks that depend on it did not run", state)
		}
	}
}

func runSweep(t *testing.T, firstSeed, seedCount uint64, run func(*simulation)) *sweep {
	t.Helper()
	outcome := &sweep{seedCounts: map[string]int{}, totalCounts: map[string]int{}}
	forEachSeed(firstSeed, seedCount, func(seed uint64) bool {
		s := newSimulation(seed, newFlagTracer())
		failure := s.catchViolation(func() { run(s) })
		if failure != nil {
			t.Errorf("seed %d: %v\n\treplay: go test ./test/sim -run %s -trace-events -seed %[1]d", seed, failure, t.Name())
			storeFailedPlan(t, s)
		}
		return outcome.recordRun(s, failure)
	})
	return outcome
}

func TestSeeds(t *testing.T) {
	switch {
	case newFlagTracer().output != nil:
		runSweep(t, *firstSeedFlag, 1, (*simulation).runSeed)
	case *seedCountFlag > 0:
		t.Log(runSweep(t, *firstSeedFlag, *seedCountFlag, (*simulation).runSeed).formatReport())
	default:
		runSweep(t, *firstSeedFlag, getQuickSeedCount(), (*simulation).runSeed).requireStates(t, requiredStates)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	runTraced := func(seed uint64, output io.Writer) *simulation {
		s := newSimulation(seed, tracer{output: output, tracesMessages: output != nil})
		run := []func(){s.runSeed, s.runSeedWithArchive, s.runSeedWithManyLogs}[seed%3]
		if failure := s.catchViolation(run); failure != nil {
			t.Fatalf("seed %d: %v", seed, failure)
		}
		return s
	}
	for seed := range 2 + getQuickSeedCount()/40 {
		first, second := sha256.New(), sha256.New()
		traced, untraced := runTraced(seed, first), runTraced(seed, nil)
		if runTraced(seed, second); !bytes.Equal(first.Sum(nil), second.Sum(nil)) {
			t.Errorf("two runs of seed %d have different traces", seed)
		}
		if traced.eventCount != untraced.eventCount || !slices.Equal(traced.drawFromEachStream(), untraced.drawFromEachStream()) {
			t.Errorf("seed %d takes %d steps with a trace and %d without, or draws other numbers", seed, traced.eventCount, untraced.eventCount)
		}
	}
}
