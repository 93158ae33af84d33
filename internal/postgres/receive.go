package postgres

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// setupTimeout bounds the time in which the steps before streaming read no WAL. They are then retried.
	setupTimeout  = 30 * time.Second
	minRetryDelay = 5 * time.Millisecond
	// maxRetryDelay bounds how long the commits of a promoted server wait for the next attempt.
	maxRetryDelay = 250 * time.Millisecond
	// maxLogRetryDelay is longer, because each attempt makes the server send its WAL again.
	maxLogRetryDelay = time.Second
	// stableDuration is the length of an attempt whose failure is news, even if it is the previous one.
	stableDuration = 10 * time.Second
	// receiveBufferBytes takes a walsender's largest message, 128 KiB, in one read.
	receiveBufferBytes = 256 << 10
)

// SQLSTATE codes and classes.
const (
	stateUndefinedFile         = "58P01"
	classDataException         = "22"
	classInvalidAuthorization  = "28"
	stateInsufficientPrivilege = "42501"
	stateFeatureNotSupported   = "0A000"
	stateNotInPrerequisite     = "55000"
	stateUnknownDatabase       = "3D000"
	stateObjectInUse           = "55006"
	stateSyntaxError           = "42601"
	stateCannotConnectNow      = "57P03"
	classShutdown              = "57P"
)

var errServerBehind = fmt.Errorf("%w: the log is ahead of the server", ErrMismatch)

var errRecordLimit = errors.New("a record of the log cannot hold a page of WAL")

// ReceiveOptions configures Receive.
type ReceiveOptions struct {
	// DSN is a libpq connection string. The PG* environment variables apply.
	DSN string
	// Slot names the physical replication slot, which is created if missing.
	Slot string
	// ApplicationName is the name for synchronous_standby_names.
	ApplicationName string
	// AllowFork follows a server that lacks WAL records in the log.
	AllowFork bool
	// AsyncTimeout, if positive, is how long the server may let commits return
	// without waiting for the receiver before Receive fails.
	AsyncTimeout time.Duration
	// AcceptedNames lists the defaults and standbys whose commits need not wait.
	AcceptedNames []string
	Logger        *slog.Logger
}

// parseHosts returns the replication connection of each host of dsns. It reads the password file
// and the TLS files, so each attempt calls it.
func parseHosts(dsns []string, applicationName string) (hosts []databaseHost, err error) {
	for _, dsn := range dsns {
		config, err := ParseDSN(dsn)
		if err != nil {
			return nil, err
		}
		config.RuntimeParams["replication"], config.RuntimeParams["application_name"] = "true", applicationName
		config.DialFunc = wrapDialer(config.DialFunc)
		for _, host := range splitHosts(config) {
			host.Password = findPassword(dsn, host, replicationDatabase, host.Database)
			input := new(byteCounter)
			host.BuildFrontend = func(reader io.Reader, writer io.Writer) *pgproto3.Frontend {
				return pgproto3.NewFrontend(bufio.NewReaderSize(io.TeeReader(reader, input), receiveBufferBytes), writer)
			}
			hosts = append(hosts, databaseHost{host, dsn, input})
		}
	}
	return hosts, nil
}

// receiver streams one database's WAL into a log, from a process of its own or from the log's primary.
type receiver struct {
	options ReceiveOptions
	log     receiverLog
	reports *reporter
	// stallTimeout is how long the log may save none of the pending WAL before the stream is ended.
	stallTimeout time.Duration
	// isCompressing is set in the log's primary, whose host sends every copy of the WAL.
	isCompressing bool
	// isAsyncAccepted is true if the operator has accepted commits that do not wait.
	isAsyncAccepted bool
	// lastProblem is the latest logged failure, which is not logged again.
	lastProblem string
	// invalidatedAt is the address of the server whose slot the last session found invalidated.
	// That slot retains nothing, but the server may still have the WAL.
	// The next session may reach another server, whose slot of that name must stay.
	invalidatedAt string
	// rivalStart is where the timeline of a server began that was open while another receiver streamed.
	rivalStart Position
	// asyncSince is when commits were first seen not to wait for the log, or zero while they do.
	asyncSince time.Time
	observed   observedExceptions
	// outageCheckTime is when awaitLog is due to check the server, or zero unless the log has failed the latest session.
	outageCheckTime time.Time
	// streamedHost is the server of the latest stream, or empty.
	streamedHost string
	// serverTimeout is the time.Duration of the latest settings.
	serverTimeout atomic.Int64
}

