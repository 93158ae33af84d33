package postgres

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maxSettingsInterval is how often a streaming receiver rereads the server's settings.
	maxSettingsInterval = 10 * time.Second
	// asyncSettingsInterval replaces it while commits do not wait, so that a correction soon shows.
	asyncSettingsInterval = time.Second
	// settingsTimeout bounds one check.
	settingsTimeout = 5 * time.Second
	// keepaliveTransitTime is how long after a server's loss a keepalive message of it may still arrive.
	keepaliveTransitTime = 500 * time.Millisecond
	// checkNamePrefix precedes the receiver's application_name in that of a check.
	checkNamePrefix = "settings check of "
	// defaultServerTimeout applies if wal_sender_timeout is 0, which disables it.
	defaultServerTimeout = time.Minute
)

var (
	// standbyTokenPattern matches the names, numbers and "(" of synchronous_standby_names.
	standbyTokenPattern = regexp.MustCompile(`"(?:[^"]|"")*"|\(|[^\s,()"]+`)

	errNotSynchronous = errors.New("the receiver is not a synchronous standby")
)

// settings are the server's parameters that a reload can change.
type settings struct {
	standbyNames, synchronousCommit string
	// serverTimeout is wal_sender_timeout, which the receiver applies to the server in turn.
	serverTimeout time.Duration
}

func (s *server) readSettings(ctx context.Context) (current settings, err error) {
	if current.standbyNames, err = s.showSetting(ctx, "synchronous_standby_names"); err != nil {
		return current, err
	}
	if current.synchronousCommit, err = s.showSetting(ctx, "synchronous_commit"); err != nil {
		return current, err
	}
	timeout, err := s.showSetting(ctx, "wal_sender_timeout")
	if current.serverTimeout = defaultServerTimeout; err == nil && timeout != "0" {
		current.serverTimeout, err = units.ParseDuration(strings.Replace(timeout, "min", "m", 1))
	}
	return current, err
}

// checkSynchronous returns an error unless a COMMIT waits until the standby
// with the given name has flushed it.
func (s settings) checkSynchronous(name string) error {
	if !isStandbyRequired(s.standbyNames, name) {
		return fmt.Errorf("%w, so a COMMIT can return before it is saved: synchronous_standby_names is '%s', expected '%s' or a list such as 'FIRST 2 (%[3]s, other)', which needs all of its names",
			errNotSynchronous, s.standbyNames, name)
	} else if err := checkCommitLevel(s.synchronousCommit); err != nil {
		return fmt.Errorf("%w: %w", errNotSynchronous, err)
	}
	return nil
}

// listExceptions returns the failure of checkSynchronous as an exception, with commitLevelMarker if that applies.
func (s settings) listExceptions(name string) (exceptions []wire.AsyncException) {
	if err := s.checkSynchronous(name); err != nil {
		exceptions = append(exceptions, wire.AsyncException{Name: serverException, Reason: describeProblem(err)})
	}
	if err := checkCommitLevel(s.synchronousCommit); err != nil {
		exceptions = append(exceptions, wire.AsyncException{Name: commitLevelMarker, Reason: err.Error()})
	}
	return exceptions
}

// checkCommitLevel takes any spelling of a value of synchronous_commit, since ALTER ROLE stores it as typed.
func checkCommitLevel(level string) error {
	switch strings.ToLower(level) {
	case "on", "true", "yes", "1", "remote_write":
		return nil
	case "remote_apply":
		return errors.New("synchronous_commit is remote_apply, expected on, and the receiver applies no WAL, so a COMMIT can wait forever")
	default:
		return fmt.Errorf("synchronous_commit is %s, expected on, so a COMMIT can return before it is saved", level)
	}
}

