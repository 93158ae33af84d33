package postgres

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// The test sends the report itself, since a receiver's append would race with the fence.
func TestPostgresFenceCountsAnUnstoredExceptionOnlyOfTheSource(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	var receiver *process
	primary := f.startCheckedPrimary(func(primary *server) { receiver = f.startReceiver(primary) })
	systemID, err := strconv.ParseUint(primary.getValue("SELECT system_identifier::text FROM pg_control_system()"), 10, 64)
	require.NoError(t, err)
	_, fields, _ := bytes.Cut(f.awaitStoredText(`"started_at"`), []byte(`{"host"`))
	var stored struct {
		Host string `json:"host"`
	}
	require.NoError(t, json.Unmarshal(append([]byte(`{"host"`), fields...), &stored))
	primary.stop(syscall.SIGINT)
	receiver.awaitOutput("connection refused")

	startReporting := func(servers ...wire.UnconfirmedServer) (stop func()) {
		ctx, cancel := context.WithCancel(f.cluster.NewContext())
		reporter, status := f.cluster.NewClient().NewReceiverReporter(), wire.ReceiverStatus{State: wire.ReceiverDetached, UnconfirmedServers: servers}
		_, err := reporter.ReportReceiver(ctx, status)
		require.NoError(t, err)
		var reporting sync.WaitGroup
		reporting.Go(func() {
			for wait.Sleep(ctx, 100*time.Millisecond) == nil {
				_, _ = reporter.ReportReceiver(ctx, status) // The next one repeats it.
			}
		})
		return func() {
			cancel()
			reporting.Wait()
			reporter.Close()
		}
	}
	exceptions := []wire.AsyncException{{Name: "server", Reason: "synchronous_standby_names is empty"}}
	defer startReporting(
		wire.UnconfirmedServer{Host: "copy.example:5432", SystemID: systemID, Timeline: 1, Exceptions: exceptions},
		wire.UnconfirmedServer{Host: stored.Host, SystemID: systemID + 1, Timeline: 1, Exceptions: exceptions},
		wire.UnconfirmedServer{Host: stored.Host, SystemID: systemID, Timeline: 2, Exceptions: exceptions},
	)()
	f.cluster.MustRun("", "postgres", "fence")
	defer startReporting(wire.UnconfirmedServer{Host: stored.Host, SystemID: systemID, Timeline: 1, Exceptions: exceptions})()
	f.expectStatus(3, "--accept-async 'server'", "", "postgres", "fence")
}

func TestPostgresFenceSeesAnExceptionOfASpareWithAnotherAddress(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	var receiver *process
	primary := f.startCheckedPrimary(func(primary *server) { receiver = f.startReceiver(primary) })
	receiver.stop(syscall.SIGKILL)
	var names []string
	for _, member := range f.cluster.GetStatus().Members {
		names = append(names, member.Name)
	}
	f.cluster.Must(f.cluster.Pause(names...))
	primary.changeSetting("synchronous_commit", "local")
	primary.execute("INSERT INTO commits VALUES (1)")
	spare := f.startReceiver(&server{dsn: "postgres://postgres@" + startProxy(t, primary.getAddress()).address + "?sslmode=disable"})
	spare.awaitOutput("commits are not protected while the log is unreachable")
	primary.stop(syscall.SIGQUIT)
	f.cluster.Must(f.cluster.Resume(names...))
	f.awaitStoredText(`"exceptions":["server"`)
	f.expectStatus(3, "--accept-async 'server'", "", "postgres", "fence")
}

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
	var err error
	if result := f.cluster.Run("", "postgres", "fence"); result.Status != 0 {
		err = fmt.Errorf("the fence failed: %v", result)
	}
	// On a slow machine, the first receiver's report can be absent.
	knownbug.AllowFailure(t, "A detached receiver's outdated exception makes the fence refuse", "--accept-async 'role:loader'", err)
}

