package dsn

import (
	"net"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/internal/lab/require"
)

// serveExternalLogin answers as the methods ldap, pam and radius do: they take a clear-text password, and refuse with SQLSTATE 28000.
func serveExternalLogin(conn net.Conn, expectedPassword string) {
	defer conn.Close()
	backend := pgproto3.NewBackend(conn, conn)
	if _, err := backend.ReceiveStartupMessage(); err != nil {
		return
	}
	backend.Send(&pgproto3.AuthenticationCleartextPassword{})
	_ = backend.Flush() // The client reports each failure.
	received, _ := backend.Receive()
	if message, isPassword := received.(*pgproto3.PasswordMessage); isPassword && message.Password == expectedPassword {
		backend.Send(&pgproto3.AuthenticationOk{})
		backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	} else {
		backend.Send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: "28000", Message: "LDAP authentication failed"})
	}
	_ = backend.Flush()
}

func TestExternalAuthenticationGetsTheUnchangedPassword(t *testing.T) {
	const password = "µm²"
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var serving sync.WaitGroup
	defer serving.Wait()
	defer listener.Close()
	serving.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			serveExternalLogin(conn, password)
		}
	})
	hosts, err := Parse(SetParameter("postgres://epochlog@"+listener.Addr().String()+"?sslmode=disable", "password", password))
	require.NoError(t, err)
	conn, err := hosts[0].ConnectPhysical(t.Context())
	require.NoError(t, err)
	require.NoError(t, conn.Conn().Close())
}
