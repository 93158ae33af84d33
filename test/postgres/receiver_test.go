package postgres

import (
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

// awaitOutput waits until the process has printed text.
func (p *process) awaitOutput(text string) {
	p.t.Helper()
	clustertest.WaitUntil(p.t, func() error {
		hasExited := p.hasExited()
		if strings.Contains(p.readLog(), text) {
			return nil
		} else if hasExited {
			p.t.Fatalf("%q exited without printing %q", p.command.Args, text)
		}
		return fmt.Errorf("%q has not printed %q", p.command.Args, text)
	})
}

func (s *server) getPort() int {
	config, err := pgconn.ParseConfig(s.dsn)
	require.NoError(s.t, err)
	return int(config.Port)
}

// restart starts a stopped server again on the same port.
func (s *server) restart(name string, settings ...string) *server {
	restarted := s.installation.startServer(name, append(settings, fmt.Sprint("port=", s.getPort()))...)
	restarted.dsn = s.dsn
	return restarted.awaitWritable()
}

// joinHosts returns a server whose DSN lists several ports on loopback.
func joinHosts(parameters string, ports ...int) *server {
	var addresses []string
	for _, port := range ports {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", port))
	}
	return &server{dsn: "postgres://postgres@" + strings.Join(addresses, ",") + "?sslmode=disable&" + parameters}
}

func (s *server) changeSetting(name, value string) {
	s.t.Helper()
	s.execute(fmt.Sprintf("ALTER SYSTEM SET %s = '%s'", name, value), "SELECT pg_reload_conf()")
	s.awaitCondition(fmt.Sprintf("current_setting('%s') = '%s'", name, value))
}

func TestPostgresReceiverFailsUnlessCommitsWaitForIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	primary := f.startServer("primary").awaitWritable()

	// The receiver may start before the server is configured, and streams meanwhile.
	receiver := f.startReceiver(primary)
	primary.awaitCondition("count(*) = 1 FROM pg_stat_replication WHERE flush_lsn IS NOT NULL")
	primary.awaitCondition("bool_and(replay_lsn IS NULL) FROM pg_stat_replication")
	receiver.awaitOutput("commits are not protected")
	primary.changeSetting("synchronous_standby_names", "epochlog")
	primary.execute("CREATE TABLE commits (id bigint)")
	receiver.stop(syscall.SIGTERM)

	for _, change := range []struct{ name, unsafe, safe string }{
		{"synchronous_standby_names", "", "epochlog"},
		{"synchronous_standby_names", "ANY 1 (epochlog, replica)", "epochlog"},
		{"synchronous_commit", "local", "on"},
		{"synchronous_commit", "remote_apply", "remote_write"},
	} {
		receiver = f.startReceiver(primary, "--async-timeout", "200ms")
		receiver.awaitOutput("streaming WAL")
		primary.execute("INSERT INTO commits VALUES (1)")
		if output := receiver.readLog(); strings.Contains(output, "not protected") {
			t.Fatalf("a synchronous receiver printed %q", output)
		}
		primary.changeSetting(change.name, change.unsafe)
		receiver.expectFailure(change.name + " is")
		primary.changeSetting(change.name, change.safe)
	}
}

func TestPostgresReceiverAttachesOnlyToThePrimary(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.takeBackup("backup")
	receiver.stop(syscall.SIGTERM)
	// The standby lacks the WAL at the log's end, so it would report a gap.
	primary.execute("SELECT pg_create_restore_point('unsaved')", "SELECT pg_switch_wal()")
	primary.takeBackup("standby", "--wal-method=stream", "--write-recovery-conf")
	standby := f.startServer("standby", synchronousSetting, "wal_keep_size=64MB")
	standby.awaitCondition("pg_is_in_recovery()")
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()

	for index, hosts := range []*server{
		joinHosts("", standby.getPort(), primary.getPort()),
		joinHosts("target_session_attrs=primary", standby.getPort(), primary.getPort()),
		joinHosts("target_session_attrs=prefer-standby", standby.getPort(), primary.getPort()),
		joinHosts("connect_timeout=1", silent.Addr().(*net.TCPAddr).Port, primary.getPort()),
		joinHosts("target_session_attrs=read-write", standby.getPort(), primary.getPort()),
	} {
		receiver.stop(syscall.SIGTERM)
		receiver = f.startReceiver(hosts)
		receiver.awaitOutput("streaming WAL")
		primary.execute(fmt.Sprintf("INSERT INTO commits VALUES (%d)", index))
		standby.awaitCondition("count(*) = 0 FROM pg_replication_slots")
	}

	// It follows a switchover without a restart.
	primary.stop(syscall.SIGINT)
	standby.execute("SELECT pg_promote()", "INSERT INTO commits VALUES (5)")
	expectCommits(f.startRecovery("backup", "restored", "").awaitWritable(), 0, 1, 2, 3, 4, 5)

	receiver.stop(syscall.SIGTERM)
	standby.changeSetting("default_transaction_read_only", "on")
	f.startReceiver(joinHosts("target_session_attrs=read-write", standby.getPort())).awaitOutput("default_transaction_read_only")
}