// Receive streams a database's WAL into the log until ctx ends, and reports a
// position to PostgreSQL only once it is saved. It keeps no state of its own,
// and retries whatever may pass: after any failure, and at each timeline
// switch, it starts again from the end of the log.
func Receive(ctx context.Context, logClient *client.Client, options ReceiveOptions) error {
	if err := errors.Join(topology.ValidateSlot(options.Slot), topology.ValidateAcceptedNames(options.AcceptedNames)); err != nil {
		return err
	}
	sink := logClient.NewReceiverReporter()
	defer sink.Close()
	ctx, cancel := context.WithCancel(ctx)
	var reporting sync.WaitGroup
	defer reporting.Wait()
	defer cancel()
	r := &receiver{options: options, log: remoteLog{logClient}, reports: newReporter(sink), stallTimeout: logStallTimeout, isAsyncAccepted: options.AsyncTimeout == 0}
	reporting.Go(func() { r.reports.reportPeriodically(ctx) })
	return r.run(ctx, options.DSN)
}

// run returns nil when ctx ends, and otherwise a failure that no retry can change.
func (r *receiver) run(ctx context.Context, dsns ...string) error {
	r.reports.updateStatus(func(status *wire.ReceiverStatus) {
		status.AcceptedNames, status.IsAsyncAccepted = r.options.AcceptedNames, r.isAsyncAccepted
	})
	for retry := (retryTimer{maxDelay: maxRetryDelay}); ; retry.sleep(ctx) {
		retry.startedAt = time.Now()
		hosts, err := parseHosts(dsns, r.options.ApplicationName)
		isInvalid := err != nil
		if !isInvalid {
			err = r.streamFromAnyHost(ctx, hosts)
		}
		if ctx.Err() != nil {
			return nil //nolint:nilerr // The end of ctx is the normal way to stop.
		}
		if isInvalid || isPermanent(err) {
			return errors.Join(err, r.storeObserved(ctx))
		}
		r.noteFailure(err, time.Since(retry.startedAt))
		_ = r.storeObserved(ctx) // It is repeated after the next attempt, which may not reach a server.
		// Asking the log, not the server, finds the slot free at once and fills no server log with errors.
		for hasOtherReceiver := hasSQLState(err, stateObjectInUse); hasOtherReceiver; {
			hasOtherReceiver = r.reports.sendReport(ctx)
		}
	}
}

// noteFailure reports and logs the end of an attempt, which is nil at a timeline's end.
func (r *receiver) noteFailure(err error, attemptDuration time.Duration) {
	if hasSQLState(err, stateObjectInUse) {
		r.reports.setProblem(wire.ReceiverSpare, err)
	} else {
		r.reports.setProblem(wire.ReceiverDetached, err)
	}
	if err != nil && (err.Error() != r.lastProblem || attemptDuration > stableDuration) {
		r.lastProblem = err.Error()
		r.options.Logger.Warn("not streaming; retrying", "error", err)
	}
}

// retryTimer backs off after each attempt, and starts over after one that lasted.
type retryTimer struct {
	delay, maxDelay time.Duration
	startedAt       time.Time
}

func (b *retryTimer) sleep(ctx context.Context) {
	if time.Since(b.startedAt) > b.maxDelay {
		b.delay = 0
	}
	b.delay = backoff.Policy{Min: minRetryDelay, Max: b.maxDelay}.GetNextDelay(b.delay)
	wait.Sleep(ctx, b.delay)
}

// wrapDialer makes each connection a poller.Conn.
func wrapDialer(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return poller.NewConn(conn)
	}
}

