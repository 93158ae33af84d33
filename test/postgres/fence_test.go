package postgres

import (
	"context"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/internal/lab/require"
)

const hasWaitingCommit = "count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND state_change < now() - interval '300 ms'"

// startStandby starts a standby as documented, which streams from primary. flags go to restore-wal.
func (f *fixture) startStandby(primary *server, name, flags string) *server {
	primary.takeBackup(name, "--wal-method=stream", "--write-recovery-conf")
	standby := f.restartStandby(name, flags)
	standby.awaitCondition("count(*) = 1 FROM pg_stat_wal_receiver WHERE status = 'streaming'")
	return standby
}

func (f *fixture) restartStandby(name, flags string, settings ...string) *server {
	return f.startServer(name, append([]string{synchronousSetting, "restore_command=" + f.formatRestoreCommand(flags),
		"wal_keep_size=64MB", "wal_retrieve_retry_interval=100ms"}, settings...)...)
}

func (s *server) stopStreaming() {
	s.t.Helper()
	s.changeSetting("primary_conninfo", "")
	s.awaitCondition("count(*) = 0 FROM pg_stat_wal_receiver")
}

// startCommit runs a statement in the background, and sends its result.
func (s *server) startCommit(statement string) <-chan error {
	conn, err := pgx.Connect(s.t.Context(), s.dsn)
	require.NoError(s.t, err)
	result := make(chan error, 1)
	go func() {
		defer conn.PgConn().Conn().Close()
		_, err := conn.Exec(context.WithoutCancel(s.t.Context()), statement)
		result <- err
	}()
	return result
}

func (f *fixture) expectStatus(expectedStatus int, expectedText, stdin string, arguments ...string) {
	f.t.Helper()
	if result := f.cluster.Run(stdin, arguments...); result.Status != expectedStatus || !strings.Contains(result.Stderr, expectedText) {
		f.t.Fatalf("%q gave %v, expected status %d and the text %q", arguments, result, expectedStatus, expectedText)
	}
}

func TestPostgresPromotionWithoutAFenceReplaysTheWholeLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	standby := f.startStandby(primary, "standby", "--skip-partial")
	primary.execute("INSERT INTO commits VALUES (0)")
	standby.awaitCondition("count(*) = 1 FROM commits")
	// Only the promotion itself then makes the standby read the log again.
	standby.stop(syscall.SIGINT)
	standby = f.restartStandby("standby", "--skip-partial", "primary_conninfo=", "wal_retrieve_retry_interval=1h")
	standby.awaitCondition("count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'RecoveryRetrieveRetryInterval'")
	for id := 1; id <= 100; id++ {
		primary.execute(fmt.Sprintf("INSERT INTO commits VALUES (%d)", id))
	}
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)

	standby.execute("SELECT pg_promote()")
	rowCounts, err := query[int64](standby, "SELECT count(*) FROM commits")
	if err != nil || rowCounts[0] != 101 {
		t.Fatalf("the promoted standby has %v rows with error %v, expected 101", rowCounts, err)
	}
	f.startReceiver(standby)
	standby.execute("INSERT INTO commits VALUES (101)")
}

func TestPostgresStandbyKeepsWALThatTheLogLacks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.takeBackup("backup")
	standby := f.startStandby(primary, "standby", "")
	primary.execute("INSERT INTO commits VALUES (1)")
	receiver.stop(syscall.SIGTERM)
	primary.startCommit("INSERT INTO commits SELECT generate_series(2, 1000)")
	standby.awaitCondition("count(*) = 1000 FROM commits")
	standby.stopStreaming()
	standby.execute("CHECKPOINT")
	standby.stop(syscall.SIGINT)

	// The restart reads the last segment from restore_command first.
	standby = f.restartStandby("standby", "")
	standby.awaitCondition("count(*) = 1000 FROM commits")
	f.cluster.MustRun("", "postgres", "fence", "--dsn", standby.dsn)
	standby.execute("SELECT pg_promote()")

	// The promoted server supplies the rest of the fenced timeline.
	f.startReceiver(standby)
	standby.execute("INSERT INTO commits VALUES (1001)")
	f.startRecovery("backup", "restored", "").awaitWritable().awaitCondition("count(*) = 1001 FROM commits")
}

