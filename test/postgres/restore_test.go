package postgres

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
)

// TestPostgresRestore is the bridge's promise: whatever happens to the log and
// the receiver, every transaction whose COMMIT returned can be restored.
func TestPostgresRestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, devcluster.NewTopology(
		[]devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 2}, {Name: "east", NodeCount: 2, WitnessCount: 1}},
		config.Link{Sites: [2]string{"main", "east"}, RoundTrip: 10 * time.Millisecond},
	))
	cluster := f.cluster
	primary, receiver := f.startPrimary()
	f.run("pgbench", "--initialize", "--quiet", primary.dsn)
	transactions := startLoad(primary, 4)
	primary.takeBackup("backup")

	for _, injectFault := range []func(){
		func() { cluster.Must(cluster.RemoveStandby(cluster.NewContext(), "east-2")) },
		func() { cluster.Must(cluster.AddStandby(cluster.NewContext(), "east-3", "east")) },
		func() { cluster.Must(cluster.Kill(cluster.GetStatus().Primary)) },
		func() {
			receiver.stop(syscall.SIGKILL)
			receiver = f.startReceiver(primary)
		},
		// A second receiver, with a slot of its own, competes for the log's end.
		func() {
			second := f.startReceiver(primary, "--slot", "second")
			primary.awaitCondition("count(*) = 2 FROM pg_replication_slots")
			transactions.awaitProgress()
			second.stop(syscall.SIGKILL)
		},
	} {
		transactions.awaitProgress()
		injectFault()
	}
	transactions.awaitProgress()

	// With the log frozen, WAL accumulates unsaved. If the receiver reported any
	// of it, commits would return that the restore cannot find.
	logPrimary := cluster.GetStatus().Primary
	cluster.Must(cluster.Pause(logPrimary))
	primary.awaitCondition("count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND state_change < now() - interval '300 ms'")
	receiver.stop(syscall.SIGKILL)
	primary.stop(syscall.SIGQUIT)
	transactions.workers.Wait()
	cluster.Must(cluster.Kill(logPrimary))
	cluster.Must(cluster.Start(logPrimary))
	require.NoError(t, os.RemoveAll(f.getPath("primary")))

	restored := f.startRecovery("backup", "restored", "--node east-3").awaitWritable()
	expectCommits(restored, transactions.committed...)
	restored.awaitCondition(balancesAgree)
	t.Logf("restored all %d committed transactions", len(transactions.committed))
	checkWithWaldump(f, len(transactions.committed))
}

// checkWithWaldump rebuilds every segment from the first to where recovery ended.
func checkWithWaldump(f *fixture, minCommitCount int) {
	require.NoError(f.t, os.Mkdir(f.getPath("wal"), 0o700))
	history, err := os.ReadFile(f.getPath("restored", "pg_wal", "00000002.history"))
	require.NoError(f.t, err)
	endLSN := strings.Fields(string(history))[1]
	segment := 1
	for ; ; segment++ {
		name := fmt.Sprintf("%08X%08X%08X", 1, 0, segment)
		result := f.cluster.Run("", "postgres", "restore-wal", "--site", "east", name, f.getPath("wal", name))
		if result.Status == 1 {
			break
		}
		if entries, _ := os.ReadDir(f.getPath("wal")); result.Status != 0 && (len(entries) > 0 || !strings.Contains(result.Stderr, "never received")) {
			f.t.Fatalf("restore-wal %s: %v", name, result)
		}
	}
	f.grantAccess(f.getPath("wal"))
	entries, err := os.ReadDir(f.getPath("wal"))
	require.NoError(f.t, err)
	startLSN := fmt.Sprintf("0/%X", (segment-len(entries))<<20)
	dump := f.run("pg_waldump", "--path", "wal", "--start", startLSN, "--end", endLSN, "--rmgr", "Transaction")
	if commitCount := strings.Count(dump, "desc: COMMIT"); commitCount < minCommitCount {
		f.t.Fatalf("pg_waldump found %d commits in %d segments, expected at least %d", commitCount, len(entries), minCommitCount)
	}
}

func TestPostgresTimelines(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)", "INSERT INTO commits VALUES (2)")
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)

	// A restored database continues the log on timeline 2.
	second := f.startRecovery("backup", "second", "", synchronousSetting).awaitWritable()
	receiver = f.startReceiver(second)
	second.takeBackup("third", "--wal-method=stream", "--write-recovery-conf")
	second.execute("INSERT INTO commits VALUES (3)")
	receiver.stop(syscall.SIGTERM)

	// The receiver waits for a standby's promotion. The standby has
	// seen an unrelated timeline 3, so it skips that number.
	require.NoError(t, os.WriteFile(f.getPath("third", "pg_wal", "00000003.history"), []byte("1\t0/100000\tunrelated\n"), 0o600))
	f.grantAccess(f.getPath("third"))
	third := f.startServer("third", synchronousSetting, "recovery_target_timeline=current", "wal_keep_size=64MB")
	receiver = f.startReceiver(third)
	receiver.awaitOutput("the server is a standby")
	third.awaitCondition(isStreaming)
	second.stop(syscall.SIGINT)
	third.execute("SELECT pg_promote()", "INSERT INTO commits VALUES (4)")
	third.awaitCondition("pg_walfile_name(pg_current_wal_lsn()) LIKE '00000004%'")
	third.takeBackup("late-backup")
	third.execute("UPDATE commits SET id = id") // Without a commit here, see TestPostgresRecoveryToTheEndOfAnIdleBackupAttaches.
	third.execute("SELECT pg_create_restore_point('late')", "INSERT INTO commits VALUES (5)")
	third.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)
	expectCommits(f.startRecovery("backup", "latest", "").awaitWritable(), 1, 2, 3, 4, 5)

	// Point-in-time recovery abandons transaction 5, which needs consent.
	fork := f.startRecovery("late-backup", "fork", "", synchronousSetting, "recovery_target_name=late", "recovery_target_action=promote").awaitWritable()
	f.startReceiver(fork).expectFailure("--allow-fork")
	f.startReceiver(fork, "--allow-fork")
	fork.execute("INSERT INTO commits VALUES (6)")

	// A trim keeps what the later backup needs, timeline history included.
	f.cluster.MustRun("", "postgres", "trim", f.getPath("late-backup"))
	trimmed := f.startRecovery("late-backup", "trimmed", "").awaitWritable()
	trimmed.awaitCondition("array_agg(id ORDER BY id) = '{1,2,3,4,6}' FROM commits")
	f.startRecovery("backup", "released", "").expectFailure("was released")
	if result := f.cluster.Run("", "postgres", "trim", f.getPath("backup")); !strings.Contains(result.Stderr, "cannot be restored") {
		t.Fatalf("trim for a backup whose WAL is released: %v", result)
	}
}

