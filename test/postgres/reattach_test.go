package postgres

import (
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestPostgresRepeatedAttachKeepsOmittedSettings(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, nil)
	silent := startProxy(t, "")
	silent.setBlocked(true)
	expected := topology.Database{Hosts: []string{silent.address}, User: "wal", SSLMode: "verify-full", Slot: "slot", ApplicationName: "name", AcceptedNames: []string{"role:loader"}}
	attachDatabase := func(arguments ...string) {
		t.Helper()
		cluster.Run("", append([]string{"postgres", "attach", "--host", silent.address, "--timeout", "1ms"}, arguments...)...)
		cluster.AwaitStatus("the settings are committed", func(status *admin.Status) bool {
			return status.Configuration.Database != nil && status.Configuration.Database.Slot == expected.Slot
		})
		if actual := cluster.GetStatus().Configuration.Database; !actual.IsEqual(&expected) {
			t.Fatalf("after attach %q the settings are %+v, expected %+v", arguments, actual, expected)
		}
	}
	attachDatabase("--user=wal", "--sslmode=verify-full", "--slot=slot", "--application-name=name", "--accept-async=role:loader")
	expected.Slot = "second"
	attachDatabase("--slot=second")
	expected.Slot, expected.SSLMode, expected.AcceptedNames = "third", "prefer", nil
	attachDatabase("--slot=third", "--sslmode=prefer", "--accept-async=")
}

func TestPostgresAttachAsksBeforeItDropsADisconnectedServer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary := f.startAttachedPrimary()
	primary.stop(syscall.SIGINT)
	f.awaitDatabase("detached", func(database *admin.DatabaseStatus) bool { return !database.Attached })
	other := startProxy(t, "")
	other.setBlocked(true)
	if result := f.cluster.Run("", "postgres", "attach", "--host", other.address); result.Status == 0 ||
		!strings.Contains(result.Stderr, "its commits stop returning") || !strings.Contains(result.Stderr, "--yes") {
		t.Fatalf("attach gave %v, expected a refusal that asks for --yes", result)
	}
	primary.restart("primary", synchronousSetting).execute("INSERT INTO commits VALUES (1)")
}

func TestPostgresAttachAsksBeforeItDropsTheServerThatStreams(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary := f.startAttachedPrimary()
	f.initDatabase("other")
	other := f.startServer("other").awaitWritable()
	if result := f.cluster.Run("", "postgres", "attach", "--host", other.getAddress()); result.Status == 0 ||
		!strings.Contains(result.Stderr, "its commits stop returning") || !strings.Contains(result.Stderr, "--yes") {
		t.Fatalf("attach gave %v, expected a refusal that asks for --yes", result)
	}
	primary.execute("INSERT INTO commits VALUES (1)")
	// Adding or removing another host is routine.
	f.cluster.MustRun("", "postgres", "attach", "--host", primary.getAddress()+","+other.getAddress(), "--wait")
	f.cluster.MustRun("", "postgres", "attach", "--host", primary.getAddress(), "--wait")
	primary.execute("INSERT INTO commits VALUES (2)")
}
