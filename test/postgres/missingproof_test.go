package postgres

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestPostgresSecondFenceRefusesTheReplicaOfTheFirst(t *testing.T) {
	t.Parallel()
	for _, isPromotedEarlier := range []bool{true, false} {
		t.Run(fmt.Sprint("isPromotedEarlier=", isPromotedEarlier), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			primary, receiver := f.startPrimary()
			second, third := f.startStandby(primary, "second", ""), f.startStandby(primary, "third", "")
			primary.execute("INSERT INTO commits VALUES (1)")
			primary.stop(syscall.SIGQUIT)
			receiver.stop(syscall.SIGTERM)
			f.cluster.MustRun("", "postgres", "fence", "--dsn", second.dsn)
			if isPromotedEarlier {
				second.execute("SELECT pg_promote()")
			}
			f.cluster.MustRun("", "postgres", "fence", "--dsn", third.dsn)
			if !isPromotedEarlier {
				second.execute("SELECT pg_promote()")
			}
			f.startReceiver(second).awaitOutput("a later fence was for another server")
			third.execute("SELECT pg_promote()")
			f.startReceiver(third)
			third.execute("INSERT INTO commits VALUES (2)")
			expectCommits(third, 1, 2)
		})
	}
}

// startStartingServer returns the address of a server that answers as a postmaster does during its crash recovery.
func startStartingServer(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			backend := pgproto3.NewBackend(conn, conn)
			message, _ := backend.ReceiveStartupMessage() // After any failure, the client connects again.
			if _, isTLSRequest := message.(*pgproto3.SSLRequest); isTLSRequest {
				_, _ = conn.Write([]byte("N"))
				_, _ = backend.ReceiveStartupMessage()
			}
			backend.Send(&pgproto3.ErrorResponse{
				Severity: "FATAL", Code: "57P03", Message: "the database system is not yet accepting connections",
				Detail: "Consistent recovery state has not been yet reached.",
			})
			_ = backend.Flush()
			conn.Close()
		}
	}()
	return listener.Addr().String()
}

func TestPostgresFenceTrustsNoPinOfAServerThatIsStarting(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	link, receiver := f.startProxiedReceiver(primary)
	receiver.stop(syscall.SIGKILL)
	primary.stop(syscall.SIGQUIT)
	link.target.Store(new(startStartingServer(t)))
	f.expectStatus(3, "not yet accepting connections", "", "postgres", "fence")
}

func TestPostgresFenceWaitsForAReceiverToReconnect(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	primary, receiver := f.startPrimary()
	receiver.stop(syscall.SIGKILL)
	primary.stop(syscall.SIGQUIT)
	f.awaitCheck(2, "no receiver is running")
	startedAt := time.Now()
	f.cluster.MustRun("", "postgres", "fence")
	// A slow machine cannot violate a lower bound.
	if duration, expected := time.Since(startedAt), 6*wire.ReceiverReportInterval; duration < expected {
		t.Fatalf("the fence returned after %s without a receiver's report, expected at least %s", duration, expected)
	}
}

func TestPostgresFenceTakesNoCrashRecoveryForAShutdown(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	primary := f.startUnpinnedServer("primary")
	link, receiver := f.startProxiedReceiver(primary)
	receiver.stop(syscall.SIGKILL)
	require.NoError(t, syscall.Kill(int(primary.openSession("postgres").PgConn().PID()), syscall.SIGKILL))
	primary.awaitOutput("automatic recovery in progress")
	primary.awaitWritable().suspendBackgroundWriter() // It writes the first WAL of an idle server.
	receiver = f.startReceiver(&server{dsn: "postgres://postgres@" + link.address + "?sslmode=disable"})
	primary.awaitCondition("count(*) = 1 FROM pg_stat_replication WHERE write_lsn = pg_current_wal_flush_lsn()")
	f.awaitDatabase("synchronous", isSynchronous)
	receiver.stop(syscall.SIGKILL)
	link.refuseConnections()
	f.expectStatus(3, acceptUnverified, "", "postgres", "fence")
}

func TestPostgresBacklogHidesNoDefaultBetweenTwoChanges(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", synchronousSetting, keepWALSetting).awaitWritable()
	link, receiver := f.startProxiedReceiver(primary)
	receiver.stop(syscall.SIGKILL)
	primary.executeLocally("CREATE ROLE loader LOGIN; ALTER ROLE loader SET synchronous_commit = off")
	conn := primary.openSession("loader")
	primary.executeLocally("PERFORM pg_logical_emit_message(true, '', repeat('x', 1 << 20))")
	primary.executeLocally("ALTER ROLE loader RESET ALL")
	link.bytesPerSecond.Store(512 << 10)
	f.startReceiver(&server{dsn: "postgres://postgres@" + link.address + "?sslmode=disable"})
	primary.execute("INSERT INTO commits VALUES (1)")
	expectedText := fmt.Sprintf("until they reconnect (PID %d)", conn.PgConn().PID())
	f.awaitDatabase("unverified", func(database *admin.DatabaseStatus) bool { return strings.Contains(database.Detail, expectedText) })
	f.expectStatus(3, expectedText, "", "postgres", "fence")
	require.NoError(t, conn.Close(t.Context()))
	f.awaitDatabase("synchronous", isSynchronous)
	f.cluster.MustRun("", "postgres", "fence")
}

