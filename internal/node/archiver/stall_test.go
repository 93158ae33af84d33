package archiver

import (
	"log/slog"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestNewPrimaryHoldsStalledLogUntilTheMembersHaveReported(t *testing.T) {
	now, stalled := time.Unix(1e6, 0), ids.NewRangeSet(ids.Range{End: ids.Point{Position: 100, Offset: 10}})
	successor, reader := NewWorker(slog.New(slog.DiscardHandler)), Member{Member: &topology.Member{ID: 1}, Report: wire.ArchiveReport{Stalled: &stalled}, Stored: stalled}
	cluster := &Cluster{Configuration: new(topology.Configuration), Members: []Member{reader}}
	previous := NewCoordinator(now, NewWorker(successor.logger))
	previous.Update(now, cluster)
	successor.HandleOrder(new(previous.MakeOrder(cluster, 2)))

	next := NewCoordinator(now, successor)
	require.Equal(t, "stalled log in the first plan", next.DescribeHolder(cluster.Configuration, nil).Stalled, stalled)
	cluster.Members[0].Report = wire.ArchiveReport{}
	next.Update(now.Add(time.Second), cluster)
	require.Equal(t, "stalled log before the reports", next.DescribeHolder(cluster.Configuration, nil).Stalled, stalled)
	next.Update(now.Add(inheritedStallDuration), cluster)
	require.Equal(t, "count of stalled ranges after the reports", len(next.DescribeHolder(cluster.Configuration, nil).Stalled), 0)
}
