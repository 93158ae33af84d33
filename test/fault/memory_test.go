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
	description.Policy.SyncTimeout, description.FailureTimeout, description.Nodes[0].CacheBytes = time.Minute, time.Minute, 4<<20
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
		node, expected, selection := "main-1", data, []string{"--from", "3", "--min-offset", "3"}
		if index == 0 { // An async standby may lag for longer than --min-offset waits.
			node, expected, selection = "east-6", bytes.Repeat(data, recordCount), []string{"--from", "0", "--follow", "--count", "4"}
		}
		readers.Go(func() error {
			result := c.Run("", append([]string{"read", "--node", node, "--format", "raw", "--timeout", "80s"}, selection...)...)
			if !bytes.Equal([]byte(result.Stdout), expected) {
				return fmt.Errorf("%s returned %d bytes that are not the appended ones: %s", node, len(result.Stdout), result.Stderr)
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
