package postgres

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
)

// connect opens a replication connection. Later keywords in options replace earlier ones.
func (s *feed) connect(bundle, options string) (*pgconn.PgConn, error) {
	conn, err := pgconn.Connect(s.fixture.cluster.NewContext(), s.formatConninfo(bundle)+" replication=true "+options)
	if err == nil {
		s.t.Cleanup(func() { conn.Conn().Close() })
	}
	return conn, err
}

// startCopy returns a connection that streams from lsn.
func (s *feed) startCopy(bundle string, lsn pglogrepl.LSN) *pgconn.PgConn {
	conn, err := s.connect(bundle, "")
	require.NoError(s.t, err)
	sendMessage(s.t, conn, &pgproto3.Query{String: "START_REPLICATION " + lsn.String()})
	require.NoError(s.t, awaitMessage[*pgproto3.CopyBothResponse](s.fixture.cluster.NewContext(), conn))
	return conn
}

func sendMessage(t testing.TB, conn *pgconn.PgConn, message pgproto3.FrontendMessage) {
	conn.Frontend().Send(message)
	require.NoError(t, conn.Frontend().Flush())
}

// awaitMessage skips messages of other types, and returns an error that the server sends first.
func awaitMessage[T pgproto3.BackendMessage](ctx context.Context, conn *pgconn.PgConn) error {
	for {
		received, err := conn.ReceiveMessage(ctx)
		if _, isExpected := received.(T); isExpected || err != nil {
			return err
		} else if failure, ok := received.(*pgproto3.ErrorResponse); ok {
			return pgconn.ErrorResponseToPgError(failure)
		}
	}
}

