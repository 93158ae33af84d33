package archive

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

type timedRecord struct {
	Offset int       `json:"offset"`
	Time   time.Time `json:"time"`
}

func TestEveryNodeServesArchivedLogByOffsetAndTime(t *testing.T) {
	f := startWithDirectory(t, newTopology())
	before := time.Now()
	var marks []time.Time
	for range 3 {
		marks = append(marks, time.Now())
		f.appendRecords(windowRecords + 7)
	}
	marks = append(marks, time.Now())
	f.appendRecords(1)
	f.awaitArchived()
	f.awaitReleased(windowRecords+7, nodeNames...)
	for _, name := range nodeNames {
		f.requireRead(3, "--node", name, "--from", "3", "--min-offset", fmt.Sprint(f.end-1))
	}
	f.requireRead(0, "--include-archive")
	f.requireRead(0, "--since", before.Add(-time.Hour).Format(time.RFC3339))
	f.requireRead(f.end, "--since", "0s")
	f.requireResult(3, "in the future", "read", "--follow", "--since", time.Now().Add(time.Hour).Format(time.RFC3339))
	f.requireResult(2, "RFC 3339", "read", "--since", "2027-01-08 09:30")
	for index, mark := range marks {
		first, since := index*(windowRecords+7), mark.Format(time.RFC3339Nano)
		f.requireRead(first, "--since", since)
		var expected timedRecord
		f.runJSON(&expected, "read", "--from", fmt.Sprint(first), "--count", "1")
		if actual := f.readFirstOverHTTP("since=" + url.QueryEscape(since)); actual.Offset != first || !actual.Time.Equal(expected.Time) {
			t.Fatalf("HTTP returned %+v for %s, expected %+v", actual, since, expected)
		}
	}
	f.requireResult(0, "The archive is intact from offset 0 to "+fmt.Sprint(f.end), "verify")

	f.requireResult(0, "the archive still serves them", "trim", "10", "--yes", "--wait")
	f.requireRead(0, "--from", "0")
	f.MustRun("", "trim", "20", "--allow-history-loss", "--yes", "--wait")
	f.requireResult(3, "released", "read", "--from", "19")
	f.requireRead(20, "--include-archive")
}

func (f *fixture) get(name, path string) io.Reader {
	request, err := http.NewRequestWithContext(f.NewContext(), http.MethodGet, "https://"+f.FindProcess(name).Address+path, nil)
	f.Must(err)
	response, err := f.GetAdmin().GetHTTPClient().Do(request)
	f.Must(err)
	f.t.Cleanup(func() { _ = response.Body.Close() })
	return response.Body
}

func (f *fixture) readFirstOverHTTP(query string) (first timedRecord) {
	for lines := bufio.NewScanner(f.get("main-2", "/v1/records?count=1&"+query)); lines.Scan(); {
		if strings.Contains(lines.Text(), `"type":"record"`) {
			f.Must(json.Unmarshal(lines.Bytes(), &first))
			return first
		}
	}
	f.t.Fatalf("the response to %s has no record", query)
	return first
}

func TestTimeBeforeTheRetainedLogIsRefusedWithoutAnArchive(t *testing.T) {
	t.Parallel()
	f := startFixture(t, newTopology())
	f.appendRecords(3 * windowRecords)
	f.awaitReleased(0, nodeNames...)
	f.requireResult(3, "released", "read", "--since", "1h")
	since := time.Now().Format(time.RFC3339Nano)
	f.appendRecords(2)
	f.requireRead(f.end-2, "--since", since)
}

func TestTimeIsNotReleasedWhileItsOnlyHolderIsDown(t *testing.T) {
	t.Parallel()
	description := newTopology()
	description.Nodes[3].History = &topology.HistoryWindow{UntilTrim: true}
	f := startFixture(t, description)
	f.appendRecords(3 * windowRecords)
	f.awaitReleased(0, nodeNames[:3]...)
	f.requireRead(0, "--since", "1h", "--node", "main-1")
	f.Must(f.Kill("east-1"))
	f.awaitFinding("history_unavailable")
	f.requireRefusedRead(2*time.Second, "a history window may still cover", "--since", "1h", "--node", "main-1")
}

