package postgres

import (
	"fmt"
	"syscall"
	"testing"
)

// writeWALUpTo makes the last two records of s start and end at the same positions as on any other server. end is in the middle of a page.
func (s *server) writeWALUpTo(end string) {
	s.t.Helper()
	const emit = "pg_logical_emit_message(false, '', repeat('x', 0))" // Its record has 56 bytes, and with 8 more characters 64.
	s.executeLocally(fmt.Sprintf(`WHILE '%[1]s' - pg_current_wal_insert_lsn() > 0 LOOP
PERFORM pg_logical_emit_message(false, '', repeat('x', CASE WHEN ('%[1]s' - pg_current_wal_insert_lsn()) %% 56 = 0 THEN 0 ELSE 8 END));
END LOOP; PERFORM %[2]s; PERFORM pg_current_xact_id()`, end, emit))
}

// Patroni skips pg_rewind for a former primary that returns before the new leader is published.
func TestPostgresFormerPrimaryThatWasNotRewoundGetsNoLaterWAL(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary("autovacuum=off", keepWALSetting)
	primary.execute("CREATE TABLE abandoned (id int)")
	primary.suspendBackgroundWriter()
	f.startStandby(primary, "standby", "").stop(syscall.SIGINT)
	standby := f.restartStandby("standby", "", "autovacuum=off", "primary_conninfo=")
	standby.awaitCondition("pg_is_in_recovery()")
	f.cluster.MustRun("", "postgres", "fence", "--dsn", standby.dsn)
	receiver.stop(syscall.SIGTERM)
	standby.execute("SELECT pg_promote()", "CHECKPOINT")
	standby.suspendBackgroundWriter()
	primary.executeLocally("INSERT INTO abandoned VALUES (1)")
	end := standby.getValue("SELECT ('0/0'::pg_lsn + (div(pg_current_wal_insert_lsn() - '0/0', 8192) * 8192 + 5 * 4096))::text")
	primary.writeWALUpTo(end)
	standby.writeWALUpTo(end)
	primary.stop(syscall.SIGQUIT)
	f.startReceiver(standby)
	standby.execute("INSERT INTO commits VALUES (1)")

	f.writeFile("primary/standby.signal", "")
	former := f.restartStandby("primary", "")
	former.awaitCondition("count(*) = 1 FROM abandoned")
	former.awaitOutput("pg_rewind")
	former.expectValue("SELECT count(*)::text FROM commits", "0")
	f.expectStatus(3, "is on another branch", "", "postgres", "fence", "--dsn", former.dsn)
}

func TestPostgresSupersededServerWithTheSameTimelineGetsNoWAL(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	second, third := f.startStandby(primary, "second", ""), f.startStandby(primary, "third", "")
	second.stopStreaming()
	third.stopStreaming()
	primary.execute("INSERT INTO commits VALUES (1)")
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)
	f.cluster.MustRun("", "postgres", "fence", "--dsn", second.dsn)
	second.execute("SELECT pg_promote()", "CHECKPOINT")
	second.stop(syscall.SIGQUIT)
	f.cluster.MustRun("", "postgres", "fence", "--dsn", third.dsn)
	third.execute("SELECT pg_promote()")
	f.startReceiver(third)
	third.execute("INSERT INTO commits VALUES (2)")

	f.writeFile("second/standby.signal", "")
	f.restartStandby("second", "").expectFailure("it has written a timeline 2 of its own")
}