func TestPostgresFenceStopsARunningPrimary(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, oldReceiver := f.startPrimary()
	f.run("pgbench", "--initialize", "--quiet", primary.dsn)
	primary.takeBackup("backup")
	standby := f.startStandby(primary, "standby", "")
	standby.stopStreaming()
	transactions := startLoad(primary, 4)
	transactions.awaitProgress()

	// An aborted promotion: commits wait, and continue when the fence is lifted.
	f.cluster.MustRun("", "postgres", "fence")
	primary.awaitCondition(hasWaitingCommit)
	f.cluster.MustRun("", "postgres", "fence", "--lift")
	transactions.awaitProgress()

	// The fence is in the log, so it outlasts the receiver and the log's primary.
	f.cluster.MustRun("", "postgres", "fence", "--dsn", standby.dsn)
	replayed, err := query[int64](standby, "SELECT count(*) FROM commits")
	require.NoError(t, err)
	f.cluster.MustRunWhenReachable("switchover", "--yes")
	oldReceiver.stop(syscall.SIGKILL)
	oldReceiver = f.startReceiver(primary)
	oldReceiver.awaitOutput("timeline 1 is fenced")
	standby.execute("SELECT pg_promote()")

	commit := standby.startCommit("INSERT INTO commits VALUES (0)")
	standby.awaitCondition(hasWaitingCommit)
	f.startReceiver(standby)
	require.NoError(t, <-commit)
	oldReceiver.expectFailure("does not descend")
	primary.stop(syscall.SIGQUIT)
	transactions.workers.Wait()
	if int64(len(transactions.committed)) > replayed[0] {
		t.Fatalf("%d transactions committed, but the replica had replayed %d when the fence returned", len(transactions.committed), replayed[0])
	}
	expectCommits(standby, transactions.committed...)
	expectCommits(f.startRecovery("backup", "restored", "").awaitWritable(), append(transactions.committed, 0)...)
}

func TestPostgresReceiverLeavesAFencedPrimaryThatSendsNoWAL(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary("autovacuum=off")
	primary.suspendBackgroundWriter()
	primary.execute("INSERT INTO commits VALUES (1)")
	f.cluster.MustRun("", "postgres", "fence")
	receiver.awaitOutput("timeline 1 is fenced")
}

func TestPostgresFenceCoversATimelineThatTheLogHasNotReached(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.execute(createReceiverRole)
	second := f.startStandby(primary, "second", "")
	third := f.startStandby(second, "third", "")
	primary.execute("INSERT INTO commits VALUES (1)")
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)
	f.cluster.MustRun("", "postgres", "fence", "--dsn", fmt.Sprintf("host=127.0.0.1 port=%d user=epochlog", second.getPort()))
	second.execute("SELECT pg_promote()")

	// The second failover starts before any receiver has reached timeline 2.
	// A standby that was copied since then lacks the start of that timeline.
	late := f.startStandby(second, "late", "")
	f.expectStatus(3, "has already been removed", "", "postgres", "fence", "--dsn", late.dsn)
	third.awaitCondition("count(*) = 1 FROM pg_stat_wal_receiver WHERE received_tli = 2 AND flushed_lsn = pg_last_wal_replay_lsn()")
	f.cluster.MustRun("", "postgres", "fence", "--dsn", third.dsn)
	f.startReceiver(second).awaitOutput("timeline 2 is fenced")
	third.execute("SELECT pg_promote()")
	f.startReceiver(third)
	third.execute("INSERT INTO commits VALUES (2)")
	expectCommits(third, 1, 2)
}

func TestPostgresFenceFailsUnlessThePromotionIsSafe(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	primary.takeBackup("backup")
	standby := f.startStandby(primary, "standby", "")
	primary.execute("INSERT INTO commits VALUES (1)")
	restored := f.startRecovery("backup", "restored", "", synchronousSetting).awaitWritable()
	f.copyDirectory("backup", "async", "standby.signal")
	async := f.restartStandby("async", "", "synchronous_standby_names=epochlog,other")
	async.awaitCondition("pg_is_in_recovery()")

	// Neither the test restore nor any of these refusals fences the primary.
	f.expectStatus(3, "not in recovery", "", "postgres", "fence", "--dsn", restored.dsn)
	f.expectStatus(3, "not a synchronous standby", "", "postgres", "fence", "--dsn", async.dsn)
	async.stop(syscall.SIGQUIT)
	f.expectStatus(3, "nothing was fenced", "", "postgres", "fence", "--dsn", async.dsn)
	f.expectStatus(3, "role", "", "postgres", "fence", "--context", f.getPath("reader", "context.toml"))
	standby.execute("SELECT pg_wal_replay_pause()")
	standby.awaitCondition("pg_get_wal_replay_pause_state() = 'paused'")
	primary.execute("INSERT INTO commits VALUES (2)")

	f.expectStatus(1, "do not promote", "", "postgres", "fence", "--dsn", standby.dsn, "--timeout", "8s") // The timeout also covers the checks before the fence is saved.
	standby.execute("SELECT pg_wal_replay_resume()")
	f.cluster.MustRun("", "postgres", "fence", "--dsn", standby.dsn)

	// The test restore lacks the second commit, and the fence does not make it acceptable.
	f.startReceiver(restored).expectFailure("would LOSE the transactions")
}
