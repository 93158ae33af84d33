package postgres

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
)

// denyMarkers returns primary with a role that can stream but not connect to a database, so that its receiver commits no marker.
// The same holds while max_connections is reached, in a smart shutdown, and near a wraparound of the transaction IDs.
func denyMarkers(primary *server) *server {
	primary.execute(createReceiverRole, "REVOKE CONNECT ON DATABASE postgres FROM PUBLIC")
	return &server{dsn: strings.Replace(primary.dsn, "user=postgres", "user=epochlog", 1)}
}

func TestPostgresSlotRetainsBoundedWALWithoutAMarker(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary(quietSetting)
	denied := denyMarkers(primary)
	receiver.stop(syscall.SIGTERM)
	f.startReceiver(denied)
	primary.execute("INSERT INTO commits VALUES (1)")
	switchSegments := func(count int) {
		const statement = "SELECT pg_logical_emit_message(false, '', '')::text || pg_switch_wal() FROM generate_series(1, %d)"
		primary.execute(fmt.Sprintf(statement, count))
		primary.awaitSavedWAL()
	}
	switchSegments(60)
	primary.expectValue("SELECT (pg_current_wal_lsn() - restart_lsn > 58 << 20)::text FROM pg_replication_slots", "true")
	switchSegments(6)
	primary.awaitCondition("restart_lsn = pg_current_wal_flush_lsn() FROM pg_replication_slots")
	primary.execute("INSERT INTO commits VALUES (2)")
}

// The log has saved the record, and the stream has ended before its report, as in a failover of the log.
func TestPostgresNewStreamConfirmsACommitThatEndsInTheNextSegment(t *testing.T) {
	t.Parallel()
	for name, firstPartBytes := range map[string]int{"split header": 16, "split data": 32} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			primary, receiver := f.startPrimary(quietSetting, keepWALSetting)
			denied := denyMarkers(primary)
			receiver.stop(syscall.SIGTERM)
			receiver = f.startReceiver(denied, "--application-name", "other", "--async-timeout", "0")
			primary.suspendBackgroundWriter()
			conn := primary.openSession("postgres").PgConn()
			execute := func(statement string) error { return conn.Exec(f.cluster.NewContext(), statement).Close() }
			// A message of 256 bytes or more has 58 further bytes. The first one ends within the segment's last page.
			const remainingBytes = "((1 << 20) - (pg_current_wal_insert_lsn() - '0/0') % (1 << 20))::int"
			const emit = "SELECT pg_logical_emit_message(true, '', repeat('x', %s - %d))"
			primary.execute("SELECT pg_switch_wal()")
			require.NoError(t, execute("BEGIN;"+fmt.Sprintf(emit, remainingBytes, 6000)))
			require.NoError(t, execute(fmt.Sprintf(emit, remainingBytes, 58+firstPartBytes)))
			primary.expectValue("SELECT "+remainingBytes+"::text", fmt.Sprint(firstPartBytes))
			commit := make(chan error, 1)
			go func() { commit <- execute("COMMIT") }()
			primary.awaitCondition(hasWaitingCommit)
			primary.awaitCondition("count(*) = 1 FROM pg_stat_replication WHERE write_lsn = pg_current_wal_flush_lsn()")
			receiver.stop(syscall.SIGTERM)
			f.startReceiver(denied)
			require.NoError(t, <-commit)
		})
	}
}

func TestPostgresAcceptsARestartedServerWhoseSlotIsAwaited(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	if !strings.Contains(f.run("postgres", "--describe-config"), "synchronized_standby_slots") {
		t.Skip("synchronized_standby_slots needs PostgreSQL 17")
	}
	settings := []string{quietSetting, "synchronized_standby_slots=epochlog"}
	primary, receiver := f.startPrimary(settings...)
	resumeWriter := primary.suspendBackgroundWriter()
	primary.execute("INSERT INTO commits VALUES (1)", "SELECT pg_switch_wal()")
	primary.awaitSavedWAL()
	receiver.stop(syscall.SIGTERM)
	primary.recycleWAL()
	resumeWriter()
	primary.stop(syscall.SIGINT)
	var err error
	if receiver, cause := f.offerServer(primary.restart("primary", append(settings, synchronousSetting)...)); receiver == nil {
		err = errors.New(cause)
	}
	knownbug.ExpectFailure(t, "A restarted database without `wal_keep_size` can be refused", "cannot prove", err)
}
