package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestPostgresDiskSnapshotDoesNotDisplaceTheDatabase(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary(quietSetting)
	primary.stop(syscall.SIGINT)
	receiver.stop(syscall.SIGTERM)
	f.copyDirectory("primary", "snapshot")
	snapshot := f.startServer("snapshot", quietSetting).awaitWritable()
	receiver = f.startReceiver(joinHosts("", snapshot.getPort(), primary.getPort()))
	receiver.awaitOutput("the database may still be at " + primary.getAddress())
	f.awaitCheck(2, "may still be at")
	spare := f.startReceiver(snapshot)
	spare.awaitOutput("another receiver still lists the database at " + primary.getAddress())
	spare.stop(syscall.SIGTERM)
	primary = primary.restart("primary", synchronousSetting)
	primary.execute("INSERT INTO commits VALUES (1)")

	// A database that has moved attaches once its old address is no longer listed.
	primary.stop(syscall.SIGINT)
	receiver.stop(syscall.SIGTERM)
	moved := f.startServer("primary", synchronousSetting).awaitWritable()
	f.startReceiver(moved)
	moved.execute("INSERT INTO commits VALUES (2)")
}

// startDivergedCopy returns a copy of the database, without the slot. Each has written a different
// row of equal length. The log has the original's WAL, and the copy has recycled its row's.
func (f *fixture) startDivergedCopy() (original, diverged *server) {
	original, diverged, resumeCopy := f.writeDivergedRows()
	diverged.execute("CHECKPOINT")
	resumeCopy()
	return original, diverged
}

// writeDivergedRows is startDivergedCopy before the copy's checkpoint. resumeCopy resumes its background writer.
func (f *fixture) writeDivergedRows() (original, diverged *server, resumeCopy func()) {
	primary, receiver := f.startPrimary(quietSetting)
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (-1)") // The original then gets no marker, which the copy would lack.
	primary.stop(syscall.SIGINT)
	receiver.stop(syscall.SIGTERM)
	f.copyDirectory("primary", "copy")
	require.NoError(f.t, os.RemoveAll(f.getPath("copy", "pg_replslot", "epochlog")))
	original, diverged = primary.restart("primary", quietSetting, synchronousSetting), f.startServer("copy", quietSetting).awaitWritable()
	resumeOriginal, resumeCopy := original.suspendBackgroundWriter(), diverged.suspendBackgroundWriter()
	receiver = f.startReceiver(original)
	for index, current := range []*server{original, diverged} {
		current.execute("SELECT pg_switch_wal()", fmt.Sprintf("INSERT INTO commits VALUES (%d)", index), "SELECT pg_switch_wal()")
	}
	original.awaitSavedWAL()
	receiver.stop(syscall.SIGTERM)
	resumeOriginal()
	original.stop(syscall.SIGQUIT)
	return original, diverged, resumeCopy
}

func TestPostgresRefusesAnUnprovenServerAtAnotherAddress(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	original, diverged := f.startDivergedCopy()
	expectRefusal := func(arguments ...string) {
		t.Helper()
		if receiver, cause := f.offerServer(diverged, arguments...); receiver != nil || !strings.Contains(cause, "that came from "+original.getAddress()) {
			t.Fatalf("with %q the log accepted the copy, or refused it with %q", arguments, cause)
		}
	}
	expectRefusal("--allow-fork")

	f.appendCheckpointOfCopy(diverged)
	expectRefusal()
}

// appendCheckpointOfCopy gives the log the checkpoint that the original would have written in the same second, and the WAL of actions.
func (f *fixture) appendCheckpointOfCopy(diverged *server, actions ...func()) {
	diverged.changeSetting("wal_keep_size", "64MB")
	numbers, err := query[int64](diverged, "SELECT div(pg_current_wal_flush_lsn() - '0/0', 1 << 20)::bigint")
	require.NoError(f.t, err)
	for _, action := range actions {
		action()
	}
	lastNumbers, err := query[int64](diverged, "SELECT div(pg_switch_wal() - '0/1', 1 << 20)::bigint")
	require.NoError(f.t, err)
	for number := numbers[0]; number <= lastNumbers[0]; number++ {
		f.appendSegment(diverged, "copy", uint64(number))
	}
	_, err = f.newPostgresClient().Append(f.cluster.NewContext(), f.awaitStoredText(`{"host":`))
	require.NoError(f.t, err)
}

