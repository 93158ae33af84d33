package clustertest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

const (
	// SegmentBytes is the segment size of test clusters, which keeps them small.
	SegmentBytes = 1 << 20

	dumpedLineCount = 60
	pollInterval    = 50 * time.Millisecond
)

// Cluster is a cluster of real processes that ends with its test. A process
// that exits by itself fails the test, and a failed test shows the logs.
type Cluster struct {
	*devcluster.Cluster
	// AllowCrashes permits processes to exit by themselves.
	AllowCrashes bool
	// Host is the only evidence by which a test may excuse a delay.
	Host *devcluster.HostMeter

	t testing.TB
	// logName and admin are set by ForLog.
	logName string
	admin   *admin.Client
}

// NewStableTopology returns the small topology for a test that names the role of
// a standby. A synchronous standby is replaced if it is killed, but not if the
// machine delays it.
func NewStableTopology() *config.Topology {
	topology := devcluster.NewSmallTopology()
	topology.Policy.SyncTimeout = 10 * time.Minute // A faster standby replaces one that stalls for 2% of this.
	return topology
}

// Start starts a cluster and waits until it is healthy. A nil topology means
// devcluster.NewSmallTopology.
func Start(t testing.TB, topology *config.Topology) *Cluster {
	t.Helper()
	return StartWithExecutable(t, topology, GetBinary(t))
}

// StartWithExecutable is Start with a wrapper around the binary.
func StartWithExecutable(t testing.TB, topology *config.Topology, executable string) *Cluster {
	t.Helper()
	if topology == nil {
		topology = devcluster.NewSmallTopology()
	}
	topology.Policy.SegmentBytes = min(topology.Policy.SegmentBytes, SegmentBytes)
	cluster := open(t, devcluster.Options{Directory: t.TempDir(), Executable: executable, Topology: topology})
	cluster.AwaitLocalCommitSet(topology.Nodes[0].Site)
	return cluster
}

// AwaitLocalCommitSet waits for the end of a remote stand-in for a node of site that was late to start, or has stalled.
func (c *Cluster) AwaitLocalCommitSet(site string) {
	c.t.Helper()
	c.AwaitStatus("the commit set is in the site "+site, func(status *admin.Status) bool {
		var hasRemoteMember, hasLocalSpare bool
		for _, member := range status.Configuration.Members {
			isInCommitSet := status.Configuration.IsInCommitSet(member.ID)
			hasRemoteMember = hasRemoteMember || isInCommitSet && member.Site != site
			hasLocalSpare = hasLocalSpare || !isInCommitSet && member.Site == site && member.SyncEligible
		}
		return status.Writable && (!hasRemoteMember || !hasLocalSpare)
	})
}

// StartDirect is Start for a benchmark: the segments keep their size, and links inside a site bypass the emulator.
func StartDirect(t testing.TB, topology *config.Topology) *Cluster {
	t.Helper()
	return open(t, devcluster.Options{Directory: t.TempDir(), Executable: GetBinary(t), Topology: topology, DirectLocal: true})
}

// Reopen is Start for the cluster that is in directory already.
func Reopen(t testing.TB, directory string) *Cluster {
	t.Helper()
	return open(t, devcluster.Options{Directory: directory, Executable: GetBinary(t)})
}

// Launch is Start without the wait, which only processes of this build would end.
func Launch(t testing.TB, topology *config.Topology) *Cluster {
	t.Helper()
	return launch(t, devcluster.Options{Directory: t.TempDir(), Executable: GetBinary(t), Topology: topology})
}

func open(t testing.TB, options devcluster.Options) *Cluster {
	t.Helper()
	cluster := launch(t, options)
	cluster.AwaitHealthy()
	return cluster
}

func launch(t testing.TB, options devcluster.Options) *Cluster {
	t.Helper()
	meterContext, stopMeter := context.WithCancel(context.Background()) // It outlasts t.Context, for the checks of cleanups.
	t.Cleanup(stopMeter)
	host, err := devcluster.StartHostMeter(meterContext, options.Directory)
	if err != nil {
		t.Fatal(err)
	}
	opened, err := devcluster.Open(options)
	if err != nil {
		t.Fatal(err)
	}
	cluster := &Cluster{Cluster: opened, Host: host, t: t}
	t.Cleanup(cluster.finish)
	return cluster
}

func (c *Cluster) finish() {
	if crashes := c.ListCrashes(); len(crashes) > 0 && !c.AllowCrashes {
		c.t.Errorf("processes crashed:\n%s", strings.Join(crashes, "\n"))
	}
	if c.t.Failed() {
		c.t.Logf("status: %v", c.Run("", "status"))
		c.t.Logf("history: %v", c.Run("", "history"))
		c.reportProcesses()
	}
	c.Close()
}

