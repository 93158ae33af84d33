package postgres

import (
	"context"
	"fmt"
	"net"
	"regexp"
	"syscall"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

var listenAddressPattern = regexp.MustCompile(`serving physical replication" address=(\S+)`)

// feed is a running `postgres serve`.
type feed struct {
	*process
	fixture *fixture
	address string
}

// issueBundle writes a client's bundle for PostgreSQL's user, and returns its context file.
func (f *fixture) issueBundle(role, name string, arguments ...string) string {
	f.cluster.MustRun("", append([]string{"cert", "issue", "--role", role, "--output", f.getPath(name), name}, arguments...)...)
	f.grantAccess(f.getPath(name))
	return f.getPath(name, "context.toml")
}

func (f *fixture) startFeed(contextPath, address string, arguments ...string) *feed {
	arguments = append([]string{"--context", contextPath, "postgres", "serve", "--listen", address}, arguments...)
	started := startProcess(f.t, clustertest.NewCommand(context.WithoutCancel(f.t.Context()), f.t, arguments...), syscall.SIGTERM)
	started.awaitOutput("serving physical replication")
	return &feed{process: started, fixture: f, address: listenAddressPattern.FindStringSubmatch(started.readLog())[1]}
}

func (s *feed) getPort() string {
	_, port, err := net.SplitHostPort(s.address)
	require.NoError(s.t, err)
	return port
}

// formatConninfo returns the documented connection string, with the certificate in a bundle.
func (s *feed) formatConninfo(bundle string) string {
	return fmt.Sprintf("host=127.0.0.1 port=%s sslmode=verify-full sslrootcert=%[2]s/authority.pem sslcert=%[2]s/certificate.pem sslkey=%[2]s/key.pem",
		s.getPort(), s.fixture.getPath(bundle, "tls"))
}

// startReplica makes a hot standby from a copy of a backup. Its only source of WAL is the feed.
func (s *feed) startReplica(backup, name string, settings ...string) *server {
	s.fixture.copyDirectory(backup, name, "standby.signal")
	return s.restartReplica(name, settings...)
}

func (s *feed) restartReplica(name string, settings ...string) *server {
	return s.fixture.startServer(name, append([]string{"primary_conninfo=" + s.formatConninfo("reader")}, settings...)...)
}

// awaitCommits waits until a replica shows every transaction of a load that has committed so far.
func (s *server) awaitCommits(transactions *load) {
	s.t.Helper()
	transactions.mutex.Lock()
	committed := append([]int64{}, transactions.committed...)
	transactions.mutex.Unlock()
	s.awaitCondition(fmt.Sprintf("count(*) = %d FROM commits WHERE id = ANY (translate('%v', '[ ]', '{,}')::bigint[])", len(committed), committed))
}

// getWALReceiverID returns the process ID of a replica's walreceiver, which exits when its connection does.
func (s *server) getWALReceiverID() int32 {
	s.t.Helper()
	s.awaitCondition("count(*) = 1 FROM pg_stat_wal_receiver WHERE status = 'streaming'")
	processIDs, err := query[int32](s, "SELECT pid FROM pg_stat_wal_receiver")
	require.NoError(s.t, err)
	return processIDs[0]
}
