package postgres

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/restore"
)

const (
	isStreaming  = "count(*) = 1 FROM pg_stat_wal_receiver WHERE status = 'streaming'"
	retryMessage = "the standby continues with its other sources of WAL"
	shortTimeout = "--timeout 500ms"
)

func TestPostgresStandbyServesThroughAnOutageOfTheLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting, "wal_keep_size=64MB").awaitWritable()
	standby := f.startStandby(primary, "standby", "") // The log is still empty.
	f.startReceiver(primary)
	primary.execute("CREATE TABLE commits (id bigint PRIMARY KEY)", "INSERT INTO commits VALUES (1)")

	f.cluster.Must(f.cluster.Kill("main", "east"))
	previous := standby.getValue("SELECT pid::text FROM pg_stat_wal_receiver")
	primary.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
	standby.awaitCondition(isStreaming + " AND pid <> " + previous)
	standby.stop(syscall.SIGINT)
	primary.startCommit("INSERT INTO commits VALUES (2)")
	standby = f.restartStandby("standby", "")
	standby.awaitCondition("count(*) = 2 FROM commits")

	f.cluster.Must(f.cluster.Start("main", "east"))
	primary.execute("INSERT INTO commits VALUES (3)")
	f.cluster.MustRun("", "postgres", "fence", "--dsn", standby.dsn)
	f.run("pg_ctl", "promote", "--pgdata", "standby")
	standby.awaitWritable().expectOnlyCommits("1,2,3")
}

func TestPostgresStandbyStartsAfterATrim(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary("wal_keep_size=64MB")
	standby := f.startStandby(primary, "standby", "")
	primary.execute("INSERT INTO commits VALUES (1)")
	standby.awaitCondition("count(*) = 1 FROM commits")
	standby.stop(syscall.SIGINT)
	f.copyDirectory("standby", "isolated")
	primary.execute("SELECT pg_switch_wal()", "INSERT INTO commits VALUES (2)")
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (3)")
	f.cluster.MustRun("", "postgres", "trim", f.getPath("backup"))
	bounds, err := f.cluster.NewClient().GetBounds(f.cluster.NewContext())
	require.NoError(t, err)
	f.awaitFirstOffset(bounds.FirstOffset)

	standby = f.restartStandby("standby", "")
	standby.awaitOutput("was released")
	standby.awaitCondition("count(*) = 3 FROM commits")

	// Without its primary, a standby serves what it has, but must not take over.
	isolated := f.restartStandby("isolated", "", "primary_conninfo=")
	isolated.awaitCondition("count(*) = 1 FROM commits")
	f.run("pg_ctl", "promote", "--no-wait", "--pgdata", "isolated")
	isolated.expectFailure("exit code 200")
}

// TestPostgresPromotionDuringAnOutageMissesNoCommit promotes without a fence, while the standby waits for
// the log or for its primary. In the second case PostgreSQL removes the request before it runs restore_command.
func TestPostgresPromotionDuringAnOutageMissesNoCommit(t *testing.T) {
	t.Parallel()
	for _, isWaitingForPrimary := range []bool{false, true} {
		t.Run(fmt.Sprint("isWaitingForPrimary=", isWaitingForPrimary), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			primary, receiver := f.startPrimary()
			standby := f.startStandby(primary, "standby", "")
			primary.execute("INSERT INTO commits VALUES (1)")
			standby.awaitCondition("count(*) = 1 FROM commits")
			standby.stop(syscall.SIGINT)
			primary.execute("INSERT INTO commits VALUES (2)")
			primary.stop(syscall.SIGQUIT)
			receiver.stop(syscall.SIGTERM)
			f.cluster.Must(f.cluster.Kill("main", "east"))

			conninfo, expected := "", "exit code 200"
			if isWaitingForPrimary {
				silent := startProxy(t, primary.getAddress())
				silent.setBlocked(true)
				conninfo, expected = "postgres://postgres@"+silent.address, "the promotion is canceled"
			}
			standby = f.restartStandby("standby", shortTimeout, "primary_conninfo="+conninfo)
			standby.awaitOutput(retryMessage)
			standby.awaitCondition("count(*) = 1 FROM commits")
			if isWaitingForPrimary {
				standby.awaitCondition("count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'RecoveryWalStream'")
			}
			f.run("pg_ctl", "promote", "--no-wait", "--pgdata", "standby")
			standby.expectFailure(expected)

			// It is still a standby, and the same promotion succeeds once it can read the log.
			standby = f.restartStandby("standby", shortTimeout, "primary_conninfo=")
			standby.awaitCondition("pg_is_in_recovery()")
			f.cluster.Must(f.cluster.Start("main", "east"))
			standby.awaitCondition("count(*) = 2 FROM commits")
			standby.stop(syscall.SIGINT)
			f.cluster.AwaitHealthy()
			standby = f.restartStandby("standby", "", "primary_conninfo=")
			standby.awaitCondition("count(*) = 2 FROM commits")
			f.run("pg_ctl", "promote", "--pgdata", "standby")
			f.startReceiver(standby)
			standby.execute("INSERT INTO commits VALUES (3)")
			standby.stop(syscall.SIGINT)
			standby.restart("standby").expectOnlyCommits("1,2,3")
		})
	}
}

// The log answers the last call of the promotion, but has failed each call for WAL.
func TestPostgresPromotionAfterAFailedReadIsComparedWithTheLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	standby := f.startStandby(primary, "standby", "")
	primary.execute("INSERT INTO commits SELECT generate_series(1, 1000)")
	standby.awaitCondition("count(*) = 1000 FROM commits")
	standby.stop(syscall.SIGINT)
	primary.execute("INSERT INTO commits VALUES (0)")

	silent := startProxy(t, primary.getAddress())
	silent.setBlocked(true)
	command := fmt.Sprintf("restore_command=%scase %%f in *.history) %s;; *) %s;; esac", restore.RestoreCommandPrefix,
		f.formatRestoreCommand(""), f.formatRestoreCommand("--site absent --timeout 100ms"))
	standby = f.restartStandby("standby", "", command, "primary_conninfo=postgres://postgres@"+silent.address)
	standby.awaitCondition("count(*) = 1 FROM pg_stat_activity WHERE wait_event = 'RecoveryWalStream'")
	replayedLSN := standby.getValue("SELECT pg_last_wal_replay_lsn()::text")
	f.run("pg_ctl", "promote", "--no-wait", "--pgdata", "standby")
	standby.expectFailure("it has replayed up to " + replayedLSN + " on timeline 1, and the log ends at")
}
