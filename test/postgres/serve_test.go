package postgres

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

var runsSlowServeTests = flag.Bool("serve-slow", false, "also run the slow tests of postgres serve")

func TestPostgresServeKeepsAReplicaStreamingThroughFailuresOfTheLog(t *testing.T) {
	if testing.Short() {
		t.Skip("waits for several failovers under load")
	}
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	primary := f.startAttachedPrimary()
	f.run("pgbench", "--initialize", "--quiet", primary.dsn)
	primary.takeBackup("backup")
	feedContext := f.issueBundle("reader", "feed", "--host", "127.0.0.1")
	east := f.startFeed(feedContext, "127.0.0.1:0", "--site", "east")
	replica := east.startReplica("backup", "replica")
	transactions := startLoad(primary, 2)
	expectProgress := func() {
		t.Helper()
		transactions.awaitProgress()
		replica.awaitCommits(transactions)
	}
	expectProgress()
	receiverID := replica.getWALReceiverID()
	east.awaitOutput("node=east-1")
	primary.awaitCondition("count(*) = 1 FROM pg_stat_replication")

	// The site's only standby is retired before its successor is added.
	f.cluster.Must(f.cluster.RemoveStandby(f.cluster.NewContext(), "east-1"))
	expectProgress()
	f.cluster.Must(f.cluster.AddStandby(f.cluster.NewContext(), "east-2", "east"))
	east.awaitOutput("to=east-2")
	expectProgress()

	f.cluster.Must(f.cluster.Kill(f.cluster.GetStatus().Primary))
	expectProgress()

	// The main site is lost, with the database.
	primary.stop(syscall.SIGQUIT)
	transactions.workers.Wait()
	replica.awaitCommits(transactions)
	for _, process := range f.cluster.ListProcesses() {
		if process.Site == "main" && process.PID != 0 {
			f.cluster.Must(f.cluster.Pause(process.Name))
		}
	}
	// A new server and a new replica need nothing from that site either.
	late := f.startFeed(feedContext, "127.0.0.1:0", "--site", "east").startReplica("backup", "late")
	late.awaitCommits(transactions)
	late.awaitCondition(balancesAgree)
	require.Equal(t, "the process ID of the walreceiver", replica.getWALReceiverID(), receiverID)
}

func TestPostgresServeFeedsAPromotionAndTheReplicasThatFollowIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, oldReceiver := f.startPrimary("wal_keep_size=256MB")
	f.run("pgbench", "--initialize", "--quiet", primary.dsn)
	primary.takeBackup("backup")
	served := f.startFeed(f.cluster.GetContextPath(), "127.0.0.1:0")
	candidate := served.startReplica("backup", "candidate", synchronousSetting, "wal_keep_size=256MB")
	follower := served.startReplica("backup", "follower")
	require.NoError(t, os.Mkdir(f.getPath("received"), 0o700))
	f.grantAccess(f.getPath("received"))
	copier := startProcess(t, f.newCommand("pg_receivewal", "--dbname", served.formatConninfo("reader"), "--directory", "received", "--no-loop", "--no-sync"), syscall.SIGINT)
	transactions := startLoad(primary, 4)
	transactions.awaitProgress()
	candidate.awaitCommits(transactions)
	receiverID := follower.getWALReceiverID()

	// The old primary stays under load, and the candidate has no restore_command.
	f.cluster.MustRun("", "postgres", "fence", "--dsn", candidate.dsn)
	primary.awaitCondition(hasWaitingCommit)
	f.run("pg_ctl", "promote", "--pgdata", "candidate")
	f.startReceiver(candidate)
	oldReceiver.expectFailure("does not descend")
	primary.stop(syscall.SIGQUIT)
	transactions.workers.Wait()
	expectCommits(candidate, transactions.committed...)
	transactions.startWorkers(candidate, 2)
	transactions.awaitProgress()
	follower.awaitCommits(transactions)
	require.Equal(t, "the process ID of the walreceiver", follower.getWALReceiverID(), receiverID)

	// A replica that starts from the old backup crosses the switch too.
	late := served.startReplica("backup", "late")
	late.awaitCommits(transactions)
	late.awaitCondition(balancesAgree)

	// The segment of the switch is composed of both timelines.
	candidate.execute("SELECT pg_switch_wal()::text")
	var paths []string
	clustertest.WaitUntil(t, func() error {
		if paths, _ = filepath.Glob(f.getPath("received", "00000002"+strings.Repeat("[0-9A-F]", 16))); len(paths) == 0 {
			return fmt.Errorf("pg_receivewal has no whole segment of timeline 2: %s", copier.readLog())
		}
		return nil
	})
	for _, path := range append(paths, f.getPath("received", "00000002.history")) {
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		expected, err := os.ReadFile(f.getPath("candidate", "pg_wal", filepath.Base(path)))
		require.NoError(t, err)
		require.Equal(t, "equality of "+filepath.Base(path), bytes.Equal(actual, expected), true)
	}
}

