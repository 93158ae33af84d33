package postgres

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

const unprotectedInOutage = "commits are not protected while the log is unavailable"

// cancelCommit runs a statement whose COMMIT waits for the log, and cancels that wait, after which the statement takes effect.
func (s *server) cancelCommit(statement string) {
	s.t.Helper()
	result := s.startCommit(statement)
	waiting := "FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query = '" + statement + "'"
	s.awaitCondition("count(*) = 1 " + waiting)
	s.execute("SELECT pg_cancel_backend(pid) " + waiting)
	require.NoError(s.t, <-result)
}

// commitBetweenRestarts lets statement commit without the log, as the docs describe, and returns the server once it is pinned again.
func (s *server) commitBetweenRestarts(name, statement string) *server {
	s.t.Helper()
	s.stop(syscall.SIGINT)
	unpinned := s.restart(name, keepWALSetting)
	unpinned.execute(statement)
	unpinned.stop(syscall.SIGINT)
	return s.restart(name, synchronousSetting, keepWALSetting)
}

func TestPostgresRestartOfAPinnedServerCountsUntilTheLogHasTheEarlierWAL(t *testing.T) {
	t.Parallel()
	for _, checker := range []string{"fence", "receiver", "receiver after a promotion"} {
		t.Run(checker, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			f.initDatabase("primary", smallSegments)
			primary, name := f.startServer("primary", synchronousSetting, keepWALSetting).awaitWritable(), "primary"
			link, receiver := f.startProxiedReceiver(primary)
			f.awaitVerifiedState(primary)
			standby := f.startStandby(primary, "standby", "")
			primary.execute("INSERT INTO commits VALUES (1)")
			receiver.stop(syscall.SIGKILL)
			if checker == "receiver after a promotion" {
				primary.stop(syscall.SIGQUIT)
				f.cluster.MustRun("", "postgres", "fence", "--dsn", standby.dsn)
				standby.execute("SELECT pg_promote()")
				primary, name = standby, "standby"
				link.target.Store(new(primary.getAddress()))
			}
			primary = primary.commitBetweenRestarts(name, "SELECT pg_logical_emit_message(true, '', repeat('x', 16 << 20))")
			if checker != "fence" {
				link.bytesPerSecond.Store(256 << 10)
				f.startReceiver(&server{dsn: "postgres://postgres@" + link.address + "?sslmode=disable"})
				startedAt := primary.getValue("SELECT extract(epoch FROM pg_postmaster_start_time())::text")
				f.awaitStoredText(fmt.Sprintf(`"started_at":%q`, startedAt))
			}
			f.expectStatus(3, acceptUnverified, "", "postgres", "fence")
			if checker == "fence" {
				f.startReceiver(primary)
			}
			link.bytesPerSecond.Store(0)
			f.awaitDatabase("synchronous", isSynchronous)
			f.cluster.MustRun("", "postgres", "fence")
		})
	}
}

func TestPostgresShutdownCheckpointIsNoProofAfterACheckOfTheRestartedServer(t *testing.T) {
	t.Parallel()
	for _, checker := range []string{"fence", "receiver"} {
		t.Run(checker, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			f.initDatabase("primary", smallSegments)
			primary := f.startUnpinnedServer("primary")
			link, receiver := f.startProxiedReceiver(primary)
			primary.stop(syscall.SIGINT)
			receiver.stop(syscall.SIGTERM)
			primary = primary.restart("primary", keepWALSetting)
			primary.suspendBackgroundWriter() // It writes the first WAL of an idle server, after 15 s.
			if checker == "fence" {
				f.cluster.Run("", "postgres", "fence") // Either result is right.
			} else {
				receiver = f.startReceiver(&server{dsn: "postgres://postgres@" + link.address + "?sslmode=disable"})
				f.awaitVerifiedState(primary)
				receiver.stop(syscall.SIGKILL)
			}
			link.refuseConnections()
			primary.changeSetting("synchronous_commit", "local")
			primary.execute("INSERT INTO commits VALUES (1)")
			f.expectStatus(3, acceptUnverified, "", "postgres", "fence")
		})
	}
}

