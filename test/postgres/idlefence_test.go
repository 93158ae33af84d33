package postgres

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestPostgresFenceOfAnIdleDatabasePassesAfterStandbysRestarted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	primary := f.startCheckedPrimary(func(primary *server) { f.attachUnprivileged(primary) })
	resumeWriter := primary.suspendBackgroundWriter() // Its WAL would end the idle period.
	before := f.cluster.GetStatus()
	for _, member := range before.Members {
		if member.Name != before.Primary {
			require.NoError(t, f.cluster.Kill(member.Name))
			killedAt := time.Now()
			require.NoError(t, f.cluster.Start(member.Name))
			f.cluster.AwaitHealthy()
			f.awaitStateAfter(killedAt)
		}
	}
	require.NoError(t, f.cluster.Kill(before.Primary))
	require.NoError(t, primary.command.Process.Signal(syscall.SIGQUIT))
	resumeWriter()
	primary.awaitExit()
	f.cluster.AwaitStatus("another primary", func(status *admin.Status) bool { return status.Writable && status.Primary != before.Primary })
	f.cluster.MustRun("", "postgres", "fence")
}

func TestPostgresFenceOfAnIdleDatabasePassesJustAfterStandbysRestarted(t *testing.T) {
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
	// The receiver normally stores its next check in time.
	knownbug.AllowFailure(t, "A loss just after a restart of the log's standbys can make the fence refuse", "during an outage of the log", err)
}

// awaitStateAfter waits until the log has a record of the source's state with a timestamp after minTime.
func (f *fixture) awaitStateAfter(minTime time.Time) {
	f.t.Helper()
	ctx, reader := f.cluster.NewContext(), f.cluster.NewClient().NewReader(client.ReadOptions{Follow: true})
	defer reader.Close()
	for {
		record, err := reader.Next(ctx)
		require.NoError(f.t, err)
		if record.Time.After(minTime) && bytes.Contains(record.Data, []byte(`"started_at"`)) {
			return
		}
	}
}