func TestPostgresServeResumesFromHistoryAndLetsAReportFinish(t *testing.T) {
	if testing.Short() {
		t.Skip("writes a dozen segments")
	}
	t.Parallel()
	f := newFixture(t, nil)
	primary := f.startAttachedPrimary("max_wal_size=4MB", "min_wal_size=2MB")
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)")
	first := f.startFeed(f.cluster.GetContextPath(), "127.0.0.1:0", "--site", "east")
	second := f.startFeed(f.cluster.GetContextPath(), "127.0.0.1:0", "--site", "east")
	replica := first.startReplica("backup", "replica")
	replica.awaitCondition("count(*) = 1 FROM commits")
	replica.stop(syscall.SIGINT)

	// The database recycles the WAL that the replica lacks, and the first server is gone.
	primary.execute("SELECT pg_logical_emit_message(false, '', repeat('x', 12 << 20))", "INSERT INTO commits SELECT generate_series(2, 1000)", "CHECKPOINT")
	first.stop(syscall.SIGKILL)
	replica = second.restartReplica("replica", "hot_standby_feedback=on", "max_standby_streaming_delay=-1",
		fmt.Sprintf("primary_conninfo=%s host=127.0.0.1,127.0.0.1 port=%s,%s", second.formatConninfo("reader"), first.getPort(), second.getPort()))
	replica.awaitCondition("count(*) = 1000 FROM commits")
	second.awaitOutput("hot_standby_feedback does not reach the primary")

	// The primary removes the rows that a report sees. Replay waits, and the WAL keeps arriving.
	report, err := pgx.Connect(t.Context(), replica.dsn)
	require.NoError(t, err)
	defer report.PgConn().Conn().Close()
	_, err = report.Exec(t.Context(), "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM commits")
	require.NoError(t, err)
	primary.execute("DELETE FROM commits", "VACUUM commits", "INSERT INTO commits VALUES (0)")
	primary.awaitCondition("pg_relation_size('commits') = 8192")
	replica.awaitCondition("count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'RecoveryConflictSnapshot'")
	replica.awaitCondition(fmt.Sprintf("pg_last_wal_receive_lsn() - '0/0' >= %d", primary.getWALPosition()))
	var rowCount int
	require.NoError(t, report.QueryRow(t.Context(), "SELECT count(*) FROM commits").Scan(&rowCount))
	require.Equal(t, "the report's row count", rowCount, 1000)
	require.NoError(t, report.Close(t.Context()))
	replica.awaitCondition("count(*) = 1 FROM commits")
}

func TestPostgresServeLeavesASilentOrStalledNode(t *testing.T) {
	if !*runsSlowServeTests {
		t.Skip("waits for several timeouts: pass -serve-slow to run it")
	}
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	primary := f.startAttachedPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)")
	served := f.startFeed(f.cluster.GetContextPath(), "127.0.0.1:0", "--site", "east")
	replica := served.startReplica("backup", "replica")
	receiverID := replica.getWALReceiverID()
	served.awaitOutput("node=east-1")

	// The node still answers reads, but gets no new log.
	f.cluster.Must(f.cluster.AddPartition(linkemulator.Partition{From: linkemulator.Selector{"east-1"}}))
	primary.execute("INSERT INTO commits VALUES (2)")
	replica.awaitCondition("count(*) = 2 FROM commits")
	f.cluster.Heal()
	served.awaitOutput("to=east-1")

	f.cluster.Must(f.cluster.Pause("east-1"))
	primary.execute("INSERT INTO commits VALUES (3)")
	replica.awaitCondition("count(*) = 3 FROM commits")
	require.Equal(t, "the process ID of the walreceiver", replica.getWALReceiverID(), receiverID)
}

func TestPostgresServeFeedsAPromotionAfterTheMainSiteIsLost(t *testing.T) {
	if !*runsSlowServeTests {
		t.Skip("starts nine processes and three servers: pass -serve-slow to run it")
	}
	t.Parallel()
	f := newFixture(t, devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 1}, {Name: "east", NodeCount: 3, WitnessCount: 2}}))
	primary := f.startAttachedPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)")
	served := f.startFeed(f.cluster.GetContextPath(), "127.0.0.1:0", "--site", "east")
	replica := served.startReplica("backup", "replica", synchronousSetting, "wal_keep_size=64MB")
	follower := served.startReplica("backup", "follower")
	replica.awaitCondition("count(*) = 1 FROM commits")
	primary.stop(syscall.SIGQUIT)
	f.cluster.Must(f.cluster.Kill("main"))

	f.cluster.MustRun("", "failover", "--allow-data-loss", "--yes")
	f.cluster.MustRun("", "postgres", "fence", "--dsn", replica.dsn)
	f.run("pg_ctl", "promote", "--pgdata", "replica")
	f.cluster.MustRun("", "postgres", "attach", "--host", replica.getAddress(), "--user", "postgres", "--yes", "--wait")
	replica.execute("INSERT INTO commits VALUES (2)")
	follower.awaitCondition("count(*) = 2 FROM commits")
}

func TestPostgresServeResumesFromTheArchive(t *testing.T) {
	if testing.Short() {
		t.Skip("writes a dozen segments")
	}
	t.Parallel()
	description := devcluster.NewSmallTopology()
	description.Policy.SegmentBytes, description.Policy.Archive.URL = clustertest.SegmentBytes, "file://"+t.TempDir()
	f := newFixture(t, description)
	primary := f.startAttachedPrimary()
	primary.takeBackup("old")
	primary.execute("INSERT INTO commits VALUES (1)", "SELECT pg_logical_emit_message(false, '', repeat('x', 12 << 20))")
	primary.takeBackup("new")
	primary.execute("INSERT INTO commits VALUES (2)")
	f.cluster.MustRun("", "postgres", "trim", f.getPath("new"))
	f.cluster.AwaitFullStatus("every node has released the old backup's WAL", func(status *admin.Status) bool {
		return !slices.ContainsFunc(status.Members, func(member admin.MemberStatus) bool { return !member.Reachable || *member.RetainedBytes > 8<<20 })
	})

	replica := f.startFeed(f.cluster.GetContextPath(), "127.0.0.1:0", "--site", "east").startReplica("old", "replica")
	replica.awaitCondition("count(*) = 2 FROM commits")
	primary.execute("INSERT INTO commits VALUES (3)")
	replica.awaitCondition("count(*) = 3 FROM commits")
}