// A virtual IP address can move to the replica before that is promoted.
func TestPostgresFenceTakesNoReplicaAtThePrimarysAddressForTheEndedPrimary(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	primary := f.startUnpinnedServer("primary")
	link, receiver := f.startProxiedReceiver(primary)
	primary.suspendBackgroundWriter() // Its WAL might reach only the standby.
	standby := f.startStandby(primary, "standby", "")
	primary.execute("INSERT INTO commits VALUES (1)")
	standby.awaitCondition("count(*) = 1 FROM commits")
	standby.stopStreaming()
	primary.execute("INSERT INTO commits VALUES (2)")
	receiver.stop(syscall.SIGKILL)
	link.target.Store(new(standby.getAddress()))
	primary.changeSetting("synchronous_commit", "local")
	primary.execute("INSERT INTO commits VALUES (3)")
	f.expectStatus(3, acceptUnverified, "", "postgres", "fence", "--dsn", standby.dsn)

	standby.stop(syscall.SIGINT)
	standby = f.restartStandby("standby", "")
	standby.awaitCondition("count(*) = 2 FROM commits")
	link.target.Store(new(standby.getAddress()))
	f.expectStatus(3, acceptUnverified, "", "postgres", "fence", "--dsn", standby.dsn)
}

func TestPostgresFenceChecksAPromotedServerBeforeTheLogHasItsTimeline(t *testing.T) {
	t.Parallel()
	for _, bypass := range []string{"none", "default", "restart", "default at another address", "restart at another address"} {
		t.Run(bypass, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			f.initDatabase("primary", smallSegments)
			primary := f.startServer("primary", synchronousSetting, keepWALSetting).awaitWritable()
			link, receiver := f.startProxiedReceiver(primary)
			second := f.startStandby(primary, "second", "")
			third := f.startStandby(second, "third", "")
			primary.stop(syscall.SIGQUIT)
			receiver.stop(syscall.SIGTERM)
			f.cluster.MustRun("", "postgres", "fence", "--dsn", second.dsn)
			second.execute("SELECT pg_promote()")
			third.awaitCondition("count(*) = 1 FROM pg_stat_wal_receiver WHERE received_tli = 2 AND flushed_lsn = pg_last_wal_replay_lsn()")
			third.awaitCondition("pg_last_wal_replay_lsn() >= '" + second.getValue("SELECT pg_current_wal_flush_lsn()::text") + "'")
			third.stopStreaming()
			switch bypass {
			case "restart", "restart at another address":
				second = second.commitBetweenRestarts("second", "INSERT INTO commits VALUES (1)")
			case "default", "default at another address":
				second.cancelCommit("ALTER ROLE postgres SET synchronous_commit = local")
				second.execute("INSERT INTO commits VALUES (1)", "ALTER ROLE postgres RESET ALL")
			}
			arguments := []string{"postgres", "fence", "--dsn", third.dsn}
			if !strings.HasSuffix(bypass, "at another address") {
				link.target.Store(new(second.getAddress()))
			}
			if bypass == "none" {
				f.cluster.MustRun("", arguments...)
				f.cluster.MustRun("", "postgres", "fence")

				// Its pin stays a proof after its loss.
				second.stop(syscall.SIGQUIT)
				f.cluster.MustRun("", arguments...)

				// Without a replica, a server that no fence has named is the one that takes over, as a restore is, and needs no pin.
				f.writeFile("second/postgresql.auto.conf", synchronousSetting+"\n")
				link.target.Store(new(f.startServer("second", keepWALSetting).awaitWritable().getAddress()))
				f.cluster.MustRun("", "postgres", "fence")
				return
			}
			if bypass == "restart at another address" {
				f.expectStatus(3, acceptUnverified, "", "postgres", "fence")
			}
			f.expectStatus(3, acceptUnverified, "", arguments...)
			second.stop(syscall.SIGQUIT)
			f.expectStatus(3, acceptUnverified, "", arguments...)
		})
	}
}

// The second replica has never followed the first, so its timeline shows no promotion.
func TestPostgresFenceNeedsProofOfTheReplicaOfAnEarlierFence(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	f.startStandby(primary, "second", "").stop(syscall.SIGINT)
	f.writeFile("second/postgresql.conf", synchronousSetting+"\n")
	second := f.startServer("second", keepWALSetting, "restore_command="+f.formatRestoreCommand(""), "wal_retrieve_retry_interval=100ms")
	second.awaitCondition("pg_is_in_recovery()")
	third := f.startStandby(primary, "third", "")
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)
	f.cluster.MustRun("", "postgres", "fence", "--dsn", second.dsn)
	f.cluster.MustRun("", "postgres", "fence", "--dsn", third.dsn) // The first replica is still the same standby.

	second.execute("SELECT pg_promote()")
	second.changeSetting("synchronous_commit", "local")
	second.execute("INSERT INTO commits VALUES (1)")
	second.stop(syscall.SIGQUIT)
	f.expectStatus(3, "no receiver has checked "+second.getAddress(), "", "postgres", "fence", "--dsn", third.dsn)
}

