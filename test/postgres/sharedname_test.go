package postgres

import (
	"log/slog"
	"sync"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/receiver"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestPostgresNamedLogTakesNoNameOfAnotherLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.cluster.CreateLogs("orders", "billing")
	primary, billing := f.startNamedDatabase("orders"), f.forLog("billing")
	for _, arguments := range [][]string{
		{"attach", "--host", primary.getAddress(), "--slot"}, {"attach", "--host", primary.getAddress(), "--application-name"},
		{"receive", "--slot"}, {"receive", "--application-name"}, {"fence", "--application-name"},
	} {
		arguments = append(append([]string{"postgres"}, arguments...), "epochlog_orders")
		billing.expectStatus(2, `expected "epochlog_billing"`, "", arguments...)
	}

	for _, command := range [][]string{{"postgres", "attach", "--host", primary.getAddress()}, {"postgres", "receive", "--dsn", primary.dsn}} {
		f.expectStatus(2, "belongs to a named log", "", append(command, "--slot", "epochlog_orders", "--application-name", "Epochlog_Later")...)
	}

	// A log that was renamed has such a configuration.
	database := topology.Database{
		Hosts: []string{primary.getAddress()}, User: "postgres", SSLMode: "disable",
		Slot: "epochlog_orders", ApplicationName: "epochlog_orders",
	}
	_, err := billing.cluster.GetAdmin().Submit(f.cluster.NewContext(), topology.Change{Kind: topology.KindSetDatabase, Database: &database})
	require.NoError(t, err)
	billing.awaitCheck(2, `expected "epochlog_billing"`)
	billing.cluster.MustRun("", "postgres", "attach", "--host", primary.getAddress(), "--yes")
	primary.awaitCondition("count(*) = 1 FROM pg_stat_replication WHERE application_name = 'epochlog_billing'")
}

// startUnawareReceiver starts a receiver of `default` with the name of the log orders, as an earlier release allowed.
func (f *fixture) startUnawareReceiver(source *server, slot string) {
	logClient := f.newPostgresClient()
	options := receiver.ReceiveOptions{DSN: source.dsn, Slot: slot, ApplicationName: "epochlog_orders", Logger: slog.New(slog.DiscardHandler)}
	var receiving sync.WaitGroup
	f.t.Cleanup(receiving.Wait)
	receiving.Go(func() {
		if err := receiver.Receive(f.t.Context(), logClient, options); err != nil {
			f.t.Errorf("the receiver failed: %v", err)
		}
	})
}

func TestPostgresNamedLogIsNotAttachedWhileDefaultHasItsName(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	database := topology.Database{Hosts: []string{"127.0.0.1:1"}, User: "postgres", SSLMode: "disable", Slot: "s", ApplicationName: "epochlog_orders"}
	_, err := f.cluster.GetAdmin().Submit(f.cluster.NewContext(), topology.Change{Kind: topology.KindSetDatabase, Database: &database})
	require.NoError(t, err)
	f.cluster.CreateLogs("orders")
	f.forLog("orders").expectStatus(2, "the log default has the application name", "", "postgres", "attach", "--host", "127.0.0.1:1")
}

// Either receiver can confirm a COMMIT, so a fence of one log stops none.
func TestPostgresFenceRefusesAReceiverOfTheSameNameWithAnotherSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.cluster.CreateLogs("orders")
	primary := f.startNamedDatabase("orders")
	f.startUnawareReceiver(primary, "epochlog")
	primary.awaitCondition("count(*) = 2 FROM pg_stat_replication WHERE application_name = 'epochlog_orders' AND state = 'streaming'")
	f.expectStatus(3, "standby:epochlog_orders", "", "postgres", "fence", "--log", "orders")
}

func TestPostgresFenceRefusesWhileAnotherLogHasTheSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.cluster.CreateLogs("orders")
	primary, orders := f.startNamedDatabase("orders"), f.forLog("orders")
	orders.cluster.MustRun("", "postgres", "detach", "--yes", "--wait")
	primary.awaitSynchronousStandbys(0)
	f.startUnawareReceiver(primary, "epochlog_orders")
	primary.execute("INSERT INTO commits VALUES (1)")
	f.expectStatus(3, "has confirmed WAL that this log lacks", "", "postgres", "fence", "--log", "orders")
}

func TestPostgresReceiverOfAnotherClusterTakesNoSlotAfterAFence(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	primary, first := f.startPrimary()
	other := clustertest.Start(t, nil)
	startReceiver(t, other.GetContextPath(), primary).awaitOutput("is not of this log")
	f.cluster.MustRun("", "postgres", "fence")
	first.awaitOutput("timeline 1 is fenced")
	commit := primary.startCommit("INSERT INTO commits VALUES (1)")
	primary.awaitCondition("count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND state_change < now() - interval '1 s'")

	first.stop(syscall.SIGTERM)
	primary.execute("SELECT pg_drop_replication_slot('epochlog')")
	require.NoError(t, <-commit)
}
