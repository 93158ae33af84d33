package postgres

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

// TestPostgresReceiverReplacesAnInvalidatedSlot matters most on PostgreSQL 16 and 17, which
// stream from such a slot but retain no WAL for it.
func TestPostgresReceiverReplacesAnInvalidatedSlot(t *testing.T) {
	t.Parallel()
	for _, isAdvanced := range []bool{false, true} {
		t.Run(fmt.Sprint("advanced=", isAdvanced), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			primary, receiver := f.startPrimary()
			stopAndRemoveWAL := func() {
				receiver.stop(syscall.SIGTERM)
				primary.awaitCondition("NOT active FROM pg_replication_slots")
				for range 3 {
					primary.execute("SELECT pg_switch_wal()", "CHECKPOINT")
				}
			}
			primary.changeSetting("max_slot_wal_keep_size", "0")
			stopAndRemoveWAL()
			primary.awaitCondition("wal_status = 'lost' FROM pg_replication_slots")
			primary.changeSetting("max_slot_wal_keep_size", "-1")
			if isAdvanced {
				// This leaves the slot as an earlier receiver did. PostgreSQL 18 refuses it.
				require.NoError(t, os.Mkdir(f.getPath("wal"), 0o700))
				f.grantAccess(f.getPath("wal"))
				other := startProcess(t, f.newCommand("pg_receivewal", "--dbname", primary.dsn, "--directory=wal", "--slot=epochlog", "--synchronous", "--no-loop"), syscall.SIGINT)
				clustertest.WaitUntil(t, func() error {
					if isSet, err := query[bool](primary, "SELECT restart_lsn IS NOT NULL FROM pg_replication_slots"); !other.hasExited() && (err != nil || !isSet[0]) {
						return fmt.Errorf("pg_receivewal has not advanced the slot (error: %w)", err)
					}
					return nil
				})
				other.stop(syscall.SIGINT)
			}

			f.startOver()
			receiver = f.startReceiver(primary)
			primary.awaitCondition("coalesce(bool_and(active AND wal_status = 'reserved'), false) FROM pg_replication_slots")
			primary.execute("INSERT INTO commits VALUES (1)")
			primary.takeBackup("backup")
			stopAndRemoveWAL()
			f.startReceiver(primary).awaitOutput("streaming WAL")
			primary.execute("INSERT INTO commits VALUES (2)")
			expectCommits(f.startRecovery("backup", "restored", "").awaitWritable(), 1, 2)
		})
	}
}

// startOver discards all WAL as documented, once the log has noticed that no receiver is connected.
func (f *fixture) startOver() {
	clustertest.WaitUntil(f.t, func() error {
		if result := f.cluster.Run("", "trim", fmt.Sprint(f.getSavedOffset()), "--yes"); result.Status != 0 {
			return fmt.Errorf("trim: %v", result)
		}
		return nil
	})
}
