package postgres

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

// forLog returns the fixture whose commands and waits concern the log with that name.
func (f *fixture) forLog(name string) *fixture {
	return &fixture{installation: f.installation, cluster: f.cluster.ForLog(name)}
}

// listPinnedSettings pins a server to the log with that name, as the docs do.
func listPinnedSettings(logName string) []string {
	return []string{"synchronous_standby_names=epochlog_" + strings.ReplaceAll(logName, "-", "_"), "synchronous_commit=on", keepWALSetting}
}

// attachDatabase makes the data directory that has the log's name the log's database, and takes the backup NAME-backup.
func (f *fixture) attachDatabase(logName string, setUp func(*server)) *server {
	f.t.Helper()
	f.cluster.MustRun("", "access", "grant", "restore", "--log", "*", "--rights", "read") // That is the name in reader/context.toml.
	primary := f.startServer(logName, listPinnedSettings(logName)...).awaitWritable()
	output := f.cluster.MustRun("", "postgres", "attach", "--log", logName, "--host", primary.getAddress(), "--user", "postgres", "--wait")
	_, name, _ := strings.Cut(listPinnedSettings(logName)[0], "=")
	if !strings.Contains(output, "synchronous_standby_names is '"+name+"'") {
		f.t.Fatalf("attach printed %q, expected the name %s", output, name)
	}
	primary.execute("CREATE TABLE IF NOT EXISTS commits (id bigint PRIMARY KEY)")
	f.forLog(logName).awaitVerifiedState(primary)
	setUp(primary)
	primary.takeBackup(logName + "-backup")
	return primary
}

func (f *fixture) startNamedDatabase(logName string) *server {
	f.initDatabase(logName, smallSegments)
	return f.attachDatabase(logName, func(primary *server) { primary.execute("INSERT INTO commits VALUES (0)") })
}

func TestPostgresThreeDatabasesOutlastAKilledNodeAndAreRestored(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	names := []string{"orders", "billing", "lab-1"}
	f.cluster.CreateLogs(names...)
	var primaries []*server
	var loads []*load
	for _, name := range names {
		f.initDatabase(name, smallSegments)
		primary := f.attachDatabase(name, func(primary *server) {
			f.run("pgbench", "--initialize", "--quiet", primary.dsn)
		})
		primaries = append(primaries, primary)
	}
	for index, primary := range primaries {
		loads = append(loads, &load{t: t})
		loads[index].lastID.Store(int64(index) << 20)
		loads[index].startWorkers(primary, 2)
	}
	awaitProgress := func() {
		for _, transactions := range loads {
			transactions.awaitProgress()
		}
	}
	awaitProgress()
	killed := f.forLog(names[0]).cluster.GetStatus().Primary
	require.NoError(t, f.cluster.Kill(killed))
	awaitProgress()
	require.NoError(t, f.cluster.Start(killed))
	awaitProgress()

	const digest = "SELECT md5(string_agg(id::text, ' ' ORDER BY id)) FROM commits"
	for index, name := range names {
		primary := primaries[index]
		primary.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity " +
			"WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()")
		loads[index].workers.Wait()
		primary.awaitCondition("count(*) = 1 FROM pg_stat_activity WHERE backend_type = 'client backend'")
		primary.execute("CREATE TABLE last ()")
		expectedDigest := primary.getValue(digest)
		primary.stop(syscall.SIGQUIT)
		restored, _ := f.restoreBackup(name+"-backup", name+"-restored", "--log", name)
		expectCommits(restored, loads[index].committed...)
		restored.expectValue(digest, expectedDigest)
		restored.expectValue("SELECT ("+balancesAgree+")::text", "true")
	}
}

