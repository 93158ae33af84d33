package postgres

import (
	"errors"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
)

const createSlot = "SELECT pg_create_physical_replication_slot('epochlog', true)"

// Patroni creates each permanent slot on every standby, whatever that standby has replayed.
func TestPostgresSlotOfAPromotedCopyProvesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	_, diverged := f.startDivergedCopy()
	f.appendCheckpointOfCopy(diverged)
	diverged.stop(syscall.SIGQUIT)
	f.writeFile("copy/standby.signal", "")
	diverged = f.startServer("copy", quietSetting)
	diverged.awaitCondition("pg_is_in_recovery()")
	diverged.execute(createSlot)
	f.cluster.MustRun("", "postgres", "fence", "--accept-async", "unverified")
	diverged.execute("SELECT pg_promote()")
	f.expectUnproven(diverged)
}

func TestPostgresRefusesACopyWithAManuallyCreatedSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	_, diverged := f.startDivergedCopy()
	f.appendCheckpointOfCopy(diverged)
	diverged.execute(createSlot)
	var err error
	if receiver, _ := f.offerServer(diverged); receiver != nil {
		err = errors.New("the log accepted the copy")
	}
	knownbug.ExpectFailure(t, "A diverged copy can attach if you create the receiver's slot on it", "accepted the copy", err)
}
