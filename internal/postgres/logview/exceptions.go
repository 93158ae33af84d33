package logview

import (
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// ServerException names the server's own settings among the exceptions.
	ServerException = "server"
	// UnverifiedException names the settings of a server that could not be checked.
	UnverifiedException = "unverified"
	// UnobservedException is only stored; see SourceState.MarkUnobserved. Operators see it as UnverifiedException.
	UnobservedException = "unobserved"
	// StandbyExceptionPrefix precedes an application_name that several standbys have.
	StandbyExceptionPrefix = "standby:"
	// RoleDefaultPrefix precedes the role in the name of a default.
	RoleDefaultPrefix = "role:"
	// DatabaseDefaultPrefix precedes the database in the name of a default of all roles.
	DatabaseDefaultPrefix = "database:"
	// GlobalDefaultName names the default of all roles in all databases.
	GlobalDefaultName = "role:ALL"
)

// HasException reports whether one of exceptions has that name.
func HasException(exceptions []wire.AsyncException, name string) bool {
	return slices.ContainsFunc(exceptions, func(exception wire.AsyncException) bool { return exception.Name == name })
}

// IsStandbyException reports whether exception names another synchronous standby.
func IsStandbyException(exception wire.AsyncException) bool {
	return strings.HasPrefix(exception.Name, StandbyExceptionPrefix)
}

// AddException does nothing if report has an exception of that name.
func AddException(report *wire.ReceiverStatus, added wire.AsyncException) {
	if !HasException(report.Exceptions, added.Name) {
		report.Exceptions = append(report.Exceptions, added)
	}
}
