package operator

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// These tests take fixed steps under the checks of the seeded one.

// waitForMember also runs the checks.
func (c *cluster) waitForMember(name, description string, isDone func(memberStatus) bool) {
	c.t.Helper()
	c.waitUntil(func(*status) error {
		if c.checkState(); !isDone(c.status.findMember(name)) {
			return fmt.Errorf("%s is not %s: %+v", name, description, c.status.findMember(name))
		}
		return nil
	})
}

func (c *cluster) waitUntilCurrent(name string) {
	c.t.Helper()
	c.waitForMember(name, "current", func(member memberStatus) bool { return member.Current && member.Readable })
}

// waitUntilReleased waits until the named nodes no longer store the record at offset.
func (c *cluster) waitUntilReleased(offset int, names ...string) {
	c.t.Helper()
	c.waitUntil(func(*status) error {
		for _, name := range names {
			if stored, _ := c.inspectDisk(name); len(stored.certain.Intersect(newOffsetSet(offset, offset+1))) > 0 {
				return fmt.Errorf("%s still stores offset %d", name, offset)
			}
		}
		return nil
	})
}

// stopWhenFlushed kills a node that has every saved record on its disk.
func (c *cluster) stopWhenFlushed(name string) (undo func()) {
	c.t.Helper()
	c.MustRun("", "read", "--node", name, "--count", "1", "--min-offset", fmt.Sprint(c.ledger.getSavedEnd()-1))
	c.waitUntil(func(s *status) error {
		if member := s.findMember(name); member.HeldBytes == nil || *member.HeldBytes > 0 { // An async standby flushes lazily.
			return fmt.Errorf("%s has not flushed the log: %+v", name, member)
		}
		return nil
	})
	return c.stopProcesses(true, name)
}

func (c *cluster) expectCommitted(isCommitted bool) {
	c.t.Helper()
	require.Equal(c.t, "the command was committed", isCommitted, true)
}

func (c *cluster) expectNoResync() {
	c.t.Helper()
	if history := c.MustRun("", "history"); strings.Contains(history, "resync") || strings.Contains(history, "join again") {
		c.t.Fatalf("a standby lost its hold:\n%s", history)
	}
}

var mainNodes = []string{"main-1", "main-2", "main-3"}

func TestRetirementWaitsForTheReplacementsToHaveTheWindow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	c.expectCommitted(c.setPolicyWindow("until_trim"))
	c.appendSegments(40)
	for _, name := range []string{"main-4", "main-5"} {
		c.expectCommitted(c.addStandby(name, "main", "default", slowDisk))
	}
	c.waitUntilCurrent("main-4")
	c.waitUntilCurrent("main-5")
	for _, name := range mainNodes[1:] {
		c.expectCommitted(c.removeStandby(name, keepHistory))
		c.checkState()
	}
	for _, name := range mainNodes[1:] {
		c.waitForMember(name, "removed", func(member memberStatus) bool { return member.Name == "" })
	}
	c.stopProcesses(true, "main-1")
	require.Equal(t, "main-1 may lose its disk", c.wipeDisk("main-1"), true)
	c.checkRecovery()
}

func TestResyncGivesUpNoRecordOfTheMembersWindow(t *testing.T) {
	t.Parallel()
	for _, hasArchive := range []bool{false, true} {
		t.Run(fmt.Sprint("archive=", hasArchive), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 1)
			c.expectCommitted(c.setMemberWindow("east-1", "until_trim", keepHistory))
			c.expectCommitted(!hasArchive || c.setArchive(c.newStore(), keepHistory))
			c.appendSegments(4)
			c.checkRecovery()
			c.stopWhenFlushed("east-1")
			c.appendSegments(16)
			c.expectCommitted(c.resyncStandby("east-1"))
			c.appendSegments(8)
			time.Sleep(2 * time.Second) // The others would release the log meanwhile.
			c.checkRecovery()
		})
	}
}

// The only nodes with the log that main-5 lacks are down, while it is needed for the commit set.
func TestLogIsHeldForAMemberThatSkippedAGap(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 0)
	c.expectCommitted(c.setPolicy("sync_standbys", "1") && c.setMemberWindow("main-5", "until_trim", keepHistory))
	c.appendSegments(4)
	startLagging := c.stopWhenFlushed("main-5")
	c.appendSegments(80)
	for _, name := range []string{"main-3", "main-4"} {
		start := c.stopProcesses(true, name)
		require.Equal(t, name+" may lose its disk", c.wipeDisk(name), true)
		c.limitProcess(name, slowDisk)
		start()
		c.waitUntilCurrent(name)
	}
	c.expectCommitted(c.submit("switchover", "--to", "main-3"))
	c.waitForMember("main-3", "the primary", func(member memberStatus) bool { return member.Role == topology.RolePrimary && c.status.Writable })
	c.stopProcesses(true, "main-1", "main-2")
	startLagging()
	c.appendSegments(1)
	c.stopProcesses(true, "main-4")
	c.appendSegments(1)
	c.checkRecovery()
}