// parseStandbyNames returns the names, in lower case, of a valid value of
// synchronous_standby_names, and the number of standbys for which a COMMIT waits.
func parseStandbyNames(standbyNames string) (members []string, requiredCount int) {
	members, requiredCount = standbyTokenPattern.FindAllString(strings.ToLower(standbyNames), -1), 1
	if index := slices.Index(members, "("); index > 0 {
		requiredCount, _ = strconv.Atoi(members[index-1]) // The server has validated it.
		members = members[index+1:]
	}
	for index, member := range members {
		if len(member) > 1 && member[0] == '"' {
			members[index] = strings.ReplaceAll(member[1:len(member)-1], `""`, `"`)
		}
	}
	return members, requiredCount
}

// isStandbyRequired reports whether other standbys, each with a name of its own, cannot satisfy
// synchronous_standby_names without the one with the given name. Being
// listed is not enough: with "a, b", b takes over as soon as a disconnects.
func isStandbyRequired(standbyNames, name string) bool {
	members, requiredCount := parseStandbyNames(standbyNames)
	others := slices.DeleteFunc(slices.Clone(members), func(member string) bool { return strings.EqualFold(member, name) })
	return !slices.Contains(members, "*") && len(others) < len(members) && len(others) < requiredCount
}

// applySettings logs each change in whether the server's own settings make commits wait for the log, and fails
// once they have not for AsyncTimeout. No other exception ends the receiver, since all other commits would then wait.
func (r *receiver) applySettings(current settings) error {
	r.serverTimeout.Store(int64(current.serverTimeout))
	problem := current.checkSynchronous(r.options.ApplicationName)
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
		return min(maxSettingsInterval, r.options.AsyncTimeout)
	}
	return maxSettingsInterval
}

// settingsWatcher checks the server from which a session streams, on connections of its own,
// since one that streams takes no commands.
type settingsWatcher struct {
	*receiver
	host         databaseHost
	address      string
	walsenderPID uint32
	timeline     Timeline
	format       walFormat
	wasLogEmpty  bool
	// current and exceptions are the latest that could be read. exceptions excludes that of current.
	current    settings
	exceptions []wire.AsyncException
	// isVerified is false until a check has succeeded, and once the checks fail although the server still streams.
	isVerified bool
	// isStoredResultStale is true once this session has a reason to replace the result of the previous one.
	isStoredResultStale bool
	precheck            precheck
	// lastError is the previous check's, which is not logged again. failedAt is the time of the first in a row.
	lastError error
	failedAt  time.Time
	backends  asyncBackends
	// correction and unsaved keep a corrected exception for as long as it can lose a commit.
	correction serverCorrection
	unsaved    unsavedCommits
	// serverEnd is the end of the server's WAL after the last check that succeeded.
	serverEnd LSN
	// state is the result in the form that the log stores, for which it is sent to states.
	state  sourceState
	states chan<- checkResult
	// coveredConnectTime is the latest standbyConnectTime that the log's last WAL or a repeated state follows.
	coveredConnectTime int64
}

// checkResult is the state after a check. If mustRepeat, the log stores it even if it is unchanged; see findLastCheckTime.
type checkResult struct {
	state      sourceState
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
		case errors.Is(err, errSlotInvalidated):
			w.invalidatedAt = w.address
			return err
		}
		delay, mustRepeat := interval, err == nil && connectTime > w.coveredConnectTime
		if mustRepeat {
			w.coveredConnectTime = connectTime
		}
		if isConclusive := w.recordOutcome(err); !isConclusive || !w.publishResult(ctx, checkID, mustRepeat) {
			delay = min(interval, asyncSettingsInterval)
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
	if isRepeated && (isAnswer || keepalive != nil && keepalive.receivedAt.Sub(w.failedAt) > keepaliveTransitTime) {
		w.isVerified, w.isStoredResultStale = false, true
	}
	w.compareStoredResult(slices.Concat(w.current.listExceptions(w.options.ApplicationName), w.exceptions))
	if w.precheck.isConfirmed && w.reports.getSavedLSN() >= max(w.precheck.uncheckedEnd, w.unsaved[unverifiedException]) {
		w.isStoredResultStale = w.isStoredResultStale || !mayBeLost(err, keepalive)
	} else if w.state.StartedAt == "" || w.state.IsUnverified || !mayBeCrash(err) {
		w.isStoredResultStale = true
	}
	return !w.isVerified && w.isStoredResultStale
}

