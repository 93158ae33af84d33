package receiver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/postgres/commitcheck"
	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// changeBackoff spaces the checks while a change of the catalog is not yet visible.
var changeBackoff = backoff.Policy{Min: 5 * time.Millisecond, Max: pgserver.AsyncSettingsInterval}

// changeRetry applies changeBackoff to each change by itself, since all commits may be waiting for the check of the next one.
type changeRetry struct {
	lsn   walformat.LSN
	delay time.Duration
}

// getNextDelay takes the LSN of the oldest change that a check has not included.
func (c *changeRetry) getNextDelay(lsn walformat.LSN) time.Duration {
	if lsn != c.lsn {
		*c = changeRetry{lsn: lsn}
	}
	c.delay = changeBackoff.GetNextDelay(c.delay)
	return c.delay
}

// applySettings logs each change in whether the server's own settings make commits wait for the log, and fails
// once they have not for AsyncTimeout. No other exception ends the receiver, since all other commits would then wait.
func (r *receiver) applySettings(current pgserver.Settings) error {
	r.serverTimeout.Store(int64(current.ServerTimeout))
	r.isSlotAwaited.Store(current.IsSlotAwaited(r.options.Slot))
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
	// timelineLSN is where the server's timeline began, and sessionLSN the end of its WAL when the session did.
	timelineLSN, sessionLSN walformat.LSN
	// current, exceptions and unpinnedReason are the latest that could be read. exceptions excludes that of current.
	current        pgserver.Settings
	exceptions     []wire.AsyncException
	unpinnedReason string
	// isVerified is false until a check has succeeded, and once the checks fail although the server still streams.
	isVerified bool
	// lastError is the previous check's, which is not logged again. failedAt is the time of the first in a row.
	lastError error
	failedAt  time.Time
	// workers, correction and unsaved keep a corrected exception for as long as it can lose a commit.
	workers    commitcheck.SubscriptionWorkers
	correction commitcheck.ServerCorrection
	unsaved    commitcheck.UnsavedCommits
	// serverEnd is the end of the server's WAL after the last check that succeeded, and flushedEnd that of its flushed part.
	serverEnd, flushedEnd walformat.LSN
	// answeredCheckID is that of the last result that was published. The server is unverified until the log has the WAL before scanLSN.
	answeredCheckID uint64
	scanLSN         walformat.LSN
	// state is the result in the form that the log stores. Its Changes are what remains of those up to lastChangeLSN.
	state         logview.SourceState
	lastChangeLSN walformat.LSN
	changes       commitcheck.ChangeTracker
	shared        *sharedState
	// hasPin is true once the session has read state.IsPinned.
	hasPin bool
}

// newSettingsWatcher continues from state, which stays in force until a check replaces it.
func (r *receiver) newSettingsWatcher(
	source *pgserver.Server, start logview.Cursor, current pgserver.Settings, state logview.SourceState,
) *settingsWatcher {
	for _, exception := range current.ListExceptions(r.options.ApplicationName) {
		state.AddExceptionName(exception.Name)
	}
	unsaved := commitcheck.NewUnsavedCommits(state)
	delete(unsaved, logview.UnobservedException) // publishResult ends it.
	w := &settingsWatcher{
		receiver: r, host: source.Host, address: dsn.GetAddress(source.Conn), walsenderPID: source.Conn.PID(),
		timeline: start.Next.Timeline, format: source.Format, wasLogEmpty: !start.HasPrefix, current: current,
		workers: commitcheck.NewSubscriptionWorkers(state), correction: commitcheck.NewServerCorrection(state),
		unsaved: unsaved, state: state, shared: newSharedState(state, r.reports.checkRequests),
	}
	w.state.Changes = nil
	w.timelineLSN, w.sessionLSN = source.History[len(source.History)-1].Begin, source.Flushed.LSN
	w.host.ApplicationName, w.host.ExpectedAddress, w.host.BuildFrontend = pgserver.CheckNamePrefix+r.options.ApplicationName, w.address, nil
	w.host.OnNotice = w.correction.HandleNotice
	return w
}

// checkNewServer precedes the stream of a server that the log's state does not describe, so that the log has a result before the first
// COMMIT returns.
func (w *settingsWatcher) checkNewServer(ctx context.Context) {
	w.state.IsPinned = false
	_ = w.readServer(ctx, false) // watchSettings repeats it, and reports a failure.
	w.storeFindings()
}

