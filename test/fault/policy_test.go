package fault

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// awaitFirstOffsetAbove returns the first offset of node once it exceeds offset.
func awaitFirstOffsetAbove(t *testing.T, reading *client.Client, node string, offset client.Offset) (first client.Offset) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		reader := reading.NewReader(client.ReadOptions{Node: node, Count: 1})
		defer reader.Close()
		record, err := reader.Next(t.Context())
		if first = record.Offset; err == nil && first <= offset {
			return errors.New(node + " has not released the record yet")
		}
		return err
	})
	return first
}

func TestHistoryWindowsKeepWhatTheyPromise(t *testing.T) {
	t.Parallel()
	const recordCount, recordsInWindow = 24, historyBytes / (128 << 10)
	c := clustertest.Start(t, newTwoSiteTopology())
	c.MustRun("", "standby", "set", "east-2", "history", "1d", "--yes")
	c.MustRun("", "policy", "set", "history_age", "1h", "--yes")
	writer := c.NewClient()
	appendBytes(c, writer, recordCount*(128<<10))
	expectFirstRecord := func(node string) {
		c.MustRun("", "read", "--node", node, "--from", "0", "--count", "1", "--min-offset", "23")
	}
	time.Sleep(time.Second) // Ten rounds of release.
	expectFirstRecord("main-1")

	c.MustRun("", "policy", "set", "history_bytes", "512KiB", "--yes")
	for _, node := range []string{"main-1", "main-2", "east-1"} {
		if first := awaitFirstOffsetAbove(t, writer, node, recordCount/2); first > recordCount-recordsInWindow {
			t.Fatalf("%s starts at offset %d, expected it to keep %d records", node, first, recordsInWindow)
		}
	}
	c.MustRun("", "trim", "23", "--yes")
	awaitFirstOffsetAbove(t, writer, "east-1", recordCount-2)
	expectFirstRecord("east-2")
}

func TestStandbyBeyondMaxHoldBytesResyncsByItself(t *testing.T) {
	t.Parallel()
	description := newTwoSiteTopology()
	description.Policy.MaxHoldBytes = 4 * historyBytes
	c := clustertest.Start(t, description)
	c.Must(c.Pause("east-2"))
	appendBytes(c, c.NewClient(), 16*historyBytes)
	awaitFinding(c, "needs_resync", "east-2")
	awaitDiskBytesBelow(t, c, 8*historyBytes, "main-1", "main-2")
	c.Must(c.Resume("east-2"))
	c.AwaitHealthy()
	c.MustRun("", "verify")
}

func TestIneligibleStandbyNeverStandsIn(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, newTopology(newSite("main", 3, 2), newSite("east", 1, 1)))
	c.MustRun("", "standby", "set", "east-1", "sync_eligible", "false", "--yes")
	c.Must(c.Kill("main-3"))
	awaitFinding(c, "sync_set_unmet", "")
	expectEqual(t, "the status of an append", c.Run("refused\n", "append", "--timeout", "3s").Status, 3)
	c.MustRun("", "standby", "set", "east-1", "sync_eligible", "true", "--yes")
	expectEqual(t, "the offset of the next append", c.MustRun("saved\n", "append"), "0\n")
}

func TestPausedFailoverHappensWhenThePauseExpires(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, newTwoSiteTopology())
	const pauseDuration = 5 * time.Second
	earliest := time.Now().Add(pauseDuration)
	c.MustRun("", "failover", "pause", "--for", pauseDuration.String(), "--yes")
	c.Must(c.inject.Kill("main-1"))
	c.awaitReplacement("main-1")
	entries, err := c.GetAdmin().GetHistory(c.NewContext())
	c.Must(err)
	index := slices.IndexFunc(entries, func(entry topology.HistoryEntry) bool { return entry.Change.Kind == topology.KindFailover })
	if actual := entries[index].Change.Time; actual.Before(earliest) {
		t.Fatalf("the failover was at %v, expected it after the pause, at %v", actual, earliest)
	}
}

