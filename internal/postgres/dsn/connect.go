package dsn

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/xdg-go/stringprep"
)

const (
	// ReplicationDatabase stands for a physical replication connection in a password file.
	ReplicationDatabase = "replication"

	classInvalidAuthorization, stateInvalidPassword = "28", "28P01"
)

// The refusals of target_session_attrs.
var (
	ErrStandbyServer  = errors.New("the server is a standby, and the receiver attaches only to a primary")
	ErrReadOnlyServer = errors.New("the server has default_transaction_read_only on, and target_session_attrs is read-write")
	errWritableServer = errors.New("the server is a primary, and target_session_attrs is standby or read-only")
)

var (
	commitOptionPattern = regexp.MustCompile(`(?i)(-c\s*|--)synchronous[_-]commit=\S*`)
	// noiseRemover joins the attempts' messages, and removes the names of pgconn's hooks.
	noiseRemover = strings.NewReplacer("\n", "; ", "ValidateConnect failed: ", "", "AfterNetConnect failed: ", "TLS handshake: ")
)

// ConnectPhysical opens a physical replication connection, to which no default of a database or role applies.
// It gets the warnings of a base backup, whatever the server sets.
func (h Host) ConnectPhysical(ctx context.Context) (*pgconn.PgConn, error) {
	settings := map[string]string{"replication": "true", "client_min_messages": "notice"}
	return h.connect(ctx, cmp.Or(h.GetDatabase(), ReplicationDatabase), settings)
}

// ConnectSQL opens a connection that takes both SQL and replication commands. It uses none of max_connections.
func (h Host) ConnectSQL(ctx context.Context, database string) (*pgconn.PgConn, error) {
	// A hot standby refuses serializable.
	return h.connect(ctx, database, map[string]string{"replication": "database", "default_transaction_isolation": "read committed"})
}

// ConnectClient opens an ordinary connection, which a server without a free walsender accepts too.
func (h Host) ConnectClient(ctx context.Context) (*pgconn.PgConn, error) {
	return h.connect(ctx, cmp.Or(h.GetDatabase(), "postgres"), map[string]string{"default_transaction_isolation": "read committed"})
}

// attemptError is the failure of one attempt to log in.
type attemptError struct {
	error
	// isUnanswered is true if the name did not resolve, or the connection failed, ended or timed out before the server's first byte.
	isUnanswered bool
}

func (e attemptError) Unwrap() error { return e.error }

// connectError holds the failure of each attempt of one connection.
type connectError []error

func (e connectError) Error() string {
	return noiseRemover.Replace(errors.Join(e...).Error())
}

func (e connectError) Unwrap() []error { return e }

// IsUnanswered reports whether err is that of a connection to which none of the host's addresses sent anything.
func IsUnanswered(err error) bool {
	failures, isOfConnection := errors.AsType[connectError](err)
	return isOfConnection && !slices.ContainsFunc(failures, func(failure error) bool {
		attempt, _ := errors.AsType[attemptError](failure)
		return !attempt.isUnanswered
	})
}

// connect tries each address of the host. It reads the password file and the certificate files anew.
func (h Host) connect(ctx context.Context, database string, settings map[string]string) (*pgconn.PgConn, error) {
	config, err := h.newConfig(database, settings)
	if err != nil {
		return nil, err
	}
	password, passwordErr := h.findPassword(database, ReplicationDatabase, h.GetUser())
	addresses, err := h.resolveAddresses(ctx)
	if err != nil {
		return nil, connectError{attemptError{err, true}}
	}
	var failures connectError
	for _, address := range addresses {
		config.LookupFunc = func(context.Context, string) ([]string, error) { return []string{address}, nil }
		config.Password = PrepareForSCRAM(password)
		conn, addressFailures := h.connectAddress(ctx, config)
		// The other methods take it unchanged. ldap, pam and radius do not refuse with stateInvalidPassword.
		if config.Password != password && hasSQLState(addressFailures, classInvalidAuthorization) {
			config.Password = password
			conn, addressFailures = h.connectAddress(ctx, config)
		}
		if conn != nil {
			return conn, nil
		}
		failures = append(failures, addressFailures...)
		if hasSQLState(addressFailures, stateInvalidPassword) {
			if passwordErr != nil {
				failures = append(failures, fmt.Errorf("no password was supplied: %w", passwordErr))
			}
			break
		}
	}
	return nil, failures
}

