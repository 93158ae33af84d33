package postgres

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

func TestPostgresFenceIgnoresAnExceptionThatAnotherReceiverFoundCorrected(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	var link *proxy
	primary := f.startCheckedPrimary(func(primary *server) {
		link = startProxy(t, primary.getAddress())
		f.startReceiver(&server{dsn: "postgres://postgres@" + link.address + "?sslmode=disable"})
	})
	primary.execute("CREATE ROLE loader", "ALTER ROLE loader SET synchronous_commit = off")
	f.expectStatus(3, "--accept-async 'role:loader'", "", "postgres", "fence")
	f.awaitStoredText(`"exceptions":["role:loader"]`)
	// The first receiver loses its route to the database, and keeps reporting.
	link.target.Store(new("127.0.0.1:0")) // No server can listen there.
	primary.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
	f.awaitCheck(2, "not attached")
	f.startReceiver(primary)
	f.awaitCheck(2, "role:loader")
	primary.execute("ALTER ROLE loader RESET synchronous_commit")
	f.awaitDatabase("synchronous", isSynchronous)
	primary.execute("INSERT INTO commits VALUES (1)") // The corrected state is stored with it at the latest.
	primary.stop(syscall.SIGQUIT)
	f.awaitCheck(2, "not attached")
	f.cluster.MustRun("", "postgres", "fence")
}

func TestPostgresFenceSeesASettingThatChangesWhileItWaits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startUnpinnedPrimary()
	standby := f.startStandby(primary, "standby", "")
	standby.execute("SELECT pg_wal_replay_pause()")
	standby.awaitCondition("pg_get_wal_replay_pause_state() = 'paused'")
	primary.execute("INSERT INTO commits VALUES (1)")
	fence := startProcess(t, clustertest.NewCommand(context.WithoutCancel(t.Context()), t, "--context", f.cluster.GetContextPath(),
		"postgres", "fence", "--dsn", standby.dsn, "--accept-async", "unverified"), syscall.SIGKILL)
	f.awaitCheck(2, "fenced for a promotion")
	standby.stopStreaming()
	primary.changeSetting("synchronous_commit", "local")
	primary.execute("INSERT INTO commits VALUES (2)")
	time.Sleep(time.Second) // The fence's first check expires.
	standby.execute("SELECT pg_wal_replay_resume()")
	fence.expectFailure("do not promote: a fence may not stop the old primary's commits")
}
