package postgres

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestPostgresFenceSeesASettingThatNoCheckHasRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	link := startProxy(t, primary.getAddress())
	receiver := f.startReceiver(&server{dsn: "postgres://postgres@" + link.address + "?sslmode=disable"})
	primary.execute("CREATE TABLE commits (id bigint)")
	f.awaitStoredText(`"started_at"`)
	receiver.stop(syscall.SIGTERM)
	link.setBlocked(true)
	primary.changeSetting("synchronous_commit", "local")
	var err error
	if f.cluster.Run("", "postgres", "fence", "--accept-async", "unverified").Status == 0 {
		primary.execute("INSERT INTO commits VALUES (1)")
		err = errors.New("a COMMIT returned after the fence")
	}
	knownbug.ExpectFailure(t, "The fence misses a setting that no check has seen", "returned after the fence", err)
}

func TestPostgresRepeatedFencePassesAfterAReloadThatChangedNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary := f.startCheckedPrimary(func(primary *server) { f.startReceiver(primary) })
	f.cluster.MustRun("", "postgres", "fence")
	primary.startCommit("INSERT INTO commits VALUES (1)")
	primary.awaitCondition("count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	loadedAt := primary.getValue("SELECT pg_conf_load_time()::text")
	primary.execute("SELECT pg_reload_conf()")
	primary.awaitCondition("pg_conf_load_time() > '" + loadedAt + "'")
	var err error
	if result := f.cluster.Run("", "postgres", "fence"); result.Status != 0 {
		err = fmt.Errorf("the repeated fence failed: %v", result)
	}
	knownbug.ExpectFailure(t, "A reload of a fenced primary makes a repeated fence refuse", "was reloaded", err)
}

// The copy can replay a later commit of the database, since its own records have the same lengths.
func TestPostgresRefusesADivergedCopyThatHasReplayedALaterCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	_, diverged := f.startDivergedCopy()
	// The log gets the checkpoint and the commit that the copy would have replayed.
	diverged.execute("INSERT INTO commits VALUES (2)")
	var err error
	if receiver, _ := f.offerServer(f.promoteDivergedCopy(diverged, "false")); receiver != nil {
		err = errors.New("the log accepted the copy")
	}
	knownbug.AllowFailure(t, "A diverged copy that has replayed a later commit can attach", "accepted the copy", err)
}

// The outer shell lowers the limit, and the inner one is that of restore_command.
func TestPostgresRecoveryWithoutTheTrapAbortsIfTheShellCannotFork(t *testing.T) {
	t.Parallel()
	command := newInstallation(t).newProgram("/bin/bash", "-c", `ulimit -u 1; exec sh -c /bin/true`)
	output, _ := command.CombinedOutput() // Its status is the result.
	var err error
	if status := command.ProcessState.ExitCode(); status > 0 && status <= 125 {
		err = fmt.Errorf("PostgreSQL takes status %d for the end of the WAL: %s", status, strings.TrimSpace(string(output)))
	}
	knownbug.AllowFailure(t, "A `restore_command` without the trap can end a recovery early", "for the end of the WAL", err)
}

func TestPostgresAcceptsARestartedRecoveryWithoutWALKeepSize(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.recoverWithoutWALKeepSize().stop(syscall.SIGINT)
	var err error
	if receiver, cause := f.offerServer(f.startServer("restored", synchronousSetting).awaitWritable()); receiver == nil {
		err = errors.New(cause)
	}
	knownbug.ExpectFailure(t, "A recovery without `wal_keep_size` can be refused", "cannot prove", err)
}

func TestPostgresFenceIgnoresAnIdleSpareWithAnotherRole(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	var receiver *process
	primary := f.startCheckedPrimary(func(primary *server) {
		primary.executeLocally("CREATE ROLE epochlog LOGIN REPLICATION; CREATE ROLE spare LOGIN REPLICATION")
		receiver = f.startReceiver(&server{dsn: primary.dsn + " user=epochlog"})
	})
	receiver.stop(syscall.SIGTERM)
	f.awaitCheck(2, "no receiver is running")
	// A spare keeps such a connection during an outage of the log.
	conn, err := pgconn.Connect(t.Context(), primary.dsn+" user=spare replication=true application_name=epochlog")
	require.NoError(t, err)
	defer conn.Conn().Close()
	if result := f.cluster.Run("", "postgres", "fence"); result.Status != 0 {
		err = fmt.Errorf("the fence failed: %v", result)
	}
	// On a slow machine, the fence's login can time out, and the stored check then counts.
	knownbug.AllowFailure(t, "Receivers with different roles can make the fence refuse", "--accept-async 'standby:epochlog'", err)
}
