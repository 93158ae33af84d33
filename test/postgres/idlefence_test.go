package postgres

import (
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestPostgresFenceOfAnIdleDatabasePassesJustAfterStandbysRestarted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	primary := f.startCheckedPrimary(func(primary *server) { f.attachAsDocumented(primary) })
	primary.stop(syscall.SIGQUIT) // No check can follow the restarts.
	before := f.cluster.GetStatus()
	for _, member := range before.Members {
		if member.Name != before.Primary {
			require.NoError(t, f.cluster.Kill(member.Name))
			require.NoError(t, f.cluster.Start(member.Name))
			f.cluster.AwaitHealthy()
		}
	}
	require.NoError(t, f.cluster.Kill(before.Primary))
	f.cluster.AwaitStatus("another primary", func(status *admin.Status) bool { return status.Writable && status.Primary != before.Primary })
	f.cluster.MustRun("", "postgres", "fence")
}