// The first fence has no --dsn, so only the receiver's list has the promoted server. That has no free slot, and so never attaches.
func TestPostgresFenceChecksAPromotedServerThatAReceiverLists(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	f.startStandby(primary, "second", "").stop(syscall.SIGINT)
	second, third := f.restartStandby("second", "", "max_replication_slots=0"), f.startStandby(primary, "third", "")
	second.awaitCondition("pg_is_in_recovery()")
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)
	f.cluster.MustRun("", "postgres", "fence")
	second.execute("SELECT pg_promote()")
	second.cancelCommit("ALTER ROLE postgres SET synchronous_commit = local")
	second.execute("INSERT INTO commits VALUES (1)", "ALTER ROLE postgres RESET ALL")
	f.startReceiver(second)
	f.awaitCheck(2, "all replication slots are in use")
	f.expectStatus(3, "on the promoted server "+second.getAddress(), "", "postgres", "fence", "--dsn", third.dsn)
}

func TestPostgresFenceSeesWhatAReceiverReadDuringAnOutageOfTheLog(t *testing.T) {
	t.Parallel()
	for _, exception := range []string{"server", "role:postgres"} {
		t.Run(exception, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, clustertest.NewStableTopology())
			primary, receiver := f.startPrimary(keepWALSetting)
			names := []string{"main-1", "main-2", "main-3", "east-1"}
			require.NoError(t, f.cluster.Kill(names...))
			if exception == "server" {
				primary.stop(syscall.SIGQUIT)
				primary = primary.restart("primary", keepWALSetting)
			} else {
				primary.cancelCommit("ALTER ROLE postgres SET synchronous_commit = local")
			}
			primary.execute("INSERT INTO commits VALUES (1)")
			receiver.awaitOutput(unprotectedInOutage)
			primary.stop(syscall.SIGQUIT)
			require.NoError(t, f.cluster.Start(names...))
			f.awaitStoredText(`"` + exception + `"`)
			receiver.stop(syscall.SIGKILL)
			f.expectStatus(3, "--accept-async '"+exception+"'", "", "postgres", "fence")
		})
	}
}

func TestPostgresFenceSeesWhatTheLogsPrimaryReadWhileItRefusedAppends(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newLocalTopology())
	primary := f.startCheckedPrimary(func(primary *server) {
		f.cluster.MustRun("", "postgres", "attach", "--host", primary.getAddress(), "--user", "postgres", "--wait")
	})
	status := f.cluster.GetStatus()
	var standbyNames []string
	for _, member := range status.Members {
		if member.Name != status.Primary {
			standbyNames = append(standbyNames, member.Name)
		}
	}
	require.NoError(t, f.cluster.Kill(standbyNames...))
	primary.stop(syscall.SIGQUIT)
	primary = primary.restart("primary", keepWALSetting)
	primary.execute("INSERT INTO commits VALUES (1)")
	node := process{t: t, logPath: f.cluster.GetLogPath(status.Primary)}
	clustertest.WaitUntil(t, func() error {
		if !strings.Contains(node.readLog(), unprotectedInOutage) {
			return fmt.Errorf("the log of %s lacks %q", status.Primary, unprotectedInOutage)
		}
		return nil
	})
	primary.stop(syscall.SIGQUIT)
	require.NoError(t, f.cluster.Start(standbyNames...))
	f.cluster.AwaitHealthy()
	f.expectStatus(3, "--accept-async 'server'", "", "postgres", "fence")
}

func TestPostgresFenceSeesADefaultThatWasSetAndResetWithoutTheLog(t *testing.T) {
	t.Parallel()
	for _, checker := range []string{"fence", "receiver"} {
		t.Run(checker, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			f.initDatabase("primary", smallSegments)
			primary := f.startServer("primary", synchronousSetting, keepWALSetting).awaitWritable()
			link, receiver := f.startProxiedReceiver(primary)
			receiver.stop(syscall.SIGKILL)
			primary.executeLocally("PERFORM pg_logical_emit_message(true, '', repeat('x', 16 << 20))")
			primary.cancelCommit("ALTER ROLE postgres SET synchronous_commit = local")
			primary.execute("INSERT INTO commits VALUES (1)", "ALTER ROLE postgres RESET ALL")
			if checker == "receiver" {
				link.bytesPerSecond.Store(256 << 10)
				f.startReceiver(&server{dsn: "postgres://postgres@" + link.address + "?sslmode=disable"})
				f.awaitDatabase("attached", func(database *admin.DatabaseStatus) bool { return database.Attached })
			}
			f.expectStatus(3, acceptUnverified, "", "postgres", "fence", "--timeout", "20s") // It waits half of that for a backlog of 64 s.
			if checker == "fence" {
				f.startReceiver(primary)
			}
			link.bytesPerSecond.Store(0)
			primary.execute("INSERT INTO commits VALUES (2)")
			f.awaitDatabase("synchronous", isSynchronous)
			f.cluster.MustRun("", "postgres", "fence")
		})
	}
}
