package postgres

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/restore"
)

func isSynchronous(database *admin.DatabaseStatus) bool {
	return database.Synchronous != nil && *database.Synchronous
}

func TestPostgresCheckOfAFencedPrimaryIsCompleteAndOutlastsIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	f.awaitDatabase("synchronous", isSynchronous)
	f.cluster.MustRun("", "postgres", "fence", "--accept-async", "unverified")
	receiver.awaitOutput("timeline 1 is fenced")
	f.run("psql", "--dbname", primary.dsn, "--variable=ON_ERROR_STOP=1", "--command", "SET synchronous_commit = local",
		"--command", "ALTER DATABASE template1 SET synchronous_commit = off",
		"--command", "CREATE SUBSCRIPTION orders CONNECTION 'host="+f.getPath("absent")+"' PUBLICATION orders WITH (connect = false)",
		"--command", "ALTER SUBSCRIPTION orders ENABLE")
	f.awaitStoredText(`"subscription:orders"`)
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGKILL)
	f.expectStatus(3, "pass --accept-async 'database:template1'", "", "postgres", "fence", "--accept-async", "subscription:orders")
}

func TestPostgresStandbysConnectionKeepsACorrectedDefault(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.execute(createReceiverRole, "CREATE ROLE loader LOGIN", "ALTER ROLE loader SET synchronous_commit = off")
	standby := f.startStandby(primary, "standby", "")
	conn, err := pgx.Connect(t.Context(), standby.dsn+" user=loader")
	require.NoError(t, err)
	defer conn.PgConn().Conn().Close()
	f.awaitStoredText(`"role:loader"`)
	primary.execute("ALTER ROLE loader RESET ALL", "ALTER ROLE epochlog SET default_transaction_isolation = serializable")
	f.awaitDatabase("synchronous", isSynchronous)
	primary.execute("INSERT INTO commits VALUES (1)")
	standby.awaitCondition("count(*) = 1 FROM commits")

	expectedText := fmt.Sprintf("until they reconnect (PID %d)", conn.PgConn().PID())
	arguments := []string{"postgres", "fence", "--dsn", standby.dsn + " user=epochlog", "--accept-async", "unverified"}
	f.expectStatus(3, expectedText, "", arguments...)
	f.cluster.MustRun("", append(arguments, "--accept-async", "role:loader")...)
	receiver.stop(syscall.SIGTERM)
	primary.stop(syscall.SIGQUIT)
	f.run("pg_ctl", "promote", "--pgdata", "standby")
	f.startReceiver(standby)
	f.awaitCheck(2, expectedText)
	require.NoError(t, conn.Close(t.Context()))
	f.awaitDatabase("synchronous", isSynchronous)
}

func TestPostgresStandbyThatMissesAHistoryFileGetsNoAbandonedWAL(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)", "SELECT pg_create_restore_point('target')", "INSERT INTO commits VALUES (2)")
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)
	restored := f.startRecovery("backup", "restored", "", synchronousSetting, "recovery_target_name=target", "recovery_target_action=promote").awaitWritable()
	f.startReceiver(restored, "--allow-fork")
	restored.execute("INSERT INTO commits VALUES (3)")

	// During an outage of the log, a standby's request ends with status 1.
	f.copyDirectory("backup", "standby", "standby.signal")
	standby := f.startServer("standby", keepWALSetting, "wal_retrieve_retry_interval=100ms",
		"restore_command="+restore.RestoreCommandPrefix+"test %f = 00000002.history && mkdir has_failed 2>/dev/null && exit 1; "+f.formatRestoreCommand(""))
	standby.awaitCondition("count(*) = 2 FROM commits")
	rows, err := query[string](standby, "SELECT id::text FROM commits ORDER BY id")
	require.NoError(t, err)
	require.Equal(t, "rows", strings.Join(rows, ","), "1,3")
}

func TestPostgresPromotedTestRestoreDoesNotDisplaceTheDatabase(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)")
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)
	f.startRecovery("backup", "copy", "").awaitWritable().stop(syscall.SIGINT)
	f.writeFile("copy/standby.signal", "")
	promoted := f.startServer("copy", keepWALSetting)
	promoted.awaitCondition("pg_is_in_recovery()")
	promoted.execute("SELECT pg_promote()")
	f.startReceiver(joinHosts("", promoted.getPort(), primary.getPort())).awaitOutput("the server may be a copy")
}

