package receiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// checkReload makes the server unverified after a reload, and at a new timeline's first check, until the log has the WAL that it has flushed.
// If isAsync, serverException covers that WAL.
func (w *settingsWatcher) checkReload(ctx context.Context, source *pgserver.Server, isAsync bool) error {
	reloadedAt, end, err := source.ReadReload(ctx)
	if err != nil || w.state.HasSeenReload(reloadedAt) {
		return err
	}
	isFirstAttach := w.wasLogEmpty && cmp.Or(w.state.ReloadedAt, reloadedAt) == reloadedAt // Commits wait for the log only from then on.
	w.state.ReloadedAt = reloadedAt
	if previous, isPending := w.unsaved[logview.UnverifiedException]; !isAsync && !isFirstAttach && (!isPending || previous != 0) {
		w.unsaved[logview.UnverifiedException] = max(previous, end)
		pgserver.AwaitSavedLSN(ctx, end, w.reports.getSavedLSN)
	}
	return nil
}

// applySettings logs each change in whether the server's own settings make commits wait for the log, and fails
// once they have not for AsyncTimeout. No other exception ends the receiver, since all other commits would then wait.
func (r *receiver) applySettings(current pgserver.Settings) error {
	r.serverTimeout.Store(int64(current.ServerTimeout))
	problem := current.CheckSynchronous(r.options.ApplicationName)
	switch isAsync := !r.asyncSince.IsZero(); {
	case problem == nil && isAsync:
		r.asyncSince = time.Time{}
		r.options.Logger.Info("commits now wait for the log")
	case problem != nil && !isAsync:
		r.asyncSince = time.Now()
		r.options.Logger.Error("commits are not protected", "error", problem, "async_timeout", r.options.AsyncTimeout)
	case problem != nil && r.options.AsyncTimeout > 0 && time.Since(r.asyncSince) >= r.options.AsyncTimeout:
		return fmt.Errorf("%w; if that is intended, pass --async-timeout 0", problem)
	}
	return nil
}

func (r *receiver) getCheckInterval() time.Duration {
	if r.options.AsyncTimeout > 0 {
		return min(pgserver.MaxSettingsInterval, r.options.AsyncTimeout)
	}
	return pgserver.MaxSettingsInterval
}

// settingsWatcher checks the server from which a session streams, on connections of its own,
// since one that streams takes no commands.
type settingsWatcher struct {
	*receiver
	host         pgserver.Host
	address      string
	walsenderPID uint32
	timeline     walformat.Timeline
	format       walformat.Format
	wasLogEmpty  bool
	// current and exceptions are the latest that could be read. exceptions excludes that of current.
	current    pgserver.Settings
	exceptions []wire.AsyncException
	// isVerified is false until a check has succeeded, and once the checks fail although the server still streams.
	isVerified bool
	// isStoredResultStale is true once this session has a reason to replace the result of the previous one.
	isStoredResultStale bool
	precheck            precheck
	// lastError is the previous check's, which is not logged again. failedAt is the time of the first in a row.
	lastError error
	failedAt  time.Time
	backends  pgserver.AsyncBackends
	// correction and unsaved keep a corrected exception for as long as it can lose a commit.
	correction pgserver.ServerCorrection
	unsaved    pgserver.UnsavedCommits
	// serverEnd is the end of the server's WAL after the last check that succeeded.
	serverEnd walformat.LSN
	// state is the result in the form that the log stores, for which it is sent to states.
	state  logview.SourceState
	states chan<- checkResult
	// coveredConnectTime is the latest standbyConnectTime that the log's last WAL or a repeated state follows.
	coveredConnectTime int64
}

// checkResult is the state after a check. If mustRepeat, the log stores it even if it is unchanged; see findLastCheckTime.
type checkResult struct {
	state      logview.SourceState
	mustRepeat bool
}