func TestAbsentStandbyReturnsWithoutAResync(t *testing.T) {
	description := newTopology()
	description.Nodes[3].History = &topology.HistoryWindow{Age: time.Hour}
	description.Policy.Archive.Age = time.Millisecond
	f := startWithDirectory(t, description)
	f.appendRecords(10)
	f.awaitArchived()
	f.AwaitHealthy()
	f.Must(f.Kill("east-1"))
	f.appendRecords(20 * windowRecords)
	f.awaitFinding("hold_in_archive")
	f.MustRun("", "switchover", "--wait")
	f.appendRecords(2 * windowRecords)
	f.awaitReleased(19*windowRecords, nodeNames[:3]...)
	f.requireResult(3, "which the archive keeps", "policy", "set", "archive_url", "none", "--yes")

	f.Must(f.Start("east-1"))
	f.AwaitHealthy()
	f.requireRead(0, "--node", "east-1", "--min-offset", fmt.Sprint(f.end-1))
	require.Equal(t, "dropped holds", f.countChanges(topology.KindDropHold), 0)
	f.appendRecords(1)
	f.awaitComplete() // The archive expires nothing that a member's window covers.
	f.MustRun("", "standby", "set", "east-1", "history", "default", "--allow-history-loss", "--yes")
	clustertest.WaitUntil(t, func() error {
		f.appendRecords(1) // The store's clock is read from the last upload.
		if status := f.GetStatus().Archive; len(status.HeldMembers) > 0 || *status.FirstOffset < 19*windowRecords {
			return fmt.Errorf("the archive has not expired the log that east-1 needed: %+v", status)
		}
		return nil
	})
}

func TestNewSiteBackfillsFromTheArchive(t *testing.T) {
	description := newTopology()
	description.Policy.History.Bytes *= 8
	f := startWithDirectory(t, description)
	for range 12 {
		f.appendRecords(windowRecords / 4)
	}
	f.awaitArchived()
	_, err := f.AddProcess("west-1", "west", false)
	f.Must(err)
	f.MustRun("", "standby", "add", "west-1", "--site", "west", "--address", f.FindProcess("west-1").Address, "--wait")
	f.requireRead(0, "--node", "west-1")
	served := regexp.MustCompile(`(?m)^epochlog_backfill_sent_bytes_total (\S+)$`)
	for _, name := range nodeNames {
		body, err := io.ReadAll(f.get(name, "/metrics"))
		f.Must(err)
		require.Equal(t, "history that "+name+" served", string(served.FindSubmatch(body)[1]), "0")
	}
}

func TestDamagedObjectIsFoundAndNeverServed(t *testing.T) {
	f := startWithDirectory(t, newTopology())
	for range 12 {
		f.appendRecords(windowRecords / 4)
	}
	f.awaitArchived()
	f.awaitReleased(windowRecords, nodeNames...)
	path := f.listSegmentFiles()[1]
	f.damageFile(path)

	result := f.RunFailingRead(time.Second, "--from", "0")
	if result.Status == 0 || !strings.Contains(result.Stderr, "damaged") || !strings.HasPrefix(f.formatRecords(0, f.end), result.Stdout) {
		t.Fatalf("the read gave status %d, %d bytes and %q, expected a prefix and an error", result.Status, len(result.Stdout), result.Stderr)
	}
	f.awaitFinding("archive_damaged")
	f.requireResult(1, "The archive is damaged between offsets", "verify")
	f.Must(os.Remove(path))
	f.requireResult(1, "the objects are missing", "verify")
	f.awaitFinding("archive_log_missing")
	f.requireResult(0, "Before a gap it also has offsets 0 to", "archive", "show", f.url)
	f.requireResult(3, "its object is lost", "read", "--include-archive")

	// Neither a read that succeeds nor another uploader clears the finding.
	f.requireRead(windowRecords, "--from", fmt.Sprint(windowRecords))
	f.Must(f.Kill(f.GetStatus().Archive.Uploader))
	f.appendRecords(1)
	f.awaitArchived()
	f.requireResult(2, "the archive has no object for offsets", "check")
	f.MustRun("", "archive", "release", "--yes")
	f.awaitFinding("archive_gap")
	f.requireResult(3, "is not in the archive, whose next offset is", "read", "--from", "0")
	require.Equal(t, "missing ranges", len(f.GetStatus().Archive.Missing), 0)
}

