package fault

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

func TestLargeRecordsCostThePrimaryNoMemoryForEachStandbyOrReader(t *testing.T) {
	if clustertest.IsRaceBuild() {
		t.Skip("the race detector distorts memory use")
	}
	const largeRecordBytes, recordCount, readerCount, maxGrowthBytes = 16 << 20, 4, 16, 256 << 20
	description := newTopology(newSite("main", 3, 1), newSite("east", 6, 0))
	description.Policy.MaxRecordBytes, description.Policy.History.Bytes = largeRecordBytes, 2*recordCount*largeRecordBytes
	description.Policy.SyncTimeout, description.Policy.FailureTimeout, description.Nodes[0].CacheBytes = time.Minute, time.Minute, 4<<20
	c := clustertest.Start(t, description)
	before, err := c.MeasureUsage("main-1")
	c.Must(err)

	writer, data := c.NewClient(), make([]byte, largeRecordBytes)
	_, _ = rand.Read(data) // It never fails.
	for range recordCount {
		_, err := writer.Append(c.NewContext(), data)
		c.Must(err)
	}
	var readers errgroup.Group
	for index := range readerCount {
		node := "main-1"
		if index == 0 {
			node = "east-6"
		}
		readers.Go(func() error {
			result := c.Run("", "read", "--node", node, "--from", "3", "--min-offset", "3", "--format", "raw", "--timeout", "80s")
			if !bytes.Equal([]byte(result.Stdout), data) {
				return fmt.Errorf("%s returned %d bytes that are not the record: %s", node, len(result.Stdout), result.Stderr)
			}
			return nil
		})
	}
	c.Must(readers.Wait())
	after, err := c.MeasureUsage("main-1")
	c.Must(err)
	growth := after.PeakResidentBytes - before.PeakResidentBytes
	if t.Logf("the primary's memory grew by %d MiB", growth>>20); growth > maxGrowthBytes {
		t.Fatalf("expected at most %d MiB", maxGrowthBytes>>20)
	}
}
