package fault

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestLossOfTheMainSiteAndTheMoveBack(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, stabilizeCommitSet(newTopology(newSite("main", 3, 2), newSite("east", 3, 2), newSite("west", 0, 1))))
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

// The main site is cut off but alive, and its primary goes on saving records.
func TestOverrideTellsEveryClientOfItsLoss(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, stabilizeCommitSet(newTopology(newSite("main", 3, 1), newSite("east", 3, 2))))
	swapInRemoteStandby(c, "east-1", func() { c.MustRun("shipped\n", "append") })
	c.MustRun("", "read", "--site", "east", "--min-offset", "0")
	c.Must(c.AddPartition(linkemulator.Partition{From: []string{"main"}}))
	writer := c.NewClient()
	_, err := writer.Append(c.NewContext(), []byte("lost"), []byte("lost too"))
	c.Must(err)
	var issued struct{ Producer string }
	c.Must(json.Unmarshal([]byte(fetchBody(c, http.MethodPost, "https://"+c.FindProcess("main-1").Address+"/v1/producers", "")), &issued))
	reader := c.NewClient().NewReader(client.ReadOptions{Follow: true})
	defer reader.Close()
	for range 3 {
		_, err := reader.Next(c.NewContext())
		c.Must(err)
	}
	oldTerm, cursors := c.GetStatus().Term, readCursors(c)

	clustertest.WaitUntil(t, func() error {
		if result := c.Run("", "failover", "--allow-data-loss", "--yes", "--wait"); result.Status != 0 {
			return fmt.Errorf("the override gave %v", result)
		}
		return nil
	})
	records := "https://" + c.FindProcess(c.GetStatus().Primary).Address + "/v1/records"
	expectCode := func(reply, code string) {
		if !strings.Contains(reply, `"code":"`+code+`"`) {
			t.Fatalf("the reply is %s, expected the code %s", reply, code)
		}
	}
	expectCode(fetchBody(c, http.MethodPost, records+"?sequence=1&producer="+issued.Producer, `{"records": [{"text": "retry"}]}`), "expired")
	// The override cannot reach the old primary, which is why the operator must stop it.
	_, err = writer.Append(c.NewContext(), []byte("saved after the override"))
	c.Must(err)
	_, err = reader.Next(c.NewContext())
	c.Must(err)

	c.Heal()
	c.AwaitHealthy()
	expectDivergence(t, c, cursors[2]) // The log is still shorter than the cursor.
	expectEqual(t, "the offsets in the new term", c.MustRun("a\nb\nc\nd\n", "append"), "1\n2\n3\n4\n")
	expectDivergence(t, c, cursors[2])
	expectEqual(t, "the records after the last that survived", c.MustRun("", "read", "--after", cursors[0].String()), "a\nb\nc\nd\n")
	expectEqual(t, "the records after the last", c.MustRun("", "read", "--after", readCursors(c)[4].String()), "")
	if record, err := reader.Next(c.NewContext()); !errors.Is(err, client.ErrDiverged) {
		t.Fatalf("the reader continued with %q and the error %v, expected ErrDiverged", record.Data, err)
	}
	expectCode(fetchBody(c, http.MethodGet, fmt.Sprint(records, "?from=3&previous_term=", oldTerm), ""), "diverged")
	quarantines, _ := filepath.Glob(filepath.Join(c.GetDataDirectory("main-1"), "quarantine", "*"))
	expectEqual(t, "the number of quarantines", len(quarantines), 1)
	expectEqual(t, "the number of quarantined records", strings.Count(c.MustRun("", "inspect", "--records", quarantines[0]), "\n"), 3)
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
	c := clustertest.Start(t, stabilizeCommitSet(newTopology(newSite("main", 3, 0), newSite("east", 1, 3))))
	swapInRemoteStandby(c, "east-1", func() { c.MustRun("saved\n", "append") })
	c.Must(c.Kill("main"))
	c.Must(c.Start("main-2", "main-3"))
	awaitFinding(c, "no_primary", "--trust-disks")
	c.MustRun("", "failover", "--trust-disks", "--yes", "--wait")
	c.MustRun("next\n", "append")
	expectEqual(t, "the log", c.MustRun("", "read"), "saved\nnext\n")
}
