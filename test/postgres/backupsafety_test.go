package postgres

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestPostgresBackupBeforeAStartOverIsNotProposedForDeletion(t *testing.T) {
	t.Parallel()
	f, url := newArchivingFixture(t)
	primary, receiver := f.startPrimary()
	first := f.createBackup("--dsn", primary.dsn)
	primary.execute(walPadding, "INSERT INTO commits VALUES (1)", "SELECT pg_create_restore_point('one')", "INSERT INTO commits VALUES (2)")
	f.awaitArchived()
	receiver.stop(syscall.SIGTERM)
	primary.awaitCondition("NOT active FROM pg_replication_slots")
	primary.execute("SELECT pg_drop_replication_slot('epochlog')", walPadding, "CHECKPOINT")
	f.startOver()
	f.startReceiver(primary)
	primary.execute("INSERT INTO commits VALUES (3)")
	second := f.createBackup("--dsn", primary.dsn)
	primary.execute("INSERT INTO commits VALUES (4)")
	f.awaitArchived()

	if result := f.cluster.Run("", "check", "--backup-timeout", "1m"); strings.Contains(result.Stdout, "backup") {
		t.Fatalf("check gave %v, expected no finding of a backup", result)
	}
	f.expectRestoreFailure(3, "only a restore with --archive", "online", "--target-name", "one")
	f.restoreFromArchive(first, "before", "--archive", url, "--target-name", "one").expectOnlyCommits("1")
	f.restoreFromArchive(second, "after", "--archive", url, "--allow-stale").expectOnlyCommits("1,2,3,4")
}

func TestPostgresDrillAndStandbyIgnoreTheOriginalsConnections(t *testing.T) {
	t.Parallel()
	f, _ := newArchivingFixture(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var connectionCount atomic.Int64
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			connectionCount.Add(1)
			_ = conn.Close()
		}
	}()
	dsn := "postgresql://" + listener.Addr().String()
	primary, receiver := f.startPrimary("max_logical_replication_workers=0") // Only a copy would connect.
	f.writeFile("outside.conf", fmt.Sprintf("primary_conninfo = '%s'\nprimary_slot_name = 'live'\nrecovery_min_apply_delay = 1h\n"+
		"archive_mode = always\narchive_command = 'touch %s'\nrecovery_end_command = 'touch %[2]s'\n", dsn, f.getPath("touched")))
	f.writeFile("primary/postgresql.conf", "include '"+f.getPath("outside.conf")+"'\n")
	primary.execute("CREATE SUBSCRIPTION s CONNECTION '"+dsn+"' PUBLICATION p WITH (connect = false)", "ALTER SUBSCRIPTION s ENABLE")
	for _, name := range []string{"drills", "space"} {
		require.NoError(t, os.Mkdir(f.getPath(name), 0o700))
		f.grantAccess(f.getPath(name))
	}
	f.createBackup("--dsn", primary.dsn)
	primary.execute("INSERT INTO commits VALUES (1)")
	receiver.stop(syscall.SIGTERM)
	startDrill := func() *process {
		return startProcess(t, f.newProgram(f.getPath("epochlog"), "postgres", "backup", "verify", "--restore", "--directory", "drills",
			"--context", "reader/context.toml", "--bin-directory", f.binaryDirectory), syscall.SIGTERM)
	}

	savedOffset, drill := f.getSavedOffset(), startDrill()
	drill.awaitExit()
	require.Equal(t, "the drill's exit status", drill.command.ProcessState.ExitCode(), 0)
	require.Equal(t, "the saved offset", f.getSavedOffset(), savedOffset)
	primary.expectValue("SELECT string_agg(slot_name, ',') FROM pg_replication_slots", "epochlog")
	if status, stdout, stderr := f.runRestore("standby", "--standby"); status != 0 {
		t.Fatalf("restore --standby gave status %d: %s%s", status, stdout, stderr)
	}
	standby := f.startServer("standby", "recovery_min_apply_delay=0")
	standby.awaitCondition("count(*) = 1 FROM commits")
	standby.expectValue("SELECT current_setting('primary_conninfo') || current_setting('primary_slot_name')", "")
	standby.stop(syscall.SIGQUIT)
	require.Equal(t, "the number of connections", connectionCount.Load(), 0)
	require.Equal(t, "whether a command of the original ran", fileExists(f.getPath("touched")), false)

	// On another host, the directory of a later tablespace may exist and be empty.
	f.startReceiver(primary)
	primary.execute(fmt.Sprintf("CREATE TABLESPACE space LOCATION '%s'", f.getPath("space")), "CREATE TABLE t TABLESPACE space AS SELECT 1")
	primary.stop(syscall.SIGQUIT)
	require.NoError(t, os.Rename(f.getPath("space"), f.getPath("live-space")))
	require.NoError(t, os.Mkdir(f.getPath("space"), 0o700))
	f.grantAccess(f.getPath("space"))
	drill = startDrill()
	drill.awaitExit()
	entries, err := os.ReadDir(f.getPath("space"))
	require.NoError(t, err)
	require.Equal(t, "the number of files that the drill left", len(entries), 0)
	drill.expectFailure("a drill writes nothing outside its own directory")
}