// compareStoredResult notes exceptions that a check has read, and sets isStoredResultStale if that result lacks one.
func (w *settingsWatcher) compareStoredResult(exceptions []wire.AsyncException) {
	w.unsaved.noteExceptions(exceptions)
	for _, exception := range exceptions {
		if !slices.Contains(w.state.ExceptionNames, exception.Name) {
			w.isStoredResultStale = true
		}
	}
}

// mayBeCrash reports whether err is what a crash of the server causes. It excludes a timeout, after which the server may still commit.
func mayBeCrash(err error) bool {
	causes := []error{io.EOF, io.ErrUnexpectedEOF, syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE}
	return !mayBePrimary(err) && (hasSQLState(err, classShutdown) || slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) }))
}

// mayBeLost is mayBeCrash, but includes a timeout without a recent keepalive, and a connection that closed during a query.
func mayBeLost(err error, keepalive *keepaliveReceipt) bool {
	isSilent := keepalive == nil || time.Since(keepalive.receivedAt) > settingsTimeout/2
	return mayBeCrash(err) || errors.Is(err, pgconn.ErrConnClosed) || !mayBePrimary(err) && isSilent
}

// publishResult reports whether the result needs no early check. A refused login needs none, since each fills the server's log.
func (w *settingsWatcher) publishResult(ctx context.Context, checkID uint64, mustRepeat bool) (isSettled bool) {
	exceptions, unverifiedReason := slices.Concat(w.current.listExceptions(w.options.ApplicationName), w.exceptions), ""
	if !w.isVerified {
		exceptions = append(exceptions, wire.AsyncException{Name: unverifiedException, Reason: describeProblem(fmt.Errorf("the receiver cannot check that commits wait for the log; "+
			"it needs a free walsender, and pg_hba.conf must let its role connect to the database postgres: %w", w.lastError))})
	}
	if w.correction.mayHaveAsyncStatements && !hasException(exceptions, commitLevelMarker) {
		exceptions = append(exceptions, wire.AsyncException{Name: commitLevelMarker})
	}
	serverEnd := max(w.serverEnd, LSN(w.reports.serverLSN.Load()))
	exceptions = append(exceptions, w.unsaved.listExceptions(ctx, exceptions, serverEnd, w.reports.getSavedLSN)...)
	if index := slices.IndexFunc(exceptions, func(exception wire.AsyncException) bool { return exception.Name == unverifiedException }); index >= 0 {
		unverifiedReason = exceptions[index].Reason
		exceptions = slices.Delete(exceptions, index, index+1)
	}
	exceptions = wire.BoundExceptions(exceptions)
	w.state.ExceptionNames, w.state.IsUnverified = nil, unverifiedReason != ""
	for _, exception := range exceptions {
		w.state.ExceptionNames = append(w.state.ExceptionNames, exception.Name)
	}
	exceptions = slices.DeleteFunc(exceptions, func(exception wire.AsyncException) bool { return exception.Name == commitLevelMarker })
	select {
	case w.states <- checkResult{w.state, mustRepeat}:
	case <-ctx.Done():
	}
	w.reports.updateStatus(func(status *wire.ReceiverStatus) {
		status.State, status.Problem, status.Server, status.Timeline = wire.ReceiverStreaming, "", w.address, uint32(w.timeline)
		status.Exceptions, status.UnverifiedReason, status.CheckID = exceptions, unverifiedReason, checkID
		status.RefusingHosts, status.StoppingHosts, status.CheckedHosts = nil, nil, nil
		isSettled = len(status.ListUnaccepted()) == 0 && (w.lastError == nil && unverifiedReason == "" || isLoginRefused(w.lastError))
	})
	return isSettled
}

