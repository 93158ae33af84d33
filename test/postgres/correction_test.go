package postgres

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/internal/lab/require"
)

// startUnprivilegedReceiver is startPrimary with the role of the docs, which sees no state of other roles' backends.
func (f *fixture) startUnprivilegedReceiver() *server {
	f.initDatabase("primary", smallSegments)
	f.writeFile("primary/postgresql.auto.conf", synchronousSetting+"\n")
	primary := f.startServer("primary").awaitWritable()
	primary.execute("DO $$BEGIN SET LOCAL synchronous_commit = local; CREATE ROLE epochlog LOGIN REPLICATION; END$$")
	f.startReceiver(&server{dsn: primary.dsn + " user=epochlog"}, "--async-timeout", "1h")
	primary.execute("CREATE TABLE commits (id bigint)")
	f.awaitStoredText(`"started_at"`)
	return primary
}

func TestPostgresCorrectedExceptionLastsUntilTheLogHasItsCommits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	primary.execute("CREATE ROLE loader LOGIN", "ALTER ROLE loader SET synchronous_commit = local")
	f.expectStatus(3, "--accept-async 'role:loader'", "", "postgres", "fence")
	resume := primary.suspendProcess("application_name = 'epochlog'")
	primary.execute("DO $$BEGIN SET LOCAL synchronous_commit = local; INSERT INTO commits VALUES (1); ALTER ROLE loader RESET ALL; END$$")
	f.awaitCheck(2, "the log still lacks")
	f.expectStatus(3, "--accept-async 'role:loader'", "", "postgres", "fence")
	resume()
	f.awaitDatabase("synchronous", isSynchronous)
	f.cluster.MustRun("", "postgres", "fence")
}

func TestPostgresRunningProcedureKeepsACorrectedSetting(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary := f.startUnprivilegedReceiver()
	primary.changeSetting("synchronous_commit", "local")
	f.expectStatus(3, "--accept-async 'server'", "", "postgres", "fence")
	result := primary.startCommit("DO $$BEGIN WHILE NOT EXISTS (SELECT FROM commits) LOOP PERFORM pg_sleep(0.1); COMMIT; END LOOP; END$$")
	primary.awaitCondition("count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	primary.changeSetting("synchronous_commit", "on")
	f.awaitCheck(2, "until they end")
	f.expectStatus(3, "until they end", "", "postgres", "fence")
	primary.execute("INSERT INTO commits VALUES (1)")
	require.NoError(t, <-result)
	f.awaitDatabase("synchronous", isSynchronous)
	f.cluster.MustRun("", "postgres", "fence")
}

func TestPostgresCorrectedStandbyNamesCountOnceCommitsWait(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary := f.startUnprivilegedReceiver()
	primary.changeSetting("synchronous_standby_names", "")
	primary.execute("CHECKPOINT", "CHECKPOINT")
	f.expectStatus(3, "--accept-async 'server'", "", "postgres", "fence")
	resume := primary.suspendProcess("backend_type = 'checkpointer'")
	primary.changeSetting("synchronous_standby_names", "epochlog")
	f.awaitCheck(2, "checkpointer")
	f.expectStatus(3, "checkpointer", "", "postgres", "fence")
	resume()
	f.awaitDatabase("synchronous", isSynchronous)
	primary.awaitCondition("count(*) = 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	f.cluster.MustRun("", "postgres", "fence")
}

// The stream ends before its first check, whose connection the proxy holds.
func TestPostgresExceptionOutlastsACrashDuringTheFirstCheck(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	link := startProxy(t, primary.getAddress())
	proxied := &server{dsn: "postgres://postgres@" + link.address + "?sslmode=disable&connect_timeout=60"}
	receiver := f.startReceiver(proxied)
	primary.execute("CREATE TABLE commits (id bigint)")
	f.awaitStoredText(`"started_at"`)
	receiver.stop(syscall.SIGTERM)
	primary.changeSetting("synchronous_commit", "local")
	link.connectDelay.Store(int64(2 * time.Second))
	receiver = f.startReceiver(proxied)
	receiver.awaitOutput("streaming WAL")
	primary.stop(syscall.SIGQUIT)
	f.awaitStoredText(`"exceptions":["server","server:synchronous_commit"]`)
	receiver.stop(syscall.SIGKILL)
	f.expectStatus(3, "--accept-async 'server'", "", "postgres", "fence")
}

// crashAsyncDatabaseInAnOutage makes the database asynchronous while the log is down, and stops it once the receiver has read that.
// restartLog starts the log again.
func (f *fixture) crashAsyncDatabaseInAnOutage() (receiver *process, restartLog func()) {
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	receiver = f.startReceiver(primary, "--async-timeout", "1s")
	primary.execute("CREATE TABLE commits (id bigint)")
	f.awaitStoredText(`"started_at"`)
	members := f.cluster.GetStatus().Members
	for _, member := range members {
		f.cluster.Must(f.cluster.Kill(member.Name))
	}
	primary.awaitSynchronousStandbys(0)
	primary.changeSetting("synchronous_commit", "local")
	primary.execute("INSERT INTO commits VALUES (1)")
	receiver.awaitOutput("commits are not protected while the log is unreachable")
	primary.stop(syscall.SIGQUIT)
	return receiver, func() {
		for _, member := range members {
			f.cluster.Must(f.cluster.Start(member.Name))
		}
	}
}

func TestPostgresExceptionDuringAnOutageOfTheLogIsStoredAfterIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	receiver, restartLog := f.crashAsyncDatabaseInAnOutage()
	restartLog()
	f.awaitStoredText(`"exceptions":["server","server:synchronous_commit"]`)
	receiver.stop(syscall.SIGKILL)
	f.expectStatus(3, "--accept-async 'server'", "", "postgres", "fence")
}

func TestPostgresFenceSeesAnExceptionOfAReceiverThatEndedInAnOutage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	receiver, restartLog := f.crashAsyncDatabaseInAnOutage()
	receiver.stop(syscall.SIGKILL)
	restartLog()
	_, err := f.cluster.NewClient().GetBounds(f.cluster.NewContext())
	f.cluster.Must(err)
	f.expectStatus(3, "--accept-async", "", "postgres", "fence")
}

