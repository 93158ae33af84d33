package walsender

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	// maxMessageBytes bounds a client's message. Commands and reports are tiny.
	maxMessageBytes = 64 << 10
	// replicaTimeout is how long a streaming replica may be silent or take no WAL,
	// like the default of wal_sender_timeout.
	replicaTimeout = time.Minute
	// lingerTimeout is how long a client has to read a fatal error.
	lingerTimeout = time.Second
)

// SQLSTATE codes.
const (
	stateProtocolViolation    = "08P01"
	stateFeatureNotSupported  = "0A000"
	stateInvalidAuthorization = "28000"
	stateSyntaxError          = "42601"
	stateUndefinedObject      = "42704"
	stateTooManyConnections   = "53300"
	stateNotInPrerequisite    = "55000"
	stateCannotConnectNow     = "57P03"
)

var (
	readyForQuery = &pgproto3.ReadyForQuery{TxStatus: 'I'}
	errTerminated = errors.New("the client ended the session")
)

// sqlError is an error that the client is told.
type sqlError struct{ state, message string }

func newError(state, format string, arguments ...any) error {
	return &sqlError{state: state, message: fmt.Sprintf(format, arguments...)}
}

func (e *sqlError) Error() string { return e.message }

func (e *sqlError) buildResponse(severity string) *pgproto3.ErrorResponse {
	return &pgproto3.ErrorResponse{Severity: severity, SeverityUnlocalized: severity, Code: e.state, Message: "epochlog: " + e.message}
}

// session is one client's connection.
type session struct {
	*server
	// awaitLossOfAccess is set once the replica is admitted. It returns the refusal, or nil when its context ends.
	awaitLossOfAccess func(context.Context) error
	logger            *slog.Logger
	conn              net.Conn
	// backend only receives, since its buffer for sending is not reused.
	backend *pgproto3.Backend
	// node answered the last command. Asking it again keeps the answers consistent.
	node string
	// applicationName and peerHost name the replica in `status`.
	applicationName, peerHost string
	// checksTablespaces is true if the replica has sent TablespaceCheckOption.
	checksTablespaces bool

	sendMutex sync.Mutex
	output    []byte
}

func (s *session) setConnection(conn net.Conn) {
	s.conn, s.backend = conn, pgproto3.NewBackend(conn, nil)
	s.backend.SetMaxBodyLen(maxMessageBytes)
}

// send is safe for concurrent use.
func (s *session) send(messages ...pgproto3.BackendMessage) (err error) {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.output = s.output[:0]
	for _, message := range messages {
		if s.output, err = message.Encode(s.output); err != nil {
			return err
		}
	}
	_ = s.conn.SetWriteDeadline(time.Now().Add(replicaTimeout)) // If it fails, so does the write.
	_, err = s.conn.Write(s.output)
	return err
}

// sendFatal waits for the client to close, because closing a socket with unread
// input resets it, and the client could lose the error.
func (s *session) sendFatal(failure *sqlError) {
	timeout := time.AfterFunc(lingerTimeout, func() { s.conn.Close() })
	defer timeout.Stop()
	if s.send(failure.buildResponse("FATAL")) == nil {
		_, _ = io.Copy(io.Discard, s.conn) // Any error ends the wait.
	}
}

// receive returns errTerminated for a Terminate message.
func (s *session) receive() (pgproto3.FrontendMessage, error) {
	received, err := s.backend.Receive()
	if _, isTerminate := received.(*pgproto3.Terminate); isTerminate {
		return nil, errTerminated
	}
	if _, isNetwork := errors.AsType[net.Error](err); err != nil && !isNetwork && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, newError(stateProtocolViolation, "%q", err)
	}
	return received, err
}

// serveCommands returns the reason for which the session ended.
func (s *session) serveCommands(ctx context.Context) error {
	for {
		received, err := s.receive()
		if err != nil {
			return err
		}
		query, ok := received.(*pgproto3.Query)
		if !ok {
			return newError(stateProtocolViolation, "received %T, expected a simple query", received)
		}
		replies, started, err := s.executeCommand(ctx, query.String)
		if failure, ok := errors.AsType[*sqlError](err); ok {
			s.logger.Warn("refused a command", "command", fmt.Sprintf("%.100s", query.String), "error", err)
			replies, err = []pgproto3.BackendMessage{failure.buildResponse("ERROR")}, nil
		} else if started != nil {
			replies, err = started.run(ctx)
		}
		if err == nil {
			err = s.send(append(replies, readyForQuery)...)
		}
		if err != nil {
			return err
		}
	}
}