// promoteDivergedCopy gives the log the last checkpoint of diverged, and restarts that on a new timeline.
func (f *fixture) promoteDivergedCopy(diverged *server, restoreCommand string, actions ...func()) *server {
	f.appendCheckpointOfCopy(diverged, actions...)
	diverged.stop(syscall.SIGINT)
	f.writeFile("copy/recovery.signal", "")
	return f.startServer("copy", quietSetting, "restore_command="+restoreCommand).awaitWritable()
}

func (f *fixture) expectUnproven(offered *server) {
	f.t.Helper()
	if receiver, cause := f.offerServer(offered); receiver != nil || !strings.Contains(cause, "cannot prove") {
		f.t.Fatalf("the log accepted the server, or refused it with %q", cause)
	}
}

func TestPostgresRefusesThePromotionOfACopyWithAnEqualCheckpoint(t *testing.T) {
	t.Parallel()
	for name, writeEqualWAL := range map[string]func(diverged *server){
		"alone":                    func(*server) {},
		"with the end of a backup": func(diverged *server) { diverged.takeBackup("own") },
		"with three segments": func(diverged *server) {
			diverged.execute("SELECT pg_switch_wal()", "CHECKPOINT", "SELECT pg_switch_wal()", "CHECKPOINT", "SELECT pg_switch_wal()", "CHECKPOINT")
		},
		"with a bulk load": func(diverged *server) {
			diverged.execute("SELECT pg_logical_emit_message(false, '', repeat('x', 17 << 20))")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			_, diverged := f.startDivergedCopy()
			f.expectUnproven(f.promoteDivergedCopy(diverged, f.formatRestoreCommand(""), func() { writeEqualWAL(diverged) }))
		})
	}
}

func TestPostgresRefusesACopyWithAnEqualCheckpointThatIsPromotedAfterAFence(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	_, diverged := f.startDivergedCopy()
	f.appendCheckpointOfCopy(diverged)
	diverged.stop(syscall.SIGINT)
	f.writeFile("copy/standby.signal", "")
	diverged = f.startServer("copy", quietSetting)
	diverged.awaitCondition("pg_is_in_recovery()")
	f.cluster.MustRun("", "postgres", "fence", "--accept-async", "unverified")
	diverged.execute("SELECT pg_promote()")
	f.expectUnproven(diverged)
}

// docs/concepts/limits.md states this limit. The copy can replay a later commit of the database, since its own records have the same lengths.
func TestPostgresCannotTellACopyThatHasReplayedALaterCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	_, diverged := f.startDivergedCopy()
	promoted := f.promoteDivergedCopy(diverged, "false", func() { diverged.execute("INSERT INTO commits VALUES (2)") })
	if receiver, cause := f.offerServer(promoted); receiver == nil {
		t.Fatalf("the log refused a server whose WAL and history are those of a genuine standby: %s", cause)
	}
}

func TestPostgresAllowForkRefusesACopyAtTheDatabasesAddress(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	original, diverged := f.startDivergedCopy()
	diverged.stop(syscall.SIGINT)
	diverged = original.restart("copy", quietSetting)
	expectRefusal := func(evidence string) {
		t.Helper()
		if receiver, cause := f.offerServer(diverged, "--allow-fork"); receiver != nil || !strings.Contains(cause, "the log does not match the database") {
			t.Fatalf("with %s the log accepted the copy, or refused it with %q", evidence, cause)
		}
	}
	expectRefusal("no equal WAL")
	f.appendCheckpointOfCopy(diverged)
	expectRefusal("an equal checkpoint")
}

func TestPostgresReceiverPassesAHostThatHangsAfterTheLogin(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	receiver.stop(syscall.SIGTERM)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			backend := pgproto3.NewBackend(conn, conn)
			backend.Send(&pgproto3.AuthenticationOk{})
			backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
			_ = backend.Flush() // The receiver may have left.
			context.AfterFunc(t.Context(), func() { conn.Close() })
		}
	}()
	link := startProxy(t, primary.getAddress())
	link.connectDelay.Store(int64(500 * time.Millisecond)) // The host that hangs always answers first.
	f.startReceiver(&server{dsn: fmt.Sprintf("postgres://postgres@%s,%s?sslmode=disable&connect_timeout=3", listener.Addr(), link.address)})
	primary.execute("INSERT INTO commits VALUES (1)")
}