func TestPostgresFenceAndPromotionConcernOnlyTheirLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.cluster.CreateLogs("orders", "billing")
	primary, other := f.startNamedDatabase("orders"), f.startNamedDatabase("billing")
	primary.takeBackup("standby", "--wal-method=stream")
	f.writeFile("standby/standby.signal", "")

	// The wrapper pins the standby, whose only source of WAL is the log.
	f.cluster.MustRun("", "postgres", "wrap", "--log", "orders", "--bin-dir", f.binaryDirectory, f.getPath("wrapper"))
	wrapped := *f.installation
	wrapped.binaryDirectory = f.getPath("wrapper")
	startStandby := func(flags string) *server {
		return wrapped.startServer("standby", keepWALSetting, "wal_retrieve_retry_interval=100ms",
			"restore_command="+f.formatRestoreCommand(flags))
	}
	startStandby("--log billing").expectFailure("another database, with system ID")
	standby := startStandby("--log orders")
	standby.awaitCondition("pg_is_in_recovery()")
	f.cluster.MustRun("", "postgres", "attach", "--log", "orders", "--host", primary.getAddress()+","+standby.getAddress(), "--wait")
	primary.execute("INSERT INTO commits SELECT generate_series(1, 100)")

	f.expectStatus(3, "another database, with system ID", "", "postgres", "fence", "--log", "billing", "--dsn", standby.dsn)
	f.expectStatus(3, "holds no WAL", "", "postgres", "fence", "--dsn", standby.dsn)
	f.expectStatus(3, "absent", "", "postgres", "fence", "--log", "absent", "--dsn", standby.dsn)
	output := f.forLog("orders").cluster.MustRun("", "postgres", "fence", "--dsn", standby.dsn)
	if !strings.Contains(output, "of log orders") {
		t.Fatalf("the fence printed %q, expected the log's name", output)
	}
	primary.startCommit("INSERT INTO commits VALUES (-1)")
	primary.awaitCondition(hasWaitingCommit)
	f.forLog("orders").awaitCheck(2, "`epochlog postgres fence --log orders --lift`")
	other.execute("INSERT INTO commits VALUES (1)")
	standby.execute("SELECT pg_promote()", "INSERT INTO commits VALUES (101)")

	restored, _ := f.restoreBackup("orders-backup", "restored", "--log", "orders")
	restored.expectValue("SELECT count(*) || ' from ' || min(id) FROM commits", "102 from 0")
}

func TestPostgresRestoreAndTrimRefuseAnotherLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.cluster.CreateLogs("orders", "billing", "staging")
	primary := f.startNamedDatabase("orders")
	f.startNamedDatabase("billing")

	// A copy has the system ID of its original.
	primary.takeBackup("staging", "--wal-method=stream")
	f.attachDatabase("staging", func(copied *server) {
		for id := -1; id >= -8; id-- { // Its log then reaches beyond every backup of the original.
			copied.execute(fmt.Sprintf("INSERT INTO commits VALUES (%d)", id), "SELECT pg_switch_wal()")
		}
	})
	primary.execute("INSERT INTO commits VALUES (1)")
	standby := f.startStandby(primary, "standby", "--log orders")
	primary.takeBackup("later-backup")
	primary.execute("INSERT INTO commits VALUES (2)")

	f.expectRestoreFailure(3, "another database, with system ID", "orders-backup", "restored", "--log", "billing")
	f.expectRestoreFailure(3, "absent", "orders-backup", "restored", "--log", "absent")
	f.expectRestoreFailure(3, "found no archive of a log named orders", "orders-backup", "restored",
		"--log", "orders", "--allow-stale", "--archive", "file://"+t.TempDir())
	f.expectStatus(3, "another database, with system ID", "", "postgres", "trim", "--log", "billing", f.getPath("later-backup"))
	causes := map[string]string{"orders-backup": "released or never received", "later-backup": "the log does not match the database"}
	for backup, cause := range causes {
		f.expectRestoreFailure(3, cause, backup, "restored", "--log", "staging")
		f.expectStatus(3, cause, "", "postgres", "trim", "--log", "staging", "--timeout", "2s", f.getPath(backup))
	}
	f.expectStatus(3, "expected 'epochlog_staging'", "", "postgres", "fence", "--log", "staging", "--dsn", standby.dsn)

	f.cluster.MustRun("", "postgres", "trim", "--log", "orders", f.getPath("later-backup"))
	f.expectRestoreFailure(3, "released", "orders-backup", "restored", "--log", "orders")
	command := f.newProgram(f.getPath("epochlog"), "postgres", "restore", "--context", "reader/context.toml",
		"--bin-directory", f.binaryDirectory, "later-backup", "restored")
	command.Env = append(command.Env, "EPOCHLOG_LOG=orders")
	if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "`epochlog postgres fence --log orders`") {
		t.Fatalf("the restore gave error %v and the output %q, expected a hint that names the log", err, output)
	}
	f.startServer("restored").awaitWritable().expectRows("{0,1,2}")
	restored, _ := f.restoreBackup("billing-backup", "billing-restored", "--log", "billing")
	restored.expectRows("{0}")
}

func TestPostgresReceiverOfAnotherLogConfirmsNoCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.cluster.CreateLogs("orders", "billing")
	primary := f.startNamedDatabase("orders")
	f.cluster.MustRun("", "postgres", "detach", "--log", "orders", "--yes", "--wait")
	primary.awaitSynchronousStandbys(0)
	for _, name := range []string{"billing", "default"} {
		f.cluster.MustRun("", "postgres", "attach", "--log", name, "--host", primary.getAddress(), "--user", "postgres", "--wait")
		f.forLog(name).awaitCheck(2, "synchronous_standby_names is 'epochlog_orders'")
	}
	commit := primary.startCommit("INSERT INTO commits VALUES (1)")
	primary.awaitCondition(hasWaitingCommit)
	primary.awaitCondition("count(*) = 2 FROM pg_stat_replication WHERE application_name IN ('epochlog', 'epochlog_billing') " +
		"AND write_lsn = pg_current_wal_flush_lsn()")
	primary.expectValue("SELECT count(*)::text FROM commits WHERE id = 1", "0")
	f.forLog("orders").startReceiver(primary, "--log", "orders")
	require.NoError(t, <-commit)
	primary.expectValue("SELECT string_agg(slot_name, ' ' ORDER BY slot_name) FROM pg_replication_slots",
		"epochlog epochlog_billing epochlog_orders")
}

