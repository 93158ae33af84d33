package postgres

import (
	"bytes"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

const (
	createSlot  = "SELECT pg_create_physical_replication_slot('epochlog', true)"
	advanceSlot = "SELECT pg_replication_slot_advance('epochlog', pg_current_wal_lsn())"
)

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
	f.expectUnproven(diverged)
}

// With archive_mode, a shutdown switches the segment, and its checkpoint recycles all that the slot does not retain.
func TestPostgresSlotRetainsTheLastCommitThroughAShutdown(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	// A walsender that waited for more than the receiver reports would never stop.
	settings := []string{quietSetting, "archive_mode=on", "archive_command=true", "wal_sender_timeout=0"}
	primary, receiver := f.startPrimary(settings...)
	primary.execute("INSERT INTO commits VALUES (1)", "SELECT pg_switch_wal()")
	primary.awaitSavedWAL()
	primary.stop(syscall.SIGINT)
	receiver.stop(syscall.SIGTERM)
	primary = primary.restart("primary", append(settings, synchronousSetting)...)
	primary.awaitCondition("count(*) = 0 FROM pg_ls_archive_statusdir() WHERE name LIKE '%.ready'")
	primary.recycleWAL()
	if receiver, cause := f.offerServer(primary); receiver == nil {
		t.Fatalf("the log refused the restarted database: %s", cause)
	}
	primary.execute("INSERT INTO commits VALUES (2)")
}

// The logical walsender waits for the receiver's slot, and the shutdown for that walsender.
func TestPostgresShutsDownWhileLogicalDecodingAwaitsTheSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	if !strings.Contains(f.run("postgres", "--describe-config"), "synchronized_standby_slots") {
		t.Skip("synchronized_standby_slots needs PostgreSQL 17")
	}
	primary, _ := f.startPrimary("wal_level=logical", "synchronized_standby_slots=epochlog")
	primary.execute("CREATE PUBLICATION changes FOR ALL TABLES",
		"SELECT pg_create_logical_replication_slot('consumer', 'pgoutput', failover => true)::text")
	startProcess(t, f.newCommand("pg_recvlogical", "--dbname", primary.dsn, "--slot=consumer", "--start", "--no-loop", "--file=changes",
		"--option=proto_version=1", "--option=publication_names=changes", "--fsync-interval=1", "--status-interval=1"), syscall.SIGKILL)
	primary.awaitCondition("active FROM pg_replication_slots WHERE slot_name = 'consumer'")
	primary.execute("INSERT INTO commits VALUES (1)", "SELECT pg_switch_wal()")
	primary.awaitSavedWAL()
	primary.stop(syscall.SIGINT)
}

// The record lists its locks, which makes it longer than the rest of the segment.
func TestPostgresConfirmsACommitThatEndsInTheNextSegment(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary(quietSetting, "max_prepared_transactions=1")
	conn := primary.openSession("postgres").PgConn()
	const segmentNumber = "SELECT div(pg_current_wal_insert_lsn() - '0/0', 1 << 20)::text"
	primary.execute("SELECT pg_switch_wal()")
	require.NoError(t, conn.Exec(t.Context(), "BEGIN; SELECT pg_logical_emit_message(true, '', repeat('x', 800000));"+
		"SELECT pg_advisory_xact_lock(generate_series(1, 2000))").Close())
	require.NoError(t, conn.Exec(t.Context(), "SELECT pg_logical_emit_message(true, '', "+
		"repeat('x', ((1 << 20) - 16000 - (pg_current_wal_insert_lsn() - '0/0') % (1 << 20))::int))").Close())
	firstSegment := primary.getValue(segmentNumber)
	require.NoError(t, conn.Exec(f.cluster.NewContext(), "PREPARE TRANSACTION 'long'").Close())
	if primary.getValue(segmentNumber) == firstSegment {
		t.Fatalf("the record ends in segment %s, in which it starts", firstSegment)
	}
	// The slot has left the segment of that record's start, so a marker follows.
	primary.awaitCondition("pg_snapshot_xmax(pg_current_snapshot())::text::bigint > transaction::text::bigint + 1 FROM pg_prepared_xacts")
}

// 14876c23 let the slot pass the last commit, so the database has no other proof at the upgrade.
func TestPostgresAcceptsTheSlotOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary(quietSetting)
	resumeWriter := primary.suspendBackgroundWriter()
	primary.execute("INSERT INTO commits VALUES (1)", "SELECT pg_switch_wal()")
	primary.awaitSavedWAL()
	receiver.stop(syscall.SIGTERM)
	primary.awaitCondition("NOT active FROM pg_replication_slots")
	primary.execute(advanceSlot)
	primary.recycleWAL()
	resumeWriter()
	primary.stop(syscall.SIGINT)
	primary = primary.restart("primary", quietSetting, synchronousSetting)
	f.expectUnproven(primary)

	const field = `"is_commit_retained":true`
	state := bytes.Replace(f.awaitStoredText(field), []byte(field), []byte(`"is_commit_retained":false`), 1)
	_, err := f.newPostgresClient().Append(f.cluster.NewContext(), state)
	require.NoError(t, err)
	f.startReceiver(primary)
	primary.execute("INSERT INTO commits VALUES (2)")
}
