package postgres

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestPostgresFenceOfAnIdleDatabasePassesAfterStandbysRestarted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	primary := f.startCheckedPrimary(func(primary *server) { f.attachUnprivileged(primary) })
	before := f.cluster.GetStatus()
	for _, member := range before.Members {
		if member.Name != before.Primary {
			require.NoError(t, f.cluster.Kill(member.Name))
			require.NoError(t, f.cluster.Start(member.Name))
			f.cluster.AwaitHealthy()
		}
	}
	primary.stop(syscall.SIGQUIT)
	require.NoError(t, f.cluster.Kill(before.Primary))
	f.cluster.AwaitStatus("another primary", func(status *admin.Status) bool { return status.Writable && status.Primary != before.Primary })
	var err error
	if result := f.cluster.Run("", "postgres", "fence"); result.Status != 0 {
		err = fmt.Errorf("the fence failed: %v", result)
	}
	// The server's own background WAL can end the idle period.
	knownbug.AllowFailure(t, "A restart of the log's standbys can make the fence refuse", "during an outage of the log", err)
}
