// Package postgres tests the PostgreSQL bridge against real servers. It uses the
// postgres program on PATH, or else the newest in /usr/lib/postgresql.
package postgres

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/restore"
)

const (
	// synchronousSetting makes startServer pin the server, as the docs do.
	synchronousSetting = "synchronous_standby_names=epochlog"
	// createReceiverRole is the statement of the docs.
	createReceiverRole = "CREATE ROLE epochlog LOGIN REPLICATION IN ROLE pg_read_all_stats"
	// smallSegments makes a short test cross many segments.
	smallSegments = "--wal-segsize=1"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// fixture is an epochlog cluster and a PostgreSQL installation.
type fixture struct {
	*installation
	cluster *clustertest.Cluster
}

func newFixture(t *testing.T, topology *config.Topology) *fixture {
	t.Helper()
	f := &fixture{installation: newInstallation(t), cluster: clustertest.Start(t, topology)}
	f.installRestoreCommand(f.cluster.GetContextPath())
	return f
}

// installRestoreCommand lets PostgreSQL's user run restore-wal, with only the reader role.
func (i *installation) installRestoreCommand(contextPath string) {
	binary, err := os.ReadFile(clustertest.GetBinary(i.t))
	require.NoError(i.t, err)
	require.NoError(i.t, os.WriteFile(i.getPath("epochlog"), binary, 0o700))
	if result := clustertest.RunBinary(i.t, i.directory, "", "--context", contextPath, "cert", "issue", "--role", "reader", "--output", "reader", "restore"); result.Status != 0 {
		i.t.Fatalf("cert issue: %v", result)
	}
	i.grantAccess(i.directory)
}

func (i *installation) formatRestoreCommand(flags string) string {
	return restore.RestoreCommandPrefix + fmt.Sprintf("'%s' postgres restore-wal --context '%s' %s %%f %%p", i.getPath("epochlog"), i.getPath("reader", "context.toml"), flags)
}

func startReceiver(t testing.TB, contextPath string, source *server, arguments ...string) *process {
	arguments = append([]string{"--context", contextPath, "postgres", "receive", "--dsn", source.dsn}, arguments...)
	return startProcess(t, clustertest.NewCommand(context.WithoutCancel(t.Context()), t, arguments...), syscall.SIGTERM)
}

func (f *fixture) startReceiver(source *server, arguments ...string) *process {
	return startReceiver(f.t, f.cluster.GetContextPath(), source, arguments...)
}

// startPrimary creates a database whose commits wait for the returned receiver, and waits until the log has stored its check.
func (f *fixture) startPrimary(settings ...string) (*server, *process) {
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary", append(settings, synchronousSetting)...).awaitWritable()
	receiver := f.startReceiver(primary)
	primary.awaitSynchronousStandbys(1)
	primary.execute("CREATE TABLE commits (id bigint PRIMARY KEY)")
	f.awaitVerifiedState(primary)
	return primary, receiver
}

// startRecovery restores a copy of a backup. flags go to restore-wal.
func (f *fixture) startRecovery(backup, name, flags string, settings ...string) *server {
	f.copyDirectory(backup, name, "recovery.signal")
	// The restored database's slot is created later, and needs the WAL until then.
	return f.startServer(name, append(settings, "restore_command="+f.formatRestoreCommand(flags), "wal_keep_size=64MB")...)
}

func expectCommits(restored *server, expected ...int64) {
	restored.t.Helper()
	actual, err := query[int64](restored, "SELECT id FROM commits ORDER BY id")
	require.NoError(restored.t, err)
	for _, id := range expected {
		if _, isFound := slices.BinarySearch(actual, id); !isFound {
			restored.t.Fatalf("transaction %d committed but was not restored; %d of %d were", id, len(actual), len(expected))
		}
	}
}

// transfer is pgbench's TPC-B transaction, which also records its own ID.
const transfer = `BEGIN;
UPDATE pgbench_accounts SET abalance = abalance + $delta WHERE aid = $id * 7919::bigint % 100000 + 1;
UPDATE pgbench_tellers SET tbalance = tbalance + $delta WHERE tid = $id % 10 + 1;
INSERT INTO pgbench_history (tid, bid, aid, delta, mtime) VALUES (1, 1, 1, $delta, now());
INSERT INTO commits VALUES ($id);
UPDATE pgbench_branches SET bbalance = bbalance + $delta WHERE bid = 1;
COMMIT`

// balancesAgree holds if every transfer was applied wholly or not at all.
const balancesAgree = `(SELECT sum(abalance) FROM pgbench_accounts) = (SELECT sum(id % 997) FROM commits)
AND (SELECT sum(bbalance) FROM pgbench_branches) = (SELECT sum(delta) FROM pgbench_history)`

// load runs transfers on several connections until each one fails.
type load struct {
	t       testing.TB
	lastID  atomic.Int64
	workers sync.WaitGroup
	mutex   sync.Mutex
	// committed holds the transactions whose COMMIT returned.
	committed []int64
}

func startLoad(target *server, connectionCount int) *load {
	l := &load{t: target.t}
	l.startWorkers(target, connectionCount)
	return l
}

func (l *load) startWorkers(target *server, connectionCount int) {
	for range connectionCount {
		conn, err := pgx.Connect(l.t.Context(), target.dsn)
		require.NoError(l.t, err)
		l.workers.Go(func() { l.runTransfers(conn) })
	}
}

// runTransfers closes conn at its first failure.
func (l *load) runTransfers(conn *pgx.Conn) {
	defer conn.PgConn().Conn().Close()
	for {
		id := l.lastID.Add(1)
		statement := strings.NewReplacer("$id", fmt.Sprint(id), "$delta", fmt.Sprint(id%997)).Replace(transfer)
		if _, err := conn.Exec(l.t.Context(), statement); err != nil {
			return
		}
		l.mutex.Lock()
		l.committed = append(l.committed, id)
		l.mutex.Unlock()
	}
}

func (l *load) getCommitCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.committed)
}

// awaitProgress waits for more commits than could have been in flight.
func (l *load) awaitProgress() {
	l.t.Helper()
	expected := l.getCommitCount() + 100
	clustertest.WaitUntil(l.t, func() error {
		if actual := l.getCommitCount(); actual < expected {
			return fmt.Errorf("%d transactions have committed, expected %d", actual, expected)
		}
		return nil
	})
}
