// Package operator tests, on real processes, that no sequence of documented commands and faults
// loses history. It uses only the command line and the stored files, so -binary can name any release.
package operator

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	segmentBytes = 128 << 10
	reserveBytes = 256 << 20

	exitRefused = 3
	exitUnknown = 4
)

var (
	sites         = []string{"main", "east", "west"}
	defaultWindow = topology.HistoryWindow{Bytes: 4 * segmentBytes}
)

// status holds the documented fields of `status --json` that the test reads.
type status struct {
	Epoch       int
	Primary     string
	Writable    bool
	Reason      string
	SavedOffset *int `json:"saved_offset"`
	Members     []memberStatus
	Witnesses   []struct {
		Name   string
		Voting bool
	}
	Archive *struct {
		URL       string
		EndOffset *int `json:"end_offset"`
	}
}

type memberStatus struct {
	Name                                                        string
	Role                                                        topology.Role
	Retiring, Reachable, Connected, Readable, Current, Complete bool
	HeldBytes                                                   *int64 `json:"held_bytes"`
}

func (s *status) listMembers() (names []string) {
	for _, member := range s.Members {
		names = append(names, member.Name)
	}
	return names
}

// findMember returns the zero value if name is no member.
func (s *status) findMember(name string) memberStatus {
	if index := slices.Index(s.listMembers(), name); index >= 0 {
		return s.Members[index]
	}
	return memberStatus{}
}

// cluster applies commands and faults to real processes, and keeps the ledger in step with them.
// Only the test's goroutine calls its methods, apart from the writer's and the reader's.
type cluster struct {
	*clustertest.Cluster
	t      *testing.T
	ledger *ledger
	// promised is the ledger as of the last checkState, and finishedReads the reads that the next one judges.
	promised      atomic.Pointer[promisedRecords]
	finishedReads chan finishedRead
	// status is the latest one that listed the members.
	status *status
	// store is nil without archive_url.
	store *store

	commandCount int
	syncStandbys int
	hasHoldLimit bool
	// mayForceLoss is true from when a limit is set until the cluster has recovered without it.
	mayForceLoss bool
	allowsGap    bool
	archiveAge   topology.HistoryWindow
	// removals has the members whose removal is committed, and not yet seen to be complete.
	removals map[string]*removal
	// wiped has the members that are not yet current after they lost their disks.
	wiped []string
	// isolated has the nodes that reach no other process.
	isolated []string

	// checkCounts says how often each check had something to judge.
	checkCounts    map[string]int
	violatedChecks map[string]bool
}

// startCluster starts main-1 to main-N, and east-1 to east-N, with a witness in each site.
func startCluster(t *testing.T, mainCount, eastCount int) *cluster {
	description := devcluster.NewTopology([]devcluster.Site{
		{Name: sites[0], NodeCount: mainCount, WitnessCount: 1}, {Name: sites[1], NodeCount: eastCount, WitnessCount: 1}, {Name: sites[2], WitnessCount: 1},
	})
	policy := &description.Policy
	policy.History, policy.SegmentBytes, policy.MaxRecordBytes, policy.Archive.Interval = defaultWindow, segmentBytes, segmentBytes, 500*time.Millisecond
	c := &cluster{
		Cluster: clustertest.Launch(t, description), t: t, ledger: newLedger(defaultWindow),
		syncStandbys: policy.SyncStandbys, archiveAge: untilTrim, removals: map[string]*removal{},
		finishedReads: make(chan finishedRead, 1000), checkCounts: map[string]int{}, violatedChecks: map[string]bool{},
	}
	c.promised.Store(new(promisedRecords))
	c.waitUntil(func(s *status) error { return c.findUnrecovered(s, 0) })
	return c
}

func formatNow() string { return time.Now().UTC().Format("15:04:05.000") }

func (c *cluster) logf(format string, arguments ...any) {
	c.t.Helper()
	c.t.Logf("%s @%d %s", formatNow(), c.ledger.getSavedEnd(), fmt.Sprintf(format, arguments...))
}

// runJSON reports whether the command printed JSON, whatever its exit status.
func (c *cluster) runJSON(result any, arguments ...string) bool {
	return json.Unmarshal([]byte(c.Run("", append(arguments, "--json")...).Stdout), result) == nil
}

// getReplyTimeout returns the --timeout of status and check. It is short only while a paused process makes each call last that long.
func (c *cluster) getReplyTimeout() string {
	if slices.ContainsFunc(c.ListProcesses(), func(process devcluster.Process) bool { return process.State == devcluster.StatePaused }) {
		return "300ms"
	}
	return "3s"
}

func (c *cluster) fetchStatus() (*status, error) {
	var fetched status
	if !c.runJSON(&fetched, "status", "--timeout", c.getReplyTimeout()) || len(fetched.Members) == 0 {
		return nil, fmt.Errorf("status lists no member: %+v", fetched)
	}
	return &fetched, nil
}

func (c *cluster) refreshStatus() {
	c.t.Helper()
	c.waitUntil(func(*status) error { return nil })
}

// waitUntil refreshes the status until findProblem returns nil.
func (c *cluster) waitUntil(findProblem func(*status) error) {
	c.t.Helper()
	clustertest.WaitUntil(c.t, func() error {
		fetched, err := c.fetchStatus()
		if err != nil {
			return err
		}
		c.status = fetched
		return findProblem(fetched)
	})
}

func (c *cluster) isRunning(name string) bool {
	return c.FindProcess(name).State == devcluster.StateRunning
}

func (c *cluster) isAvailable(name string) bool {
	return c.isRunning(name) && !slices.Contains(c.isolated, name)
}

// submit runs a command that changes the configuration, and reports whether it committed an epoch.
func (c *cluster) submit(arguments ...string) bool {
	c.t.Helper()
	c.commandCount++
	reason := fmt.Sprintf("command %d", c.commandCount)
	result := c.Run("", append(slices.Clip(arguments), "--yes", "--timeout", "2s", "--reason", reason)...)
	type entry struct{ Change struct{ Reason string } }
	var history struct{ Entries []entry }
	clustertest.WaitUntil(c.t, func() error {
		if !c.runJSON(&history, "history", "--last", "50") || len(history.Entries) == 0 {
			return fmt.Errorf("history failed: %v", c.Run("", "history", "--last", "1"))
		}
		return nil
	})
	isCommitted := slices.ContainsFunc(history.Entries, func(committed entry) bool { return committed.Change.Reason == reason })
	lines := strings.Split(strings.TrimSpace(result.Stdout+result.Stderr), "\n")
	c.logf("%s: status %d, committed %t: %.300s", strings.Join(arguments, " "), result.Status, isCommitted, lines[len(lines)-1])
	if result.Status == exitRefused && isCommitted {
		c.t.Fatalf("a refused command committed an epoch: %v", result)
	}
	return isCommitted
}