func isLoginRefused(err error) bool {
	return hasSQLState(err, classInvalidAuthorization, stateInsufficientPrivilege, stateUnknownDatabase)
}

// readServer updates what it can read.
func (w *settingsWatcher) readServer(ctx context.Context, mustReadSettings bool) error {
	ctx, cancel := context.WithTimeout(ctx, settingsTimeout)
	defer cancel()
	// The password and the certificates may have been replaced since the session began.
	hosts, err := parseHosts([]string{w.host.dsn}, checkNamePrefix+w.options.ApplicationName)
	if err != nil {
		return err
	}
	config := hosts[max(0, slices.IndexFunc(hosts, func(host databaseHost) bool { return formatHost(host) == formatHost(w.host) }))]
	config.ValidateConnect = func(_ context.Context, conn *pgconn.PgConn) error {
		if getAddress(conn) != w.address { // One name can have the addresses of several servers.
			return fmt.Errorf("the server is %s, expected %s", getAddress(conn), w.address)
		}
		return nil
	}
	if mustReadSettings {
		current, err := fetchSettings(ctx, config)
		if err != nil {
			return err
		}
		w.current = current
	}
	isAsync := w.correction.noteSettings(w.current, w.options.ApplicationName)
	w.unsaved.noteExceptions(w.current.listExceptions(w.options.ApplicationName))
	config.OnNotice = w.correction.handleNotice
	source, err := connectSQL(ctx, config)
	if err != nil {
		return err
	}
	defer func() { _ = source.conn.Close(ctx) }()
	exceptions, err := source.listExceptions(ctx, w.current, w.options.ApplicationName, func(connection standbyConnection) bool {
		return parseInteger(connection.processID) == int64(w.walsenderPID)
	})
	if w.compareStoredResult(exceptions); err != nil {
		return err
	}
	unixSeconds, err := source.readUnixSeconds(ctx)
	if err != nil {
		return err
	}
	if w.state.AsyncDefaults = w.state.listAsyncDefaults().applyCheck(exceptions, unixSeconds); w.state.StartedAt == "" { // It is the first check of this timeline.
		inherited, err := w.state.AsyncDefaults.findBackends(ctx, source)
		if err != nil {
			return err
		}
		maps.Copy(w.backends, inherited)
	}
	remaining, err := w.backends.updateBackends(ctx, source, exceptions)
	if err != nil {
		return err
	}
	if err := w.checkReload(ctx, source, isAsync); err != nil {
		return err
	}
	var unapplied []wire.AsyncException
	if !isAsync && !slices.ContainsFunc(exceptions, isStandbyException) { // Such standbys would acknowledge the test COMMIT.
		if unapplied, err = w.correction.listExceptions(ctx, source); err != nil {
			return err
		}
	}
	if w.serverEnd, err = source.readInsertedEnd(ctx, w.format); err != nil {
		return err
	}
	w.exceptions = slices.Concat(unapplied, exceptions, remaining)
	if !w.isVerified { // Only a restart changes them.
		targets, err := source.listTargets(ctx)
		if err != nil {
			return err
		}
		startedAt, err := source.readStartTime(ctx)
		if err != nil {
			return err
		}
		w.state.Targets, w.state.StartedAt = targets, startedAt
	}
	isInvalidated, err := source.isSlotInvalidated(ctx, w.options.Slot)
	if isInvalidated {
		return errSlotInvalidated
	}
	return err
}

// fetchSettings uses a physical replication connection, to which no default of a database or role applies.
func fetchSettings(ctx context.Context, host databaseHost) (settings, error) {
	config := host.Copy()
	config.RuntimeParams["replication"], config.Password = "true", findPassword(host.dsn, config, replicationDatabase)
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return settings{}, err
	}
	defer func() { _ = conn.Close(ctx) }()
	return (&server{conn: conn}).readSettings(ctx)
}
