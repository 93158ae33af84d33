package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
)

// A limit gives a lower bound on time, which no busy machine can break.
func TestDevLimitSlowsDiskAndNetwork(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run("", "dev up --detach --topology small --history-bytes 16MiB")
	expectSlowAppend := func(limits string, byteCount int, minimum time.Duration) {
		t.Helper()
		s.run("", "dev limit main east "+limits)
		s.run("x\n", "append") // The processes learn of a limit asynchronously.
		start := time.Now()
		s.run(strings.Repeat("x", byteCount)+"\n", "append")
		if elapsed := time.Since(start); elapsed < minimum {
			t.Fatalf("an append of %d bytes with %s took %v, expected at least %v", byteCount, limits, elapsed, minimum)
		}
	}
	expectSlowAppend("--egress 16mbit", 300_000, 300*time.Millisecond) // two copies
	expectSlowAppend("--disk-bandwidth 10MB", 3_000_000, 300*time.Millisecond)
	expectSlowAppend("--flush-delay 200ms", 1, 200*time.Millisecond)
	s.expectStatus(0, "flush delay 200ms", "", "dev list")
	s.run("", "dev limit main east")
	for _, process := range s.listProcesses() {
		require.Equal(t, "limits of "+process.Name, process.Limits, devcluster.Limits{})
	}
	s.expectStatus(1, "no process or site is named", "", "dev limit main-9 --flush-delay 1ms")
	s.expectStatus(2, "expected 0 to 100", "", "dev link main east --loss 101")
}

func TestDevAddEndsWhenItsProcessExits(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run("", "dev up --detach --topology small --history-bytes 16MiB")
	s.run("", "standby remove east-1 --yes")
	s.run("", "dev kill east-1")
	logDirectory := filepath.Join(s.directory, ".epochlog", "east-1", "data", "log")
	require.NoError(t, errors.Join(os.RemoveAll(logDirectory), os.WriteFile(logDirectory, nil, 0o600)))
	s.expectStatus(1, "east-1 exited before it joined", "", "dev add east-1 --site east")
}

func TestBenchMixesBurstsLargeWritersAndSharedClients(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run("", "dev up --detach --topology small --history-bytes 256MiB")
	s.expectStatus(2, "only to an open loop", "", "bench --bursty")
	report := decodeJSON[bench.Report](t, s.run("",
		"bench --json --duration 400ms --rate 1000 --size 100 --connections 200 --clients 2 --burst-period 200ms --large-writers 2 --large-size 64KiB"))
	if report.Saved != 400 || report.Large.Saved == 0 || report.Large.P50Ms == 0 || !report.Verified {
		t.Fatalf("the report is %+v with %+v, expected 400 small records and some large ones, all verified", report, report.Large)
	}
}
