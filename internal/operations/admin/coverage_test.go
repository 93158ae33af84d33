package admin

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// newHistoryCluster has the records before offset 9,000,000 only on east-1 and east-2.
func newHistoryCluster(t *testing.T) *fakeCluster {
	t.Helper()
	cluster := newFakeCluster(t)
	for _, name := range []string{"east-1", "east-2"} {
		cluster.commitChange(topology.Change{Kind: topology.KindSetMember, Name: name, Key: "history", Value: "30d"})
	}
	for _, member := range cluster.configuration.Members {
		reported := topology.Copy{Member: member.ID, Epoch: cluster.configuration.Epoch, Ranges: ids.RangeSet{{End: savedPoint}}, Saved: savedPoint, PolicyStart: firstPoint}
		if member.History == nil {
			reported.Ranges[0].First, reported.IsCurrent = firstPoint, true
		}
		cluster.processes[member.Name].Node.Copy = reported
	}
	return cluster
}

func TestHistoryGuardTrustsOnlyItsOwnEvidence(t *testing.T) {
	faults := map[string]func(*fakeCluster){
		"unreachable": func(c *fakeCluster) { c.killProcesses("east-2") },
		"frozen":      func(c *fakeCluster) { c.processes["east-2"].isFrozen = true },
		"damaged":     func(c *fakeCluster) { c.processes["east-2"].Node.Report.Damaged = true },
		"old epoch":   func(c *fakeCluster) { c.processes["east-2"].Node.Copy.Epoch-- },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, removal := newHistoryCluster(t), newRemoval("east-1")
				removal.Copies = []topology.Copy{cluster.processes["east-1"].Node.Copy, cluster.processes["east-2"].Node.Copy}
				injectFault(cluster)
				_, _, err := executeChange(t, cluster, ChangeRequest{Change: removal})
				expectContains(t, err, "last copy of offsets 0 to 8999999,")
				outcome, _, err := executeChange(t, cluster, ChangeRequest{Change: removal, DryRun: true})
				expectEqual(t, "error of the dry run", nil, err)
				expectEqual(t, "history loss", "offsets 0 to 8999999", topology.FormatRanges(outcome.HistoryLoss))
			})
		})
	}
}

func TestConcurrentRemovalsLeaveOneCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newHistoryCluster(t)
		client, committer := cluster.newClient(), &fakeCommitter{configuration: cluster.configuration}
		committer.beforeCommit = func() {
			if _, err := cluster.newClient().ExecuteChange(t.Context(), committer, ChangeRequest{Change: newRemoval("east-1")}); err != nil {
				t.Error(err)
			}
		}
		_, err := client.ExecuteChange(t.Context(), committer, ChangeRequest{Change: newRemoval("east-2")})
		expectContains(t, err, "last copy of offsets 0 to ")
	})
}

// A standby that only answers later than the others must not be removed like a stopped one, without a verification.
func TestRemovalWaitsForTheReportOfAConnectedStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, startedAt := newFakeCluster(t), time.Now()
		cluster.processes["east-1"].isFrozen = true
		_, _, err := executeChange(t, cluster, ChangeRequest{Change: newRemoval("east-1")})
		expectEqual(t, "error", nil, err)
		expectEqual(t, "elapsed time", time.Second, time.Since(startedAt))
	})
}
