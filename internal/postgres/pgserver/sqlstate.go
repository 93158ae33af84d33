package pgserver

import (
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// SQLSTATE codes and classes.
const (
	StateUndefinedFile         = "58P01"
	classDataException         = "22"
	ClassInvalidAuthorization  = "28"
	StateInsufficientPrivilege = "42501"
	StateFeatureNotSupported   = "0A000"
	StateNotInPrerequisite     = "55000"
	stateUnknownDatabase       = "3D000"
	StateObjectInUse           = "55006"
	StateSyntaxError           = "42601"
	StateCannotConnectNow      = "57P03"
	ClassShutdown              = "57P"
)

// HasSQLState reports whether err is PostgreSQL's, with one of the codes or classes.
func HasSQLState(err error, prefixes ...string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(failure.Code, prefix) })
}
