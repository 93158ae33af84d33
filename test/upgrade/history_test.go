package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestArchiveHoldAndDetachedRangeOfEachReleaseOpenWhole(t *testing.T) {
	for _, release := range []string{"9caaa5da337e", "12a52cf4b6b3", "fe98d9d5de45", "14876c232290"} {
		t.Run(release, func(t *testing.T) { expectHistoryOpensWhole(t, "testdata/"+release+"-history.tar.gz") })
	}
}

// In the fixture, east-1 has a detached range, and the hold of east-2 is in the archive.
func expectHistoryOpensWhole(t *testing.T, fixturePath string) {
	const detachedEnd, holdStart, savedEnd = 600, 3500, 6000
	lockAddresses(t)
	directory := unpackCluster(t, fixturePath)
	clustertest.GetBinary(t)
	t.Chdir(directory) // The archive is in the working directory of the nodes.
	var before admin.Status
	encoded, err := os.ReadFile("status.json")
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &before)))
	archived, longFirst := before.Archive.Ranges, int(*before.FindMember("east-1").FirstOffset)
	if archived == nil { // 9caaa5da337e archived no detached range.
		archived = []topology.OffsetRange{{First: *before.Archive.FirstOffset, End: savedEnd}}
	}

	c := clustertest.Reopen(t, directory)
	expectRecords := func(first, end int, arguments ...string) {
		t.Helper()
		arguments = append([]string{"read", "--count", fmt.Sprint(end - first), "--min-offset", fmt.Sprint(end - 1)}, arguments...)
		if actual := c.MustRun("", arguments...); actual != formatRecords(first, end) {
			t.Fatalf("%q returned %d records from %.6q, expected offsets %d to %d", arguments, strings.Count(actual, "\n"), actual, first, end-1)
		}
	}
	expectEverything := func(end int) {
		t.Helper()
		c.AwaitHealthy()
		c.AwaitFullStatus("the log is archived", func(status *admin.Status) bool {
			return status.Archive.EndOffset != nil && int(*status.Archive.EndOffset) == end
		})
		expectRecords(0, detachedEnd, "--node", "east-1", "--from", "0")
		expectRecords(longFirst, end, "--node", "east-1", "--from", fmt.Sprint(longFirst))
		expectRecords(holdStart, end, "--node", "east-2", "--from", fmt.Sprint(holdStart))
		archived[len(archived)-1].End = ids.Offset(end)
		for _, part := range archived {
			expectRecords(int(part.First), int(part.End), "--node", "main-2", "--from", fmt.Sprint(part.First))
		}
		c.MustRun("", "verify")
	}
	expectEverything(savedEnd)
	entries, err := c.GetAdmin().GetHistory(c.NewContext())
	require.NoError(t, err)
	for _, entry := range entries[before.Epoch:] {
		if strings.Contains(entry.Summary, "resync") {
			t.Fatalf("a standby lost its hold in epoch %d: %s", entry.Epoch, entry.Summary)
		}
	}

	c.MustRun(formatRecords(savedEnd, 7500), "append")
	c.Must(errors.Join(c.Kill("main", "east", "west"), c.Start("main", "east", "west")))
	expectEverything(7500)
	c.MustRun("", "archive", "show", "file://"+filepath.Join(directory, "archive")) // It now has documents of two versions.
}
