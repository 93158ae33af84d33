package postgres

import (
	"context"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

// startCheckedPrimary returns once the log has stored a check.
func (f *fixture) startCheckedPrimary(startReceiving func(*server)) *server {
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting, keepWALSetting).awaitWritable()
	startReceiving(primary)
	primary.execute("CREATE TABLE commits (id bigint)")
	f.awaitVerifiedState(primary)
	return primary
}

func TestPostgresUnseenReloadCountsUntilTheLogHasTheEarlierWAL(t *testing.T) {
	t.Parallel()
	for _, checker := range []string{"fence", "receiver"} {
		t.Run(checker, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			primary, receiver := f.startUnpinnedPrimary()
			resume := func() { f.startReceiver(primary) }
			if checker == "fence" {
				receiver.stop(syscall.SIGTERM)
			} else {
				resume = primary.suspendProcess("application_name = 'epochlog'")
			}
			primary.changeSetting("synchronous_commit", "local")
			primary.execute("INSERT INTO commits VALUES (1)")
			primary.changeSetting("synchronous_commit", "on")
			f.expectStatus(3, "--accept-async", "", "postgres", "fence")
			resume()
			f.awaitDatabase("synchronous", isSynchronous)
			f.expectFenceOnlyAfterShutdown(primary)
		})
	}
}

func TestPostgresFenceRefusesAnExceptionWhoseAcceptanceWasWithdrawn(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	receiver.stop(syscall.SIGTERM)
	primary.execute("DO $$BEGIN SET LOCAL synchronous_commit = local; CREATE ROLE loader; ALTER ROLE loader SET synchronous_commit = off; END$$")
	receiver = f.startReceiver(primary, "--accept-async", "role:loader")
	f.awaitStoredText(`"exceptions":["role:loader"],"accepted":["role:loader"]`)
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)
	f.awaitCheck(2, "no receiver is running")
	f.cluster.MustRun("", "postgres", "fence")
	f.startReceiver(primary)
	f.awaitCheck(2, "connection refused")
	f.expectStatus(3, "--accept-async 'role:loader'", "", "postgres", "fence")
}

func TestPostgresRefusedSnapshotStoresNoException(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	var receiver *process
	primary := f.startCheckedPrimary(func(primary *server) { receiver = f.startReceiver(primary) })
	primary.stop(syscall.SIGINT)
	receiver.awaitOutput("connection refused")
	f.copyDirectory("primary", "snapshot")
	spare := f.startReceiver(f.startServer("snapshot", quietSetting).awaitWritable())
	spare.awaitOutput("another receiver still lists the database")
	f.cluster.MustRun("", "postgres", "fence")
}

// While the log does not answer, the receiver is connected to a server that it has not yet accepted.
func TestPostgresReceiverReportsNoExceptionOfARefusedSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	var receiver *process
	primary := f.startCheckedPrimary(func(primary *server) { receiver = f.startReceiver(primary) })
	primary.stop(syscall.SIGINT)
	receiver.awaitOutput("connection refused")
	f.copyDirectory("primary", "snapshot")
	snapshot := f.startServer("snapshot", quietSetting).awaitWritable()
	members := f.cluster.GetStatus().Members
	for _, member := range members {
		f.cluster.Must(f.cluster.Pause(member.Name))
	}
	spare := f.startReceiver(snapshot)
	snapshot.awaitCondition("count(*) > 0 FROM pg_stat_replication")
	for _, member := range members {
		f.cluster.Must(f.cluster.Resume(member.Name))
	}
	spare.awaitOutput("another receiver still lists the database")
	f.cluster.MustRun("", "postgres", "fence")
}

func TestPostgresLaggingStreamDoesNotHideAReload(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	primary := f.startUnpinnedServer("primary")
	link := startProxy(t, primary.getAddress())
	receiver := f.startReceiver(&server{dsn: "postgres://postgres@" + link.address + "?sslmode=disable"})
	primary.execute("CREATE TABLE commits (id bigint)")
	link.bytesPerSecond.Store(256 << 10)
	primary.changeSetting("synchronous_commit", "local")
	primary.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 30 << 20))")
	primary.changeSetting("synchronous_commit", "on")
	savedLSN := primary.getValue("SELECT flush_lsn::text FROM pg_stat_replication WHERE application_name = 'epochlog'")
	primary.awaitCondition("flush_lsn > '" + savedLSN + "'::pg_lsn + (256 << 10) FROM pg_stat_replication WHERE application_name = 'epochlog'")
	receiver.stop(syscall.SIGKILL)
	f.expectStatus(3, "--accept-async", "", "postgres", "fence")
}