func TestPostgresFenceSeesADefaultThatWasSetWhileTheLogRefusedAppends(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newLocalTopology())
	var link *proxy
	primary := f.startCheckedPrimary(func(primary *server) {
		link = startProxy(t, primary.getAddress())
		f.cluster.MustRun("", "postgres", "attach", "--host", link.address, "--user", "postgres", "--wait")
	})
	link.connectDelay.Store(int64(300 * time.Millisecond)) // The log refuses a stream's first append before its check has logged in.
	status := f.cluster.GetStatus()
	var standbyNames []string
	for _, member := range status.Members {
		if member.Name != status.Primary {
			standbyNames = append(standbyNames, member.Name)
		}
	}
	require.NoError(t, f.cluster.Kill(standbyNames...))
	primary.execute("DO $$BEGIN SET LOCAL synchronous_commit = local; CREATE ROLE loader; END$$")
	f.awaitDatabase("detached", func(database *admin.DatabaseStatus) bool { return !database.Attached })
	time.Sleep(3 * time.Second) // The log's primary notices the loss, and refuses appends at once.
	primary.execute("DO $$BEGIN SET LOCAL synchronous_commit = local; ALTER ROLE loader SET synchronous_commit = off; END$$")
	clustertest.WaitUntil(t, func() error {
		reporter := f.cluster.NewClient().NewReceiverReporter()
		defer reporter.Close()
		report, err := reporter.ReportReceiver(f.cluster.NewContext(), wire.ReceiverStatus{State: wire.ReceiverQuery})
		if err == nil && len(report.Exceptions) == 0 {
			err = errors.New("the receiver reports no exception, expected role:loader")
		}
		return err
	})
	primary.stop(syscall.SIGQUIT)
	require.NoError(t, f.cluster.Start(standbyNames...))
	f.cluster.AwaitHealthy()
	f.expectStatus(3, "--accept-async 'role:loader'", "", "postgres", "fence")
}

func TestPostgresFenceWaitsForAReceiverToReconnect(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	var receiver *process
	primary := f.startCheckedPrimary(func(primary *server) { receiver = f.startReceiver(primary) })
	receiver.stop(syscall.SIGKILL)
	primary.stop(syscall.SIGQUIT)
	startedAt := time.Now()
	f.cluster.MustRun("", "postgres", "fence", "--accept-async", "unverified")
	// A slow machine cannot violate a lower bound.
	if duration, expected := time.Since(startedAt), 6*wire.ReceiverReportInterval; duration < expected {
		t.Fatalf("the fence returned after %s without a receiver's report, expected at least %s", duration, expected)
	}
}

func TestPostgresFenceWaitsForAReceiverAfterASpareHasReported(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	var receiver *process
	primary := f.startCheckedPrimary(func(primary *server) { receiver = f.startReceiver(primary) })
	receiver.stop(syscall.SIGKILL)
	primary.stop(syscall.SIGQUIT)
	f.awaitCheck(2, "no receiver is running")
	time.Sleep(4 * wire.ReceiverReportInterval) // The reports are interrupted.
	startedAt := time.Now()
	f.startReceiver(primary)
	f.awaitCheck(2, "connection refused")
	f.cluster.MustRun("", "postgres", "fence", "--accept-async", "unverified")
	// A slow machine cannot violate a lower bound.
	if duration, expected := time.Since(startedAt), 6*wire.ReceiverReportInterval; duration < expected {
		t.Fatalf("the fence returned %s after the spare's start, expected at least %s", duration, expected)
	}
}

func TestPostgresFenceSeesASettingThatChangesWhileItWaits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary := f.startCheckedPrimary(func(primary *server) { f.startReceiver(primary) })
	standby := f.startStandby(primary, "standby", "")
	standby.execute("SELECT pg_wal_replay_pause()")
	standby.awaitCondition("pg_get_wal_replay_pause_state() = 'paused'")
	primary.execute("INSERT INTO commits VALUES (1)")
	fence := startProcess(t, clustertest.NewCommand(context.WithoutCancel(t.Context()), t, "--context", f.cluster.GetContextPath(), "postgres", "fence", "--dsn", standby.dsn), syscall.SIGKILL)
	f.awaitCheck(2, "fenced for a promotion")
	standby.stopStreaming()
	primary.changeSetting("synchronous_commit", "local")
	primary.execute("INSERT INTO commits VALUES (2)")
	time.Sleep(time.Second) // The fence's first check expires.
	standby.execute("SELECT pg_wal_replay_resume()")
	fence.expectFailure("do not promote: a fence may not stop the old primary's commits")
}

func TestPostgresFenceSeesAnExceptionOfAReceiverThatReconnectsLate(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	var receiver *process
	primary := f.startCheckedPrimary(func(primary *server) { receiver = f.startReceiver(primary) })
	receiver.stop(syscall.SIGKILL)
	var names []string
	for _, member := range f.cluster.GetStatus().Members {
		names = append(names, member.Name)
	}
	f.cluster.Must(f.cluster.Pause(names...))
	primary.changeSetting("synchronous_commit", "local")
	primary.execute("INSERT INTO commits VALUES (1)")
	receiver = f.startReceiver(primary)
	receiver.awaitOutput("commits are not protected while the log is unreachable")
	require.NoError(t, receiver.command.Process.Signal(syscall.SIGSTOP))
	defer receiver.stop(syscall.SIGKILL)
	primary.stop(syscall.SIGQUIT)
	f.cluster.Must(f.cluster.Resume(names...))
	var err error
	if f.cluster.Run("", "postgres", "fence").Status == 0 {
		err = errors.New("the fence passed although the log lacks a returned COMMIT")
	}
	knownbug.AllowFailure(t, "The fence misses a setting that no check has seen", "the fence passed", err)
}