// isPermanent is false for hostErrors while any of the hosts may yet become a usable primary.
func isPermanent(err error) bool {
	if failures, ok := errors.AsType[hostErrors](err); ok {
		return !slices.ContainsFunc(failures, func(failure error) bool { return !isPermanent(failure) })
	}
	if errors.Is(err, errStandbyServer) || errors.Is(err, errReadOnlyServer) {
		return false // With sslmode=prefer, a refused login without TLS may have followed.
	}
	return hasSQLState(err, classInvalidAuthorization, stateInsufficientPrivilege, stateSyntaxError, stateFeatureNotSupported) ||
		errors.Is(err, ErrMismatch) || errors.Is(err, errNotSynchronous) || errors.Is(err, client.ErrForbidden) || errors.Is(err, client.ErrWrongKind) || errors.Is(err, errRecordLimit)
}

// hasSQLState reports whether err is PostgreSQL's, with one of the codes or classes.
func hasSQLState(err error, prefixes ...string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(failure.Code, prefix) })
}

// streamFromAnyHost streams from the first primary that continues the log.
// After a promotion, an earlier host of the DSN may still be the old primary.
func (r *receiver) streamFromAnyHost(ctx context.Context, hosts []databaseHost) error {
	var listedHosts []string
	for _, host := range hosts {
		listedHosts = append(listedHosts, identifyHost(host))
	}
	r.reports.updateStatus(func(status *wire.ReceiverStatus) { status.ListedHosts = listedHosts })
	for failures := make(hostErrors, len(hosts)); ; {
		conn, index := connectFirstHost(ctx, hosts, failures)
		if conn == nil {
			r.reports.updateStatus(func(status *wire.ReceiverStatus) {
				status.RefusingHosts, status.StoppingHosts = failures.listRefusingHosts(hosts)
				status.CheckedHosts = failures.listCheckedHosts(hosts)
			})
			return failures
		}
		source := &server{conn: conn, host: hosts[index], otherHosts: slices.Concat(hosts[:index], hosts[index+1:])}
		err := r.runSessions(ctx, source)
		_, isOfLog := errors.AsType[logError](err)
		isOfHost := !source.isAccepted && !isOfLog && !hasSQLState(err, stateObjectInUse)
		if !isOfHost && !errors.Is(err, ErrMismatch) && !errors.Is(err, errNotFencedIn) {
			return err
		}
		failures.setRejection(index, hosts[index], err)
	}
}

// runSessions keeps the connection of source through failures of the log, because a server in a
// smart shutdown accepts no other, and waits for its commits. It returns nil at a timeline's end.
func (r *receiver) runSessions(ctx context.Context, source *server) error {
	defer source.conn.Conn().Close()
	for retry := (retryTimer{maxDelay: maxLogRetryDelay}); ; retry.sleep(ctx) {
		if err := r.awaitLog(ctx, source); err != nil {
			return logError{err}
		}
		retry.startedAt = time.Now()
		err := r.runSession(ctx, source)
		_, isOfLog := errors.AsType[logError](err)
		if !isOfLog {
			r.outageCheckTime = time.Time{}
		} else if r.outageCheckTime.IsZero() || time.Since(retry.startedAt) > stableDuration {
			r.outageCheckTime = time.Now().Add(asyncSettingsInterval) // A single failure delays no stream.
		}
		if !isOfLog || isPermanent(err) || source.conn.IsClosed() || ctx.Err() != nil {
			return err
		}
		r.noteFailure(err, time.Since(retry.startedAt))
	}
}

