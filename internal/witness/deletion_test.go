package witness

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// addDeletions makes every witness remember count further deletions, as if they had been committed and confirmed.
func (c *cluster) addDeletions(count int) {
	for _, name := range c.witnesses {
		for index := range count {
			c.hosts[name].core.replica.deleteLog(&deletedLog{
				Log: ids.LogID(1 + index), Name: fmt.Sprint("job-", index),
				Entry: topology.HistoryEntry{Epoch: 2, Change: topology.Change{Kind: topology.KindDeleteLog, Time: c.now.UTC()}},
			})
		}
	}
}

func TestDeletionIsPendingUntilAMemberOfItsCommitSetConfirmsIt(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	c.createPlacedLog("orders", "east=1,west=1")
	isPending := func() bool {
		s := c.getLeaderState()
		decoded, err := decodeState(s.encodeSnapshot())
		require.NoError(t, err)
		require.Equal(t, "the deletion in a snapshot", decoded.checkPendingDeletion(decoded.deletedByName["orders"]),
			s.checkPendingDeletion(s.deletedByName["orders"]))
		return s.checkPendingDeletion(s.deletedByName["orders"]) != nil
	}
	c.blockLinks(remoteNodes, c.witnesses)
	c.requireDone(newDeletion("orders", ""))
	c.commitJSON("w1", `{"kind": "remove_standby", "name": "west-1", "allow_history_loss": true}`)
	c.runFor(5 * time.Second)
	require.Equal(t, "whether west-1 has left", c.getLeaderState().isFormerNode("west-1"), true)
	c.commitJSON("w1", `{"kind": "resync_standby", "name": "west-1"}`)
	c.runFor(time.Second)
	require.Equal(t, "whether it is pending after a node was added again", isPending(), true)
	c.addDeletions(maxDeletedLogs)
	require.Equal(t, "whether it is pending after many later deletions", isPending(), true)
	clear(c.blocked)
	c.runFor(3 * time.Second)
	require.Equal(t, "whether it is pending after the partition", isPending(), false)
}

func TestOldDiskRevivesNoLogWhoseDeletionIsForgotten(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithCreatedLogs(t, 0)
	c.createPlacedLog("orders", "main=2,east=1")
	restoreNode := c.saveNodeImage("east-1")
	c.requireDone(newDeletion("orders", ""))
	c.runFor(3 * time.Second)
	c.addDeletions(maxDeletedLogs)
	restoreNode()
	c.runFor(5 * time.Second)
	c.requireWait("")

	// A survey passes over that log, and still finds one whose creation is lost.
	s, entries := c.getLeaderState(), c.hosts["east-1"].node.replicas
	require.Equal(t, "the count of old replicas", len(entries), 1)
	for _, replica := range entries {
		entry := wire.NewSurveyEntry(replica.configuration)
		require.Equal(t, "whether the old log is forgotten", s.isForgotten("east-1", entry), true)
		entry.CreatedAt = c.now
		require.Equal(t, "whether a later log is forgotten", s.isForgotten("east-1", entry), false)
	}
}