func TestPostgresRecoveryAbortsInsteadOfEndingEarly(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	// This backup has enough WAL of its own to open without the later commit.
	primary.takeBackup("backup", "--wal-method=stream")
	primary.execute("INSERT INTO commits VALUES (1)")
	primary.stop(syscall.SIGQUIT)
	saved := fmt.Sprint(f.getSavedOffset() - 1)
	f.cluster.MustRun("", "read", "--node", "east-1", "--min-offset", saved, "--count", "1", "--json")

	const abortMessage = "exited with exit code 200"
	f.startRecovery("backup", "mistyped", "--nod east-1").expectFailure(abortMessage)
	f.initDatabase("other", smallSegments)
	f.startRecovery("other", "other-restored", "").expectFailure("another database")
	f.cluster.Must(f.cluster.Kill("main"))
	f.startRecovery("backup", "unconfirmed", "--node east-1 --timeout 1s").expectFailure(abortMessage)
	f.startRecovery("backup", "unreachable", "--node main-1 --allow-stale --timeout 1s").expectFailure(abortMessage)
	expectCommits(f.startRecovery("backup", "stale", "--node east-1 --allow-stale").awaitWritable(), 1)
}

func TestPostgresReceiverRefusesWALThatDoesNotContinueTheLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary("wal_level=logical")
	primary.takeBackup("copy", "--wal-method=stream")
	primary.execute("INSERT INTO commits SELECT generate_series(1, 100)")
	receiver.stop(syscall.SIGTERM)

	// A log that keeps only its last record can still be continued.
	lastOffset := f.getSavedOffset() - 1
	require.NoError(t, f.newPostgresClient().Trim(f.cluster.NewContext(), lastOffset))
	f.awaitFirstOffset(lastOffset)
	receiver = f.startReceiver(primary)
	primary.execute("INSERT INTO commits SELECT generate_series(101, 200)")
	receiver.stop(syscall.SIGTERM)

	f.initDatabase("other", smallSegments)
	other := f.startServer("other").awaitWritable()
	f.startReceiver(other).expectFailure("another database")
	other.awaitCondition("count(*) = 0 FROM pg_replication_slots")

	// A copy that starts without recovery stays on the same timeline.
	diverged := f.startServer("copy", "wal_keep_size=64MB").awaitWritable()
	f.startReceiver(diverged).expectFailure("the log is ahead of the server")
	diverged.execute("INSERT INTO commits SELECT generate_series(1000, 5000)")
	f.startReceiver(diverged).expectFailure("a copy that diverged")

	primary.awaitCondition("NOT active FROM pg_replication_slots")
	primary.execute("ALTER SYSTEM SET max_slot_wal_keep_size = 0", "SELECT pg_reload_conf()")
	for range 3 {
		primary.execute("SELECT pg_switch_wal()", "CHECKPOINT")
	}
	primary.awaitCondition("wal_status = 'lost' FROM pg_replication_slots")
	f.startReceiver(primary).expectFailure("there is a gap")
	primary.awaitCondition("NOT active FROM pg_replication_slots")
	primary.execute("SELECT pg_drop_replication_slot('epochlog')")
	f.startReceiver(primary).expectFailure("there is a gap")

	primary.execute("SELECT pg_create_logical_replication_slot('logical', 'pgoutput')")
	f.startReceiver(primary, "--slot", "logical").expectFailure("logical replication slot")
}

func TestPostgresReceiverRefusesALogOfOtherRecords(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.cluster.MustRun("hello\n", "append")
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	f.startReceiver(primary).expectFailure("is not PostgreSQL WAL")
	primary.awaitCondition("count(*) = 0 FROM pg_replication_slots")
	f.cluster.MustRun("hello\n", "append")
}

func TestPostgresRecoveryToTheEndOfAnIdleBackupAttaches(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.execute("INSERT INTO commits VALUES (1)")
	receiver.stop(syscall.SIGTERM) // It would race with the backup to commit its empty transaction.
	primary.takeBackup("backup")
	primary.execute("SELECT pg_create_restore_point('end')")
	receiver = f.startReceiver(primary)
	primary.execute("INSERT INTO commits VALUES (2)")
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)

	fork := f.startRecovery("backup", "fork", "", synchronousSetting, "recovery_target_name=end", "recovery_target_action=promote").awaitWritable()
	var refusal error
	if receiver, cause := f.offerServer(fork, "--allow-fork"); receiver == nil {
		refusal = errors.New(cause)
	}
	knownbug.ExpectFailure(t, "A point-in-time recovery to the very end of another tool's backup of an idle database can be refused", "cannot prove", refusal)
}
