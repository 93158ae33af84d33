package fault

import (
	"fmt"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestHandleNeverPassesToTheLogThatTookItsNameInARecovery(t *testing.T) {
	c := startWithRemoteWitnesses(t)
	earlier := createLogWithRecord(c, "orders", "east=2", "earlier")
	earlierID := earlier.GetStatus().LogID
	oldName := topology.FormatOldLogName("orders", earlierID)
	renamed, handle := c.ForLog(oldName), earlier.NewClient()
	c.Must(handle.Connect(c.NewContext()))
	c.Must(c.Pause("east"))
	restartWitnesses(c, c.Wipe)
	awaitFinding(c, "no_witness_majority", "--trust-disks")
	c.MustRun("", "failover", "--trust-disks", "--yes")
	c.MustRun("", "failover", "--allow-data-loss", "--yes", "--appointee", "")
	later := createLogWithRecord(c, "orders", "main=3", "later")
	c.Must(c.Resume("east"))
	clustertest.WaitUntil(t, func() error {
		if result := renamed.Run("", "read"); result.Status != 0 {
			return fmt.Errorf("read %s: %v", oldName, result)
		}
		return nil
	})

	err := handle.Trim(c.NewContext(), 1)
	require.ErrorIs(t, err, client.ErrLogDeleted)
	_, err = handle.Append(c.NewContext(), []byte("refused"))
	require.ErrorIs(t, err, client.ErrLogDeleted)
	pinned := c.GetAdmin().ForLogID("orders", earlierID)
	_, err = pinned.PlanChange(c.NewContext(), topology.Change{Kind: topology.KindSetPolicy, Key: "sync_timeout", Value: "1s"})
	require.ErrorContains(t, err, oldName)
	_, err = pinned.Submit(c.NewContext(), topology.Change{Kind: topology.KindDeleteLog})
	require.ErrorContains(t, err, oldName)
	expectEqual(t, "the renamed log", renamed.MustRun("", "read"), "earlier\n")
	expectEqual(t, "the later log", later.MustRun("", "read"), "later\n")
}
