package postgres

import (
	"bytes"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

// awaitStoredText waits until the log has saved a record that contains text, and returns it.
func (f *fixture) awaitStoredText(text string) []byte {
	f.t.Helper()
	return f.awaitStoredRecord(func(data []byte) bool { return bytes.Contains(data, []byte(text)) })
}

// awaitVerifiedState waits until the log has stored a successful check of source since its start.
// If the receiver or source ends sooner, the fence may refuse with `unverified`.
func (f *fixture) awaitVerifiedState(source *server) {
	f.t.Helper()
	field := fmt.Appendf(nil, `"started_at":%q`, source.getValue("SELECT extract(epoch FROM pg_postmaster_start_time())::text"))
	f.awaitStoredRecord(func(data []byte) bool {
		return bytes.Contains(data, field) && !bytes.Contains(data, []byte(`"is_unverified"`))
	})
}

// awaitStoredRecord returns the first saved record for which isMatch is true.
func (f *fixture) awaitStoredRecord(isMatch func(data []byte) bool) []byte {
	f.t.Helper()
	ctx, reader := f.cluster.NewContext(), f.cluster.NewClient().NewReader(client.ReadOptions{Follow: true})
	defer reader.Close()
	for {
		record, err := reader.Next(ctx)
		require.NoError(f.t, err)
		if isMatch(record.Data) {
			return bytes.Clone(record.Data)
		}
	}
}

func TestPostgresCommitCheckRereadsThePasswordAndReportsItsFailure(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	require.NoError(t, os.WriteFile(f.getPath("primary", "pg_hba.conf"),
		[]byte("host all,replication postgres 127.0.0.1/32 trust\nhost postgres,replication epochlog 127.0.0.1/32 scram-sha-256\n"), 0o600))
	f.writeFile("primary/postgresql.conf", synchronousSetting+"\n")
	primary := f.startServer("primary").awaitWritable()
	setPassword := func(verb, password, filePassword string) {
		require.NoError(t, os.WriteFile(f.getPath("pgpass"), []byte(primary.getAddress()+":replication:epochlog:"+filePassword+"\n"), 0o600))
		primary.execute(fmt.Sprintf("DO $$BEGIN SET LOCAL synchronous_commit = local; %s ROLE epochlog LOGIN REPLICATION PASSWORD '%s'; END$$", verb, password))
	}
	setPassword("CREATE", "first", "first")
	primary.executeLocally("GRANT pg_read_all_stats TO epochlog")
	// The password file's line matches neither the DSN's database nor its first host.
	silent := startProxy(t, primary.getAddress())
	silent.setBlocked(true)
	dsn := fmt.Sprintf("postgres://epochlog@%s,%s?sslmode=disable&connect_timeout=2&passfile=%s", silent.address, primary.getAddress(), f.getPath("pgpass"))
	receiver := f.startReceiver(&server{dsn: dsn})
	f.awaitDatabase("synchronous", func(database *admin.DatabaseStatus) bool { return database.Synchronous != nil && *database.Synchronous })
	primary.execute("CREATE TABLE commits (id bigint)")
	f.expectStatus(3, "not in recovery", "", "postgres", "fence", "--accept-async", "unverified",
		"--dsn", fmt.Sprintf("host=127.0.0.1 port=%d user=epochlog passfile=%s", primary.getPort(), f.getPath("pgpass")))

	setPassword("ALTER", "second", "first")
	f.expectStatus(3, "the receiver cannot check that commits wait", "", "postgres", "fence")
	f.awaitDatabase("unverified", func(database *admin.DatabaseStatus) bool { return database.Attached && database.Synchronous == nil })

	setPassword("ALTER", "second", "second")
	primary.changeSetting("synchronous_standby_names", "")
	f.expectStatus(3, "pass --accept-async 'server' --accept-async 'unverified'\n", "", "postgres", "fence")

	// The last result does not count either for a server that refuses the receiver's own login.
	primary.changeSetting("synchronous_standby_names", "epochlog")
	f.awaitDatabase("synchronous", func(database *admin.DatabaseStatus) bool { return database.Synchronous != nil && *database.Synchronous })
	primary.execute("INSERT INTO commits VALUES (1)")
	receiver.stop(syscall.SIGTERM)
	setPassword("ALTER", "third", "second")
	f.startReceiver(&server{dsn: dsn})
	f.awaitCheck(2, "password authentication failed")
	f.expectStatus(3, "has answered the receiver", "", "postgres", "fence")
}

func TestPostgresCommitCheckCoversOldConnectionsAndOutlastsTheReceiver(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.execute("CREATE ROLE loader LOGIN", "ALTER ROLE loader SET synchronous_commit = off")
	connectLoader := func() *pgx.Conn {
		conn, err := pgx.Connect(t.Context(), primary.dsn+" user=loader")
		require.NoError(t, err)
		t.Cleanup(func() { conn.PgConn().Conn().Close() })
		return conn
	}
	expectRefusal := func(text string) {
		t.Helper()
		f.expectStatus(3, text, "", "postgres", "fence")
	}
	old := connectLoader()
	expectRefusal("for role:loader, synchronous_commit is off")
	f.awaitStoredText(`"role:loader"`)
	// The result is first at the log's end, and then at the start of its last section.
	for range 2 {
		receiver.stop(syscall.SIGKILL)
		f.awaitCheck(2, "no receiver is running")
		expectRefusal("pass --accept-async 'role:loader'")
		receiver = f.startReceiver(primary)
		primary.execute("SELECT pg_switch_wal()", "INSERT INTO commits SELECT count(*) FROM commits")
	}
	f.awaitDatabase("attached", func(database *admin.DatabaseStatus) bool { return database.Attached })

	primary.execute("ALTER ROLE loader RESET ALL")
	expectRefusal(fmt.Sprintf("until they reconnect (PID %d)", old.PgConn().PID()))
	connectLoader()
	require.NoError(t, old.Close(t.Context()))
	f.awaitDatabase("synchronous", func(database *admin.DatabaseStatus) bool { return database.Synchronous != nil && *database.Synchronous })
	primary.execute("INSERT INTO commits VALUES (10)")
	receiver.stop(syscall.SIGKILL)
	f.awaitCheck(2, "no receiver is running")
	f.cluster.MustRun("", "postgres", "fence")
}

// PostgreSQL does not run restore_command again if the promotion finds it within a restored file.
func TestPostgresPromotionOfADelayedStandbyMissesNoCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	primary.takeBackup("standby")
	primary.execute("INSERT INTO commits VALUES (1)")
	f.writeFile("standby/standby.signal", "")
	f.writeFile("standby/recovery.signal", "") // PostgreSQL ignores it.
	standby := f.restartStandby("standby", "", "recovery_min_apply_delay=1h")
	standby.awaitCondition("count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'RecoveryApplyDelay'")
	primary.execute("INSERT INTO commits VALUES (2)")
	primary.stop(syscall.SIGQUIT)
	f.run("pg_ctl", "promote", "--no-wait", "--pgdata", "standby")
	if standby.awaitOutcome(); standby.hasExited() {
		standby.expectFailure("the promotion is canceled")
		standby = f.restartStandby("standby", "")
		standby.awaitCondition("count(*) = 2 FROM commits")
		f.run("pg_ctl", "promote", "--pgdata", "standby")
	}
	standby.expectOnlyCommits("1,2")
}