func TestPostgresRestoreAtTheOldAddressCommitsAfterThePrintedSteps(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary := f.startAttachedPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)")
	primary.stop(syscall.SIGQUIT)
	if status, stdout, stderr := f.runRestore("backup", "restored"); status != 0 || !strings.Contains(stdout, "fence` BEFORE you start it") {
		t.Fatalf("status %d: %s%s", status, stdout, stderr)
	}
	f.cluster.MustRun("", "postgres", "fence")
	primary.restart("restored", synchronousSetting).execute("INSERT INTO commits VALUES (2)")
}

// One message of 128 KiB takes longer than wal_sender_timeout, both in the comparison and in the stream.
func TestPostgresReceiverResumesABulkLoadOverASlowLink(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary(quietSetting)
	const emitMessage = "SELECT pg_logical_emit_message(false, '', repeat('x', 140000))"
	primary.execute("SELECT pg_switch_wal()", "INSERT INTO commits VALUES (1)", emitMessage)
	primary.awaitCondition("pg_current_wal_insert_lsn() - flush_lsn < 8192 FROM pg_stat_replication WHERE application_name = 'epochlog'")
	receiver.stop(syscall.SIGTERM)
	link := startProxy(t, primary.getAddress())
	link.bytesPerSecond.Store(55000)
	f.startReceiver(&server{dsn: "postgres://postgres@" + link.address + "?sslmode=disable&wal_sender_timeout=2000"}).awaitOutput("streaming WAL")
	primary.execute(emitMessage, "INSERT INTO commits VALUES (2)")
}

func TestPostgresReceiverSplitsWALToTheRecordLimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	primary.takeBackup("backup")
	f.expectStatus(3, "for a log of PostgreSQL WAL", "", "policy", "set", "max_record_bytes", "8KiB", "--yes")
	f.cluster.MustRun("", "policy", "set", "max_record_bytes", "20KiB", "--yes", "--wait")
	primary.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 2000000))", "INSERT INTO commits VALUES (1)")
	f.startFeed(f.cluster.GetContextPath(), "127.0.0.1:0").startReplica("backup", "replica").awaitCondition("count(*) = 1 FROM commits")
}

// The log's first WAL is then of the parent timeline.
func TestPostgresFirstAttachKeepsAServerThatWasJustPromoted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary")
	f.writeFile("primary/recovery.signal", "")
	primary := f.startServer("primary", "restore_command=false", synchronousSetting).awaitWritable()
	silent := startProxy(t, "")
	silent.setBlocked(true)
	f.cluster.MustRun("", "postgres", "attach", "--host", primary.getAddress()+","+silent.address, "--user", "postgres", "--wait")
	primary.execute("CREATE TABLE commits ()")
}

func TestPostgresSpareWithAnotherAddressTakesOver(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	link := startProxy(t, primary.getAddress())
	f.startReceiver(&server{dsn: "postgres://postgres@" + link.address + "?sslmode=disable"})
	f.awaitDatabase("attached", func(database *admin.DatabaseStatus) bool { return database.Attached })
	primary.execute("CREATE TABLE commits (id bigint)")
	f.awaitStoredText(`"started_at"`)
	link.setBlocked(true)
	primary.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
	f.startReceiver(primary)
	primary.execute("INSERT INTO commits VALUES (1)")
}

// prepareRecoveryAfterASwitch crashes a database whose last commit precedes its last segment, and leaves its backup in "restored".
func (f *fixture) prepareRecoveryAfterASwitch() {
	primary, receiver := f.startPrimary(quietSetting, "checkpoint_timeout=1d")
	primary.takeBackup("restored")
	primary.execute("INSERT INTO commits VALUES (1)", "SELECT pg_switch_wal()")
	primary.awaitSavedWAL()
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)
	f.writeFile("restored/recovery.signal", "")
}

// recoverWithoutWALKeepSize returns a server whose checkpoint at the end of its recovery has removed the segment of the last commit.
// It does not use restore-wal, which would refuse it.
func (f *fixture) recoverWithoutWALKeepSize() *server {
	f.prepareRecoveryAfterASwitch()
	restored := f.startServer("restored", synchronousSetting, "restore_command=cp ../primary/pg_wal/%f %p").awaitWritable()
	restored.expectRows("{1}")
	return restored
}