func TestCheckShowsWhatTheHoldLimitCostALongWindow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.expectCommitted(c.setMemberWindow("east-1", "until_trim", keepHistory) && c.setPolicy("max_hold_bytes", "1MiB"))
	c.appendSegments(4)
	c.stopWhenFlushed("east-1")
	firstLacked := c.ledger.getSavedEnd()
	c.appendSegments(24)
	c.waitUntilReleased(firstLacked+maxSegmentRecords, mainNodes...)
	c.checkRecovery()
	require.Equal(t, "records are lost", len(c.listLost()) > 0, true)
}

// Only the window of east-1 outlasts the trim.
func TestTrimAfterAWipeKeepsTheWindow(t *testing.T) {
	t.Parallel()
	for _, hasReported := range []bool{false, true} {
		t.Run(fmt.Sprint("reported=", hasReported), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 1)
			c.expectCommitted(c.setPolicyWindow("until_trim") && c.setMemberWindow("east-1", "1h", keepHistory))
			c.appendSegments(24)
			start := c.stopWhenFlushed("east-1")
			require.Equal(t, "east-1 may lose its disk", c.wipeDisk("east-1"), true)
			if hasReported {
				c.limitProcess("east-1", slowDisk)
				start()
				c.waitUntilCurrent("east-1")
			}
			offset := c.ledger.getSavedEnd() / 2
			c.expectCommitted(c.trimLog(offset, keepHistory))
			if !hasReported {
				c.waitUntil(func(*status) error {
					result := c.Run("", "trim", fmt.Sprint(offset), "--timeout", "1s")
					if result.Status != exitUnknown || !strings.Contains(result.Stderr, "waiting for a report from east-1") {
						return fmt.Errorf("expected status %d and the name east-1: %v", exitUnknown, result)
					}
					return nil
				})
				c.checkState()
			}
			c.checkRecovery()
			require.Equal(t, "number of lost ranges", len(c.listLost()), 0)
			c.waitUntilReleased(0, mainNodes...)
			c.MustRun("", "trim", fmt.Sprint(offset), "--wait")
		})
	}
}

func TestShortWindowsAreNoCopyOfALongOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.expectCommitted(c.setMemberWindow("east-1", "until_trim", keepHistory))
	c.appendSegments(2)
	c.checkRecovery()
	require.Equal(t, "the removal was committed", c.removeStandby("east-1", keepHistory), false)
	c.appendSegments(24)
	c.waitUntilReleased(0, mainNodes...)
	c.checkState()
	c.expectRightAnswer(readRequest{node: "main-2", first: 0, count: 1}) // It need not serve the record, but may not call it released.
	c.checkRecovery()
	c.expectCommitted(c.removeStandby("east-1", allowLoss))
	c.checkRecovery()
}

func TestSilentMemberKeepsTheLastCopyOfALongerWindow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.appendSegments(3)
	start := c.stopWhenFlushed("east-1")
	c.appendSegments(12)
	c.waitUntilReleased(0, mainNodes...)
	c.expectCommitted(c.setPolicyWindow("1GiB"))
	require.Equal(t, "the removal was committed", c.removeStandby("east-1", keepHistory), false)
	start()
	c.ledger.policy.bounds = newOffsetSet(0, unbounded) // The ledger does not count log outside every window.
	c.expectReadable("main-1", func() offsetSet { return c.ledger.listRequired(c.ledger.policy) })
	c.checkRecovery()
}

// startWithHoldInArchive returns a cluster whose nodes have left to the archive what the stopped main-4 lacks.
func startWithHoldInArchive(t *testing.T) (c *cluster, firstLacked int, start func()) {
	t.Parallel()
	c = startCluster(t, 4, 0)
	c.expectCommitted(c.setArchive(c.newStore(), keepHistory))
	c.appendSegments(4)
	c.checkRecovery()
	start, firstLacked = c.stopWhenFlushed("main-4"), c.ledger.getSavedEnd()
	c.appendSegments(24)
	c.waitUntilReleased(firstLacked+3*maxSegmentRecords, mainNodes...)
	return c, firstLacked, start
}

func TestStandbyJoinsTheCommitSetWhateverTheArchiveDoes(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"damage", "deletion", "outage"} {
		t.Run(fault, func(t *testing.T) {
			c, firstLacked, start := startWithHoldInArchive(t)
			undo := func() {}
			for _, object := range c.listArchivedObjects() {
				if len(object.offsets.Intersect(newOffsetSet(firstLacked+maxSegmentRecords, firstLacked+maxSegmentRecords+1))) == 0 {
					continue
				} else if fault == "outage" {
					undo = c.failStore(true)
				} else if c.deleteObject(object); fault == "damage" {
					c.Must(os.WriteFile(object.path, []byte(formatRecords(0, 200)), 0o600))
				}
			}
			start()
			c.stopProcesses(true, "main-3")
			c.appendSegments(2)
			undo()
			c.checkRecovery()
		})
	}
}

