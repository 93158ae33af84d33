package postgres

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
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
		f.expectStatus(2, "belongs to log orders", "", append(command, "--slot", "epochlog_orders", "--application-name", "Epochlog_Orders")...)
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

// startUnawareReceiver starts a receiver of `default` whose certificate reaches no other log, so it can take the name of one.
func (f *fixture) startUnawareReceiver(source *server, arguments ...string) {
	contextPath := f.issueBundle("writer", "unaware")
	f.cluster.MustRun("", "access", "grant", "unaware", "--log", "default", "--rights", "read,append")
	startReceiver(f.t, contextPath, source, arguments...)
}

// Either receiver can confirm a COMMIT, so a fence of one log stops none.
func TestPostgresFenceRefusesAReceiverOfTheSameNameWithAnotherSlot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.cluster.CreateLogs("orders")
	primary := f.startNamedDatabase("orders")
	f.startUnawareReceiver(primary, "--application-name", "epochlog_orders")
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
	f.startUnawareReceiver(primary, "--slot", "epochlog_orders", "--application-name", "epochlog_orders")
	primary.execute("INSERT INTO commits VALUES (1)")
	f.expectStatus(3, "has confirmed WAL that this log lacks", "", "postgres", "fence", "--log", "orders")
}
