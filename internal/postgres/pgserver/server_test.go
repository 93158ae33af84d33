package pgserver

import (
	"io"
	"net"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/logtest"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

func TestShutdownIsRecognizedInAnyLanguage(t *testing.T) {
	for message, expected := range map[string]bool{
		"the database system is shutting down": true, "das Datenbanksystem fährt herunter": true, "the database system is starting up": false,
	} {
		require.Equal(t, message, IsShuttingDown(&pgconn.PgError{Code: "57P03", Message: message}), expected)
	}
}

func TestDiscardedWALCountsAsProgress(t *testing.T) {
	config, err := pgconn.ParseConfig("")
	require.NoError(t, err)
	local, remote := net.Pipe()
	defer local.Close()
	conn, err := pgconn.Construct(&pgconn.HijackedConn{Conn: local, Config: config, Frontend: pgproto3.NewFrontend(local, local)})
	require.NoError(t, err)
	go func() { _, _ = io.Copy(io.Discard, remote) }()
	backend := pgproto3.NewBackend(remote, remote)
	const messageCount = 3
	for range messageCount {
		backend.Send(&pgproto3.CopyData{Data: append([]byte{pglogrepl.XLogDataByteID}, make([]byte, 32)...)})
	}
	backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	go func() { _ = backend.Flush() }() // If it fails, so does ReadWAL.
	progressCount := 0
	source := &Server{Format: walformat.Format{Database: logtest.Database}, Conn: conn, History: walformat.History{{Timeline: 1, End: walformat.OpenEnd}}, OnProgress: func() { progressCount++ }}
	_, err = source.ReadWAL(t.Context(), 0, 1)
	require.NoError(t, err)
	require.Equal(t, "progress reports", progressCount, messageCount)
}