// PrepareForSCRAM applies SASLprep, as PostgreSQL does where that is possible. pgconn applies another profile, which leaves "µ" and "²".
func PrepareForSCRAM(password string) string {
	prepared, err := stringprep.SASLprep.Prepare(password)
	if err != nil || prepared == "" {
		return password
	}
	return prepared
}

var errNoFallback = errors.New("sslmode=prefer does not continue without TLS after this failure, since psql may not have it; " +
	"correct the cause, or set sslmode=disable")

// connectAddress tries with and without TLS, in the order of sslmode. It gives TLS up only where libpq is known to.
func (h Host) connectAddress(ctx context.Context, config *pgconn.Config) (*pgconn.PgConn, connectError) {
	tlsChoices := []bool{true}
	switch mode := h.parameters["sslmode"]; {
	case mode == "disable" || isSocket(h.address):
		tlsChoices = []bool{false}
	case mode == "allow":
		tlsChoices = []bool{false, true}
	case mode == "prefer":
		tlsChoices = []bool{true, false}
	}
	var failures connectError
	var hasAnswer bool
	for _, usesTLS := range tlsChoices {
		attempt := &loginAttempt{host: h}
		conn, err := attempt.logIn(ctx, config.Copy(), usesTLS)
		if err == nil {
			return conn, nil
		}
		hasAnswer = hasAnswer || attempt.hasAnswer.Load()
		// That a server has no TLS is no reason for the failure of a login that needs none.
		if !attempt.isTLSRefused || len(tlsChoices) == 1 {
			failures = append(failures, attemptError{err, attempt.isDialed.Load() && !hasAnswer})
		}
		if !attempt.isTLSRefused && !isUntrustedByLibpq(err) && !hasSQLState(err, classInvalidAuthorization) {
			if attempt.hasTLSFailed && len(tlsChoices) > 1 && tlsChoices[0] {
				failures = append(failures, errNoFallback)
			}
			break
		}
	}
	return nil, failures
}

// loginAttempt records how far one attempt got.
type loginAttempt struct {
	host                       Host
	isTLSRefused, hasTLSFailed bool
	// These are atomic since pgconn dials again, in the background, to cancel a failed connection.
	isDialed, hasAnswer atomic.Bool
}

func (a *loginAttempt) logIn(ctx context.Context, config *pgconn.Config, usesTLS bool) (conn *pgconn.PgConn, err error) {
	if usesTLS {
		if config.TLSConfig, err = a.host.loadTLSConfig(); err != nil {
			a.hasTLSFailed = true
			return nil, err
		}
	}
	dial := pgconn.DialFunc(a.host.dial)
	if a.host.WrapDialer != nil {
		dial = a.host.WrapDialer(dial)
	}
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := dial(ctx, network, address)
		a.isDialed.Store(!errors.Is(err, errWrongPeer))
		if err != nil {
			return nil, err
		}
		return observedConn{socket, &a.hasAnswer}, nil
	}
	var isNegotiated bool
	config.AfterNetConnect = func(ctx context.Context, _ *pgconn.Config, conn net.Conn) (_ net.Conn, err error) {
		isNegotiated = true
		if encrypted, isEncrypted := conn.(*tls.Conn); isEncrypted {
			err = encrypted.HandshakeContext(ctx)
			a.hasTLSFailed = err != nil && ctx.Err() == nil
		}
		return conn, err
	}
	if conn, err = pgconn.ConnectConfig(ctx, config); err != nil {
		a.isTLSRefused = usesTLS && !isNegotiated && a.hasAnswer.Load()
		return nil, errors.Unwrap(err) // The wrapper adds only the user and the database.
	}
	return conn, nil
}

