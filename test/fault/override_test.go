package fault

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestPlanForRestartedWitnessesShowsTheAppointmentThatFollows(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, stabilizeCommitSet(newTopology(newSite("main", 3, 1), newSite("east", 1, 0), newSite("west", 0, 2))))
	c.MustRun("saved\n", "append")
	awaitSavedOffset(c, "east-1", 1)
	c.Must(c.Kill("west", "main"))
	c.Must(c.Start("west"))
	awaitFinding(c, "no_witness_majority", "--trust-disks")
	expectResult(t, c.Run("", "failover", "--allow-data-loss", "--dry-run"), 0, "any record saved after its end is lost; candidates: east-1 ends at offset 1")
}

func awaitSavedOffset(c *clustertest.Cluster, name string, offset int) {
	c.MustRun("", "read", "--node", name, "--min-offset", fmt.Sprint(offset-1))
}

func formatLargeRecord(offset int) string {
	return fmt.Sprintf("record-%d-%s\n", offset, strings.Repeat("x", 100<<10))
}

// damageRecord overwrites the first byte of the record at offset in the files of a node.
func damageRecord(t *testing.T, c *clustertest.Cluster, name string, offset int) {
	require.NoError(t, filepath.WalkDir(c.GetDataDirectory(name), func(path string, _ os.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // It may be a directory, or a temporary file that is gone.
		index := bytes.Index(content, fmt.Appendf(nil, "record-%d-", offset))
		if index < 0 {
			return nil
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("s"), int64(index))
		return errors.Join(err, file.Sync(), file.Close())
	}))
}

// loseMainSite leaves east-1 with 28 records and damage at damagedOffset, and east-2 with laggingCount intact ones.
func loseMainSite(t *testing.T, laggingCount, damagedOffset int) *clustertest.Cluster {
	layout := stabilizeCommitSet(newTopology(newSite("main", 2, 0), newSite("east", 2, 0), newSite("west", 0, 1)))
	layout.Policy.SyncStandbys, layout.Policy.SegmentBytes, layout.Policy.History.Bytes = 1, 1<<20, 1<<30
	c := clustertest.Start(t, layout)
	for offset := range 28 {
		if offset == laggingCount {
			awaitSavedOffset(c, "east-2", offset)
			c.Must(c.AddPartition(linkemulator.Partition{From: []string{"east-2"}, To: []string{"main"}}))
		}
		c.MustRun(formatLargeRecord(offset), "append")
	}
	awaitSavedOffset(c, "east-1", 28)
	c.Must(c.Pause("main"))
	c.Must(c.Kill("main"))
	clustertest.WaitUntil(t, func() error {
		damageRecord(t, c, "east-1", damagedOffset) // It may not have been flushed yet.
		c.Run("", "verify")
		plan, err := c.GetAdmin().PlanChange(c.NewContext(), topology.Change{Kind: topology.KindAllowDataLoss})
		if err != nil {
			return err
		}
		for _, member := range plan.Evidence.Members[2:] {
			if member.Report == nil || member.Report.Damaged != (member.Name == "east-1") || member.Report.TailDamageEnd > 0 && member.Report.IntactEnd.Offset == 0 {
				return fmt.Errorf("the report of %s is %+v", member.Name, member.Report)
			}
		}
		return nil
	})
	return c
}

func TestOverrideKeepsTheIntactRecordsOfADamagedLog(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ laggingCount, damagedOffset, firstReadable, keptEnd int }{
		"old segment with a copy":     {8, 5, 0, 28},
		"old segment without a copy":  {3, 5, 6, 28},
		"last segment with a copy":    {27, 24, 0, 28},
		"last segment without a copy": {3, 24, 0, 24},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := loseMainSite(t, test.laggingCount, test.damagedOffset)
			expectResult(t, c.Run("", "failover", "--allow-data-loss", "--yes", "--wait"), 0, "east-1 is the primary")
			c.MustRun("after\n", "append")
			clustertest.WaitUntil(t, func() error {
				result := c.Run("", "read", "--node", "east-1", "--from", fmt.Sprint(test.firstReadable))
				if count := strings.Count(result.Stdout, "\n"); count != test.keptEnd+1-test.firstReadable {
					return fmt.Errorf("read %d records from offset %d: %s", count, test.firstReadable, result.Stderr)
				}
				return nil
			})
		})
	}
}