func TestHoldInTheArchiveSurvivesNewPrimariesAndReconnections(t *testing.T) {
	c, _, start := startWithHoldInArchive(t)
	c.stopProcesses(true, mainNodes...)()
	c.appendSegments(2)
	c.limitProcess("main-4", slowDisk)
	start()
	for range 2 {
		c.submit("switchover")
		c.appendSegments(2)
	}
	c.checkRecovery()
	c.expectNoResync()
	end := c.ledger.getSavedEnd()
	c.appendSegments(8)
	c.waitUntilReleased(end-1, c.status.listMembers()...)
}

// Both long windows have their first records in a detached range, and the primary has released those.
func TestDamagedDetachedRangeIsNoCopyUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 2)
	c.expectCommitted(c.setMemberWindow("east-1", "until_trim", keepHistory) && c.setMemberWindow("east-2", "until_trim", keepHistory))
	c.expectCommitted(c.setPolicy("max_hold_bytes", "1MiB"))
	c.appendSegments(6)
	c.stopWhenFlushed("east-1")
	c.stopWhenFlushed("east-2")
	c.appendSegments(24)
	c.waitUntilReleased(c.ledger.getSavedEnd()/2, mainNodes...)
	c.checkRecovery()

	startIntact := c.stopProcesses(true, "east-2")
	files := c.listSegmentFiles("east-1")
	content, err := os.ReadFile(files[1].path)
	c.Must(err)
	content[recordBytes] ^= 1
	c.Must(os.WriteFile(files[1].path, content, 0o600))
	require.Equal(t, "exit status of verify", c.Run("", "verify", "--allow-unread").Status, 1)
	restart := c.stopProcesses(true, "east-1")
	c.Must(os.Remove(files[3].path))
	restart()
	c.waitUntilCurrent("east-1")
	result := c.Run("", "standby", "remove", "east-2", "--yes")
	if expected := fmt.Sprintf("offsets %d to %d, %d to %d", files[1].offset, files[2].offset-1, files[3].offset, files[4].offset-1); !strings.Contains(result.Stderr, expected) {
		t.Fatalf("expected a refusal that names %s, actual %v", expected, result)
	}

	startIntact()
	c.checkRecovery()
	c.expectCommitted(c.removeStandby("east-2", keepHistory))
	c.checkRecovery()
}

func TestDamageThatIsRecordedAsLostIsAGapUntilItsFileIsRestored(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 1)
	c.expectCommitted(c.setMemberWindow("east-1", "until_trim", keepHistory))
	c.appendSegments(12)
	c.waitUntilReleased(c.ledger.getSavedEnd()/4, mainNodes...)
	listFindings := func() (codes []string) {
		var report checkReport
		c.runJSON(&report, "check")
		for _, finding := range report.Findings {
			codes = append(codes, finding.Code)
		}
		return codes
	}
	restart, path := c.stopProcesses(true, "east-1"), c.listSegmentFiles("east-1")[1].path
	content, err := os.ReadFile(path)
	c.Must(errors.Join(err, os.Remove(path)))
	restart()
	clustertest.WaitUntil(t, func() error {
		result, codes := c.Run("", "verify"), listFindings()
		if result.Status != 0 || !strings.Contains(result.Stdout, "recorded as lost") || !slices.Contains(codes, "history_lost") || slices.Contains(codes, "damaged") {
			return fmt.Errorf("check finds %v; verify: %v", codes, result)
		}
		return nil
	})

	restart = c.stopProcesses(true, "east-1")
	c.Must(os.WriteFile(path, content, 0o600))
	restart()
	clustertest.WaitUntil(t, func() error {
		if result := c.Run("", "check"); result.Status != 0 {
			return fmt.Errorf("check: %v", result)
		}
		return nil
	})
	c.checkRecovery()
}

// The archive's window starts at a later offset than the log that it has, which must not hide that log from a longer window.
func TestWindowOfADeadMemberIsUnavailableAndNotReleased(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, 0)
	c.expectCommitted(c.setMemberWindow("main-4", "1h", keepHistory) && c.setArchive(c.newStore(), keepHistory))
	c.appendSegments(12)
	c.checkRecovery()
	c.expectCommitted(c.setMemberWindow("main-4", "default", keepHistory) && c.releaseArchive())
	c.waitUntilReleased(0, "main-4")
	c.appendSegments(8)
	c.expectCommitted(c.setMemberWindow("main-4", "1h", keepHistory))
	c.checkRecovery()
	c.stopProcesses(true, "main-4")
	c.expectCommitted(!c.submit("policy", "set", "archive_url", "none")) // The archive has the last reachable copy.
	c.expectCommitted(c.setArchive(nil, allowLoss))
	c.ledger.own["main-4"].bounds = newOffsetSet(0, unbounded) // It has copied those from the archive.
	c.appendSegments(1)
	c.checkState()
	for _, name := range mainNodes[1:] {
		c.expectRightAnswer(readRequest{node: name, first: 1, count: 1})
	}
	if output := c.Run("", "check").Stdout; !strings.Contains(output, "no reachable holder has offsets 0 to ") {
		t.Fatalf("check does not call the window of main-4 unavailable: %s", output)
	}
	c.checkRecovery()
}
