package hostcore

import (
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/replication"
)

func TestFileErrorOfOneLogDoesNotHaltTheHost(t *testing.T) {
	f := newFixture(t)
	f.createLog()
	haltReplica := func(r *Replica) (hostError error) {
		f.HandleOutput(f.now, r, &replication.Ready{Halt: syscall.EIO})
		return f.TakeReady(f.now).Halt
	}
	require.NoError(t, haltReplica(f.getReplica(testLog)))
	knownbug.ExpectFailure(t, "An error in the files of `default` ends the process", syscall.EIO.Error(), haltReplica(f.defaultReplica))
}