// runSession streams from the end of the log.
func (r *receiver) runSession(ctx context.Context, source *server) error {
	if err := r.storeObserved(ctx); err != nil {
		return logError{err}
	}
	setupCtx, log, cancel := withProgressTimeout(ctx, r.log, setupTimeout)
	defer cancel()
	source.onProgress, source.isAccepted = log.onRecord, false
	start, state, err := r.findStart(setupCtx, log, source)
	if err != nil {
		return err
	}
	lastHost := state.Host
	state.Host, state.User, state.AcceptedNames = identifyHost(source.host), source.host.User, r.options.AcceptedNames
	state.ApplicationName = r.options.ApplicationName
	current, err := source.readSettings(setupCtx)
	if err != nil {
		return err
	}
	source.isAccepted = true
	correction := newServerCorrection(state)
	correction.noteSettings(current, r.options.ApplicationName)
	for _, exception := range current.listExceptions(r.options.ApplicationName) {
		if !slices.Contains(state.ExceptionNames, exception.Name) {
			state.ExceptionNames = append(state.ExceptionNames, exception.Name)
			if !source.hasMovedFrom(lastHost) { // Any other server may yet be refused as a copy.
				r.noteObserved(source, exception.Name)
			}
		}
	}
	prechecked := r.runPrecheck(setupCtx, source, current, state)
	if prechecked.isConfirmed && state.StartedAt == "" { // A fence can then see a later reload.
		state.ReloadedAt = cmp.Or(state.ReloadedAt, prechecked.reloadedAt)
	}
	start.isCompressing, start.state = r.isCompressing, state.encodeJSON()
	if err := r.applySettings(current); err != nil {
		return err
	}
	address := getAddress(source.conn)
	err = pglogrepl.StartReplication(setupCtx, source.conn, quoteSlot(r.options.Slot), start.next.LSN,
		pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication, Timeline: int32(source.getFileTimeline(start.next.LSN))})
	if err == nil { // A spare that knows the database under another address has found the slot in use by now.
		err = source.checkWaitingReceivers(lastHost, source.listedHosts)
	}
	if hasSQLState(err, stateNotInPrerequisite) {
		r.invalidatedAt = address
	} else if err == nil {
		r.streamedHost = state.Host
		r.options.Logger.Info("streaming WAL", "server", address, "lsn", start.next.LSN, "timeline", start.next.Timeline, "offset", start.offset)
		r.reports.serverLSN.Store(uint64(source.flushed.LSN))
		r.reports.savedLSN.Store(uint64(start.next.LSN))
		err = r.streamWhileSynchronous(ctx, source, start, current, state, correction, prechecked)
	}
	if hasSQLState(err, stateUndefinedFile) && start.hasPrefix {
		return newGapError(start.next, err)
	}
	return err
}

// streamWhileSynchronous streams WAL until the session ends or watchSettings fails.
func (r *receiver) streamWhileSynchronous(ctx context.Context, source *server, start cursor, current settings, state sourceState, correction serverCorrection, prechecked precheck) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	states := make(chan checkResult, 1)
	watcher := &settingsWatcher{
		receiver: r, host: source.host, address: getAddress(source.conn), walsenderPID: source.conn.PID(), timeline: start.next.Timeline,
		current: current, backends: state.newAsyncBackends(), state: state, states: states,
		format: source.walFormat, correction: correction, unsaved: newUnsavedCommits(state), wasLogEmpty: !start.hasPrefix,
		coveredConnectTime: start.lastTime.UnixMicro(), precheck: prechecked,
	}
	watcher.unsaved.noteExceptions(prechecked.exceptions) // The stream may end before the watcher has read them.
	group.Go(func() error { return watcher.watchSettings(ctx) })
	group.Go(func() error {
		defer cancel()
		return r.streamWAL(ctx, source, start, states)
	})
	err := group.Wait()
	r.observed = observedExceptions{} // The watcher knows which of them remain.
	r.noteObserved(source, slices.Sorted(maps.Keys(watcher.unsaved))...)
	return err
}

// quoteSlot allows a name that starts with a digit or is a keyword.
func quoteSlot(slot string) string { return `"` + slot + `"` }

