package walsender

import (
	"bytes"
	"crypto/rand"
	"net"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestLargeRecordIsSentInMessagesThatEndAtPageBoundaries(t *testing.T) {
	const startLSN, maxPageBytes = 12_344, 64 << 10
	expected := make([]byte, 2<<20)
	_, _ = rand.Read(expected) // It never fails.
	own, peer := net.Pipe()
	defer own.Close()
	sent := make(chan error, 1)
	go func() { sent <- (&stream{session: &session{conn: own}}).sendMessages(startLSN, expected) }()
	var actual []byte
	for replica := pgproto3.NewFrontend(peer, peer); len(actual) < len(expected); {
		message, err := replica.Receive()
		require.NoError(t, err)
		data, err := pglogrepl.ParseXLogData(message.(*pgproto3.CopyData).Data[1:])
		require.NoError(t, err)
		require.Equal(t, "the LSN", int(data.WALStart), startLSN+len(actual))
		require.Equal(t, "whether it starts at a page boundary", actual == nil || data.WALStart%maxPageBytes == 0, true)
		require.Equal(t, "whether its length is bounded", len(data.WALData) <= 2*targetMessageBytes, true)
		actual = append(actual, data.WALData...)
	}
	require.NoError(t, <-sent)
	require.Equal(t, "whether the bytes are equal", bytes.Equal(actual, expected), true)
}
