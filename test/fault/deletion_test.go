package fault

import (
	"context"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/faults"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestDeletionDoesNotReturnWhileTheCommitSetCanAcknowledge(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, stabilizeCommitSet(newTopology(newSite("main", 3, 3))))
	c.CreateLogs("orders")
	orders := c.ForLog("orders")
	writer := orders.NewClient()
	appendRecord := func() error {
		_, err := writer.Append(c.NewContext(), []byte("order"))
		return err
	}
	c.Must(appendRecord())
	c.Must(c.AddPartition(linkemulator.Partition{From: orders.GetStatus().Configuration.ListCommitSetNames()}))

	deleted := make(chan error, 1)
	go func() {
		_, err := orders.GetAdmin().Submit(c.NewContext(), topology.Change{Kind: topology.KindDeleteLog})
		deleted <- err
	}()
	require.WaitUntil(t, time.Minute, "the deletion is committed", func() bool {
		list, err := c.GetAdmin().ListLogRecords(c.NewContext(), "orders")
		return err == nil && list.WitnessMajority && len(list.Logs) == 0
	})
	creating, cancel := context.WithTimeout(c.NewContext(), 2*time.Second)
	defer cancel()
	_, creationErr := c.GetAdmin().CreateLogs(creating, admin.CreateLogsRequest{Names: []string{"orders"}})
	deletionErr := <-deleted
	c.Must(appendRecord())
	require.ErrorIs(t, deletionErr, admin.ErrUnknown)
	expectEqual(t, "whether the name was used again while the old log took appends", creationErr == nil, false)

	c.Must(c.Kill("main-1", "main-2")) // One member is enough.
	c.Heal()
	require.WaitUntil(t, time.Minute, "the repeated deletion returns", func() bool {
		_, err := orders.GetAdmin().Submit(c.NewContext(), topology.Change{Kind: topology.KindDeleteLog})
		return err == nil
	})
	require.ErrorIs(t, appendRecord(), client.ErrLogDeleted)
}

func TestSeveralLogsAreMovedAndCreatedAgainUnderFaults(t *testing.T) {
	t.Parallel()
	c := startClusterWithLoad(t, newTopology(newSite("main", 4, 2), newSite("east", 1, 1)), faults.Options{LogCount: 4})
	episodes := []string{"log-changes", "log-faults", "async-change", "log-deletion", "log-faults"}
	c.inject.RunSchedule(t.Context(), faults.Schedule{Seed: *scheduleSeed, Episodes: episodes, Log: t.Logf})
	report := c.checkPromises()
	if report.DeletedLogs == 0 || report.Logs != 4+report.DeletedLogs {
		t.Errorf("the run had %d logs and deleted %d, expected a deletion, and 4 logs at its end", report.Logs, report.DeletedLogs)
	}
	for _, promise := range []history.Promise{history.PromiseNoHoldAfterRemoval, history.PromiseLogsIsolated} {
		if report.Verdicts[promise-1].CheckCount == 0 {
			t.Errorf("promise %d was not exercised", promise)
		}
	}
}
