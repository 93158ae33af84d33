package postgres

import (
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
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
			f.cluster.MustRun("", "postgres", "fence")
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
