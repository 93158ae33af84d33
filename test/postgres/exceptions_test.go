package postgres

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

// attachAsDocumented attaches the log with the role of the docs, and returns the DSN of that role for a server.
func (f *fixture) attachAsDocumented(primary *server, arguments ...string) (getDSN func(*server) string) {
	primary.executeLocally(createReceiverRole + "; EXCEPTION WHEN duplicate_object THEN NULL")
	f.cluster.MustRun("", append([]string{"postgres", "attach", "--host", primary.getAddress(), "--wait"}, arguments...)...)
	return func(target *server) string { return target.dsn + " user=epochlog" }
}

func TestPostgresFenceAndStatusCoverTheDefaultsOfDatabasesAndRoles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newLocalTopology())
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	getDSN := f.attachAsDocumented(primary)
	primary.execute("CREATE ROLE loader", "CREATE DATABASE reports", "ALTER ROLE loader SET synchronous_commit = TRUE")
	standby := f.startStandby(primary, "standby", "")
	f.awaitCheck(0, "")

	for _, test := range []struct{ target, value, name string }{
		{"DATABASE reports", "local", "database:reports"},
		{"ROLE loader", "'OFF'", "role:loader"},
		{"ROLE loader IN DATABASE reports", "0", "role:loader@reports"},
		{"ROLE ALL", "no", "role:ALL"},
	} {
		// The fence does not wait for the receiver's next periodic check.
		primary.execute(fmt.Sprintf("ALTER %s SET synchronous_commit = %s", test.target, test.value))
		f.expectStatus(3, "--accept-async '"+test.name+"'", "", "postgres", "fence")
		f.awaitCheck(2, test.name)
		primary.execute(fmt.Sprintf("ALTER %s RESET synchronous_commit", test.target))
		f.awaitCheck(0, "")
	}

	// An accepted exception covers no other.
	primary.execute("ALTER ROLE loader SET synchronous_commit = off", "ALTER DATABASE reports SET synchronous_commit = off")
	f.attachAsDocumented(primary, "--accept-async", "role:loader")
	f.expectStatus(3, "pass --accept-async 'database:reports'\n", "", "postgres", "fence")
	primary.execute("ALTER DATABASE reports RESET ALL")
	f.awaitCheck(0, "")
	if output := f.cluster.MustRun("", "status"); !strings.Contains(output, "commits wait for the log except for role:loader") {
		t.Fatalf("status does not show the accepted exception:\n%s", output)
	}
	f.cluster.MustRun("", "postgres", "fence", "--dsn", getDSN(standby))
	f.cluster.MustRun("", "postgres", "fence", "--lift")

	// If the primary cannot be checked, the replica shows a default, even one that it replays only after the fence.
	require.NoError(t, os.WriteFile(f.getPath("primary", "pg_hba.conf"), []byte("host all postgres 127.0.0.1/32 trust\nhost replication all 127.0.0.1/32 trust\n"), 0o600))
	primary.changeSetting("work_mem", "5MB") // It waits for the reload.
	standby.stopStreaming()
	standby.execute("SELECT pg_wal_replay_pause()")
	standby.awaitCondition("pg_get_wal_replay_pause_state() = 'paused'")
	primary.execute("ALTER ROLE loader RESET ALL", "ALTER DATABASE reports SET synchronous_commit = off")
	f.cluster.MustRun("", "postgres", "detach", "--yes", "--wait")
	f.awaitCheck(2, "no receiver is running")
	savedOffset := f.getSavedOffset()
	fence := startProcess(t, f.newProgram(f.getPath("epochlog"), "postgres", "fence", "--context", f.issueBundle("writer", "fence"),
		"--dsn", getDSN(standby), "--accept-async", "role:loader", "--accept-async", "unverified"), syscall.SIGKILL)
	f.cluster.AwaitStatus("the fence is saved", func(status *admin.Status) bool {
		return fence.hasExited() || status.SavedOffset != nil && *status.SavedOffset > savedOffset
	})
	standby.execute("SELECT pg_wal_replay_resume()")
	fence.expectFailure("do not promote: after this replica's promotion, some commits would not wait for the log: for database:reports")
	f.cluster.MustRun("", "postgres", "fence", "--dsn", getDSN(standby), "--accept-async", "database:reports", "--accept-async", "unverified")
}

func TestPostgresFenceSeesTheServersValueBehindADefaultOfItsOwnRole(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	primary.execute("ALTER ROLE postgres SET synchronous_commit = on")
	standby := f.startStandby(primary, "standby", "")
	standby.stop(syscall.SIGINT)
	standby = f.restartStandby("standby", "", "synchronous_commit=local")
	standby.awaitCondition("current_setting('synchronous_commit') = 'on'")
	f.expectStatus(3, "synchronous_commit is local", "", "postgres", "fence", "--dsn", standby.dsn)
}

