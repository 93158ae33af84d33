package fault

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

func TestTrimsDoNotStarveChangesThatWaitForASilentProcess(t *testing.T) {
	t.Parallel()
	layout := stabilizeCommitSet(newTopology(newSite("main", 2, 0), newSite("east", 3, 4)))
	layout.Policy.History, layout.Policy.SyncStandbys = topology.HistoryWindow{UntilTrim: true}, 1
	c := clustertest.Start(t, layout)
	c.MustRun(strings.Repeat("record\n", 5000), "append")
	awaitSavedOffset(c, "east-1", 5000)
	c.Must(c.Pause("witness-4", "east-3"))
	c.AwaitFullStatus("another witness leads", func(status *admin.Status) bool {
		return status.WitnessMajority && slices.ContainsFunc(status.Witnesses, func(witness admin.WitnessStatus) bool { return witness.Leader })
	})

	ctx, cancel := context.WithCancel(t.Context())
	var trims sync.WaitGroup
	defer trims.Wait()
	defer cancel()
	trims.Go(func() {
		for offset := ids.Offset(1); wait.Sleep(ctx, 100*time.Millisecond) == nil; offset++ {
			_, _ = c.GetAdmin().Submit(ctx, topology.Change{Kind: topology.KindTrim, Offset: offset}) // The test waits for one to commit.
		}
	})
	c.MustRun("", "witness", "remove", "witness-4", "--yes")
	c.MustRun("", "standby", "remove", "east-3", "--yes")
	c.Must(c.Pause("main"))
	c.AwaitStatus("every witness misses the primary", func(*admin.Status) bool { return c.Run("", "failover", "--allow-data-loss", "--dry-run").Status == 0 })
	confirmed := topology.Change{Kind: topology.KindAllowDataLoss, IfEpoch: c.GetStatus().Epoch}
	c.AwaitStatus("a trim follows the confirmed plan", func(status *admin.Status) bool { return status.Epoch > confirmed.IfEpoch })
	_, err := c.GetAdmin().SubmitAcrossTrims(c.NewContext(), confirmed)
	c.Must(err)
}
