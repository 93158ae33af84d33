package fault

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

// readCursors returns the cursor of each record, as a consumer of `read --json` gets it.
func readCursors(c *clustertest.Cluster) (cursors []client.Cursor) {
	for line := range strings.Lines(c.MustRun("", "read", "--json")) {
		var record struct{ Cursor client.Cursor }
		c.Must(json.Unmarshal([]byte(line), &record))
		cursors = append(cursors, record.Cursor)
	}
	return cursors
}

// expectDivergence restarts every kind of consumer at a cursor whose record was lost.
func expectDivergence(t *testing.T, c *clustertest.Cluster, lost client.Cursor) {
	t.Helper()
	for _, options := range []client.ReadOptions{{After: lost}, {After: lost, Follow: true}, {After: lost, Site: "east"}} {
		reader := c.NewClient().NewReader(options)
		record, err := reader.Next(c.NewContext())
		if reader.Close(); !errors.Is(err, client.ErrDiverged) {
			t.Fatalf("a read with %+v returned %q and the error %v, expected ErrDiverged", options, record.Data, err)
		}
	}
	if result := c.Run("", "read", "--after", lost.String()); result.Status != 1 || result.Stdout != "" || !strings.Contains(result.Stderr, "data loss") {
		t.Fatalf("read --after %s gave %v, expected status 1 and a report of the data loss", lost, result)
	}
}