func TestPostgresFenceAndStatusCoverStandbysThatShareAName(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newLocalTopology())
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", "synchronous_standby_names=FIRST 2 (epochlog, replica)", "synchronous_commit=on",
		"wal_keep_size=64MB").awaitWritable()
	startReplica := func(directory, name string) *server {
		primary.takeBackup(directory, "--wal-method=stream", "--write-recovery-conf")
		replica := f.startServer(directory, "cluster_name="+name)
		replica.awaitCondition("count(*) = 1 FROM pg_stat_wal_receiver WHERE status = 'streaming'")
		return replica
	}
	startReplica("first", "replica")
	f.attachAsDocumented(primary)
	startReplica("unlisted", "other")
	f.cluster.MustRun("", "postgres", "fence")
	f.cluster.MustRun("", "postgres", "fence", "--lift")
	f.awaitCheck(0, "")

	duplicate := startReplica("second", "Replica")
	f.expectStatus(3, "--accept-async 'standby:replica'", "", "postgres", "fence")
	f.awaitCheck(2, "several standbys have the application_name replica")
	duplicate.stop(syscall.SIGINT)
	f.awaitCheck(0, "")

	// The receiver's last result outlasts the server.
	startReplica("third", "epochlog")
	f.expectStatus(3, "--accept-async 'standby:epochlog'", "", "postgres", "fence")
	primary.stop(syscall.SIGQUIT)
	f.awaitCheck(2, "not attached")
	f.expectStatus(3, "--accept-async 'standby:epochlog'", "", "postgres", "fence")
	f.cluster.MustRun("", "postgres", "fence", "--accept-async", "standby:epochlog")
}

func TestPostgresStatusClaimsNothingThatTheReceiverMayNotRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newLocalTopology())
	f.initDatabase("primary", smallSegments)
	rules := "host all,replication postgres 127.0.0.1/32 trust\nhost replication epochlog 127.0.0.1/32 trust\n"
	require.NoError(t, os.WriteFile(f.getPath("primary", "pg_hba.conf"), []byte(rules), 0o600))
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	f.attachAsDocumented(primary)
	primary.execute("CREATE TABLE commits (id bigint)")
	f.awaitDatabase("unverified", func(database *admin.DatabaseStatus) bool { return database.Attached && database.Synchronous == nil })
	f.awaitCheck(1, "pg_hba.conf must let its role connect")
	f.expectMetrics(f.cluster.GetStatus().Primary, "epochlog_postgres_synchronous NaN")
	f.expectStatus(3, "--accept-async 'unverified'", "", "postgres", "fence")
	// A replica does not show which standbys the old primary has.
	f.expectStatus(3, "--accept-async 'unverified'", "", "postgres", "fence", "--dsn", f.startStandby(primary, "standby", "").dsn)

	require.NoError(t, os.WriteFile(f.getPath("primary", "pg_hba.conf"), []byte(rules+"host postgres epochlog 127.0.0.1/32 trust\n"), 0o600))
	primary.execute("SELECT pg_reload_conf()")
	f.awaitCheck(0, "")
}

// TestPostgresFenceRefusesAPatroniThatClearsTheSetting runs the fence from a script that stands in for each version.
func TestPostgresFenceRefusesAPatroniThatClearsTheSetting(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	f.startStandby(primary, "standby", "").stop(syscall.SIGINT)
	f.writeFile("standby/postgresql.conf", synchronousSetting+"\n")
	standby := f.startServer("standby", keepWALSetting, "restore_command="+f.formatRestoreCommand(""), "wal_retrieve_retry_interval=100ms")
	standby.awaitCondition("pg_is_in_recovery()")
	contextPath := f.issueBundle("writer", "fence")
	expectFenceStatus := func(version string, expected int) {
		t.Helper()
		script := fmt.Sprintf("import subprocess, sys\nsys.exit(print('patroni %s') if '--version' in sys.argv else subprocess.call(sys.argv[1:]))\n", version)
		require.NoError(t, os.WriteFile(f.getPath("patroni"), []byte(script), 0o644))
		command := f.newProgram("/usr/bin/python3", "patroni", "./epochlog", "postgres", "fence", "--context", contextPath, "--dsn", standby.dsn)
		output, _ := command.CombinedOutput()
		if command.ProcessState.ExitCode() != expected || strings.Contains(string(output), "ALTER SYSTEM") != (expected != 0) {
			t.Errorf("under Patroni %s the fence gave %v, expected status %d: %s", version, command.ProcessState, expected, output)
		}
	}
	for version, expected := range map[string]int{"3.0.2": 0, "3.1.1": 0, "3.1.2": 3, "3.2.2": 3, "3.3.1": 3, "3.3.2": 0, "3.3.10": 0, "4.0.5": 0, "unknown": 3} {
		expectFenceStatus(version, expected)
	}
	standby.changeSetting("synchronous_standby_names", "epochlog")
	expectFenceStatus("3.2.2", 0)

	// No version changes the command line.
	standby.execute("ALTER SYSTEM RESET synchronous_standby_names")
	standby.stop(syscall.SIGINT)
	standby.process = f.restartStandby("standby", "", fmt.Sprint("port=", standby.getPort())).process
	standby.awaitCondition("pg_is_in_recovery()")
	expectFenceStatus("3.2.2", 0)
}