func TestPostgresAcceptsACompleteRecoveryWithoutWALKeepSize(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	restored := f.recoverWithoutWALKeepSize()
	if receiver, cause := f.offerServer(restored); receiver == nil {
		t.Fatalf("the log refused the recovered server: %s", cause)
	}
	restored.execute("INSERT INTO commits VALUES (2)")
}

func TestPostgresRecoveryWithoutWALKeepSizeFailsAtItsFirstUse(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.prepareRecoveryAfterASwitch()
	f.copyDirectory("restored", "standby", "standby.signal")
	command := "restore_command=" + f.formatRestoreCommand("")
	const expectedCause = "wal_keep_size is below 4MB"
	f.startServer("standby", command).expectFailure(expectedCause)
	f.startServer("restored", command).expectFailure(expectedCause)
	f.startServer("restored", command, "wal_keep_size=3MB").expectFailure(expectedCause)

	// With the smallest value that passes, the same directory recovers, and attaches even after a restart.
	f.startServer("restored", command, "wal_keep_size=4MB").awaitWritable().stop(syscall.SIGINT)
	restored := f.startServer("restored", "wal_keep_size=4MB").awaitWritable()
	if receiver, cause := f.offerServer(restored); receiver == nil {
		t.Fatalf("the log refused the recovered server: %s", cause)
	}
	restored.expectRows("{1}")
}

// After a restart, that server has no more evidence than a diverged copy.
func TestPostgresAcceptsARestartedRecoveryWithoutWALKeepSize(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.recoverWithoutWALKeepSize().stop(syscall.SIGINT)
	var err error
	if receiver, cause := f.offerServer(f.startServer("restored", synchronousSetting).awaitWritable()); receiver == nil {
		err = errors.New(cause)
	}
	knownbug.ExpectFailure(t, "A server that replays without `restore-wal` is not checked for `wal_keep_size`", "cannot prove", err)
}

// The copy's last commit has the position and the length of the log's, but another time.
func TestPostgresRefusesARecoveryThatReplayedAnotherLastCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	_, diverged, resumeCopy := f.writeDivergedRows()
	resumeCopy()
	diverged.stop(syscall.SIGQUIT)
	f.writeFile("copy/recovery.signal", "")
	recovered := f.startServer("copy", quietSetting, "restore_command=false").awaitWritable()
	recovered.awaitCondition("pg_last_xact_replay_timestamp() IS NOT NULL")
	if receiver, cause := f.offerServer(recovered, "--allow-fork"); receiver != nil || !strings.Contains(cause, "cannot prove") {
		t.Fatalf("the log accepted the copy, or refused it with %q", cause)
	}
}

// awaitMarker runs an action that commits nothing, and waits until the receiver has committed a marker and the log has saved it.
func (s *server) awaitMarker(action func()) {
	s.t.Helper()
	const nextID = "pg_snapshot_xmax(pg_current_snapshot())"
	previousID := s.getValue("SELECT " + nextID + "::text")
	action()
	s.awaitCondition(nextID + " > '" + previousID + "'")
	s.execute("SELECT pg_switch_wal()") // It flushes the marker.
	s.awaitSavedWAL()
}

func TestPostgresAcceptsTheRestoreOfABackupWithoutALaterCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary(quietSetting)
	primary.execute("INSERT INTO commits VALUES (1)")
	primary.awaitMarker(func() { primary.takeBackup("backup") })
	f.expectRestoredBackupToAttach(primary, receiver)
}

// A standby's backup writes no record of its end, and starts after the last commit of an application.
func TestPostgresAcceptsTheRestoreOfAnIdleStandbysBackup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.expectRestoredBackupToAttach(f.takeIdleStandbyBackup())
}

