package postgres

import (
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestPostgresFenceAfterALossDuringTheFirstCheck(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name, fault, commitLevel string
		expectedStatus           int
	}{
		{"crash", "crash", "on", 0},
		{"partition", "partition", "on", 0},
		{"partition with an asynchronous default", "partition", "off", 3},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			f.initDatabase("primary", smallSegments)
			primary := f.startServer("primary", synchronousSetting, "restart_after_crash=off").awaitWritable()
			primary.execute("DO $$BEGIN SET LOCAL synchronous_commit = local; CREATE ROLE loader; ALTER ROLE loader SET synchronous_commit = " + test.commitLevel + "; END$$")
			link := startProxy(t, primary.getAddress())
			proxied := &server{dsn: "postgres://postgres@" + link.address + "?sslmode=disable"}
			receiver := f.startReceiver(proxied)
			primary.execute("CREATE TABLE commits ()")
			receiver.stop(syscall.SIGKILL)

			// The lock blocks each check of the next session, and its stream must not wait for one.
			_, err := primary.openSession("postgres").Exec(t.Context(), "BEGIN; LOCK pg_subscription")
			require.NoError(t, err)
			receiver = f.startReceiver(proxied)
			receiver.awaitOutput("streaming WAL")
			const blockedChecks = "FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND application_name = 'settings check of epochlog'"
			primary.awaitCondition("count(*) > 0 " + blockedChecks)
			if test.fault == "partition" {
				link.setBlocked(true)
			} else if processIDs, _ := query[int32](primary, "SELECT pid "+blockedChecks); len(processIDs) > 0 {
				link.target.Store(new("127.0.0.1:0"))                 // No later check gets an answer from the server while it stops.
				_ = syscall.Kill(int(processIDs[0]), syscall.SIGKILL) // The server crashes, and the check fails before the stream does.
			}
			if test.fault == "partition" {
				receiver.awaitOutput("cannot check that commits wait for the log")
			}
			primary.stop(syscall.SIGQUIT)
			if test.fault == "crash" {
				receiver.awaitOutput("not streaming")
			}
			if result := f.cluster.Run("", "postgres", "fence"); result.Status != test.expectedStatus {
				t.Fatalf("the fence gave %v, expected status %d", result, test.expectedStatus)
			}
		})
	}
}