func TestPostgresRecoveryOpensAtATargetThatWasRemovedFromItsFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	f.awaitStoredText(`"started_at"`)
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)", "SELECT pg_create_restore_point('target')", "INSERT INTO commits VALUES (2)")
	for _, name := range []string{"recovery", "standby"} {
		f.copyDirectory("backup", name, name+".signal")
		f.writeFile(name+"/postgresql.auto.conf", "recovery_target_name = 'target'\n")
		restored := f.startServer(name, keepWALSetting, "restore_command="+f.formatRestoreCommand(""))
		restored.awaitCondition("pg_get_wal_replay_pause_state() = 'paused'")
		restored.execute("ALTER SYSTEM RESET recovery_target_name", "SELECT pg_wal_replay_resume()")
		restored.awaitWritable().expectOnlyCommits("1")
	}
}

func TestPostgresSpareRefusesASnapshotAtItsAliasOfTheDatabase(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary(quietSetting)
	f.awaitStoredText(`"started_at"`)
	link := startProxy(t, primary.getAddress())
	spare := f.startReceiver(&server{dsn: "postgres://postgres@" + link.address + "?sslmode=disable"})
	clustertest.WaitUntil(t, func() error {
		if output := spare.readLog(); !strings.Contains(output, "is active") && !strings.Contains(output, "streaming WAL") {
			return errors.New("the spare has not reached the database")
		}
		return nil
	})
	primary.stop(syscall.SIGINT)
	f.copyDirectory("primary", "snapshot")
	snapshot := f.startServer("snapshot", quietSetting).awaitWritable()
	if strings.Contains(spare.readLog(), "streaming WAL") {
		t.Skip("a stall of the first receiver has made the alias the last source")
	}
	receiver.awaitOutput("connection refused")
	link.target.Store(new(snapshot.getAddress()))
	spare.awaitOutput("another receiver still lists the database")
}

func TestPostgresFenceSeesAStandbyThatTakesTheReceiversName(t *testing.T) {
	t.Parallel()
	for name, standbyRole := range map[string]string{"the receiver's role": "epochlog", "another role": "postgres"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			f.initDatabase("primary", smallSegments)
			primary := f.startServer("primary", synchronousSetting).awaitWritable()
			primary.executeLocally(createReceiverRole)
			receiver := f.startReceiver(&server{dsn: primary.dsn + " user=epochlog"})
			primary.execute("CREATE TABLE commits (id bigint)")
			primary.takeBackup("standby", "--wal-method=stream")
			f.awaitStoredText(`"started_at"`)
			// Its first check may have preceded the saving of its backlog, and a fence refuses while that is its last report.
			f.awaitDatabase("the receiver has verified the server", func(database *admin.DatabaseStatus) bool {
				return database.Synchronous != nil && *database.Synchronous
			})

			// The walsender of a frozen receiver remains, and is no exception.
			require.NoError(t, receiver.command.Process.Signal(syscall.SIGSTOP))
			f.cluster.MustRun("", "postgres", "fence")
			receiver.stop(syscall.SIGKILL)
			primary.awaitSynchronousStandbys(0)

			f.writeFile("standby/standby.signal", "")
			f.startServer("standby", "primary_conninfo="+primary.dsn+" application_name=epochlog user="+standbyRole)
			primary.execute("INSERT INTO commits VALUES (1)")
			f.expectStatus(3, "--accept-async 'standby:epochlog'", "", "postgres", "fence")
		})
	}
}

func TestPostgresFenceSeesAStandbyWhoseCommandIsNotTracked(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary("track_activities=off")
	primary.takeBackup("standby", "--wal-method=stream")
	f.awaitStoredText(`"started_at"`)
	receiver.stop(syscall.SIGKILL)
	f.writeFile("standby/standby.signal", "")
	f.startServer("standby", "primary_conninfo="+primary.dsn+" application_name=epochlog")
	primary.execute("INSERT INTO commits VALUES (1)")
	f.expectStatus(3, "--accept-async 'standby:epochlog'", "", "postgres", "fence")
}
