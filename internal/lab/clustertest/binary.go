// Package clustertest gives this repository's tests the epochlog binary and
// clusters of real processes. A package that uses it declares:
//
//	func TestMain(m *testing.M) { clustertest.Main(m) }
package clustertest

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// Timeout bounds each command and each wait. It is long, because tests assert
// outcomes and must pass on a slow, busy machine.
const Timeout = 90 * time.Second

const coresPerCluster = 8

var (
	buildDirectory string
	givenBinary    = flag.String("binary", "", "test this epochlog binary instead of building one")
)

// Main runs the tests, and then deletes the binary. It lowers the default of
// -parallel, because each test runs up to 14 processes, and a starved process
// is a fault that the test did not inject.
func Main(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(2, runtime.GOMAXPROCS(0)/coresPerCluster))); err != nil {
		panic(err)
	}
	// A race in a node then counts as a crash. Below the threshold the detector clears its shadow memory in place.
	// Remapping it interrupts every core, which stalls a process for seconds if the host preempts virtual cores.
	if err := os.Setenv("GORACE", "halt_on_error=1 atexit_sleep_ms=0 clear_shadow_mmap_threshold=1073741824"); err != nil {
		panic(err)
	}
	directory, err := os.MkdirTemp("", "epochlog-binary-")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(directory) }()
	buildDirectory = directory
	m.Run() // The test binary exits with this result when TestMain returns.
}

var buildBinary = sync.OnceValues(func() (string, error) {
	if *givenBinary != "" {
		return filepath.Abs(*givenBinary)
	}
	return buildWithFlags("epochlog", fmt.Sprintf("-race=%t", IsRaceBuild()))
})

// The race detector would double the cost of this build, and the other binary has it.
var buildNextBinary = sync.OnceValues(func() (string, error) { return buildWithFlags("epochlog-next", "-tags=nextversion") })

func buildWithFlags(name, buildFlag string) (string, error) {
	if buildDirectory == "" {
		return "", errors.New("TestMain must call clustertest.Main")
	}
	path := filepath.Join(buildDirectory, name)
	output, err := exec.Command("go", "build", buildFlag, "-buildvcs=false", "-o", path, //nolint:noctx // It is shared by all tests.
		"github.com/epochlog/epochlog/cmd/epochlog").CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("build the binary: %w\n%s", err, output)
	}
	return path, nil
}

// IsRaceBuild reports whether the tests, and so the binary, use the race detector.
func IsRaceBuild() bool {
	info, found := debug.ReadBuildInfo()
	return found && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// GetBinary returns the path of the epochlog binary, which it builds once unless -binary names one.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// GetNextBinary returns the path of a binary that stands for the next release; see package version.
func GetNextBinary(t testing.TB) string {
	t.Helper()
	path, err := buildNextBinary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Result is what a command printed, and its exit status.
type Result struct {
	Stdout, Stderr string
	Status         int
}

func (r Result) String() string {
	return fmt.Sprintf("exit status %d\nstdout: %.4000s\nstderr: %.4000s", r.Status, r.Stdout, r.Stderr)
}

// NewCommand returns an epochlog command that ends with ctx or the test binary.
func NewCommand(ctx context.Context, t testing.TB, arguments ...string) *exec.Cmd {
	t.Helper()
	return newCommand(ctx, GetBinary(t), arguments)
}

func newCommand(ctx context.Context, executable string, arguments []string) *exec.Cmd {
	command := exec.CommandContext(ctx, executable, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// RunBinary runs epochlog in directory, with stdin as its input.
func RunBinary(t testing.TB, directory, stdin string, arguments ...string) Result {
	t.Helper()
	return runBinary(t, GetBinary(t), directory, stdin, nil, arguments)
}

// RunExecutable is RunBinary for another build, without input.
func RunExecutable(t testing.TB, executable, directory string, arguments ...string) Result {
	t.Helper()
	return runBinary(t, executable, directory, "", nil, arguments)
}

// runBinary adds variables to the environment.
func runBinary(t testing.TB, executable, directory, stdin string, variables, arguments []string) Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := newCommand(ctx, executable, arguments)
	command.Dir, command.Stdin, command.Stdout, command.Stderr = directory, strings.NewReader(stdin), &stdout, &stderr
	command.Env = append(command.Environ(), variables...)
	if err := command.Run(); command.ProcessState == nil {
		t.Fatalf("run epochlog %q: %v", arguments, err)
	}
	return Result{Stdout: stdout.String(), Stderr: stderr.String(), Status: command.ProcessState.ExitCode()}
}
