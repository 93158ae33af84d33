package postgres

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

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
	primary, _ := f.startUnpinnedPrimary()
	idle := primary.openSession("postgres")
	primary.changeSetting("synchronous_commit", "local")
	result := primary.startCommit("DO $$BEGIN WHILE NOT EXISTS (SELECT FROM commits) LOOP PERFORM pg_sleep(0.1); COMMIT; END LOOP; END$$")
	primary.awaitCondition("count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
	primary.changeSetting("synchronous_commit", "on")
	f.expectStatus(3, "until they end", "", "postgres", "fence") // No check need have read the earlier value.
	f.awaitDatabase("unverified", func(database *admin.DatabaseStatus) bool { return strings.Contains(database.Detail, "1 statements") })
	primary.execute("INSERT INTO commits VALUES (1)")
	require.NoError(t, <-result)
	f.awaitDatabase("synchronous", isSynchronous)
	require.NoError(t, idle.Ping(t.Context())) // An idle connection is no exception.
	f.expectFenceOnlyAfterShutdown(primary)
}

func TestPostgresCorrectedStandbyNamesCountOnceCommitsWait(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startUnpinnedPrimary()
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
	f.expectFenceOnlyAfterShutdown(primary)
}

// The stream ends before its first check, whose connection the proxy holds.
func TestPostgresExceptionOutlastsACrashDuringTheFirstCheck(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	primary := f.startUnpinnedServer("primary")
	link := startProxy(t, primary.getAddress())
	proxied := &server{dsn: "postgres://postgres@" + link.address + "?sslmode=disable&connect_timeout=60"}
	receiver := f.startReceiver(proxied)
	primary.execute("CREATE TABLE commits (id bigint)")
	f.awaitStoredText(`"started_at"`)
	receiver.stop(syscall.SIGTERM)
	primary.changeSetting("synchronous_commit", "local")
	link.connectDelay.Store(int64(2 * time.Second))
	receiver = f.startReceiver(proxied)
	f.awaitStoredText(`"exceptions":["server"]`)
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGKILL)
	f.expectStatus(3, "--accept-async 'server'", "", "postgres", "fence")
}