// watchSettings checks the server periodically and at the log's request, until applySettings fails, the slot
// is invalidated or ctx ends. It reports the session as streaming with the first result, so that `status` never lacks one.
func (w *settingsWatcher) watchSettings(ctx context.Context) error {
	interval := w.getCheckInterval()
	for isFirst := true; ; isFirst = false {
		select {
		case <-w.reports.checkRequests: // This check answers it. An immediate repetition would make a crash conclusive.
		default:
		}
		checkID, connectTime := w.reports.checkID.Load(), w.reports.standbyConnectTime.Load()
		err := w.readServer(ctx, !isFirst)
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // The session has ended.
		case errors.Is(err, pgserver.ErrSlotInvalidated):
			w.invalidatedAt = w.address
			return err
		}
		delay, mustRepeat := interval, err == nil && connectTime > w.coveredConnectTime
		if mustRepeat {
			w.coveredConnectTime = connectTime
		}
		if isConclusive := w.recordOutcome(err); !isConclusive || !w.publishResult(ctx, checkID, mustRepeat) {
			delay = min(interval, pgserver.AsyncSettingsInterval)
		}
		if err := w.applySettings(w.current); err != nil {
			return err
		}
		delayCtx, cancel := context.WithTimeout(ctx, delay)
		wait.Receive(delayCtx, w.reports.checkRequests)
		cancel()
	}
}

// recordOutcome takes the error of a check, and reports whether that check replaces the previous result. A fence usually
// follows the server's loss and needs the result from before it, so only a repeated failure of a live server does.
func (w *settingsWatcher) recordOutcome(err error) (isConclusive bool) {
	isRepeated := w.lastError != nil
	if w.lastError = err; err == nil {
		w.isVerified = true
		return true
	}
	if !isRepeated {
		w.failedAt = time.Now()
		w.options.Logger.Warn("cannot check that commits wait for the log", "error", err)
	}
	_, isAnswer := errors.AsType[*pgconn.PgError](err)
	keepalive := w.reports.keepalive.Load()
	if isRepeated && (isAnswer || keepalive != nil && keepalive.receivedAt.Sub(w.failedAt) > pgserver.KeepaliveTransitTime) {
		w.isVerified, w.isStoredResultStale = false, true
	}
	w.compareStoredResult(slices.Concat(w.current.ListExceptions(w.options.ApplicationName), w.exceptions))
	if w.precheck.isConfirmed && w.reports.getSavedLSN() >= max(w.precheck.uncheckedEnd, w.unsaved[logview.UnverifiedException]) {
		w.isStoredResultStale = w.isStoredResultStale || !mayBeLost(err, keepalive)
	} else if w.state.StartedAt == "" || w.state.IsUnverified || !mayBeCrash(err) {
		w.isStoredResultStale = true
	}
	return !w.isVerified && w.isStoredResultStale
}

// compareStoredResult notes exceptions that a check has read, and sets isStoredResultStale if that result lacks one.
func (w *settingsWatcher) compareStoredResult(exceptions []wire.AsyncException) {
	w.unsaved.NoteExceptions(exceptions)
	for _, exception := range exceptions {
		if !slices.Contains(w.state.ExceptionNames, exception.Name) {
			w.isStoredResultStale = true
		}
	}
}

// mayBeCrash reports whether err is what a crash of the server causes. It excludes a timeout, after which the server may still commit.
func mayBeCrash(err error) bool {
	causes := []error{io.EOF, io.ErrUnexpectedEOF, syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE}
	return !pgserver.MayBePrimary(err) && (pgserver.HasSQLState(err, pgserver.ClassShutdown) || slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) }))
}

// mayBeLost is mayBeCrash, but includes a timeout without a recent keepalive, and a connection that closed during a query.
func mayBeLost(err error, keepalive *keepaliveReceipt) bool {
	isSilent := keepalive == nil || time.Since(keepalive.receivedAt) > pgserver.SettingsTimeout/2
	return mayBeCrash(err) || errors.Is(err, pgconn.ErrConnClosed) || !pgserver.MayBePrimary(err) && isSilent
}