func TestPostgresReceiverChecksANewConnectionDuringAnOutageOfTheLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	var receiver *process
	primary := f.startCheckedPrimary(func(primary *server) { receiver = f.startReceiver(primary, "--async-timeout", "1s") })
	names := []string{"main-1", "main-2", "main-3", "east-1"}
	f.cluster.Must(f.cluster.Kill(names...))
	primary.stop(syscall.SIGQUIT)
	primary = primary.restart("primary")
	receiver.awaitOutput("commits are not protected while the log is unreachable")
	primary.stop(syscall.SIGQUIT)
	f.cluster.Must(f.cluster.Start(names...))
	f.awaitStoredText(`"exceptions":["server"]`)
}

// Without privileges, an idle connection cannot be told from a procedure that is within a COMMIT.
func TestPostgresOpenConnectionKeepsOnlyACorrectedCommitLevel(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary := f.startUnprivilegedReceiver()
	conn, err := pgx.Connect(t.Context(), primary.dsn)
	require.NoError(t, err)
	defer conn.PgConn().Conn().Close()
	correctAfterNewStream := func(name, asyncValue, value string) {
		primary.changeSetting(name, asyncValue)
		f.expectStatus(3, "--accept-async 'server'", "", "postgres", "fence")
		oldPID := primary.getValue("SELECT pid::text FROM pg_stat_replication WHERE application_name = 'epochlog'")
		primary.execute("SELECT pg_terminate_backend(" + oldPID + ")")
		primary.awaitCondition("count(*) = 1 FROM pg_stat_replication WHERE application_name = 'epochlog' AND state = 'streaming' AND pid <> " + oldPID)
		primary.changeSetting(name, value)
	}
	_, err = conn.Exec(t.Context(), "BEGIN")
	require.NoError(t, err)
	correctAfterNewStream("synchronous_standby_names", "", "epochlog")
	f.awaitDatabase("synchronous", isSynchronous)

	_, err = conn.Exec(t.Context(), "ROLLBACK")
	require.NoError(t, err)
	correctAfterNewStream("synchronous_commit", "local", "on")
	f.awaitCheck(2, fmt.Sprintf("(PID %d)", conn.PgConn().PID()))
	primary.execute("GRANT pg_read_all_stats TO epochlog")
	f.awaitDatabase("synchronous", isSynchronous)
}