func TestReadersFollowTheBranchOfAnOverride(t *testing.T) {
	description := newTopology()
	description.Policy.SyncStandbys, description.FailureTimeout = 0, 500*time.Millisecond
	description.Nodes = description.Nodes[:2]
	f := startWithDirectory(t, description)
	f.appendRecords(100)
	f.awaitArchived()
	f.requireRead(0, "--node", "main-2", "--min-offset", "99")
	f.AwaitFullStatus("main-2 has flushed the log", func(status *admin.Status) bool { // An async standby serves it sooner.
		heldBytes := status.FindMember("main-2").HeldBytes
		return heldBytes != nil && *heldBytes == 0
	})
	f.Must(f.Terminate("main-2"))
	f.label = "lost"
	f.appendRecords(200)
	f.awaitArchived()
	oldFiles := f.listSegmentFiles()
	f.Must(f.Kill("main-1"))
	f.Must(f.Start("main-2"))
	clustertest.WaitUntil(t, func() error {
		if result := f.Run("", "failover", "--allow-data-loss", "--yes", "--wait"); result.Status != 0 {
			return fmt.Errorf("%v", result)
		}
		return nil
	})
	f.awaitFinding("archive_fork")
	requireEnd := func() {
		var shown struct {
			EndOffset int `json:"end_offset"`
		}
		f.runJSON(&shown, "archive", "show", f.url)
		require.Equal(t, "the archive's end", shown.EndOffset, f.end)
	}
	f.end, f.label = 100, ""
	f.awaitArchived()
	requireEnd()
	f.appendRecords(3 * windowRecords)
	f.awaitArchived()
	requireEnd()
	f.MustRun("", "standby", "remove", "main-1", "--yes", "--allow-history-loss")
	f.awaitReleased(300, "main-2")
	f.requireRead(0, "--from", "0")
	for _, path := range oldFiles {
		_, err := os.Stat(path)
		f.Must(err)
	}
}

func TestUnmountedDirectoryIsNotWrittenTo(t *testing.T) {
	f := startWithDirectory(t, newTopology())
	f.appendRecords(10)
	f.awaitArchived()
	directory, elsewhere := strings.TrimPrefix(f.url, "file://"), t.TempDir()+"/moved"
	f.Must(os.Rename(directory, elsewhere))
	f.appendRecords(3 * windowRecords)
	f.awaitFinding("archive_no_access")
	require.Equal(t, "segments in the wrong directory", len(f.listSegmentFiles()), 0)
	f.requireRead(10, "--node", "main-1", "--from", "10")

	f.requireResult(0, "nothing can be restored across", "archive", "release", "--yes")
	f.awaitReleased(windowRecords, nodeNames...)
	f.Must(os.Rename(elsewhere, directory))
	f.awaitArchived()
	f.awaitFinding("archive_gap")
	f.requireResult(0, "recorded gap between offsets 10 and", "verify")
	f.requireResult(3, "offset 10 is not in the archive", "read", "--from", "0")
	f.requireResult(3, "offset 10 is not in the archive", "read", "--include-archive")
	first := int(f.GetStatus().Archive.Ranges[1].First)
	f.requireRead(first, "--from", strconv.Itoa(first))
	f.AwaitFullStatus("every node has access again", func(status *admin.Status) bool { return len(status.Findings) == 1 })
}