// publishResult reports whether the result needs no early check. A refused login needs none, since each fills the server's log.
func (w *settingsWatcher) publishResult(ctx context.Context, checkID uint64, mustRepeat bool) (isSettled bool) {
	exceptions, unverifiedReason := slices.Concat(w.current.ListExceptions(w.options.ApplicationName), w.exceptions), ""
	if !w.isVerified {
		exceptions = append(exceptions, wire.AsyncException{Name: logview.UnverifiedException, Reason: pgserver.DescribeProblem(fmt.Errorf("the receiver cannot check that commits wait for the log; "+
			"it needs a free walsender, and pg_hba.conf must let its role connect to the database postgres: %w", w.lastError))})
	}
	if w.correction.MayHaveAsyncStatements && !logview.HasException(exceptions, logview.CommitLevelMarker) {
		exceptions = append(exceptions, wire.AsyncException{Name: logview.CommitLevelMarker})
	}
	serverEnd := max(w.serverEnd, walformat.LSN(w.reports.serverLSN.Load()))
	exceptions = append(exceptions, w.unsaved.ListExceptions(ctx, exceptions, serverEnd, w.reports.getSavedLSN)...)
	if index := slices.IndexFunc(exceptions, func(exception wire.AsyncException) bool { return exception.Name == logview.UnverifiedException }); index >= 0 {
		unverifiedReason = exceptions[index].Reason
		exceptions = slices.Delete(exceptions, index, index+1)
	}
	exceptions = wire.BoundExceptions(exceptions)
	w.state.ExceptionNames, w.state.IsUnverified = nil, unverifiedReason != ""
	for _, exception := range exceptions {
		w.state.ExceptionNames = append(w.state.ExceptionNames, exception.Name)
	}
	exceptions = slices.DeleteFunc(exceptions, func(exception wire.AsyncException) bool { return exception.Name == logview.CommitLevelMarker })
	select {
	case w.states <- checkResult{w.state, mustRepeat}:
	case <-ctx.Done():
	}
	w.reports.updateStatus(func(status *wire.ReceiverStatus) {
		status.State, status.Problem, status.Server, status.Timeline = wire.ReceiverStreaming, "", w.address, uint32(w.timeline)
		status.Exceptions, status.UnverifiedReason, status.CheckID = exceptions, unverifiedReason, checkID
		status.RefusingHosts, status.StoppingHosts, status.CheckedHosts = nil, nil, nil
		isSettled = len(status.ListUnaccepted()) == 0 && (w.lastError == nil && unverifiedReason == "" || pgserver.IsLoginRefused(w.lastError))
	})
	return isSettled
}

// readServer updates what it can read.
func (w *settingsWatcher) readServer(ctx context.Context, mustReadSettings bool) error {
	ctx, cancel := context.WithTimeout(ctx, pgserver.SettingsTimeout)
	defer cancel()
	config := w.host
	config.ApplicationName, config.ExpectedAddress, config.BuildFrontend = pgserver.CheckNamePrefix+w.options.ApplicationName, w.address, nil
	if mustReadSettings {
		current, err := pgserver.FetchSettings(ctx, config)
		if err != nil {
			return err
		}
		w.current = current
	}
	isAsync := w.correction.NoteSettings(w.current, w.options.ApplicationName)
	w.unsaved.NoteExceptions(w.current.ListExceptions(w.options.ApplicationName))
	config.OnNotice = w.correction.HandleNotice
	source, err := pgserver.ConnectSQL(ctx, config)
	if err != nil {
		return err
	}
	defer func() { _ = source.Conn.Close(ctx) }()
	exceptions, err := source.ListExceptions(ctx, w.current, w.options.ApplicationName, func(connection pgserver.StandbyConnection) bool {
		return walformat.ParseInteger(connection.ProcessID) == int64(w.walsenderPID)
	})
	if w.compareStoredResult(exceptions); err != nil {
		return err
	}
	unixSeconds, err := source.ReadUnixSeconds(ctx)
	if err != nil {
		return err
	}
	if w.state.AsyncDefaults = pgserver.ApplyCheck(w.state.ListAsyncDefaults(), exceptions, unixSeconds); w.state.StartedAt == "" { // It is the first check of this timeline.
		inherited, err := pgserver.FindBackends(ctx, w.state.AsyncDefaults, source)
		if err != nil {
			return err
		}
		maps.Copy(w.backends, inherited)
	}
	remaining, err := w.backends.UpdateBackends(ctx, source, exceptions)
	if err != nil {
		return err
	}
	if err := w.checkReload(ctx, source, isAsync); err != nil {
		return err
	}
	var unapplied []wire.AsyncException
	if !isAsync && !slices.ContainsFunc(exceptions, logview.IsStandbyException) { // Such standbys would acknowledge the test COMMIT.
		if unapplied, err = w.correction.ListExceptions(ctx, source); err != nil {
			return err
		}
	}
	if w.serverEnd, err = source.ReadInsertedEnd(ctx, w.format); err != nil {
		return err
	}
	w.exceptions = slices.Concat(unapplied, exceptions, remaining)
	if !w.isVerified { // Only a restart changes them.
		targets, err := source.ListTargets(ctx)
		if err != nil {
			return err
		}
		startedAt, err := source.ReadStartTime(ctx)
		if err != nil {
			return err
		}
		w.state.Targets, w.state.StartedAt = targets, startedAt
	}
	isInvalidated, err := source.IsSlotInvalidated(ctx, w.options.Slot)
	if isInvalidated {
		return pgserver.ErrSlotInvalidated
	}
	return err
}
