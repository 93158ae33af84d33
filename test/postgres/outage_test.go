package postgres

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

const unobservedReason = "during an outage of the log"

// dataNodeNames are those of clustertest.NewStableTopology.
var dataNodeNames = []string{"main-1", "main-2", "main-3", "east-1"}

// restartAsStandby starts a stopped primary at its address, as Patroni does after a power cut.
func (s *server) restartAsStandby(name string) *server {
	s.installation.writeFile(name+"/standby.signal", "")
	restarted := s.installation.startServer(name, synchronousSetting, keepWALSetting, fmt.Sprint("port=", s.getPort()))
	restarted.dsn = s.dsn
	restarted.awaitCondition("pg_is_in_recovery()")
	return restarted
}

func TestPostgresFenceTrustsAStoredCheckOnlyIfTheLogKeptRunning(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	primary := f.startCheckedPrimary(func(primary *server) { f.attachAsDocumented(primary) })
	// The host of both primaries is lost.
	primary.stop(syscall.SIGQUIT)
	lostName := f.cluster.GetStatus().Primary
	require.NoError(t, f.cluster.Kill(lostName))
	f.cluster.AwaitStatus("another primary", func(status *admin.Status) bool { return status.Writable && status.Primary != lostName })
	f.cluster.MustRun("", "postgres", "fence")

	require.NoError(t, f.cluster.Start(lostName))
	require.NoError(t, f.cluster.Kill(dataNodeNames...))
	require.NoError(t, f.cluster.Start(dataNodeNames...))
	f.cluster.AwaitHealthy()
	f.expectStatus(3, unobservedReason, "", "postgres", "fence")
	f.cluster.MustRunWhenReachable("switchover", "--yes", "--wait")
	f.expectStatus(3, unobservedReason, "", "postgres", "fence")
	f.cluster.MustRun("", "postgres", "fence", "--accept-async", "unverified")

	primary.restartAsStandby("primary")
	f.cluster.MustRun("", "postgres", "fence")
}

func TestPostgresFenceSeesAnExceptionOfAReceiverThatEndedInAnOutage(t *testing.T) {
	t.Parallel()
	for name, stopSignal := range map[string]syscall.Signal{"crash": syscall.SIGQUIT, "shutdown": syscall.SIGINT} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, clustertest.NewStableTopology())
			primary, receiver := f.startPrimary(keepWALSetting)
			primary.stop(stopSignal)
			require.NoError(t, f.cluster.Kill(dataNodeNames...))
			primary = primary.restart("primary", keepWALSetting)
			primary.execute("INSERT INTO commits VALUES (1)")
			receiver.awaitOutput(unprotectedInOutage)
			primary.stop(syscall.SIGQUIT)
			// The receiver may also return later than the fence, and after a spare that knows nothing.
			require.NoError(t, receiver.command.Process.Signal(syscall.SIGSTOP))
			defer receiver.stop(syscall.SIGKILL)
			require.NoError(t, f.cluster.Start(dataNodeNames...))
			f.cluster.AwaitHealthy()
			f.expectStatus(3, unobservedReason, "", "postgres", "fence")
			f.startReceiver(primary)
			f.awaitCheck(2, "connection refused")
			f.expectStatus(3, unobservedReason, "", "postgres", "fence")

			// Its WAL shows the COMMIT after the restart.
			primary.restartAsStandby("primary")
			f.expectStatus(3, unobservedReason, "", "postgres", "fence")
		})
	}
}

func TestPostgresFenceSeesAnExceptionOfASpareWithAnotherAddress(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	primary, receiver := f.startPrimary(keepWALSetting)
	receiver.stop(syscall.SIGKILL)
	require.NoError(t, f.cluster.Pause(dataNodeNames...))
	primary.cancelCommit("ALTER ROLE postgres SET synchronous_commit = local")
	primary.execute("INSERT INTO commits VALUES (1)")
	spare := f.startReceiver(&server{dsn: "postgres://postgres@" + startProxy(t, primary.getAddress()).address + "?sslmode=disable"})
	spare.awaitOutput(unprotectedInOutage)
	primary.stop(syscall.SIGQUIT)
	require.NoError(t, f.cluster.Resume(dataNodeNames...))
	f.awaitStoredText(`"role:postgres"`)
	f.expectStatus(3, "--accept-async 'role:postgres'", "", "postgres", "fence")
}

func TestPostgresLogThatLongRefusesWritesEndsTheProof(t *testing.T) {
	t.Parallel()
	for _, isAttached := range []bool{true, false} {
		t.Run(fmt.Sprint("isAttached=", isAttached), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, clustertest.NewStableTopology())
			var loseReceiver func()
			var primaryName string
			primary := f.startCheckedPrimary(func(primary *server) {
				if isAttached {
					f.attachAsDocumented(primary)
					loseReceiver = func() { require.NoError(t, f.cluster.Kill(primaryName)) }
				} else {
					receiver := f.startReceiver(primary)
					loseReceiver = func() { receiver.stop(syscall.SIGKILL) }
				}
			})
			// One standby stays, and goes on hearing from the log's primary.
			primaryName = f.cluster.AwaitHealthy().Primary
			stoppedNames := slices.DeleteFunc(slices.Clone(dataNodeNames), func(name string) bool { return name == primaryName })[1:]
			require.NoError(t, f.cluster.Kill(stoppedNames...))
			f.cluster.AwaitStatus("writes are refused", func(status *admin.Status) bool { return !status.Writable && status.Primary == primaryName })
			time.Sleep(f.cluster.GetStatus().Configuration.FailureTimeout + 16*time.Second)
			primary.stop(syscall.SIGQUIT)
			loseReceiver()
			require.NoError(t, f.cluster.Start(stoppedNames...))
			f.cluster.AwaitStatus("writes are accepted", func(status *admin.Status) bool { return status.Writable })
			f.expectStatus(3, unobservedReason, "", "postgres", "fence")
		})
	}
}