func TestPrimaryStaysInRemoteSiteUntilASwitchover(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, newTopology(newSite("main", 3, 0), newSite("east", 3, 0), newSite("quorum", 0, 3)))
	for _, name := range []string{"main-3", "main-2", "main-1"} {
		c.Must(c.inject.Kill(name))
		c.awaitReplacement(name)
	}
	c.Must(c.inject.RestoreAll())
	c.AwaitHealthy()
	isHostOverloaded := c.beginOverloadCheck(0)
	time.Sleep(4 * time.Second) // An automatic move back would begin by then.
	c.awaitRecords(recordRate / 3)
	status := c.GetStatus()
	expectEqual(t, "the primary's site", status.FindMember(status.Primary).Site, "east")
	wasHostOverloaded := isHostOverloaded(status)
	switchover := []string{"switchover", "--to", "main-1", "--yes", "--wait"}
	if result := c.Run("", switchover...); result.Status != 0 {
		knownbug.AllowFailure(t, "An overloaded cluster can cancel a switchover", "was canceled", errors.New(result.String()))
		expectEqual(t, "whether the host was overloaded before the switchover", wasHostOverloaded, true)
		c.checkPromises()
		c.MustRun("", switchover...)
	}
	c.AwaitStatus("main-1 leads", func(status *admin.Status) bool { return status.Writable && status.Primary == "main-1" })
}

func TestRecordsStayInPrivateLogFiles(t *testing.T) {
	t.Parallel()
	const secret = "patient-17"
	c := clustertest.Start(t, newTwoSiteTopology())
	c.MustRun(secret+"\n", "append")
	expectEqual(t, "the status of a conflict", c.Run(secret+"\n", "append", "--expected-offset", "0").Status, 3)
	expectEqual(t, "the status of a large record", c.Run(strings.Repeat(secret, 200_000), "append").Status, 3)
	c.Must(errors.Join(c.Kill("main-1"), c.Start("main-1")))
	c.MustRun(secret+"\n", "append")
	c.AwaitHealthy()

	outputs := c.MustRun("", "status", "--json") + c.MustRun("", "history", "--json")
	for _, process := range c.ListProcesses() {
		base := "https://" + process.Address
		outputs += fetchBody(c, http.MethodGet, base+"/metrics", "")
		if !process.IsWitness { // The reply may quote the body, but the process's log may not.
			fetchBody(c, http.MethodPost, base+"/v1/records", `{"records": [{"text": `+secret)
		}
	}
	logFileCount := 0
	c.Must(filepath.WalkDir(filepath.Dir(c.GetContextPath()), func(path string, entry fs.DirEntry, _ error) error {
		info, err := entry.Info()
		if err != nil || !strings.Contains(path, "/data") && entry.Name() != "output.log" {
			return nil //nolint:nilerr // A node may rename a file during the walk.
		}
		if info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v, expected no access for others", path, info.Mode())
		}
		if content, _ := os.ReadFile(path); strings.Contains(path, "/data/log/") {
			logFileCount += min(1, strings.Count(string(content), secret))
		} else {
			outputs += string(content)
		}
		return nil
	}))
	if logFileCount < 3 || !strings.Contains(outputs, "epochlog_appends_total") || strings.Contains(outputs, secret) {
		t.Fatalf("the record is in %d log files, expected at least 3; it is in other output: %t", logFileCount, strings.Contains(outputs, secret))
	}
}

// fetchBody returns the reply's body, whatever its status.
func fetchBody(c *clustertest.Cluster, method, url, jsonBody string) string {
	request, err := http.NewRequestWithContext(c.NewContext(), method, url, strings.NewReader(jsonBody))
	c.Must(err)
	request.Header.Set("Content-Type", "application/json")
	response, err := c.GetAdmin().GetHTTPClient().Do(request)
	c.Must(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	c.Must(err)
	return string(body)
}
