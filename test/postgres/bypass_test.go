package postgres

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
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
	primary.execute("CREATE ROLE epochlog LOGIN REPLICATION", "CREATE ROLE loader LOGIN", "ALTER ROLE loader SET synchronous_commit = off")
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
	standby := f.startServer("standby", "wal_retrieve_retry_interval=100ms",
		"restore_command=test %f = 00000002.history && mkdir has_failed 2>/dev/null && exit 1; "+f.formatRestoreCommand(""))
	standby.awaitCondition("count(*) = 2 FROM commits")
	rows, err := query[string](standby, "SELECT id::text FROM commits ORDER BY id")
	require.NoError(t, err)
	require.Equal(t, "rows", strings.Join(rows, ","), "1,3")
}
