package postgres

import (
	"context"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// precheckTimeout bounds how long runPrecheck delays the stream, and so the waiting commits.
const precheckTimeout = time.Second

// precheck is the result of a check before a session's stream.
type precheck struct {
	exceptions []wire.AsyncException
	// isConfirmed is true if it has found no exception besides those of the session's first state.
	// That state then stays valid if the server is lost during the first check of the settingsWatcher.
	isConfirmed bool
	// reloadedAt is the server's reloadTimeExpression.
	reloadedAt string
	// uncheckedEnd is the end of the WAL that may precede a reload which no stored check has seen, or 0.
	uncheckedEnd LSN
}

// runPrecheck reports no failure, since the settingsWatcher repeats the check.
func (r *receiver) runPrecheck(ctx context.Context, source *server, current settings, state sourceState) (result precheck) {
	ctx, cancel := context.WithTimeout(ctx, precheckTimeout)
	defer cancel()
	host := source.host
	host.Config = host.Copy()
	host.RuntimeParams["application_name"] = checkNamePrefix + r.options.ApplicationName
	queried, err := connectSQL(ctx, host)
	if err != nil {
		return result
	}
	defer func() { _ = queried.conn.Close(ctx) }()
	if getAddress(queried.conn) != getAddress(source.conn) {
		return result
	}
	// Confirming a duplicate would delay each attempt while a former receiver's walsender holds the slot.
	var standbyNames []string
	exceptions, err := queried.listExceptions(ctx, current, r.options.ApplicationName, func(connection standbyConnection) bool {
		if parseInteger(connection.processID) != int64(source.conn.PID()) {
			standbyNames = append(standbyNames, connection.name)
		}
		return true
	})
	if result.exceptions = exceptions; err != nil || state.IsUnverified || len(findDuplicateStandbys(current.standbyNames, r.options.ApplicationName, standbyNames)) > 0 ||
		slices.ContainsFunc(exceptions, func(exception wire.AsyncException) bool {
			return !slices.Contains(state.ExceptionNames, exception.Name)
		}) {
		return result
	}
	if state.StartedAt == "" { // It is the first check of this timeline.
		if inherited, err := state.listAsyncDefaults().findBackends(ctx, queried); err != nil || len(inherited) > 0 {
			return result
		}
	}
	reloadedAt, flushedLSN, err := queried.readReload(ctx)
	if err != nil {
		return result
	} else if state.hasSeenReload(reloadedAt) {
		flushedLSN = 0
	}
	result.isConfirmed, result.reloadedAt, result.uncheckedEnd = true, reloadedAt, flushedLSN
	return result
}