func TestPostgresServeRefusesBadClientsAndCommands(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	served := f.startFeed(f.issueBundle("reader", "feed", "--host", "127.0.0.1"), "127.0.0.1:0", "--site", "eats")
	served.awaitOutput("the site has no reachable node")
	conn, err := served.connect("reader", "")
	require.NoError(t, err)
	ctx := f.cluster.NewContext()
	_, err = pglogrepl.IdentifySystem(ctx, conn)
	require.ErrorContains(t, err, "the log holds no PostgreSQL WAL")
	primary := f.startAttachedPrimary()

	monitorContext := f.issueBundle("monitor", "monitor")
	f.expectStatus(3, "expected reader", "", "--context", monitorContext, "postgres", "serve", "--listen", "127.0.0.1:0")
	f.expectStatus(2, "only for the reader", "", "cert", "issue", "--role", "admin", "--host", "127.0.0.1", "other")
	f.expectStatus(2, "expected HOST:PORT", "", "postgres", "serve", "--listen", "5433")
	f.expectStatus(1, "address already in use", "", "postgres", "serve", "--listen", served.address)
	for _, test := range []struct{ bundle, options, expected string }{
		{"reader", "sslmode=disable", "TLS and a reader certificate are required"},
		{"reader", "sslcert='' sslkey=''", "certificate required"},
		{"monitor", "", "has role monitor, expected reader"},
		{"reader", "replication=database", "physical replication only"},
	} {
		_, err := served.connect(test.bundle, test.options)
		require.ErrorContains(t, err, test.expected)
	}
	// A certificate without a host serves only clients that do not verify it.
	unnamed := f.startFeed(f.getPath("reader", "context.toml"), "127.0.0.1:0")
	unnamed.awaitOutput("the certificate names no host")
	_, err = unnamed.connect("reader", "")
	require.ErrorContains(t, err, "failed to verify certificate")
	_, err = unnamed.connect("reader", "sslmode=require sslrootcert=''")
	require.NoError(t, err)
	// One with a host still cannot act as a node.
	credentials, err := pki.Load(pki.Files{Authority: f.getPath("reader/tls/authority.pem"), Certificate: f.getPath("reader/tls/certificate.pem"), Key: f.getPath("reader/tls/key.pem")})
	require.NoError(t, err)
	_, err = tls.Dial("tcp", served.address, credentials.NewClientTLS(""))
	require.ErrorContains(t, err, "has role reader, expected node or witness")

	socket, err := net.Dial("tcp", served.address)
	require.NoError(t, err)
	defer socket.Close()
	fmt.Fprint(socket, "GET / HTTP/1.1\r\n\r\n")
	if reply, _ := io.ReadAll(socket); !strings.Contains(string(reply), "expected a request for TLS") {
		t.Errorf("an HTTP request got the reply %q", reply)
	}

	// A refused command leaves the session usable.
	conn, err = served.connect("reader", "sslnegotiation=direct max_protocol_version=3.2")
	require.NoError(t, err)
	for command, expected := range map[string]string{
		"SELECT 1":                         "expected IDENTIFY_SYSTEM",
		"SHOW work_mem":                    "unrecognized configuration parameter",
		"BASE_BACKUP (LABEL 'x')":          "take the base backup from the database",
		"TIMELINE_HISTORY 1":               "has no history file",
		"TIMELINE_HISTORY 2":               "the newest timeline is 1",
		"TIMELINE_HISTORY 4294967296":      "expected 1 to 4294967295",
		"START_REPLICATION 0/G":            "expected IDENTIFY_SYSTEM",
		"START_REPLICATION 0/0":            "released or never received",
		"START_REPLICATION FFFFFFFF/0":     "ahead of the saved WAL",
		"START_REPLICATION 0/0 TIMELINE 0": "expected 1 to 4294967295",
		"START_REPLICATION 0/0 TIMELINE 2": "not in the history",
		`START_REPLICATION SLOT "a" 0/0`:   "clear primary_slot_name",
	} {
		_, err := conn.Exec(ctx, command).ReadAll()
		require.ErrorContains(t, err, expected)
	}
	identity, err := pglogrepl.IdentifySystem(ctx, conn)
	require.NoError(t, err)
	primary.awaitCondition(fmt.Sprintf("system_identifier = %s AND pg_current_wal_flush_lsn() >= '%s' FROM pg_control_system()", identity.SystemID, identity.XLogPos))

	// A client may end a COPY and start another.
	conn = served.startCopy("reader", identity.XLogPos)
	require.NoError(t, awaitMessage[*pgproto3.CopyData](ctx, conn))
	sendMessage(t, conn, &pgproto3.CopyDone{})
	require.NoError(t, awaitMessage[*pgproto3.ReadyForQuery](ctx, conn))
	_, err = pglogrepl.IdentifySystem(ctx, conn)
	require.NoError(t, err)
	for expected, message := range map[string]pgproto3.FrontendMessage{
		"sent 0 bytes":             &pgproto3.CopyData{},
		"sent 2 bytes":             &pgproto3.CopyData{Data: []byte("r1")},
		"expected a status update": &pgproto3.Query{String: "IDENTIFY_SYSTEM"},
		"invalid body length":      &pgproto3.CopyData{Data: make([]byte, 1<<17)},
	} {
		conn := served.startCopy("reader", identity.XLogPos)
		sendMessage(t, conn, message)
		require.ErrorContains(t, awaitMessage[*pgproto3.ReadyForQuery](ctx, conn), expected)
	}

	// A revocation ends that certificate's stream, and no other.
	f.issueBundle("reader", "leaked")
	leaked, kept := served.startCopy("leaked", identity.XLogPos), served.startCopy("reader", identity.XLogPos)
	f.cluster.MustRun("", "cert", "revoke", "leaked", "--yes")
	_, err = served.connect("leaked", "")
	require.ErrorContains(t, err, "is revoked")
	if err := awaitMessage[*pgproto3.ReadyForQuery](ctx, leaked); err == nil || ctx.Err() != nil {
		t.Fatalf("the revoked stream gave error %v, expected it to be closed", err)
	}
	sendMessage(t, kept, &pgproto3.CopyDone{})
	require.NoError(t, awaitMessage[*pgproto3.ReadyForQuery](ctx, kept))

	// Without a cluster, libpq is told to try its next host.
	f.cluster.Must(f.cluster.Kill("main", "east"))
	_, err = served.connect("reader", "")
	require.ErrorContains(t, err, "57P03")
	served.stop(syscall.SIGTERM)
	require.Equal(t, "the exit status", served.command.ProcessState.ExitCode(), 0)
}

func TestPostgresServeSendsOnlySavedWAL(t *testing.T) {
	if testing.Short() {
		t.Skip("outwaits the replica's timeout")
	}
	t.Parallel()
	f := newFixture(t, clustertest.NewStableTopology())
	primary := f.startAttachedPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)")
	// The log's primary stores the second commit, and is the only node of its site that answers.
	replica := f.startFeed(f.cluster.GetContextPath(), "127.0.0.1:0").startReplica("backup", "replica", "wal_receiver_timeout=7s")
	replica.awaitCondition("count(*) = 1 FROM commits")
	receiverID := replica.getWALReceiverID()
	f.cluster.Must(f.cluster.Pause("main-2", "main-3"))
	commit := primary.startCommit("INSERT INTO commits VALUES (2)")
	primary.awaitCondition("count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND state_change < now() - interval '8 s'")
	replica.awaitCondition("count(*) = 1 FROM commits")
	f.cluster.Must(f.cluster.Resume("main-2", "main-3"))
	require.NoError(t, <-commit)
	replica.awaitCondition("count(*) = 2 FROM commits")
	require.Equal(t, "the process ID of the walreceiver, which only keepalives reached", replica.getWALReceiverID(), receiverID)
}