func TestPostgresFenceWaitsForALaggingStream(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	link, _ := f.startProxiedReceiver(primary)
	f.awaitVerifiedState(primary)
	link.bytesPerSecond.Store(256 << 10)
	primary.executeLocally("PERFORM pg_logical_emit_message(true, '', repeat('x', 2 << 20))")
	results := make(chan clustertest.Result, 1)
	go func() { results <- f.cluster.Run("", "postgres", "fence") }()
	f.awaitDatabase("lagging, or the fence has ended", func(database *admin.DatabaseStatus) bool {
		return strings.Contains(database.Detail, "the log still lacks WAL") || len(results) > 0
	})
	link.bytesPerSecond.Store(0)
	if result := <-results; result.Status != 0 {
		t.Fatalf("the fence gave %v, expected exit status 0", result)
	}
}

// commitUnderTemporaryDefault commits a row without waiting for the log, and leaves no default in the catalog.
func (s *server) commitUnderTemporaryDefault() {
	s.t.Helper()
	s.executeLocally("ALTER ROLE postgres SET synchronous_commit = local")
	s.execute("INSERT INTO commits VALUES (2)", "ALTER ROLE postgres RESET ALL")
}

func (f *fixture) startFence(arguments ...string) *process {
	arguments = append([]string{"--context", f.cluster.GetContextPath(), "postgres", "fence", "--timeout", "3m"}, arguments...)
	command := clustertest.NewCommand(context.WithoutCancel(f.t.Context()), f.t, arguments...)
	command.Env = append(command.Environ(), "PGCONNECT_TIMEOUT=60") // By default, a server that needs 2 s counts as unreachable.
	return startProcess(f.t, command, syscall.SIGKILL)
}

func TestPostgresFenceSeesADefaultThatWasSetAndResetDuringALag(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology()) // A new stream would save all WAL.
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting, keepWALSetting).awaitWritable()
	link, receiver := f.startProxiedReceiver(primary)
	f.awaitVerifiedState(primary)
	link.maxForwardedBytes.Store(64 << 10)
	primary.executeLocally("PERFORM pg_logical_emit_message(true, '', repeat('x', 128 << 10))")
	fence := f.startFence()
	f.awaitDatabase("lagging", func(database *admin.DatabaseStatus) bool {
		return strings.Contains(database.Detail, "the log still lacks WAL")
	})
	sendSignal := func(signal syscall.Signal) {
		require.NoError(t, receiver.command.Process.Signal(signal))
		require.NoError(t, fence.command.Process.Signal(signal))
	}
	sendSignal(syscall.SIGSTOP) // No check can read the default.
	primary.executeLocally("PERFORM pg_logical_emit_message(true, '', repeat('x', 2 << 20))")
	primary.commitUnderTemporaryDefault()
	link.maxForwardedBytes.Store(3 << 19) // The stream stalls within the second message.
	time.Sleep(time.Second)               // The fence's first check expires.
	sendSignal(syscall.SIGCONT)
	fence.expectFailure("--accept-async")
}

func TestPostgresFenceSeesADefaultThatWasSetAndResetDuringTheReplay(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	var receiver *process
	primary := f.startCheckedPrimary(func(primary *server) { receiver = f.startReceiver(primary) })
	standby := f.startStandby(primary, "standby", "")
	standby.execute("SELECT pg_wal_replay_pause()")
	standby.awaitCondition("pg_get_wal_replay_pause_state() = 'paused'")
	primary.execute("INSERT INTO commits VALUES (1)")
	fence := f.startFence("--dsn", standby.dsn)
	f.awaitCheck(2, "fenced for a promotion")
	standby.stopStreaming()
	receiver.stop(syscall.SIGKILL) // No check can read the default.
	primary.commitUnderTemporaryDefault()
	time.Sleep(time.Second) // The fence's first check expires.
	standby.execute("SELECT pg_wal_replay_resume()")
	fence.expectFailure("was changed without waiting for the log")
}
