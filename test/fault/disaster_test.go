package fault

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/admin"
	"github.com/epochlog/epochlog/internal/clustertest"
	"github.com/epochlog/epochlog/internal/linkemulator"
)

func TestLossOfTheMainSiteAndTheMoveBack(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, newTopology(newSite("main", 3, 2), newSite("east", 3, 2), newSite("west", 0, 1)))
	before := c.GetStatus()
	c.MustRun("shipped\n", "append")
	c.AwaitFullStatus("every standby has flushed the record", func(status *admin.Status) bool {
		return !slices.ContainsFunc(status.Members[1:], func(member admin.MemberStatus) bool { return member.HeldBytes == nil || *member.HeldBytes > 0 })
	})
	c.Must(c.AddPartition(linkemulator.Partition{From: []string{"main-1"}, To: []string{"east-1", "east-2", "east-3"}}))
	c.MustRun("lost\n", "append")
	// The standbys restart, so that the partition holds back nothing for them.
	c.Must(c.Kill("main", "east-1", "east-2", "east-3"))
	c.Heal()
	c.Must(c.Start("east"))

	awaitFinding(c, "no_primary", "--allow-data-loss")
	expectEqual(t, "the term before the override", c.GetStatus().Term, before.Term)
	expectEqual(t, "the status of an unconfirmed override", c.Run("no\n", "failover", "--allow-data-loss").Status, 3)
	expectEqual(t, "the status of --trust-disks", c.Run("", "failover", "--trust-disks", "--yes").Status, 3)
	c.MustRun("", "failover", "--allow-data-loss", "--yes", "--wait")
	expectEqual(t, "the offset of the first new record", c.MustRun("written in east\n", "append"), "1\n")

	c.Must(c.Start("main"))
	c.AwaitHealthy()
	c.MustRun("", "switchover", "--to", "main-1", "--yes", "--wait")
	c.AwaitStatus("the commit set is back in main", func(status *admin.Status) bool {
		return status.Writable && status.Primary == "main-1" && strings.Count(strings.Join(status.Configuration.ListCommitSetNames(), " "), "main") == 3
	})
	c.MustRun("written in main\n", "append")
	for _, member := range c.AwaitHealthy().Members {
		expectEqual(t, "the log of "+member.Name, c.MustRun("", "read", "--node", member.Name, "--min-offset", "2"), "shipped\nwritten in east\nwritten in main\n")
	}
	c.MustRun("", "verify")
	expectQuarantined(t, c.GetDataDirectory("main-1"), "lost")
}

func expectQuarantined(t *testing.T, dataDirectory, record string) {
	t.Helper()
	found := false
	err := filepath.WalkDir(filepath.Join(dataDirectory, "quarantine"), func(path string, _ os.DirEntry, err error) error {
		content, _ := os.ReadFile(path)
		found = found || strings.Contains(string(content), record)
		return err
	})
	if !found {
		t.Fatalf("the quarantine of %s lacks the record %q (error: %v)", dataDirectory, record, err)
	}
}

func TestTrustDisksEndsTheWaitForAMemberThatNeverReturns(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, newTopology(newSite("main", 3, 0), newSite("east", 1, 3)))
	c.MustRun("saved\n", "append")
	c.Must(c.Kill("main"))
	c.Must(c.Start("main-2", "main-3"))
	awaitFinding(c, "no_primary", "--trust-disks")
	c.MustRun("", "failover", "--trust-disks", "--yes", "--wait")
	c.MustRun("next\n", "append")
	expectEqual(t, "the log", c.MustRun("", "read"), "saved\nnext\n")
}