func TestPostgresRecoveryToTheEndOfAnIdleBackupProvesItsLineage(t *testing.T) {
	t.Parallel()
	f, _ := newArchivingFixture(t)
	primary, receiver := f.startPrimary(quietSetting)
	primary.execute("INSERT INTO commits VALUES (1)")
	// The receiver's own empty transaction then follows the backup's end.
	require.NoError(t, receiver.command.Process.Signal(syscall.SIGSTOP))
	t.Cleanup(func() { _ = receiver.command.Process.Signal(syscall.SIGCONT) })
	creation := startProcess(t, clustertest.NewCommand(context.WithoutCancel(t.Context()), t,
		"--context", f.cluster.GetContextPath(), "postgres", "backup", "create", "--dsn", primary.dsn, "--timeout", "5m"), syscall.SIGKILL)
	require.WaitUntil(t, clustertest.Timeout, "the backup stores a part", func() bool { return len(f.listBackupFiles("*", "*.zst")) > 0 })
	primary.awaitCondition("NOT EXISTS (SELECT FROM pg_stat_progress_basebackup)")
	require.NoError(t, receiver.command.Process.Signal(syscall.SIGCONT))
	creation.awaitExit()
	listed := f.listBackups().Backups[0]
	primary.execute("INSERT INTO commits VALUES (2)")
	receiver.stop(syscall.SIGTERM)
	primary.stop(syscall.SIGQUIT)
	f.cluster.MustRun("", "postgres", "fence")

	f.restoreFromArchive(listed.ID, "restored", "--target-lsn", listed.EndLSN).stop(syscall.SIGINT)
	restored := f.startServer("restored", synchronousSetting, quietSetting).awaitWritable()
	if receiver, cause := f.offerServer(restored, "--allow-fork"); receiver == nil {
		t.Fatalf("the log refused the restore: %s", cause)
	}
	restored.expectOnlyCommits("1")
}

func TestPostgresStreamingStandbyReplaysNoTablespaceThatIsInUse(t *testing.T) {
	t.Parallel()
	f, _ := newArchivingFixture(t)
	primary, _ := f.startPrimary()
	f.createBackup("--dsn", primary.dsn)
	served := f.startFeed(f.issueBundle("reader", "serve", "--host", "127.0.0.1"), "127.0.0.1:0")
	if status, stdout, stderr := f.runRestore("standby", "--standby", "--stream-from", served.address); status != 0 {
		t.Fatalf("restore --standby gave status %d: %s%s", status, stdout, stderr)
	}
	standby := f.startServer("standby", "wal_retrieve_retry_interval=100ms")
	standby.getWALReceiverID()

	// A tablespace in place is in the standby's own directory, so the standby goes on, and streams again.
	primary.execute("ALTER SYSTEM SET allow_in_place_tablespaces = on", "SELECT pg_reload_conf()")
	primary.awaitCondition("current_setting('allow_in_place_tablespaces')::bool")
	primary.execute("CREATE TABLESPACE own LOCATION ''", "INSERT INTO commits VALUES (1)")
	standby.awaitCondition("count(*) = 1 FROM commits")
	standby.awaitCondition("count(*) = 1 FROM pg_stat_wal_receiver WHERE status = 'streaming' AND latest_end_lsn >= pg_last_wal_replay_lsn()")

	require.NoError(t, os.Mkdir(f.getPath("space"), 0o700))
	f.grantAccess(f.getPath("space"))
	primary.execute("CREATE TABLESPACE space LOCATION '" + f.getPath("space") + "'")
	standby.expectFailure("another database has files in that directory")
}
