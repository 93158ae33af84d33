package moves

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	historyRecordCount = 2000
	exitPending        = 4
)

// createLogWithLastCopy creates the log orders, and returns the asynchronous standby whose own window has the last copy of its start.
func createLogWithLastCopy(t *testing.T, cluster *clustertest.Cluster, replicas string) (keeper string) {
	cluster.CreateLogs("orders", "--replicas", replicas, "--set", "segment_bytes=16KiB", "--set", "history_bytes=32KiB")
	orders := cluster.ForLog("orders")
	keeper = getConfiguration(cluster, "orders").ListMembersInOrder()[2].Name
	cluster.MustRun("", "standby", "set", keeper, "history", "7d", "--log", "orders", "--yes")
	writer := orders.NewClient()
	for first := 0; first < historyRecordCount; first += 20 {
		var records [][]byte
		for offset := range 20 {
			records = append(records, formatRecord("orders", first+offset))
		}
		_, err := writer.Append(cluster.NewContext(), records...)
		require.NoError(t, err)
	}
	orders.AwaitStatus("only "+keeper+" has the first record", func(status *admin.Status) bool {
		return !slices.ContainsFunc(status.Members, func(member admin.MemberStatus) bool {
			return member.FirstOffset == nil || (*member.FirstOffset == 0) != (member.Name == keeper)
		})
	})
	for _, member := range getConfiguration(cluster, "orders").Members { // The others pass the read on to keeper.
		clustertest.WaitUntil(t, func() error {
			return findReadProblemFrom(cluster.NewContext(), writer, "orders", member.Name, new(client.Offset(0)), historyRecordCount)
		})
	}
	return keeper
}

func TestMovedReplicaHandsOverItsOwnWindow(t *testing.T) {
	cluster := startCluster(t)
	keeper := createLogWithLastCopy(t, cluster, "auto")
	cluster.MustRun("", "standby", "remove", keeper, "--yes", "--wait")

	moved := getConfiguration(cluster, "orders")
	index := slices.IndexFunc(moved.Members, func(member topology.Member) bool { return member.History != nil })
	require.Equal(t, "whether a replica has the window, and the losses", []any{index >= 0, len(moved.Losses)}, []any{true, 0})
	require.NoError(t, findReadProblem(cluster.NewContext(), cluster.NewClient(), "orders", moved.Members[index].Name, historyRecordCount))
}

func TestLastCopyHoldsARemovalUntilItsLossIsAllowed(t *testing.T) {
	cluster := startCluster(t)
	keeper := createLogWithLastCopy(t, cluster, "all")
	pending := cluster.Run("", "standby", "remove", keeper, "--yes", "--timeout", "2s")
	require.Equal(t, "the exit status of "+pending.String(), pending.Status, exitPending)
	clustertest.WaitUntil(t, func() error {
		if listed := cluster.MustRun("", "log", "list"); !strings.Contains(listed, "a history window that no other replica keeps") {
			return fmt.Errorf("the list does not say what blocks the move:\n%s", listed)
		}
		return nil
	})
	// A log that is moved later shows that the primary has had the time to complete a removal.
	cluster.CreateLogs("later", "--replicas", "main=3")
	cluster.MustRun("", "log", "place", "later", "--replicas", "main=2", "--yes", "--wait")
	require.NoError(t, findReadProblem(cluster.NewContext(), cluster.NewClient(), "orders", keeper, historyRecordCount))

	cluster.MustRun("", "standby", "remove", keeper, "--allow-history-loss", "--yes", "--wait")
	status := cluster.ForLog("orders").AwaitStatus("the replica has left", func(status *admin.Status) bool {
		return status.FindMember(keeper) == nil
	})
	require.Equal(t, "the count of recorded losses", len(status.Configuration.Losses), 1)
	require.Equal(t, "the first lost offset", status.Configuration.GetLostRanges().GetFirst().Offset, 0)
}