// expectRefusalAfterConfirmation runs --allow-data-loss at a terminal. It confirms a plan with expectedText after it has killed lostSite.
func expectRefusalAfterConfirmation(t *testing.T, c *clustertest.Cluster, expectedText, lostSite string) {
	clustertest.WaitUntil(t, func() error {
		master, terminal := clustertest.OpenTerminal(t)
		command := clustertest.NewCommand(c.NewContext(), t, "--context", c.GetContextPath(), "failover", "--allow-data-loss")
		command.Stdin = terminal
		stderr, err := command.StderrPipe()
		c.Must(errors.Join(err, command.Start()))
		output := bufio.NewReader(stderr)
		plan, _ := output.ReadString(']')          // The end of the prompt.
		if !strings.Contains(plan, expectedText) { // A report was late.
			_, _ = fmt.Fprintln(master, "n")
			return fmt.Errorf("the plan is %q: %w", plan, command.Wait())
		}
		c.Must(c.Kill(lostSite))
		_, err = fmt.Fprintln(master, "y")
		c.Must(err)
		answer, _ := io.ReadAll(output)
		if err := command.Wait(); command.ProcessState.ExitCode() != 3 {
			t.Fatalf("the override ended with %v, expected a refusal: %s", err, answer)
		}
		return nil
	})
}

func TestOverrideCommitsOnlyTheConfirmedAppointment(t *testing.T) {
	t.Parallel()
	layout := stabilizeCommitSet(newTopology(newSite("main", 1, 0), newSite("east", 1, 0), newSite("west", 1, 1)))
	layout.Policy.SyncStandbys = 0
	c := clustertest.Start(t, layout)
	c.Must(c.AddPartition(linkemulator.Partition{From: []string{"west-1"}, To: []string{"main", "east"}}))
	c.MustRun("saved\n", "append")
	awaitSavedOffset(c, "east-1", 1)
	c.Must(c.Kill("main"))
	expectRefusalAfterConfirmation(t, c, "appointment of east-1", "east")
	for _, appointee := range []string{"east-1", "west-1"} {
		result := c.Run("", "failover", "--allow-data-loss", "--yes", "--appointee", appointee, "--min-offset", "1")
		expectEqual(t, "the exit status of "+result.String(), result.Status, 3)
	}
	result := c.Run("", "failover", "--allow-data-loss", "--yes", "--appointee", "", "--min-offset", "0")
	expectEqual(t, "the exit status of "+result.String(), result.Status, 3)
	expectEqual(t, "the number of overrides", countChanges(c, topology.KindAllowDataLoss), 0)
}

// The plan adopts the epoch of main-1. Without that node, --allow-data-loss would give up the epoch instead.
func TestOverrideCommitsOnlyTheConfirmedAdoption(t *testing.T) {
	t.Parallel()
	layout := newTopology(newSite("main", 1, 0), newSite("quorum", 0, 1))
	layout.Policy.SyncStandbys, layout.FailureTimeout = 0, time.Minute
	c := clustertest.Start(t, layout)
	c.Must(c.Terminate("quorum"))
	c.Must(c.SaveImage("quorum"))
	c.Must(c.Start("quorum"))
	c.MustRun("", "policy", "set", "max_record_bytes", "1000", "--wait", "--timeout", "80s")
	c.Must(c.Terminate("quorum"))
	c.Must(c.RestoreImage("quorum"))
	c.Must(c.Start("quorum"))
	c.AwaitFullStatus("the witness halts", func(status *admin.Status) bool { return admin.NeedsOverride(status, topology.KindTrustDisks) })
	expectRefusalAfterConfirmation(t, c, "Proceed?", "main")
}
