package walsender

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/internal/network/audit"
	"github.com/epochlog/epochlog/internal/network/pki"
)

const (
	startupTimeout = 10 * time.Second
	// tlsHandshakeByte starts a connection with sslnegotiation=direct.
	tlsHandshakeByte = 0x16
)

// reportedSettings are sent at startup, and SHOW returns them. The version is the oldest
// that is supported, because pg_receivewal refuses a server that is newer than itself.
var reportedSettings = map[string]string{
	"server_version": "15.0 (epochlog)", "integer_datetimes": "on", "standard_conforming_strings": "on",
	"server_encoding": "UTF8", "client_encoding": "UTF8", "in_hot_standby": "on", "default_transaction_read_only": "on",
}

// bufferedConn lets the first byte be inspected before TLS reads it.
type bufferedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c bufferedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// start authenticates the client. If it succeeds, the session holds one of the server's slots.
func (s *session) start(ctx context.Context, socket net.Conn) error {
	timeout := time.AfterFunc(startupTimeout, func() { socket.Close() })
	defer timeout.Stop()
	peer, err := s.negotiateTLS(ctx, socket)
	if err != nil {
		return err
	}
	received, err := s.backend.ReceiveStartupMessage()
	startup, ok := received.(*pgproto3.StartupMessage)
	if !ok {
		return newError(stateProtocolViolation, "expected a startup message, received %T with error %v", received, err)
	}
	s.applicationName = startup.Parameters["application_name"]
	s.checksTablespaces = strings.Contains(startup.Parameters["options"], TablespaceCheckOption)
	s.logger = s.logger.With("certificate", peer.Name, "application_name", s.applicationName)
	if err := s.admitPeer(ctx, socket, &peer, startup.Parameters["replication"]); err != nil {
		if failure, isFound := errors.AsType[*sqlError](err); isFound && failure.state == stateInvalidAuthorization {
			s.audit.Record(&peer, audit.ActionRefusal, s.Admin.GetLogName(), "reason", failure.message)
		}
		return err
	}
	s.audit.Record(&peer, audit.ActionRead, s.Admin.GetLogName(), "application_name", startup.Parameters["application_name"])
	if !s.sessionSlots.TryAcquire(1) {
		return newError(stateTooManyConnections, "the server is at its limit of %d replication connections", maxSessions)
	}
	if err := s.send(buildGreeting(startup)...); err != nil {
		s.sessionSlots.Release(1)
		return err
	}
	return nil
}

// negotiateTLS moves the session to TLS. It drops any cleartext that follows the request.
func (s *session) negotiateTLS(ctx context.Context, socket net.Conn) (pki.Identity, error) {
	buffered := bufferedConn{Conn: socket, reader: bufio.NewReader(socket)}
	first, err := buffered.reader.Peek(1)
	if err != nil {
		return pki.Identity{}, err
	}
	s.setConnection(buffered)
	for isAgreed := first[0] == tlsHandshakeByte; !isAgreed; {
		received, err := s.backend.ReceiveStartupMessage()
		switch received.(type) {
		case *pgproto3.SSLRequest:
			isAgreed = true
			_, err = socket.Write([]byte{'S'})
		case *pgproto3.GSSEncRequest:
			_, err = socket.Write([]byte{'N'})
		case *pgproto3.StartupMessage:
			err = newError(stateInvalidAuthorization, "TLS and a reader certificate are required: set sslmode, sslrootcert, sslcert and sslkey")
		default:
			err = newError(stateProtocolViolation, "expected a request for TLS, received %T with error %v", received, err)
		}
		if err != nil {
			return pki.Identity{}, err
		}
	}
	conn := tls.Server(buffered, s.tlsConfig)
	if err := conn.HandshakeContext(ctx); err != nil {
		return pki.Identity{}, err
	}
	s.setConnection(conn)
	return pki.IdentifyPeer(new(conn.ConnectionState()))
}

func (s *session) admitPeer(ctx context.Context, socket net.Conn, peer *pki.Identity, replication string) error {
	if !peer.Role.Permits(pki.RoleReader) {
		return newError(stateInvalidAuthorization, "certificate %s has role %s, expected reader", peer.Name, peer.Role)
	}
	// On this code, libpq tries the next host of its connection string.
	if err := s.monitor.refreshStatus(ctx); err != nil {
		return newError(stateCannotConnectNow, "cannot serve WAL: %v", err)
	}
	if err := s.Credentials.TrackPeer(socket, peer); err != nil {
		return newError(stateInvalidAuthorization, "%v", err)
	}
	status := s.monitor.getView().status
	if refusal, err := s.checkAccess(ctx, status, peer); err != nil {
		return newError(stateCannotConnectNow, "cannot check the grants: %v", err)
	} else if refusal != nil {
		return newError(stateInvalidAuthorization, "%v", refusal)
	}
	s.awaitLossOfAccess = func(ctx context.Context) error { return s.awaitRefusal(ctx, status, peer) }
	if !slices.Contains([]string{"true", "on", "yes", "1"}, strings.ToLower(replication)) {
		return newError(stateFeatureNotSupported, "replication is %.20q, expected true: this server offers physical replication only", replication)
	}
	return nil
}

func buildGreeting(startup *pgproto3.StartupMessage) (messages []pgproto3.BackendMessage) {
	extensions := slices.DeleteFunc(slices.Sorted(maps.Keys(startup.Parameters)), func(name string) bool { return !strings.HasPrefix(name, "_pq_.") })
	if startup.ProtocolVersion != pgproto3.ProtocolVersion30 || len(extensions) > 0 {
		// Despite its name, the field holds the whole version.
		messages = append(messages, &pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: extensions})
	}
	messages = append(messages, &pgproto3.AuthenticationOk{})
	for name, value := range reportedSettings {
		messages = append(messages, &pgproto3.ParameterStatus{Name: name, Value: value})
	}
	return append(messages, readyForQuery)
}