// watchSettings checks the server periodically, after each change of its catalog and at the log's request, until applySettings fails,
// the slot is invalidated or ctx ends. It reports the session as streaming with the first result, so that `status` never lacks one.
func (w *settingsWatcher) watchSettings(ctx context.Context) error {
	var retry changeRetry
	for {
		select {
		case <-w.reports.checkRequests: // This check answers it.
		default:
		}
		checkID := w.reports.checkID.Load()
		err := w.readServer(ctx, true)
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // The session has ended.
		case errors.Is(err, pgserver.ErrSlotInvalidated):
			w.invalidatedAt = w.address
			return err
		}
		delay := w.getCheckInterval()
		if !w.recordOutcome(err) {
			w.storeFindings()
			delay = min(delay, pgserver.AsyncSettingsInterval)
		} else if !w.publishResult(ctx, checkID) {
			delay = min(delay, pgserver.AsyncSettingsInterval)
		}
		if err == nil && len(w.state.Changes) > 0 {
			delay = min(delay, retry.getNextDelay(w.state.Changes[0].LSN))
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
// follows the server's loss and needs the result from before it, so a failure does only if the server has outlived it.
func (w *settingsWatcher) recordOutcome(err error) (isConclusive bool) {
	isRepeated := w.lastError != nil
	w.lastError = err
	if err == nil {
		w.isVerified = true
		return true
	}
	if !isRepeated {
		w.failedAt = time.Now()
		w.options.Logger.Warn("cannot check that commits wait for the log", "error", err)
	}
	_, isAnswer := errors.AsType[*pgconn.PgError](err)
	keepalive := w.reports.keepalive.Load()
	hasLaterKeepalive := keepalive != nil && keepalive.receivedAt.Sub(w.failedAt) > pgserver.KeepaliveTransitTime
	isAlive := hasLaterKeepalive || isAnswer && pgserver.MayBePrimary(err) && !pgserver.IsRecovering(err)
	isConclusive = isRepeated && isAlive || !w.isVerified && pgserver.IsLoginRefused(err)
	w.isVerified = w.isVerified && !isConclusive
	return isConclusive
}

// storeFindings stores the exceptions that have been read, and removes none.
func (w *settingsWatcher) storeFindings() {
	for _, name := range slices.Sorted(maps.Keys(w.unsaved)) {
		switch {
		case name == logview.UnverifiedException:
			w.state.IsUnverified = true
		case len(w.state.ExceptionNames) <= wire.MaxAsyncExceptions:
			w.state.AddExceptionName(name)
		default:
			w.state.AddExceptionName("") // As for wire.BoundExceptions, it stands for the rest.
		}
	}
	w.shared.storeCheck(w.state, w.lastChangeLSN, w.hasPin)
}

// publishResult reports whether the result needs no early check. A refused login needs none, since each fills the server's log.
func (w *settingsWatcher) publishResult(ctx context.Context, checkID uint64) (isSettled bool) {
	exceptions := slices.Concat(w.current.ListExceptions(w.options.ApplicationName), w.exceptions)
	if !w.isVerified {
		w.state.RunningLSN = w.sessionLSN
		reason := pgserver.DescribeProblem(fmt.Errorf("the receiver cannot check that commits wait for the log; "+
			"it needs a free walsender, and pg_hba.conf must let its role connect to the database postgres: %w", w.lastError))
		exceptions = slices.Insert(exceptions, 0, wire.AsyncException{Name: logview.UnverifiedException, Reason: reason})
	}
	w.storeFindings() // This ends a hold, for which the waits below would otherwise time out.
	commitcheck.AwaitSavedLSN(ctx, w.unsaved[logview.UnverifiedException], w.reports.getSavedLSN)
	serverEnd := max(w.serverEnd, walformat.LSN(w.reports.serverLSN.Load()))
	exceptions = append(exceptions, w.unsaved.ListExceptions(ctx, exceptions, serverEnd, w.reports.getSavedLSN)...)
	isUnverified := func(exception wire.AsyncException) bool { return exception.Name == logview.UnverifiedException }
	var unverifiedReason string
	if index := slices.IndexFunc(exceptions, isUnverified); index >= 0 {
		unverifiedReason = exceptions[index].Reason
	}
	exceptions = wire.BoundExceptions(slices.DeleteFunc(exceptions, isUnverified))
	wasUnobserved := w.state.TakeUnobserved()
	w.state.ExceptionNames, w.state.IsUnverified = nil, unverifiedReason != ""
	if wasUnobserved { // That lasts until the stream has scanned the backlog, or a probe has.
		w.state.MarkUnobserved()
	}
	for _, exception := range exceptions {
		w.state.AddExceptionName(exception.Name)
	}
	w.shared.storeCheck(w.state, w.lastChangeLSN, w.hasPin)
	if unverifiedReason == "" {
		unverifiedReason = w.awaitScannedWAL(ctx, checkID)
	}
	if unverifiedReason == "" && w.state.TakeUnobserved() {
		w.shared.storeCheck(w.state, w.lastChangeLSN, w.hasPin)
	}
	w.reports.updateStatus(func(status *wire.ReceiverStatus) {
		status.State, status.Problem, status.Server, status.Timeline = wire.ReceiverStreaming, "", w.address, uint32(w.timeline)
		status.Exceptions, status.CheckID = exceptions, checkID
		status.UnverifiedReason, status.UnpinnedReason = unverifiedReason, w.unpinnedReason
		status.RefusingHosts, status.StoppingHosts, status.CheckedHosts = nil, nil, nil
		isSettled = len(status.ListUnaccepted()) == 0 && (w.lastError == nil && unverifiedReason == "" || pgserver.IsLoginRefused(w.lastError))
	})
	return isSettled
}

// awaitScannedWAL returns a reason unless the stream has scanned the session's backlog, or for a fence all WAL up to the check.
// That WAL may have changes whose COMMIT did not wait. The reason is not stored, since a mere lag must not forbid a failover.
func (w *settingsWatcher) awaitScannedWAL(ctx context.Context, checkID uint64) (unverifiedReason string) {
	if checkID != w.answeredCheckID {
		w.scanLSN, w.answeredCheckID = w.flushedEnd, checkID
	}
	end := max(w.sessionLSN, w.scanLSN)
	if commitcheck.AwaitSavedLSN(ctx, end, w.reports.getSavedLSN); w.reports.getSavedLSN() >= end {
		return ""
	}
	return fmt.Sprintf("the log still lacks WAL before %s, which may show that commits did not wait", end)
}

// readServer notes each exception that it can read, and updates state only if it has read all.
func (w *settingsWatcher) readServer(ctx context.Context, isStreaming bool) error {
	ctx, cancel := context.WithTimeout(ctx, pgserver.SettingsTimeout)
	defer cancel()
	current, err := pgserver.FetchSettings(ctx, w.host)
	if err != nil {
		return err
	}
	w.current, w.state.WALKeepSize = current, current.WALKeepSize
	isAsync := w.correction.NoteSettings(current, w.options.ApplicationName)
	w.unsaved.NoteExceptions(current.ListExceptions(w.options.ApplicationName))
	source, err := pgserver.ConnectSQL(ctx, w.host)
	if err != nil {
		return err
	}
	defer func() { _ = source.Conn.Close(ctx) }()
	catalog, err := commitcheck.ReadCatalog(ctx, source)
	if err != nil {
		return err
	}
	w.unsaved.NoteExceptions(catalog.Exceptions)
	postmaster, err := commitcheck.ReadPostmaster(ctx, source, w.state)
	if err != nil {
		return err
	}
	next, changes := w.state, w.changes
	flushedCatalog := commitcheck.FlushedCatalog{Catalog: catalog, FlushedLSN: postmaster.FlushedLSN}
	included, lastChangeLSN := w.splitChanges(ctx, &changes, flushedCatalog, &next, isStreaming)
	exceptions, err := w.readDefaults(ctx, source, catalog, included, &next)
	if err != nil {
		return err
	}
	var standbys, unapplied []wire.AsyncException
	if postmaster.HasPrivilege {
		standbys, err = commitcheck.ListStandbyExceptions(ctx, source, current.StandbyNames, w.options.ApplicationName, w.walsenderPID)
		if err != nil {
			return err
		}
	}
	w.unsaved.NoteExceptions(slices.Concat(postmaster.Exceptions, standbys))
	if isStreaming && !isAsync && len(standbys) == 0 { // Such standbys would acknowledge the test COMMIT.
		if unapplied, err = w.correction.ListExceptions(ctx, source); err != nil {
			return err
		}
	}
	if w.serverEnd, err = commitcheck.ReadInsertedEnd(ctx, source, w.format); err != nil {
		return err
	}
	if !w.isVerified { // Only a restart changes them.
		if next.Targets, err = source.ListTargets(ctx); err != nil {
			return err
		}
	}
	if next.StartedAt != postmaster.StartedAt {
		next.StartedAt, next.RunningLSN = postmaster.StartedAt, w.sessionLSN
	}
	if !isAsync { // Otherwise ServerException covers that WAL.
		w.noteUncheckedWAL(postmaster)
	}
	next.ReloadedAt, next.IsPinned = postmaster.ReloadedAt, postmaster.IsPinned()
	w.state, w.changes, w.lastChangeLSN = next, changes, lastChangeLSN
	w.hasPin, w.unpinnedReason = true, postmaster.UnpinnedReason
	w.exceptions, w.flushedEnd = slices.Concat(unapplied, exceptions, standbys, postmaster.Exceptions), postmaster.FlushedLSN
	isInvalidated, err := source.IsSlotInvalidated(ctx, w.options.Slot)
	if isInvalidated {
		return pgserver.ErrSlotInvalidated
	}
	return err
}

// splitChanges returns the changes whose result a check has read, and leaves the others in next. All end at lastChangeLSN.
func (w *settingsWatcher) splitChanges(
	ctx context.Context, tracker *commitcheck.ChangeTracker, catalog commitcheck.FlushedCatalog, next *logview.SourceState, isStreaming bool,
) (included []walformat.CatalogChange, lastChangeLSN walformat.LSN) {
	var scannedLSN walformat.LSN
	if isStreaming && len(w.shared.listChanges()) > 0 {
		commitcheck.AwaitSavedLSN(ctx, tracker.GetNeededLSN(catalog), w.reports.getSavedLSN)
		scannedLSN = w.reports.getSavedLSN()
	}
	changes, lastChangeLSN := w.shared.listChanges(), w.lastChangeLSN
	if len(changes) > 0 {
		lastChangeLSN = changes[len(changes)-1].LSN
	}
	included, next.Changes = tracker.SplitChanges(catalog, changes, scannedLSN)
	return included, lastChangeLSN
}

// readDefaults updates the Defaults of next, and returns the exceptions of defaults and subscriptions.
func (w *settingsWatcher) readDefaults(
	ctx context.Context, source *pgserver.Server, catalog commitcheck.Catalog, included []walformat.CatalogChange, next *logview.SourceState,
) ([]wire.AsyncException, error) {
	if commitcheck.HasUnseenState(included) {
		w.unsaved[logview.UnverifiedException] = 0 // A connection that has ended may have committed.
	}
	if next.StartedAt == "" { // It is the first check of this timeline.
		next.Defaults = catalog.InheritDefaults(next.Defaults)
	}
	next.Defaults = catalog.UpdateDefaults(next.Defaults, included)
	stale, err := commitcheck.ListStaleBackends(ctx, source, next.Defaults)
	if err != nil {
		return nil, err
	}
	workers, err := w.workers.ListExceptions(ctx, source, catalog.Exceptions)
	w.unsaved.NoteExceptions(slices.Concat(stale, workers))
	return slices.Concat(catalog.Exceptions, stale, workers), err
}

// noteUncheckedWAL makes the server unverified until the log has the WAL that it may have written with other settings.
func (w *settingsWatcher) noteUncheckedWAL(postmaster commitcheck.Postmaster) {
	// Commits wait for the log only from the first attach on, and a server that is pinned since its promotion has had no other settings.
	isFirstCheck := w.state.StartedAt == "" && (w.wasLogEmpty || postmaster.IsPinned() && postmaster.HasRunSince(w.timelineLSN))
	end, isPending := w.unsaved[logview.UnverifiedException]
	if !isFirstCheck && !postmaster.IsUnchangedSince(w.state) && (!isPending || end != 0) {
		w.unsaved[logview.UnverifiedException] = max(end, postmaster.FlushedLSN)
	}
}
