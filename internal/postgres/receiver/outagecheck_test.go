package receiver

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
)

// availableLog answers GetBounds immediately.
type availableLog struct{ logview.ReceiverLog }

func (availableLog) GetBounds(context.Context) (client.Bounds, error) { return client.Bounds{}, nil }

// serveReplicationCommands answers the commands of describe and readSettings until conn is closed.
func serveReplicationCommands(conn net.Conn) {
	rowsByCommand := map[string][][]byte{
		"IDENTIFY_SYSTEM":                {[]byte("7"), []byte("1"), []byte("0/1000000"), nil},
		"SHOW wal_segment_size":          {[]byte("16MB")},
		"SHOW wal_block_size":            {[]byte("8192")},
		"SHOW synchronous_standby_names": {[]byte("epochlog")},
		"SHOW synchronous_commit":        {[]byte("on")},
		"SHOW wal_sender_timeout":        {[]byte("1min")},
	}
	for backend := pgproto3.NewBackend(conn, conn); ; {
		message, _ := backend.Receive() // It is nil after an error.
		query, isQuery := message.(*pgproto3.Query)
		if !isQuery {
			return
		}
		row := rowsByCommand[query.String]
		backend.Send(&pgproto3.RowDescription{Fields: make([]pgproto3.FieldDescription, len(row))})
		backend.Send(&pgproto3.DataRow{Values: row})
		backend.Send(&pgproto3.CommandComplete{})
		backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		_ = backend.Flush() // If it fails, so does the next Receive.
	}
}

// newServerWithBlockedLogins mocks a server on which a waiting COMMIT holds a catalog lock:
// the replication connection answers, and each new connection blocks after its startup message.
func newServerWithBlockedLogins(t *testing.T) *pgserver.Server {
	t.Helper()
	hosts, err := pgserver.ParseHosts([]string{"host=127.0.0.1 user=epochlog sslmode=disable"}, "epochlog")
	require.NoError(t, err)
	host := hosts[0]
	host.WrapDialer = func(pgconn.DialFunc) pgconn.DialFunc {
		return func(context.Context, string, string) (net.Conn, error) {
			local, remote := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, remote) }()
			return local, nil
		}
	}
	config, err := pgconn.ParseConfig("")
	require.NoError(t, err)
	local, remote := net.Pipe()
	t.Cleanup(func() { _ = local.Close() })
	go serveReplicationCommands(remote)
	conn, err := pgconn.Construct(&pgconn.HijackedConn{Conn: local, Config: config})
	require.NoError(t, err)
	return &pgserver.Server{Conn: conn, Host: host}
}

func TestCatalogLockDoesNotDelayTheStreamAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &receiver{
			options: ReceiveOptions{ApplicationName: "epochlog", Logger: slog.New(slog.DiscardHandler)}, log: availableLog{}, reports: newReporter(nil),
			outageCheckTime: time.Now().Add(-time.Millisecond), // The log failed the previous session, and a check is due.
		}
		startTime := time.Now()
		require.NoError(t, r.awaitLog(t.Context(), newServerWithBlockedLogins(t)))
		var err error
		if delay := time.Since(startTime); delay > precheckTimeout {
			err = fmt.Errorf("awaitLog delayed the stream by %s, expected at most %s", delay, precheckTimeout)
		}
		knownbug.ExpectFailure(t, "A catalog lock can delay commits after an outage of the log", "delayed the stream by 5s,", err)
	})
}
