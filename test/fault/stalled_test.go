package fault

import (
	"net/http"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

func TestStalledReadersCostThePrimaryBoundedMemoryAndStopNoOne(t *testing.T) {
	if clustertest.IsRaceBuild() {
		t.Skip("the race detector distorts memory use")
	}
	// The log exceeds a socket's buffers, and the readers' messages are several times the budget.
	const recordBytes, recordCount, readerCount, maxGrowthBytes = 900 << 10, 12, 300, 200 << 20
	description := newTopology(newSite("main", 3, 1))
	description.Policy.History.Bytes = 1 << 30
	c := clustertest.Start(t, description)
	writer := c.NewClient()
	appendRecords := func() {
		for range recordCount {
			_, err := writer.Append(c.NewContext(), make([]byte, recordBytes))
			c.Must(err)
		}
	}
	appendRecords()
	term := c.GetStatus().Term
	before, err := c.MeasureUsage("main-1")
	c.Must(err)

	var opening errgroup.Group
	opening.SetLimit(16)
	url, httpClient := "https://"+c.FindProcess("main-1").Address+"/v1/records?follow=true", c.GetAdmin().GetHTTPClient()
	for range readerCount / 2 {
		reader := writer.NewReader(client.ReadOptions{Node: "main-1", Follow: true})
		t.Cleanup(reader.Close)
		opening.Go(func() error {
			_, err := reader.Next(c.NewContext())
			return err
		})
		opening.Go(func() error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
			if err != nil {
				return err
			}
			response, err := httpClient.Do(request)
			if err == nil {
				t.Cleanup(func() { _ = response.Body.Close() })
			}
			return err
		})
	}
	c.Must(opening.Wait())

	appendRecords()
	expectEqual(t, "the bytes of a healthy read", len(c.MustRun("", "read", "--node", "main-1", "--format", "raw")), 2*recordCount*recordBytes)
	expectEqual(t, "the term", c.GetStatus().Term, term)
	after, err := c.MeasureUsage("main-1")
	c.Must(err)
	growth := after.PeakResidentBytes - before.PeakResidentBytes
	if t.Logf("the primary's memory grew by %d MiB", growth>>20); growth > maxGrowthBytes {
		t.Fatalf("expected at most %d MiB", maxGrowthBytes>>20)
	}
}