func TestPostgresFenceRefusesAFencedOrStoppingPrimaryThatCanCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startUnpinnedPrimary()
	f.cluster.MustRun("", "postgres", "fence", "--accept-async", "unverified")
	receiver.awaitOutput("timeline 1 is fenced")
	primary.changeSetting("synchronous_commit", "local")
	f.awaitCheck(2, "return without the log")
	f.expectStatus(3, "pass --accept-async 'server'", "", "postgres", "fence")
	primary.changeSetting("synchronous_commit", "on")
	f.cluster.MustRun("", "postgres", "fence", "--lift")
	f.awaitDatabase("attached", func(database *admin.DatabaseStatus) bool { return database.Attached })

	conn, err := pgx.Connect(t.Context(), primary.dsn)
	require.NoError(t, err)
	require.NoError(t, primary.command.Process.Signal(syscall.SIGTERM))
	primary.awaitOutput("received smart shutdown request")
	f.expectStatus(3, "is shutting down", "", "postgres", "fence")
	require.NoError(t, conn.Close(t.Context()))
	primary.awaitExit()
	f.awaitCheck(2, "not attached")
	f.cluster.MustRun("", "postgres", "fence")
}

func TestPostgresFenceChecksAPrimaryThatNoReceiverReaches(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startUnpinnedPrimary()
	receiver.stop(syscall.SIGTERM)
	f.awaitCheck(2, "no receiver is running")
	expectRefusal := func(text string, arguments ...string) {
		t.Helper()
		command := clustertest.NewCommand(t.Context(), t, append([]string{"--context", f.cluster.GetContextPath(), "postgres", "fence"}, arguments...)...)
		command.Env = append(os.Environ(), "PGCONNECT_TIMEOUT=60")
		startProcess(t, command, syscall.SIGKILL).expectFailure(text)
	}
	expectRefusal("not in recovery", "--dsn", primary.dsn, "--application-name", "other", "--accept-async", "unverified")
	primary.changeSetting("synchronous_commit", "local")
	expectRefusal("--accept-async 'server'")
	primary.execute("CREATE ROLE loader LOGIN", "ALTER ROLE loader SET synchronous_commit = off")
	primary.changeSetting("synchronous_commit", "on")
	expectRefusal("--accept-async 'role:loader'", "--dsn", "postgres://postgres@/postgres?host="+t.TempDir())
	expectRefusal("--accept-async 'unverified'", "--dsn", "user=absent host="+t.TempDir())
	primary.stop(syscall.SIGQUIT)
	expectRefusal("pass --accept-async 'role:loader' --accept-async 'server' --accept-async 'unverified'\n")
}
