package fault

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

// addSlowStandby returns once the node is current. Each of its links takes seconds to carry the history.
func addSlowStandby(c *clustertest.Cluster, name, site string, flags ...string) {
	process, err := c.AddProcess(name, site, false)
	c.Must(err)
	for _, peerSite := range []string{"main", "east"} {
		c.Must(c.SetLink(linkemulator.Link{A: peerSite, B: name, Shape: linkemulator.Shape{BytesPerSecond: 3 * recordRate * recordBytes / 2}}))
	}
	c.MustRun("", append([]string{"standby", "add", name, "--site", site, "--address", process.Address, "--wait-for", "current"}, flags...)...)
}

func TestEveryNodeIsReplacedWithKillsBetween(t *testing.T) {
	t.Parallel()
	description := newTopology(newSite("main", 3, 2), newSite("east", 1, 1))
	description.Policy.History.Bytes = 1 << 30
	c := startLoadedCluster(t, description)
	c.awaitRecords(600)
	expected := c.MustRun("", "read", "--from", "0", "--count", "200", "--json")
	expectEqual(t, "the number of records", strings.Count(expected, "\n"), 200)
	for _, old := range []string{"east-1", "main-1", "main-2", "main-3"} {
		site, _, _ := strings.Cut(old, "-")
		added := "new-" + old
		addSlowStandby(c.Cluster, added, site)
		c.Must(c.inject.Kill(added))
		c.Must(c.inject.RestoreAll())
		clustertest.WaitUntil(t, func() error {
			result := c.Run("", "standby", "remove", old, "--yes", "--wait")
			if result.Status != 0 {
				return fmt.Errorf("standby remove %s: %v", old, result)
			}
			return nil
		})
		c.Must(c.Kill(old))
	}
	c.ResetLinks()
	for _, member := range c.AwaitHealthy().Members {
		expectEqual(t, "the first offset of "+member.Name, *member.FirstOffset, 0)
		expectEqual(t, member.Name+" has the oldest records", c.MustRun("", "read", "--node", member.Name, "--from", "0", "--count", "200", "--json") == expected, true)
	}
	c.MustRun("", "verify")
}

func TestLongWindowIsHandedToAReplacement(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, stabilizeCommitSet(newTopology(newSite("main", 3, 2), newSite("east", 1, 1))))
	c.MustRun("", "standby", "set", "east-1", "history", "30d", "--yes")
	writer := c.NewClient()
	swapInRemoteStandby(c, "east-1", func() { appendBytes(c, writer, 12<<20) })
	for _, node := range []string{"main-1", "main-2", "main-3"} {
		awaitFirstOffsetAbove(t, writer, node, 80)
	}
	expected := c.MustRun("", "read", "--node", "east-1", "--min-offset", "95", "--json")
	expectEqual(t, "the number of records", strings.Count(expected, "\n"), 96)

	startedAt := time.Now()
	addSlowStandby(c, "east-2", "east", "--history", "30d")
	c.AwaitFullStatus("east-2 copies from east-1", func(status *admin.Status) bool {
		member := status.FindMember("east-2")
		return member.Current && !member.Complete && member.Backfill != nil && member.Backfill.SecondsLeft != nil && strings.Join(member.Backfill.Sources, ",") == "east-1"
	})
	if result := c.Run("", "standby", "remove", "east-1", "--yes"); result.Status != 3 || !strings.Contains(result.Stderr, "last copy of offsets 0 to ") {
		t.Fatalf("%v after the addition, expected a refusal that names the range, actual %v", time.Since(startedAt), result)
	}
	// east-2 passes these reads on, since the oldest records are the last that it copies.
	oldest, _, _ := strings.Cut(expected, "\n")
	var record struct{ Time string }
	c.Must(json.Unmarshal([]byte(oldest), &record))
	for _, start := range [][]string{nil, {"--from", "0"}, {"--since", record.Time}} {
		actual := c.MustRun("", append([]string{"read", "--node", "east-2", "--count", "1", "--json"}, start...)...)
		expectEqual(t, fmt.Sprint("the read with ", start, " returns the oldest record"), actual == oldest+"\n", true)
	}
	c.AwaitFullStatus("east-2 still lacks that record", func(status *admin.Status) bool { return *status.FindMember("east-2").FirstOffset > 0 })
	c.ResetLinks()
	expectEqual(t, "a read that starts on east-1 and ends on east-2 is whole", c.MustRun("", "read", "--node", "east-2", "--json") == expected, true)
	c.AwaitHealthy()
	c.MustRun("", "standby", "remove", "east-1", "--yes")
	c.Must(c.Kill("east-1"))
	expectEqual(t, "the log of east-2 equals that of east-1", c.MustRun("", "read", "--node", "east-2", "--json") == expected, true)
}