func TestPostgresDeletedLogEndsItsProcessesAndItsSuccessorTakesTheSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.cluster.CreateLogs("orders")
	primary := f.startNamedDatabase("orders")
	feed := f.startFeed(f.cluster.GetContextPath(), "127.0.0.1:0", "--log", "orders")
	replica := feed.startReplica("orders-backup", "replica")
	f.expectStatus(3, "postgres detach --log orders", "", "log", "delete", "orders", "--yes")
	receiver := f.startReceiver(primary, "--log", "orders")
	f.cluster.MustRun("", "postgres", "detach", "--log", "orders", "--yes", "--wait")
	primary.execute("INSERT INTO commits VALUES (1)", "SELECT pg_switch_wal()", "INSERT INTO commits VALUES (2)")
	replica.awaitCondition("count(*) = 3 FROM commits")

	if output := f.cluster.MustRun("", "log", "delete", "orders", "--yes"); !strings.Contains(output, "slot retains WAL") {
		t.Fatalf("the deletion printed %q, expected a warning of the slot", output)
	}
	f.cluster.CreateLogs("orders")
	receiver.expectFailure("deleted")
	feed.expectFailure("deleted")
	commit := primary.startCommit("INSERT INTO commits VALUES (3)")
	primary.awaitCondition(hasWaitingCommit)
	f.startReceiver(primary, "--log", "absent").expectFailure("absent")

	f.cluster.MustRun("", "postgres", "attach", "--log", "orders", "--host", primary.getAddress(), "--user", "postgres", "--wait")
	require.NoError(t, <-commit)
	primary.expectValue("SELECT string_agg(slot_name, ' ') FROM pg_replication_slots", "epochlog_orders")
	f.expectRestoreFailure(3, "released or never received", "orders-backup", "restored", "--log", "orders")
	primary.takeBackup("new-backup")
	primary.execute("INSERT INTO commits VALUES (4)")
	restored, _ := f.restoreBackup("new-backup", "restored", "--log", "orders")
	restored.expectRows("{0,1,2,3,4}")
}

func TestPostgresNamedLogStartsOver(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.cluster.CreateLogs("orders")
	primary, orders := f.startNamedDatabase("orders"), f.forLog("orders")
	orders.cluster.MustRun("", "postgres", "detach", "--yes", "--wait")
	primary.awaitSynchronousStandbys(0)
	orders.startOver()
	receiver := f.startReceiver(primary, "--log", "orders")
	primary.execute("INSERT INTO commits VALUES (1)")
	receiver.stop(syscall.SIGTERM)
	orders.startOver()
	orders.cluster.MustRun("", "postgres", "attach", "--host", primary.getAddress(), "--user", "postgres", "--wait")
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (2)")
	restored, _ := f.restoreBackup("backup", "restored", "--log", "orders")
	restored.expectRows("{0,1,2}")
}

// The removal closes the replica in which the receiver has run, and the new node opens one.
func TestPostgresReceiverFollowsItsLogToOtherNodes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.cluster.CreateLogs("orders")
	primary, orders := f.startNamedDatabase("orders"), f.forLog("orders")
	former := orders.cluster.GetStatus().Primary
	require.NoError(t, f.cluster.AddStandby(f.cluster.NewContext(), "main-4", "main"))
	f.cluster.AwaitHealthy()
	if former == f.cluster.GetStatus().Primary {
		f.cluster.MustRun("", "switchover", "--yes", "--wait")
	}
	f.cluster.MustRun("", "standby", "remove", former, "--yes", "--wait")
	primary.execute("INSERT INTO commits VALUES (1)")
	clustertest.WaitUntil(t, func() error {
		if result := orders.cluster.Run("", "switchover", "--to", "main-4", "--yes", "--wait"); result.Status != 0 {
			return fmt.Errorf("the switchover gave %v", result)
		}
		return nil
	})
	orders.awaitDatabase("received by main-4", func(database *admin.DatabaseStatus) bool {
		return database.Attached && database.Receiver == "main-4"
	})
	primary.execute("INSERT INTO commits VALUES (2)")
	isFormer := func(member admin.MemberStatus) bool { return member.Name == former }
	require.Equal(t, "whether the former node has a replica", slices.ContainsFunc(orders.cluster.GetStatus().Members, isFormer), false)
	restored, _ := f.restoreBackup("orders-backup", "restored", "--log", "orders")
	restored.expectRows("{0,1,2}")
}
