// Package e2e tests the epochlog binary as its users run it.
package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/portset"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// shell runs commands in one working directory.
type shell struct {
	t         *testing.T
	directory string
}

// newShell uses a directory whose path is too long for a socket's address.
func newShell(t *testing.T) shell {
	t.Helper()
	s := shell{t: t, directory: filepath.Join(t.TempDir(), strings.Repeat("long name ", 12))}
	if err := os.Mkdir(s.directory, 0o700); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.run("", "dev down") })
	return s
}

// expectStatus runs commandLine, and checks its exit status and that its output
// contains text.
func (s shell) expectStatus(status int, text, stdin, commandLine string) string {
	s.t.Helper()
	result := clustertest.RunBinary(s.t, s.directory, stdin, strings.Fields(commandLine)...)
	if result.Status != status || !strings.Contains(result.Stdout+result.Stderr, text) {
		s.t.Fatalf("epochlog %s: expected exit status %d and %q, but: %v", commandLine, status, text, result)
	}
	return result.Stdout
}

func (s shell) run(stdin, commandLine string) string {
	s.t.Helper()
	return s.expectStatus(0, "", stdin, commandLine)
}

func decodeJSON[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("decode %q: %v", text, err)
	}
	return value
}

func (s shell) listProcesses() []devcluster.Process {
	s.t.Helper()
	return decodeJSON[struct{ Processes []devcluster.Process }](s.t, s.run("", "dev list --json")).Processes
}

func (s shell) awaitStatus(description string, isDone func(admin.Status) bool) {
	s.t.Helper()
	clustertest.WaitUntil(s.t, func() error {
		if text := s.run("", "status --json"); !isDone(decodeJSON[admin.Status](s.t, text)) {
			return fmt.Errorf("expected that %s, but the status is %s", description, text)
		}
		return nil
	})
}

// awaitExits waits until the processes have ended and their listeners are closed,
// which the kernel does later. It then keeps their ports from other tests.
func (s shell) awaitExits(processes []devcluster.Process) {
	s.t.Helper()
	ports := portset.New()
	s.t.Cleanup(ports.ReleaseAll)
	clustertest.WaitUntil(s.t, func() error {
		for _, process := range processes {
			// A zombie, which a container's init may never reap, has no command line.
			if commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", process.PID)); len(commandLine) > 0 {
				return fmt.Errorf("%s still runs as process %d", process.Name, process.PID)
			}
			if err := errors.Join(ports.ReserveAgain(process.Address), ports.ReserveAgain(process.EmulatorAddress)); err != nil {
				return err
			}
		}
		return nil
	})
}

func TestDevClusterReopensItsData(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.expectStatus(1, "epochlog dev up", "", "dev kill main-1")
	s.expectStatus(1, "birchmoor, estate, small or a file", "", "dev up --detach --topology smal")
	s.run("", "dev up --detach --topology small --history-bytes 16MiB")
	s.run("first\n", "append")
	if output := s.run("", "dev add east-2 --site east"); strings.Contains(output, "bundle") {
		t.Errorf("dev add prints instructions for a process that already runs:\n%s", output)
	}
	s.expectStatus(0, "already running", "", "dev up --detach")
	s.expectStatus(1, "another supervisor", "", "dev up")

	processes := s.listProcesses()
	s.run("", "dev pause east-1")
	s.run("", "dev down")
	s.awaitExits(processes)
	s.expectStatus(0, "east-2", "", "dev up --detach")
	s.run("second\n", "append")
	s.expectStatus(0, "first\nsecond\n", "", "read --node east-2 --min-offset 1")
}

func TestDevCommandsInjectFaults(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run("", "dev up --detach --topology small")
	s.run("first\n", "append")
	s.expectStatus(1, `named "main-9"; expected one of east, east-1`, "", "dev kill main-1 main-9")
	s.expectStatus(1, "kill it first", "", "dev wipe main-1")
	s.expectStatus(2, "invalid rate", "", "dev link main east --bandwidth fast")

	s.run("", "dev kill main-1")
	s.run("second\n", "append --timeout 60s")
	s.run("", "dev wipe main-1")
	s.run("", "dev start main-1")
	s.expectStatus(0, "first\nsecond\n", "", "read --node main-1 --min-offset 1 --timeout 60s")

	lagsBy := func(minimum, maximum float64) func(admin.Status) bool {
		return func(status admin.Status) bool {
			lag := status.FindMember("east-1").LagSeconds
			return lag != nil && minimum <= *lag && *lag < maximum
		}
	}
	s.run("", "dev partition east-1")
	s.awaitStatus("east-1 falls behind", lagsBy(1, 1000))
	s.run("", "dev heal")
	s.awaitStatus("east-1 catches up", lagsBy(0, 0.3))
	s.run("", "dev link east-1 main --rtt 800ms --jitter 5ms --bandwidth 100mbit")
	s.awaitStatus("east-1 lags by the delay", lagsBy(0.4, 3))
	s.run("", "dev pause east-1")
	s.awaitStatus("east-1 is frozen", func(status admin.Status) bool { return !status.FindMember("east-1").Reachable })
	s.run("", "dev resume east-1")
	s.awaitStatus("east-1 answers", func(status admin.Status) bool { return status.FindMember("east-1").Reachable })
}

func TestKilledSupervisorLeavesNoProcess(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	supervisor := clustertest.NewCommand(t.Context(), t, "dev", "up", "--topology", "small", "--direct-local", "--json")
	supervisor.Dir = s.directory
	output, err := supervisor.StdoutPipe()
	var started struct{ Processes []devcluster.Process }
	if err = errors.Join(err, supervisor.Start(), json.NewDecoder(output).Decode(&started)); err != nil || len(started.Processes) != 7 {
		t.Fatalf("started %d processes with error %v, expected 7", len(started.Processes), err)
	}
	s.run("first\n", "append")
	s.expectStatus(1, "--direct-local", "", "dev partition main-1")
	s.run("", "dev pause main-2")

	_ = supervisor.Process.Kill()
	_ = supervisor.Wait()
	s.awaitExits(started.Processes)
	s.run("", "dev up --detach")
	s.expectStatus(0, "first\n", "", "read")
}
