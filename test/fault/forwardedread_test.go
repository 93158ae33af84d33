package fault

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// The record takes 8 s on the link, which is longer than a holder may be silent.
func TestReadThroughAnotherNodeGetsALargeRecordOverASlowLink(t *testing.T) {
	t.Parallel()
	description := clustertest.NewStableTopology()
	description.Policy.History = topology.HistoryWindow{Bytes: clustertest.SegmentBytes}
	description.Nodes[3].History = &topology.HistoryWindow{UntilTrim: true}
	c := clustertest.Start(t, description)
	log, expected := c.NewClient(), make([]byte, 1<<20)
	_, _ = rand.Read(expected) // It never fails.
	for range 5 {
		_, err := log.Append(c.NewContext(), expected)
		c.Must(err)
	}
	c.AwaitStatus("only east-1 has the first record", func(status *admin.Status) bool {
		for _, member := range status.Members {
			if member.FirstOffset == nil || member.Site == "main" && *member.FirstOffset == 0 {
				return false
			}
		}
		return true
	})
	c.Must(c.SetLink(linkemulator.Link{A: "main", B: "east", Shape: linkemulator.Shape{BytesPerSecond: 128 << 10}}))

	reader := log.NewReader(client.ReadOptions{Node: "main-2", From: new(client.Offset(0)), Count: 1})
	defer reader.Close()
	actual, err := reader.Next(c.NewContext())
	c.Must(err)
	require.Equal(t, "whether the record has its bytes", bytes.Equal(actual.Data, expected), true)
}
