package main

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/experiment"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/testenv"
)

// TestEverySystem checks that each driver stores and reads back records, and asserts no speed.
func TestEverySystem(t *testing.T) {
	postgres, err := filepath.EvalSymlinks(testenv.FindProgram(t, "postgres", "/usr/lib/postgresql/*/bin"))
	require.NoError(t, err)
	directory, measuredDirectory, renderedDirectory := t.TempDir(), t.TempDir(), t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(directory), 0o711))
	require.NoError(t, runCommand(t.Context(), []string{
		"--scenarios=single,shared,batched-1k,sweep,birchmoor", "--duration=50ms", "--rate=500", "--connections=2", "--sweep-rates=500",
		"--allow-memory-backed", "--postgres", filepath.Dir(postgres), "--directory", directory, "--output", measuredDirectory,
	}, io.Discard, t.Output()))

	resultsPath := filepath.Join(measuredDirectory, "results.json")
	measured, err := loadResults(resultsPath)
	require.NoError(t, err)
	for _, name := range systemNames {
		if measured.findBest(scenarioSingle, false, name) == nil {
			t.Errorf("%s has no result for a single client", name)
		}
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("--directory has %v (%v), expected nothing", entries, err)
	}
	require.NoError(t, runCommand(t.Context(), []string{"--render", resultsPath, "--output", renderedDirectory}, io.Discard, t.Output()))
	for _, name := range []string{"results.md", "latency-by-load.png", "latency-over-time.png"} {
		expected, err := os.ReadFile(filepath.Join(measuredDirectory, name))
		require.NoError(t, err)
		if actual, err := os.ReadFile(filepath.Join(renderedDirectory, name)); err != nil || string(actual) != string(expected) {
			t.Errorf("%s differs when it is rendered from the JSON (%v)", name, err)
		}
	}
}

func TestVerdictsFollowTheMedians(t *testing.T) {
	r := &results{Rate: experiment.FullRate, Connections: experiment.FullConnections}
	addRates := func(system, scenario string, trialShape shape, rates ...float64) {
		for _, rate := range rates {
			r.Trials = append(r.Trials, trial{System: system, Scenario: scenario, shape: trialShape, Values: values{metricRate: rate}})
		}
	}
	addRates(epochlogName, scenarioConcurrent, shape{}, 100, 900, 200)
	addRates(postgresName, scenarioConcurrent, shape{Connections: 1}, 5, 5, 90)
	addRates(etcdName, scenarioConcurrent, shape{Connections: 1}, 10)
	addRates(etcdName, scenarioConcurrent, shape{Connections: 2}, 21)
	addRates(natsName, scenarioConcurrent, shape{}, 20)
	addRates(epochlogName, scenarioShared, shape{Mode: modeShared}, 300)
	addRates(natsNoFsyncName, scenarioConcurrent, shape{}, 199)
	addRates(epochlogName, scenarioBatched, shape{}, 100)
	addRates(natsName, scenarioBatched, shape{}, 50)
	addRates(natsName, scenarioBatched, shape{Mode: modePacked}, 51)
	r.Trials = append(r.Trials,
		trial{System: epochlogName, Scenario: phaseIdle, Values: values{metricTotalCores: 0.11}},
		trial{System: natsName, Scenario: scenarioBatched, Values: values{metricRate: 1000}, Error: "a|b"})

	actual := formatReport(r)
	for _, expected := range []string{
		"| 200 (100 to 900) | ≥ 210 | 10 × the best durable peer (etcd) | **missed** |",
		"| 300 | ≥ 200 | 10 × NATS with fsync | met |",
		"| ≥ 199 | NATS without fsync | met |",
		"| ≥ 100 | 2 × the best batched peer (nats) | met |",
		"| ≥ 102 | 2 × the best peer with a batch packed in one message (nats) | **missed** |",
		"over three copies | not measured |",
		"| 0.11 | ≤ 0.1 | near zero | **missed** |",
		`| a\|b |`,
	} {
		if !strings.Contains(actual, expected) {
			t.Errorf("the report lacks %q:\n%s", expected, actual)
		}
	}
}

// memoryPeer acknowledges every message, and omits the first lostCount when it is read.
type memoryPeer struct {
	mutex     sync.Mutex
	messages  [][]byte
	lostCount int
}

func (*memoryPeer) resetLog(context.Context) error { return nil }

func (p *memoryPeer) connectWriter(context.Context, int, string) (bench.Writer, error) {
	return bench.NewBlockingWriter(1, func(records [][]byte) (uint64, error) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.messages = append(p.messages, records...)
		return bench.NoOffset, nil
	}, func() {}), nil
}

func (p *memoryPeer) readLog(_ context.Context, visit func([]byte)) error {
	for _, message := range p.messages[p.lostCount:] {
		visit(message)
	}
	return nil
}

func TestLostMessageFailsTheTrial(t *testing.T) {
	for lostCount := range 2 {
		load := bench.Options{Rate: 1000, BatchSize: 10, Size: smallRecordBytes, Duration: 50 * time.Millisecond}
		report, err := runPeerTrial(t.Context(), &memoryPeer{lostCount: lostCount}, load, modePacked)
		require.NoError(t, err)
		if err := checkReport(report); report.Mismatched != int64(lostCount*load.BatchSize) || (err != nil) != (lostCount > 0) {
			t.Errorf("with %d messages lost, %d records are mismatched and the error is %v", lostCount, report.Mismatched, err)
		}
	}
}

func TestInvalidArguments(t *testing.T) {
	for argument, expected := range map[string]string{
		"--systems=kafka": `"kafka"`,
		"--scenarios=all": `"all"`,
		"--rounds=0":      "must be positive",
	} {
		if _, err := parseSettings([]string{argument}, io.Discard); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gives %v, expected an error with %s", argument, err, expected)
		}
	}
}
