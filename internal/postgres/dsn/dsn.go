package dsn

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// DefaultConnectTimeout keeps a silent host from hiding the later ones of a DSN.
const DefaultConnectTimeout = 5 * time.Second

// Reasons for which target_session_attrs rejects a server.
var (
	// causePattern matches pgconn's description of a parse error, up to the first value that it quotes.
	causePattern = regexp.MustCompile(`^[^":]*`)
	// misplacedPasswordPattern matches a value that swallowed a password, as in "user= password=x".
	misplacedPasswordPattern = regexp.MustCompile(`(?i)password\s*=|://`)
	commitOptionPattern      = regexp.MustCompile(`(?i)(-c\s*|--)synchronous[_-]commit=\S*`)

	ErrStandbyServer  = errors.New("the server is a standby, and the receiver attaches only to a primary")
	ErrReadOnlyServer = errors.New("the server has default_transaction_read_only on, and target_session_attrs is read-write")
)

// Parse parses a libpq connection string, to which the PG* environment
// variables apply. The result connects to the first of its hosts that is a
// primary. Neither its errors nor those of a connection contain a password.
func Parse(dsn string) (*pgconn.Config, error) {
	config, err := pgconn.ParseConfig(dsn)
	if err != nil {
		return nil, describeParseError(err)
	}
	if err := checkPasswordPlacement(config); err != nil {
		return nil, err
	}
	// The connection's own value would hide the server's from the commit check.
	delete(config.RuntimeParams, "synchronous_commit")
	if options, isSet := config.RuntimeParams["options"]; isSet {
		config.RuntimeParams["options"] = commitOptionPattern.ReplaceAllString(options, "")
	}
	if config.ConnectTimeout == 0 {
		config.ConnectTimeout = DefaultConnectTimeout
	}
	// pgconn's own validators run SQL, which a physical replication connection refuses.
	// It keeps target_session_attrs only as the choice of a validator.
	isValidator := func(validator pgconn.ValidateConnectFunc) bool {
		return reflect.ValueOf(config.ValidateConnect).Pointer() == reflect.ValueOf(validator).Pointer()
	}
	if isValidator(pgconn.ValidateConnectTargetSessionAttrsStandby) || isValidator(pgconn.ValidateConnectTargetSessionAttrsReadOnly) {
		return nil, errors.New("target_session_attrs is standby or read-only, but only a primary's commits can wait for the log; use primary or read-write")
	}
	mustBeWritable := isValidator(pgconn.ValidateConnectTargetSessionAttrsReadWrite)
	config.ValidateConnect = func(_ context.Context, conn *pgconn.PgConn) error {
		if conn.ParameterStatus("in_hot_standby") == "on" {
			return ErrStandbyServer
		}
		if mustBeWritable && conn.ParameterStatus("default_transaction_read_only") == "on" {
			return ErrReadOnlyServer
		}
		return nil
	}
	return config, nil
}

// FindPassword returns the password of dsn for the first host of config, or else that in the password file for the first of
// databases that has one. pgconn reads that file only while it parses, and only for the DSN's own database and first host.
func FindPassword(dsn string, config *pgconn.Config, databases ...string) string {
	dsn = SetParameter(SetParameter(dsn, "host", config.Host), "port", strconv.Itoa(int(config.Port)))
	for _, database := range databases {
		if parsed, err := pgconn.ParseConfig(SetParameter(dsn, "dbname", database)); err == nil && parsed.Password != "" {
			return parsed.Password
		}
	}
	return config.Password
}

// SetParameter overrides a parameter of a connection string in either syntax.
func SetParameter(dsn, name, value string) string {
	if !strings.HasPrefix(dsn, "postgres://") && !strings.HasPrefix(dsn, "postgresql://") {
		return fmt.Sprintf("%s %s='%s'", dsn, name, strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(value))
	}
	separator := "?"
	if dsn = strings.TrimRight(dsn, "?&"); strings.Contains(dsn, "?") {
		separator = "&"
	}
	return dsn + separator + name + "=" + strings.ReplaceAll(url.QueryEscape(value), "+", "%20")
}

// GetAddress returns the address of the server behind conn.
func GetAddress(conn *pgconn.PgConn) string { return conn.Conn().RemoteAddr().String() }

// describeParseError omits the DSN and all of its values, since any part of a
// malformed DSN may be a password.
func describeParseError(err error) error {
	cause := "syntax error"
	if parseErr, ok := errors.AsType[*pgconn.ParseConfigError](err); ok {
		parseErr.ConnString = ""
		_, cause, _ = strings.Cut(parseErr.Error(), ": ")
		cause = strings.NewReplacer(`"="`, "=", " (", "; ", ")", "").Replace(cause)
		cause = strings.TrimSpace(causePattern.FindString(cause))
	}
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		cause += ": " + pathErr.Err.Error()
	}
	return fmt.Errorf("invalid DSN (not shown, as it may hold a password): %s", cause)
}

// checkPasswordPlacement refuses a DSN whose password became part of a value
// that pgconn or the server would print.
func checkPasswordPlacement(config *pgconn.Config) error {
	// A URL's password ends at an unescaped "@" or "/", and its rest joins the host or the database.
	isMisplaced := strings.Contains(config.Database, "@") ||
		misplacedPasswordPattern.MatchString(config.User) || misplacedPasswordPattern.MatchString(config.Database)
	for _, host := range append([]*pgconn.FallbackConfig{{Host: config.Host}}, config.Fallbacks...) {
		isSocket := strings.HasPrefix(host.Host, "/")
		isMisplaced = isMisplaced || misplacedPasswordPattern.MatchString(host.Host) || !isSocket && strings.Contains(host.Host, "@")
	}
	for key, value := range config.RuntimeParams {
		isMisplaced = isMisplaced || strings.ContainsAny(key, "@:") || misplacedPasswordPattern.MatchString(value)
	}
	if isMisplaced {
		return errors.New("invalid DSN (not shown, as it may hold a password): a host, user, database or option contains what looks like a password; " +
			"separate the parameters with spaces, give each a value, and percent-encode the password in a URL")
	}
	return nil
}