// reportProcesses prints the end of each log. Then it ends the processes, and stores their logs and stacks for the flag -artifacts.
func (c *Cluster) reportProcesses() {
	var names []string
	for _, process := range c.ListProcesses() {
		content, _ := os.ReadFile(c.GetLogPath(process.Name))
		lines := slices.Collect(strings.Lines(string(content)))
		lines = slices.DeleteFunc(lines, func(line string) bool { return strings.Contains(line, `"msg":"audit"`) }) // Polls would fill the dump.
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", process.PID))                                           // It shows a signal that the test did not send, and the CPU time.
		c.t.Logf("log of %s (%s; %.100s):\n%s", process.Name, process.State, stat, strings.Join(lines[max(0, len(lines)-dumpedLineCount):], ""))
		names = append(names, process.Name)
	}
	_ = c.DumpStacks(names...) // It fails only if the test has closed the cluster.
	for _, name := range names {
		content, _ := os.ReadFile(c.GetLogPath(name))
		_ = os.WriteFile(filepath.Join(c.t.ArtifactDir(), name+".log"), content, 0o600)
	}
}

// Must fails the test if err is not nil.
func (c *Cluster) Must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// NewContext returns a context that ends after Timeout, or with the test.
func (c *Cluster) NewContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	c.t.Cleanup(cancel)
	return ctx
}

// Run runs an epochlog command against the cluster. Most have no flag for the reply timeout,
// so one that has no result runs again after a measured stall of the host.
func (c *Cluster) Run(stdin string, arguments ...string) (result Result) {
	c.t.Helper()
	c.waitForReplies(func() map[string]string {
		variables := []string{"EPOCHLOG_LOG=" + c.logName}
		result = runBinary(c.t, GetBinary(c.t), c.GetDirectory(), stdin, variables, append([]string{"--context", c.GetContextPath()}, arguments...))
		return listCommandDetails(result)
	})
	return result
}

// MustRun is Run for a command that must succeed. It returns stdout.
func (c *Cluster) MustRun(stdin string, arguments ...string) string {
	c.t.Helper()
	result := c.Run(stdin, arguments...)
	if result.Status != 0 {
		c.t.Fatalf("epochlog %q: %v", arguments, result)
	}
	return result.Stdout
}

// GetStatus returns the cluster's status. It asks again after a measured stall of the host.
func (c *Cluster) GetStatus() (status *admin.Status) {
	c.t.Helper()
	var err error
	c.waitForReplies(func() map[string]string {
		if status, err = c.GetAdmin().GetStatus(c.NewContext()); err != nil {
			return nil
		}
		return listStatusDetails(status)
	})
	c.Must(err)
	return status
}

// AwaitHealthy waits until every member and witness works.
func (c *Cluster) AwaitHealthy() *admin.Status {
	c.t.Helper()
	status, err := c.WaitUntilHealthy(c.NewContext())
	if err == nil && c.admin != nil {
		status, err = devcluster.WaitForStatus(c.NewContext(), c.admin, devcluster.FindHealthProblem)
	}
	c.Must(err)
	return status
}

// AwaitStatus waits until isDone accepts a status. It may be offered a partial
// one, in which processes that have not answered yet are unreachable.
func (c *Cluster) AwaitStatus(description string, isDone func(*admin.Status) bool) *admin.Status {
	c.t.Helper()
	status, err := c.GetAdmin().WaitUntil(c.NewContext(), isDone)
	if err != nil {
		c.t.Fatalf("wait until %s: %v", description, err)
	}
	return status
}

// AwaitFullStatus is AwaitStatus without partial statuses. A frozen process
// makes each poll take a second.
func (c *Cluster) AwaitFullStatus(description string, isDone func(*admin.Status) bool) (status *admin.Status) {
	c.t.Helper()
	WaitUntil(c.t, func() (err error) {
		if status, err = c.GetAdmin().GetStatus(c.t.Context()); err == nil && isDone(status) {
			return nil
		}
		return errors.Join(errors.New("not true yet: "+description), err)
	})
	return status
}

// WaitUntil polls findProblem until it returns nil, and fails the test with its
// last result after Timeout.
func WaitUntil(t testing.TB, findProblem func() error) {
	t.Helper()
	// A long wait polls less often, since each poll may start a process.
	for startedAt := time.Now(); ; time.Sleep(max(pollInterval, time.Since(startedAt)/100)) {
		err := findProblem()
		if err == nil {
			return
		}
		if time.Since(startedAt) > Timeout {
			t.Fatalf("after %v: %v", Timeout, err)
		}
	}
}
