package backup

import (
	"archive/tar"
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
)

// listResponse returns the messages of a backup with one file, whose manifest has the checksum of listedContent.
func listResponse(t *testing.T, name, content, listedContent string) []pgproto3.BackendMessage {
	var files bytes.Buffer
	members := tar.NewWriter(&files)
	require.NoError(t, members.WriteHeader(&tar.Header{Name: name, Size: int64(len(content))}))
	_, err := io.WriteString(members, content)
	require.NoError(t, err)
	require.NoError(t, members.Close())
	checksum := binary.NativeEndian.AppendUint32(nil, crc32.Checksum([]byte(listedContent), castagnoliTable))
	return []pgproto3.BackendMessage{
		&pgproto3.DataRow{Values: [][]byte{[]byte("0/100028"), []byte("1")}},
		&pgproto3.DataRow{Values: [][]byte{nil, nil, []byte("1")}},
		&pgproto3.CopyData{Data: []byte("nbase.tar\x00\x00")},
		&pgproto3.CopyData{Data: append([]byte("d"), files.Bytes()...)},
		&pgproto3.CopyData{Data: []byte("m")},
		&pgproto3.CopyData{Data: fmt.Appendf(nil, `d{"Files": [{"Path": %q, "Size": %d, "Checksum": "%x"}]}`, name, len(content), checksum)},
		&pgproto3.DataRow{Values: [][]byte{[]byte("0/100100"), []byte("1")}},
		&pgproto3.ReadyForQuery{TxStatus: 'I'},
	}
}

// copyResponse plays a server that sends messages, and then stays silent.
func copyResponse(t *testing.T, timeout time.Duration, messages []pgproto3.BackendMessage) error {
	clientSocket, serverSocket := net.Pipe()
	defer clientSocket.Close()
	go func() {
		server := pgproto3.NewBackend(serverSocket, serverSocket)
		_, _ = server.Receive() // The client reports any failure.
		for _, message := range messages {
			server.Send(message)
		}
		_ = server.Flush()
	}()
	config, err := pgconn.ParseConfig("host=127.0.0.1")
	require.NoError(t, err)
	conn, err := pgconn.Construct(&pgconn.HijackedConn{Conn: clientSocket, Config: config})
	require.NoError(t, err)
	r := newTestRepository(t)
	parts, err := r.newPartWriter(t.Context(), r.newBackup(time.Now()), 1)
	require.NoError(t, err)
	c := copier{response: response{conn: conn, timeout: timeout}, parts: parts, progress: func(int64, int64) {}, onStart: func() {}}
	return parts.finish(c.copyBackup(false))
}

func TestCopyFailsUnlessTheWholeResponseArrivesUnchanged(t *testing.T) {
	intact := listResponse(t, datadir.ControlPath, "control", "control")
	require.NoError(t, copyResponse(t, time.Minute, intact))
	require.ErrorContains(t, copyResponse(t, time.Minute, listResponse(t, datadir.ControlPath, "changed", "control")), "server's manifest")
	require.ErrorContains(t, copyResponse(t, time.Minute, listResponse(t, "../outside", "", "")), "outside the data directory")
	require.ErrorContains(t, copyResponse(t, 10*time.Millisecond, intact[:len(intact)-2]), "has sent nothing")
	failure := &pgproto3.ErrorResponse{Severity: "ERROR", Message: "checksum verification failure during base backup"}
	require.ErrorContains(t, copyResponse(t, time.Minute, append(intact[:len(intact)-1], failure)), failure.Message)
}

func TestSkippedFileOfTheDatabaseFailsTheBackup(t *testing.T) {
	for message, isFatal := range map[string]bool{
		`skipping special file "./base/16384"`: true, `überspringe besondere Datei »./global«`: true, `ignore le fichier spécial « ./pg_xact »`: true,
		`skipping special file "/mnt/space/PG_15_202209061/5"`: true, `skipping special file "./pg_hba.conf"`: false,
		`skipping special file "./base.old"`: false, `skipping special file "./log/base"`: false, `ignore le fichier spécial « ./pg_log »`: false,
	} {
		warningCount := 0
		r := response{onWarning: func(string) { warningCount++ }}
		err := r.handleNotice(&pgproto3.NoticeResponse{SeverityUnlocalized: "WARNING", Routine: skippingRoutine, Message: message})
		require.Equal(t, "the failure and the warning for "+message, [2]bool{err != nil, warningCount == 1}, [2]bool{isFatal, !isFatal})
	}
}