// startWaitingFence returns once the fence is saved. It then waits for the standby, whose replay is paused.
func (f *fixture) startWaitingFence(primary, standby *server, arguments ...string) *process {
	standby.execute("SELECT pg_wal_replay_pause()")
	standby.awaitCondition("pg_get_wal_replay_pause_state() = 'paused'")
	primary.execute("INSERT INTO commits VALUES (1)")
	fence := f.startFence(append(arguments, "--dsn", standby.dsn)...)
	f.awaitCheck(2, "fenced for a promotion")
	return fence
}

func TestPostgresFenceFailsIfItCannotRepeatItsCheck(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary(keepWALSetting)
	standby := f.startStandby(primary, "standby", "")
	fence := f.startWaitingFence(primary, standby)
	receiver.stop(syscall.SIGKILL)
	primary.commitUnderTemporaryDefault()
	require.NoError(t, os.WriteFile(f.getPath("primary", "pg_hba.conf"), []byte("host all all 127.0.0.1/32 trust\n"), 0o600))
	primary.reloadSettings()
	standby.execute("SELECT pg_wal_replay_resume()")
	fence.expectFailure("neither a receiver nor this command could check")
	require.Equal(t, "exit status", fence.command.ProcessState.ExitCode(), 1)
}

func TestPostgresFenceThatIsSavedNeverExitsWith3(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary(keepWALSetting)
	standby := f.startStandby(primary, "standby", "")
	contextPath := f.issueBundle("writer", "operator")
	f.cluster.MustRun("", "access", "grant", "operator", "--log", "default", "--rights", "read,append,fence", "--wait")
	fence := f.startWaitingFence(primary, standby, "--context", contextPath)
	f.cluster.MustRun("", "access", "revoke", "operator", "--log", "default", "--wait")
	standby.execute("SELECT pg_wal_replay_resume()")
	fence.expectFailure("do not promote")
	require.Equal(t, "exit status", fence.command.ProcessState.ExitCode(), 1)
}

func TestPostgresFenceJudgesTheReplicaByTheAttachedName(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	pin := []string{"synchronous_standby_names=ward", "synchronous_commit=on"}
	primary := f.startServer("primary", pin...).awaitWritable()
	f.attachAsDocumented(primary, "--application-name", "ward")
	primary.takeBackup("standby", "--wal-method=stream", "--write-recovery-conf")
	standby := f.restartStandby("standby", "", pin...)
	standby.awaitCondition("pg_is_in_recovery()")
	f.cluster.MustRun("", "postgres", "fence", "--dsn", standby.dsn)
}

func TestPostgresServerThatRefusedItsCheckGainsNoProofByItsLoss(t *testing.T) {
	t.Parallel()
	for _, checker := range []string{"receiver", "fence"} {
		t.Run(checker, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			primary, receiver := f.startPrimary()
			if primary.stop(syscall.SIGQUIT); checker == "fence" {
				receiver.stop(syscall.SIGKILL)
			}
			primary = primary.restart("primary", synchronousSetting, "max_wal_senders=0") // No COMMIT waits then.
			primary.execute("INSERT INTO commits VALUES (1)")
			if checker == "fence" {
				f.expectStatus(3, "could check", "", "postgres", "fence")
			}
			f.awaitStoredText(`"exceptions":["unobserved"]`)
			primary.stop(syscall.SIGQUIT)
			receiver.stop(syscall.SIGKILL)
			f.awaitCheck(2, "no receiver is running")
			f.expectStatus(3, "while it refused the checks", "", "postgres", "fence")
		})
	}
}

func TestPostgresPromotionOfAStandbyOnAnotherBranchIsCanceled(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	primary.takeBackup("second", "--wal-method=stream")
	f.writeFile("second/standby.signal", "")
	second := f.startServer("second", keepWALSetting)
	second.awaitCondition("pg_is_in_recovery()")
	second.execute("SELECT pg_promote()")
	third := f.startStandby(second, "third", "")
	primary.execute("INSERT INTO commits VALUES (1)")
	// The other branch grows beyond the log's end.
	second.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 4 << 20))")
	third.awaitCondition("pg_last_wal_replay_lsn() > '" + primary.getValue("SELECT pg_current_wal_insert_lsn()::text") + "'")
	f.run("pg_ctl", "promote", "--no-wait", "--pgdata", "third")
	third.expectFailure("the promotion is canceled")
}

func TestPostgresFenceSeesAnUnsavedCommitOfASessionsOwnSetting(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	receiver.stop(syscall.SIGKILL)
	primary.executeLocally("INSERT INTO commits VALUES (1)")
	var err error
	if f.cluster.Run("", "postgres", "fence").Status == 0 {
		err = errors.New("the fence passed although the log lacks a returned COMMIT")
	}
	knownbug.ExpectFailure(t, "The fence misses a session's own `synchronous_commit` on a server that answers", "the fence passed", err)
}
