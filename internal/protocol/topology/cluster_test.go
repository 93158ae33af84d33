package topology

import (
	"encoding/json"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func listClusterChanges() []Change {
	return []Change{
		{Kind: KindAddWitness, Witness: Witness{Name: "w6", Site: "main", Address: "w6:7400"}},
		{Kind: KindRemoveWitness, Name: "w5"},
		{Kind: KindReadmitWitness, Witness: Witness{ID: 10}},
		{Kind: KindAddStandby, Member: Member{Name: "east-2", Site: "east", Address: "east-2:7400"}},
		{Kind: KindRevoke, Revocation: Revocation{Name: "application"}},
		{Kind: KindRebalance},
		{Kind: KindPauseFailover, Until: testTime.Add(time.Hour)},
		{Kind: KindSetPolicy, Key: "failure_timeout", Value: "5s"},
	}
}

func listLogChanges() []Change {
	return []Change{
		{Kind: KindSetPolicy, Key: "sync_timeout", Value: "5s"},
		{Kind: KindTrim, Offset: 1},
		{Kind: KindSetCommitSet, CommitSet: []Process{{Member: 1, Boot: "a"}, {Member: 2, Boot: "b"}, {Member: 4, Boot: "d"}}},
		{Kind: KindFailover, Successor: Process{Member: 2, Boot: "b"}, Evidence: &Evidence{}},
	}
}

// Released clients ignore a location whose epoch is not higher, so they would never learn of a new witness or node.
func TestChangeOfTheClusterRaisesBothEpochs(t *testing.T) {
	for _, change := range listClusterChanges() {
		current := newRunningConfiguration(t)
		current.Epoch = 40
		next, err := Apply(current, completeChange(current, change))
		require.NoError(t, err)
		require.Equal(t, "the epoch of `default` after "+string(change.Kind), next.Epoch, 41)
		require.Equal(t, "the cluster's epoch after "+string(change.Kind), next.ClusterEpoch, 41)
		require.Equal(t, "the previous record", current.Cluster, newTestGenesis(t).Cluster)
	}
}

func TestChangeOfALogLeavesTheClusterAsItIs(t *testing.T) {
	for _, log := range []ids.LogID{ids.DefaultLog, 7} {
		for _, change := range listLogChanges() {
			current := newRunningConfiguration(t)
			current.Log, change.Log = log, log
			next, err := Apply(current, completeChange(current, change))
			require.NoError(t, err)
			require.Equal(t, "the log's epoch after "+string(change.Kind), next.Epoch, current.Epoch+1)
			require.Equal(t, "the cluster after "+string(change.Kind), next.Cluster, current.Cluster)
		}
	}
}

func requireRefusal(t *testing.T, current *View, change Change, expected string) {
	t.Helper()
	if _, err := Apply(current, completeChange(current, change)); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("a %s change gave the error %v, expected one with %q", change.Kind, err, expected)
	}
}

func TestOnlyTheDefaultLogChangesTheCluster(t *testing.T) {
	current := newRunningConfiguration(t)
	current.Log, current.Name = 7, "orders"
	for _, change := range listClusterChanges() {
		change.Log = current.Log
		expected := "concerns the whole cluster, not log orders"
		if change.Kind == KindAddStandby {
			expected = "needs a node of the cluster"
		}
		requireRefusal(t, current, change, expected)
	}
}

func TestChangeOfAnotherLogIsRefused(t *testing.T) {
	for _, change := range listLogChanges() {
		change.Log = 7
		requireRefusal(t, newRunningConfiguration(t), change, "is for log 7, not for log 0")
	}
}

func TestNodeLeavesTheClusterWithTheDefaultLog(t *testing.T) {
	for log, expectedCount := range map[ids.LogID]int{ids.DefaultLog: 4, 7: 5} {
		current := newRunningConfiguration(t)
		current.Log, current.FindMemberByName("west-1").Retiring = log, true
		next, err := Apply(current, completeChange(current, Change{Kind: KindFinishRemoval, Log: log, Name: "west-1"}))
		require.NoError(t, err)
		require.Equal(t, "counts of members and nodes", []int{len(next.Members), len(next.Nodes)}, []int{4, expectedCount})
	}
}

func TestReopenedReplicaIsNeitherPrimaryNorSuccessor(t *testing.T) {
	current := newRunningConfiguration(t)
	proposer, successor := current.CommitSet[0], current.CommitSet[1]
	proposer.Incarnation, successor.Incarnation = 1, 1
	requireRefusal(t, current, Change{Kind: KindSetCommitSet, Proposer: proposer, CommitSet: current.CommitSet}, "only the primary")
	requireRefusal(t, current, Change{Kind: KindFailover, Successor: successor, Evidence: &Evidence{}}, "is not a synchronous standby")
}

func TestViewHasTheReleasedJSONForm(t *testing.T) {
	released, err := os.ReadFile("testdata/configuration-14876c23.json")
	var view View
	require.NoError(t, errors.Join(err, json.Unmarshal(released, &view)))
	require.NoError(t, view.Validate())
	require.Equal(t, "the cluster's epoch", view.ClusterEpoch, ids.ClusterEpoch(view.Epoch))
	require.Equal(t, "failure_timeout", view.FailureTimeout, 2*time.Second)
	require.Equal(t, "count of nodes", len(view.Nodes), 4)

	encoded, err := json.Marshal(view)
	var actual, expected map[string]any
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &actual), json.Unmarshal(released, &expected)))
	delete(actual, "baseline") // Its windows have another form now.
	delete(expected, "baseline")
	require.Equal(t, "the encoded view", actual, expected)
}
