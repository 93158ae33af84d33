package archive

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestEveryNodeServesTheIntactRecordsOfADamagedLastCopy(t *testing.T) {
	t.Parallel()
	f := startFixture(t, newTopology())
	f.MustRun("", "standby", "set", "east-1", "history", "until_trim", "--yes", "--wait")
	for range 24 { // Each segment gets several batches.
		f.appendRecords(windowRecords / 12)
	}
	f.awaitReleased(windowRecords/2, "main-1", "main-2", "main-3")
	f.Must(f.Kill("east-1"))
	paths, err := filepath.Glob(filepath.Join(f.GetDataDirectory("east-1"), "log", "*.log"))
	f.Must(err)
	f.damageFile(paths[0])
	f.Must(f.Start("east-1"))
	var lost ids.RangeSet
	clustertest.WaitUntil(t, func() error {
		result := f.Run("", "verify")
		if lost = f.GetStatus().Configuration.GetLostRanges(); len(lost) == 0 {
			return fmt.Errorf("no loss is recorded; verify: %v", result)
		}
		return nil
	})
	last := int(lost.GetEnd().Offset) - 1
	clustertest.WaitUntil(t, func() error {
		if result := f.Run("", "read", "--node", "main-2", "--from", "0"); !strings.HasPrefix(result.Stdout, f.formatRecords(0, 1)) || !strings.Contains(result.Stderr, "released") {
			return fmt.Errorf("a read from offset 0 returned %d bytes and %q, expected records up to a released one", len(result.Stdout), result.Stderr)
		}
		if result := f.Run("", "read", "--node", "main-2", "--from", fmt.Sprint(last)); result.Stdout != f.formatRecords(last, f.end) {
			return fmt.Errorf("a read from offset %d returned %d bytes and %q, expected all later records", last, len(result.Stdout), result.Stderr)
		}
		return nil
	})
}