func TestPostgresReceiverSkipsAnOldPrimaryThatStillRuns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary("wal_keep_size=64MB")
	primary.takeBackup("replica", "--wal-method=stream", "--write-recovery-conf")
	replica := f.startServer("replica", synchronousSetting, "wal_keep_size=64MB")
	replica.awaitCondition("pg_is_in_recovery()")
	receiver.stop(syscall.SIGTERM)
	hosts := joinHosts("", primary.getPort(), replica.getPort())
	receiver = f.startReceiver(hosts)
	primary.execute("INSERT INTO commits VALUES (1)")

	f.cluster.MustRun("", "postgres", "fence", "--dsn", replica.dsn)
	primary.execute("CHECKPOINT")
	replica.execute("SELECT pg_promote()", "INSERT INTO commits VALUES (2)")

	// The log has now left the old primary's timeline, whose settings no longer matter.
	receiver.stop(syscall.SIGTERM)
	primary.stop(syscall.SIGQUIT)
	primary.restart("primary")
	receiver = f.startReceiver(hosts, "--async-timeout", "100ms")
	replica.execute("INSERT INTO commits VALUES (3)", "SELECT pg_sleep(0.5)", "INSERT INTO commits VALUES (4)")
	replica.stop(syscall.SIGINT)
	receiver.awaitOutput("does not descend")
	replica.restart("replica", synchronousSetting).execute("INSERT INTO commits VALUES (5)")
}

func TestPostgresStopsWhileTheLogRefusesWrites(t *testing.T) {
	t.Parallel()
	// The second case has more WAL than the client buffers, so the receiver no longer reads.
	for _, walBytes := range []int{100, 32 << 20} {
		t.Run(fmt.Sprint(walBytes), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			primary, receiver := f.startPrimary("log_min_messages=debug2")
			primary.takeBackup("backup")
			primary.execute("INSERT INTO commits VALUES (1)")
			f.cluster.Must(f.cluster.Kill("main-2", "main-3"))
			primary.execute(fmt.Sprintf("SELECT pg_logical_emit_message(false, '', repeat('x', %d))", walBytes))
			primary.stop(syscall.SIGINT)
			if count := strings.Count(primary.readLog(), "sending replication keepalive"); count == 0 || count > 1000 {
				t.Fatalf("the walsender sent %d keepalives, expected a few each second", count)
			}

			f.cluster.Must(f.cluster.Start("main-2", "main-3"))
			primary.restart("primary", synchronousSetting).execute("INSERT INTO commits VALUES (2)")
			receiver.stop(syscall.SIGTERM)
			expectCommits(f.startRecovery("backup", "restored", "").awaitWritable(), 1, 2)
		})
	}
}

func TestPostgresReceiverAppliesWALSenderTimeoutToASilentServer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary("wal_sender_timeout=1500ms")
	resume := primary.suspendProcess("pid IN (SELECT active_pid FROM pg_replication_slots)")
	receiver.awaitOutput("sent nothing for 1.5s")
	resume()
	primary.execute("INSERT INTO commits VALUES (1)")
}

func TestPostgresReceiverPrintsNoPassword(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary")
	primary := f.startServer("primary").awaitWritable()
	address := fmt.Sprintf("host=127.0.0.1 port=%d", primary.getPort())
	for _, arguments := range [][]string{
		{"--dsn", "host=127.0.0.1 password = s3cret port=bad"},
		{"--dsn", address + " user=unknown password=s3cret"},
		{"--dsn", address + " user= password=s3cret"},
		{"--dsn", address, "password=s3cret"},
		{"-dsn=" + address + " password=s3cret"},
		{"--dns=" + address + " password=s3cret"},
		{fmt.Sprint("postgres://postgres:s3cret@127.0.0.1:", primary.getPort())},
	} {
		result := f.cluster.Run("", append([]string{"postgres", "receive"}, arguments...)...)
		if result.Status == 0 || strings.Contains(result.Stdout+result.Stderr, "s3cret") {
			t.Errorf("receive %q: expected a failure without the password: %v", arguments, result)
		}
	}
}