// observedConn notes that the server has sent something.
type observedConn struct {
	net.Conn
	hasAnswer *atomic.Bool
}

func (c observedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		c.hasAnswer.Store(true)
	}
	return count, err
}

// GetSocket returns what the dialer of Host.WrapDialer returned for conn.
func GetSocket(conn net.Conn) net.Conn {
	if encrypted, isEncrypted := conn.(*tls.Conn); isEncrypted {
		conn = encrypted.NetConn()
	}
	if observed, isObserved := conn.(observedConn); isObserved {
		return observed.Conn
	}
	return conn
}

// GetAddress returns the IP address and the port of conn's server.
func GetAddress(conn *pgconn.PgConn) string { return conn.Conn().RemoteAddr().String() }

// newConfig leaves pgconn only the protocol and the authentication. pgconn reads the environment
// too, and differently, so every parameter that it would take from there is given.
func (h Host) newConfig(database string, settings map[string]string) (*pgconn.Config, error) {
	text := "sslmode=disable sslrootcert='' password=unused target_session_attrs=any connect_timeout=0"
	names := []string{"user", "sslnegotiation", "sslcertmode", "channel_binding", "require_auth", "min_protocol_version", "max_protocol_version"}
	if _, isSet := os.LookupEnv("PGSERVICE"); isSet {
		names = append(names, "service", "servicefile")
	}
	for _, name := range names {
		text = SetParameter(text, name, h.parameters[name])
	}
	config, err := pgconn.ParseConfig(SetAddress(text, h.address, strconv.Itoa(h.portNumber)))
	if parseErr, isOfParsing := errors.AsType[*pgconn.ParseConfigError](err); isOfParsing {
		parseErr.ConnString = ""
		_, cause, _ := strings.Cut(parseErr.Error(), ": ")
		return nil, errors.New(cause)
	} else if err != nil {
		return nil, err
	}
	config.Database, config.ConnectTimeout, config.ValidateConnect = database, h.GetConnectTimeout(), h.checkServer
	config.OnNotice = h.OnNotice
	config.OAuthTokenProvider = func(context.Context) (string, error) {
		return "", errors.New("the server demands OAuth, which is not supported")
	}
	if h.BuildFrontend != nil {
		config.BuildFrontend = h.BuildFrontend
	}
	config.RuntimeParams = map[string]string{
		"application_name":   h.ApplicationName,
		"wal_sender_timeout": h.parameters["wal_sender_timeout"],
		// The connection's own value would hide the server's from the commit check.
		"options": commitOptionPattern.ReplaceAllString(h.parameters["options"], ""),
	}
	maps.DeleteFunc(config.RuntimeParams, func(_, value string) bool { return value == "" })
	maps.Copy(config.RuntimeParams, settings)
	return config, nil
}

// checkServer replaces pgconn's validators, which run SQL that a physical replication connection refuses.
func (h Host) checkServer(_ context.Context, conn *pgconn.PgConn) error {
	isStandby, isReadOnly := conn.ParameterStatus("in_hot_standby") == "on", conn.ParameterStatus("default_transaction_read_only") == "on"
	switch expected := h.parameters["target_session_attrs"]; {
	case h.ExpectedAddress != "":
		if GetAddress(conn) != h.ExpectedAddress {
			return fmt.Errorf("the server is %s, expected %s", GetAddress(conn), h.ExpectedAddress)
		}
	case isStandby && (expected == "primary" || expected == "read-write"):
		return ErrStandbyServer
	case isReadOnly && expected == "read-write":
		return ErrReadOnlyServer
	case !isStandby && (expected == "standby" || expected == "read-only" && !isReadOnly):
		return errWritableServer
	}
	return nil
}

func hasSQLState(err error, prefix string) bool {
	answer, isAnswer := errors.AsType[*pgconn.PgError](err)
	return isAnswer && strings.HasPrefix(answer.Code, prefix)
}