func TestPostgresAcceptsAnIdleStandbysBackupAfterARestoreOrAPromotion(t *testing.T) {
	t.Parallel()
	for _, method := range []string{"restore", "switchover", "promotion"} {
		t.Run(method, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			primary, receiver := f.takeIdleStandbyBackup("--wal-method=stream")
			primary.awaitSavedWAL()
			primary.stop(syscall.SIGINT)
			receiver.stop(syscall.SIGTERM)
			var successor *server
			if method == "switchover" { // It has no fence.
				successor = f.restartStandby("backup", "", "primary_conninfo=")
				successor.awaitCondition("pg_is_in_recovery()")
				successor.execute("SELECT pg_promote()")
			} else if method == "promotion" { // It has a fence, and no restore_command.
				conninfo := f.startFeed(f.cluster.GetContextPath(), "127.0.0.1:0").formatConninfo("reader")
				successor = f.restartStandby("backup", "", "restore_command=", "primary_conninfo="+conninfo)
				successor.awaitCondition("pg_is_in_recovery()")
				f.cluster.MustRun("", "postgres", "fence", "--dsn", successor.dsn)
				successor.execute("SELECT pg_promote()")
			} else if status, stdout, stderr := f.runRestore("backup", "restored"); status != 0 {
				t.Fatalf("status %d: %s%s", status, stdout, stderr)
			} else {
				successor = f.startServer("restored").awaitWritable()
			}
			if receiver, cause := f.offerServer(successor); receiver == nil {
				t.Fatalf("the log refused the server: %s", cause)
			}
			expectCommits(successor, 1)
		})
	}
}

// The checkpoint at the end of the recovery recycles both the last commit and the end of the backup.
func TestPostgresAcceptsTheRestoreOfAnIdleDatabaseAfterMoreSwitchesThanItKeeps(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary(quietSetting)
	primary.execute("INSERT INTO commits VALUES (1)")
	primary.awaitMarker(func() { primary.takeBackup("restored") }) // A late marker would serve the next checkpoint too.
	for range 10 {
		primary.execute("SELECT pg_switch_wal()")
		primary.awaitMarker(func() { primary.execute("CHECKPOINT") })
	}
	primary.awaitSavedWAL()
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)
	f.writeFile("restored/recovery.signal", "")
	restored := f.startServer("restored", quietSetting, "wal_keep_size=4MB", "restore_command="+f.formatRestoreCommand("")).awaitWritable()
	if receiver, cause := f.offerServer(restored); receiver == nil {
		t.Fatalf("the log refused the restore: %s", cause)
	}
}

func TestPostgresAcceptsTheRestoreOfABulkLoadThatIsLongerThanItKeeps(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary(quietSetting)
	primary.awaitMarker(func() { primary.takeBackup("restored") })
	for range 3 {
		primary.awaitMarker(func() {
			primary.execute("SELECT pg_logical_emit_message(false, '', repeat('x', 2 << 20))", "SELECT pg_switch_wal()")
		})
	}
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)
	f.writeFile("restored/recovery.signal", "")
	// The restart makes it forget the time of the last commit that it replayed.
	f.startServer("restored", "wal_keep_size=4MB", "restore_command="+f.formatRestoreCommand("")).awaitWritable().stop(syscall.SIGINT)
	if receiver, cause := f.offerServer(f.startServer("restored", "wal_keep_size=4MB").awaitWritable()); receiver == nil {
		t.Fatalf("the log refused the restore: %s", cause)
	}
}

// takeIdleStandbyBackup writes the directory "backup", which starts after the segment of the last commit.
func (f *fixture) takeIdleStandbyBackup(arguments ...string) (*server, *process) {
	primary, receiver := f.startPrimary(quietSetting)
	standby := f.startStandby(primary, "standby", "")
	primary.execute("INSERT INTO commits VALUES (1)", "SELECT pg_switch_wal()")
	primary.awaitMarker(func() { primary.execute("CHECKPOINT") })
	standby.awaitCondition("pg_last_wal_replay_lsn() >= '" + primary.getValue("SELECT pg_current_wal_flush_lsn()::text") + "'")
	standby.takeBackup("backup", arguments...)
	standby.stop(syscall.SIGQUIT)
	return primary, receiver
}

// expectRestoredBackupToAttach crashes primary, and offers the recovery of the directory "backup" to the log.
func (f *fixture) expectRestoredBackupToAttach(primary *server, receiver *process) {
	f.t.Helper()
	primary.awaitSavedWAL()
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)
	require.NoError(f.t, os.RemoveAll(f.getPath("backup", "standby.signal")))
	restored := f.startRecovery("backup", "restored", "", quietSetting, "primary_conninfo=").awaitWritable()
	if receiver, cause := f.offerServer(restored); receiver == nil {
		f.t.Fatalf("the log refused the restore: %s", cause)
	}
	expectCommits(restored, 1)
}
