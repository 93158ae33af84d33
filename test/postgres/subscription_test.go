package postgres

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestPostgresCorrectedSubscriptionCountsUntilItsWorkerEndsItsTransaction(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary := f.startCheckedPrimary(func(primary *server) { f.attachAsDocumented(primary) })
	f.initDatabase("publisher", smallSegments)
	publisher := f.startServer("publisher", "wal_level=logical").awaitWritable()
	publisher.execute("CREATE TABLE commits (id bigint)", "CREATE PUBLICATION feed FOR TABLE commits")
	primary.execute("CREATE SUBSCRIPTION feed CONNECTION '" + publisher.dsn + "' PUBLICATION feed WITH (copy_data = false)")
	f.expectStatus(3, "--accept-async 'subscription:feed'", "", "postgres", "fence")

	conn := primary.openSession("postgres")
	_, err := conn.Exec(t.Context(), "BEGIN; LOCK commits")
	require.NoError(t, err)
	publisher.execute("INSERT INTO commits VALUES (1)")
	primary.awaitCondition("count(*) = 1 FROM pg_locks WHERE NOT granted")
	primary.execute("ALTER SUBSCRIPTION feed SET (synchronous_commit = on)")
	f.awaitCheck(2, "for subscription:feed, 1 workers may keep")
	f.expectStatus(3, "--accept-async 'subscription:feed'", "", "postgres", "fence")

	_, err = conn.Exec(t.Context(), "ROLLBACK")
	require.NoError(t, err)
	f.awaitDatabase("synchronous", isSynchronous)
	f.cluster.MustRun("", "postgres", "fence")
	publisher.execute("INSERT INTO commits VALUES (2)")
	primary.awaitCondition("count(*) = 1 FROM pg_stat_activity JOIN pg_stat_subscription USING (pid) WHERE wait_event = 'SyncRep'")
}