// findStart reads the log's end before the server's, which is then never
// behind it merely because another receiver has appended. It also returns the log's state of the server's timeline.
func (r *receiver) findStart(ctx context.Context, log receiverLog, source *server) (cursor, sourceState, error) {
	bounds, primary, err := describeLog(ctx, log)
	if err != nil {
		return cursor{}, sourceState{}, logError{err}
	}
	source.listedHosts = primary.ListedHosts
	a, err := openSuffix(ctx, log, bounds, primary.FirstStoredOffset)
	start, state, err := r.findStartIn(ctx, a, err, source)
	if errors.Is(err, errUnproven) && a.isSuffix {
		a, err = openArchiveOf(ctx, log, Source{})
		start, state, err = r.findStartIn(ctx, a, err, source)
	}
	if !start.hasPrefix {
		start.lastTime = primary.NodeTime
	}
	if limit := LSN(primary.MaxRecordBytes); err == nil && limit > 0 {
		if start.pageBytes, start.maxWALBytes = source.pageBytes, limit-headerBytes; limit < headerBytes+source.pageBytes {
			err = fmt.Errorf("%w: max_record_bytes is %d, expected at least %d", errRecordLimit, limit, headerBytes+source.pageBytes)
		}
	}
	return start, state, err
}

// findStartIn is findStart for an archive, and the error with which it was opened.
func (r *receiver) findStartIn(ctx context.Context, a *archive, err error, source *server) (resumed cursor, state sourceState, _ error) {
	isEmpty := errors.Is(err, errEmptyLog)
	var sectionState string
	if err == nil || errors.Is(err, errNoWholeSection) {
		state, sectionState, err = a.readSourceState(ctx)
	}
	if err != nil && !isEmpty {
		return resumed, state, logError{err}
	}
	describeCtx, cancel := context.WithTimeout(ctx, source.host.ConnectTimeout)
	defer cancel()
	if err := source.describe(describeCtx); err != nil {
		return resumed, state, err
	}
	// Only a server that is accepted gets a slot. Any other would retain WAL forever, and the slot counts as evidence later.
	if !isEmpty {
		if source.flushed.Timeline == a.last.Timeline && source.hasMovedFrom(state.Host) {
			if isSame, _ := source.hasStartTime(ctx, state.StartedAt); isSame { // Otherwise the stricter rules for another server apply.
				state.Host = identifyHost(source.host)
			}
		}
		resumed, err = r.planResume(ctx, a, source, state)
		if isServerRefused(err) && identifyHost(source.host) == state.Host {
			err = r.checkRefusedSource(ctx, a, source, state, err)
		}
		if err != nil {
			return resumed, state, err
		}
		if resumed.storedState, resumed.sectionState = cmp.Or(a.tailState, sectionState), sectionState; source.flushed.Timeline > a.last.Timeline {
			state = sourceState{AsyncDefaults: state.listAsyncDefaults()}
		}
	}
	isSlotInvalidated := r.invalidatedAt == getAddress(source.conn)
	if r.invalidatedAt = ""; isSlotInvalidated {
		if err := pglogrepl.DropReplicationSlot(ctx, source.conn, quoteSlot(r.options.Slot), pglogrepl.DropReplicationSlotOptions{}); err != nil {
			return resumed, state, err
		}
	}
	if err = source.prepareSlot(ctx, quoteSlot(r.options.Slot)); err == nil && isEmpty {
		resumed = planStart(a.endOffset, source)
	}
	return resumed, state, err
}

// checkRefusedSource checks the settings of the server at the last source's address, and adds the result to refusal.
func (r *receiver) checkRefusedSource(ctx context.Context, a *archive, source *server, state sourceState, refusal error) error {
	var probe primaryProbe
	probe.checkServer(ctx, a, source, r.options.ApplicationName, state.User)
	if err := probe.storeResult(ctx, r.log, a, &state); err != nil {
		return logError{err}
	}
	if len((&wire.ReceiverStatus{Exceptions: probe.exceptions, AcceptedNames: r.options.AcceptedNames}).ListUnaccepted()) > 0 {
		return fmt.Errorf("%w; %w", refusal, errFenceBypassed)
	} else if probe.err != nil {
		return fmt.Errorf("%w; %w", refusal, errUnchecked)
	}
	return refusal
}
