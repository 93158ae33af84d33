package receiver

import (
	"context"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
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
	uncheckedEnd walformat.LSN
}

// runPrecheck reports no failure, since the settingsWatcher repeats the check.
func (r *receiver) runPrecheck(ctx context.Context, source *pgserver.Server, current pgserver.Settings, state logview.SourceState) (result precheck) {
	ctx, cancel := context.WithTimeout(ctx, precheckTimeout)
	defer cancel()
	host := source.Host
	host.ApplicationName = pgserver.CheckNamePrefix + r.options.ApplicationName
	queried, err := pgserver.ConnectSQL(ctx, host)
	if err != nil {
		return result
	}
	defer func() { _ = queried.Conn.Close(ctx) }()
	if dsn.GetAddress(queried.Conn) != dsn.GetAddress(source.Conn) {
		return result
	}
	// Confirming a duplicate would delay each attempt while a former receiver's walsender holds the slot.
	var standbyNames []string
	exceptions, err := queried.ListExceptions(ctx, current, r.options.ApplicationName, func(connection pgserver.StandbyConnection) bool {
		if walformat.ParseInteger(connection.ProcessID) != int64(source.Conn.PID()) {
			standbyNames = append(standbyNames, connection.Name)
		}
		return true
	})
	if result.exceptions = exceptions; err != nil || state.IsUnverified || len(pgserver.FindDuplicateStandbys(current.StandbyNames, r.options.ApplicationName, standbyNames)) > 0 ||
		slices.ContainsFunc(exceptions, func(exception wire.AsyncException) bool {
			return !slices.Contains(state.ExceptionNames, exception.Name)
		}) {
		return result
	}
	if state.StartedAt == "" { // It is the first check of this timeline.
		if inherited, err := pgserver.FindBackends(ctx, state.ListAsyncDefaults(), queried); err != nil || len(inherited) > 0 {
			return result
		}
	}
	reloadedAt, flushedLSN, err := queried.ReadReload(ctx)
	if err != nil {
		return result
	} else if state.HasSeenReload(reloadedAt) {
		flushedLSN = 0
	}
	result.isConfirmed, result.reloadedAt, result.uncheckedEnd = true, reloadedAt, flushedLSN
	return result
}
