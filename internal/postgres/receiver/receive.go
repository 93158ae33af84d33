package receiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/hint"
	"github.com/epochlog/epochlog/internal/postgres/commitcheck"
	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/lineage"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxLogRetryDelay is longer, because each attempt makes the server send its WAL again.
	maxLogRetryDelay = time.Second
	// stableDuration is the length of an attempt whose failure is news, even if it is the previous one.
	stableDuration = 10 * time.Second
)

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
	// LogName, if set, decides Slot and ApplicationName, and is added to the commands that Logger's messages suggest.
	LogName string
	Logger  *slog.Logger
}

// receiver streams one database's WAL into a log, from a process of its own or from the log's primary.
type receiver struct {
	options ReceiveOptions
	log     logview.ReceiverLog
	reports *reporter
	// stallTimeout is how long the log may save none of the pending WAL before the stream is ended.
	stallTimeout time.Duration
	// isCompressing is set in the log's primary, whose host sends every copy of the WAL.
	isCompressing bool
	// getClusterVersion is nil in a client, which writes its oldest records.
	getClusterVersion func() version.Cluster
	// isAsyncAccepted is true if the operator has accepted commits that do not wait.
	isAsyncAccepted bool
	// lastProblem is the latest logged failure, which is not logged again.
	lastProblem string
	// invalidatedAt is the address of the server whose slot the last session found invalidated.
	// That slot retains nothing, but the server may still have the WAL.
	// The next session may reach another server, whose slot of that name must stay.
	invalidatedAt string
	// rivalStart is where the timeline of a server began that was open while another receiver streamed.
	rivalStart walformat.Position
	refusal    refusalPeriod
	slotOwner  slotOwner
	// unsavedScan is the progress through the WAL of a refused source.
	unsavedScan commitcheck.UnsavedScan
	// asyncSince is when commits were first seen not to wait for the log, or zero while they do.
	asyncSince time.Time
	// serverTimeout is the time.Duration of the latest settings.
	serverTimeout atomic.Int64
	// isSlotAwaited is their pgserver.Settings.IsSlotAwaited.
	isSlotAwaited atomic.Bool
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
	ctx, cancel := context.WithCancelCause(ctx)
	var reporting sync.WaitGroup
	defer reporting.Wait()
	defer cancel(nil)
	r := &receiver{options: options, log: logview.RemoteLog{Client: logClient}, reports: newReporter(sink), stallTimeout: logStallTimeout, isAsyncAccepted: options.AsyncTimeout == 0}
	r.reports.handleRefusal = cancel
	reporting.Go(func() { r.reports.reportPeriodically(ctx) })
	err := r.run(ctx, options.DSN)
	if cause := context.Cause(ctx); errors.Is(cause, client.ErrForbidden) {
		return cause
	}
	return err
}

// run returns nil when ctx ends, and otherwise a failure that no retry can change.
func (r *receiver) run(ctx context.Context, dsns ...string) error {
	r.reports.updateStatus(func(status *wire.ReceiverStatus) {
		status.AcceptedNames, status.IsAsyncAccepted = r.options.AcceptedNames, r.isAsyncAccepted
	})
	// A log that has lost its name to another, after a loss of the witnesses, is still attached under that name.
	if err := cmp.Or(CheckName(r.options.LogName, r.options.ApplicationName), CheckName(r.options.LogName, r.options.Slot)); err != nil {
		return err
	}
	for retry := (logview.RetryTimer{MaxDelay: logview.MaxRetryDelay}); ; retry.Sleep(ctx) {
		retry.StartedAt = time.Now()
		hosts, err := pgserver.ParseHosts(dsns, r.options.ApplicationName)
		isInvalid := err != nil
		if !isInvalid {
			err = r.streamFromAnyHost(ctx, hosts)
		}
		if ctx.Err() != nil {
			return nil //nolint:nilerr // The end of ctx is the normal way to stop.
		}
		if isInvalid || IsPermanent(err) {
			return err
		}
		r.noteFailure(err, time.Since(retry.StartedAt))
		storeCtx, cancel := context.WithTimeout(ctx, outageDelay)
		_ = r.storeOutageChecks(storeCtx) // The next attempt repeats it.
		cancel()
		// Asking the log, not the server, finds the slot free at once and fills no server log with errors.
		for hasOtherReceiver := pgserver.HasSQLState(err, pgserver.StateObjectInUse); hasOtherReceiver; {
			if hasOtherReceiver = r.reports.sendReport(ctx); hasOtherReceiver {
				r.slotOwner = slotOwner{} // It is of this log.
			}
		}
	}
}

// noteFailure reports and logs the end of an attempt, which is nil at a timeline's end.
func (r *receiver) noteFailure(err error, attemptDuration time.Duration) {
	if pgserver.HasSQLState(err, pgserver.StateObjectInUse) {
		r.reports.setProblem(wire.ReceiverSpare, err)
	} else {
		r.reports.setProblem(wire.ReceiverDetached, err)
	}
	if err != nil && (err.Error() != r.lastProblem || attemptDuration > stableDuration) {
		r.lastProblem = err.Error()
		r.options.Logger.Warn("not streaming; retrying", "error", hint.AddLogFlag(err.Error(), r.options.LogName))
	}
}

// IsPermanent is false for hostErrors while any of the hosts may yet become a usable primary.
func IsPermanent(err error) bool {
	if failures, ok := errors.AsType[pgserver.HostErrors](err); ok {
		return !slices.ContainsFunc(failures, func(failure error) bool { return !IsPermanent(failure) })
	}
	if errors.Is(err, dsn.ErrStandbyServer) || errors.Is(err, dsn.ErrReadOnlyServer) {
		return false // With sslmode=prefer, a refused login without TLS may have followed.
	}
	return pgserver.HasSQLState(err, pgserver.ClassInvalidAuthorization, pgserver.StateInsufficientPrivilege, pgserver.StateSyntaxError, pgserver.StateFeatureNotSupported) ||
		errors.Is(err, walformat.ErrMismatch) || errors.Is(err, pgserver.ErrNotSynchronous) || logview.IsPermanentLogError(err) || errors.Is(err, errRecordLimit)
}

// streamFromAnyHost streams from the first primary that continues the log.
// After a promotion, an earlier host of the DSN may still be the old primary.
func (r *receiver) streamFromAnyHost(ctx context.Context, hosts []pgserver.Host) error {
	var listedHosts []string
	for _, host := range hosts {
		listedHosts = append(listedHosts, pgserver.IdentifyHost(host))
	}
	r.reports.updateStatus(func(status *wire.ReceiverStatus) { status.ListedHosts = listedHosts })
	for failures := make(pgserver.HostErrors, len(hosts)); ; {
		conn, index := pgserver.ConnectFirstHost(ctx, hosts, failures)
		if conn == nil {
			r.reports.updateStatus(func(status *wire.ReceiverStatus) {
				status.RefusingHosts, status.StoppingHosts = listRefusingHosts(failures, hosts)
				status.CheckedHosts = listCheckedHosts(failures, hosts)
			})
			r.storeRefusal(ctx, failures, hosts)
			return failures
		}
		source := &pgserver.Server{Conn: conn, Host: hosts[index], OtherHosts: slices.Concat(hosts[:index], hosts[index+1:])}
		err := r.runSessions(ctx, source)
		_, isOfLog := errors.AsType[logview.LogError](err)
		isOfHost := !source.IsAccepted && !isOfLog && !pgserver.HasSQLState(err, pgserver.StateObjectInUse)
		if !isOfHost && !errors.Is(err, walformat.ErrMismatch) && !errors.Is(err, errNotFencedIn) {
			return err
		}
		failures.SetRejection(index, hosts[index], err)
		r.reportCheckedHost(hosts[index], err)
	}
}

// runSessions keeps the connection of source through failures of the log, because a server in a
// smart shutdown accepts no other, and waits for its commits. It returns nil at a timeline's end.
func (r *receiver) runSessions(ctx context.Context, source *pgserver.Server) error {
	defer source.Conn.Conn().Close()
	checkCtx, cancel := context.WithCancel(ctx)
	var checking sync.WaitGroup
	defer checking.Wait()
	defer cancel()
	host := source.Host
	checking.Go(func() { r.checkDuringOutages(checkCtx, host) })
	for retry := (logview.RetryTimer{MaxDelay: maxLogRetryDelay}); ; retry.Sleep(ctx) {
		retry.StartedAt = time.Now()
		err := r.runSession(ctx, source)
		_, isOfLog := errors.AsType[logview.LogError](err)
		r.reports.outage.isLogUnavailable.Store(isOfLog)
		if !isOfLog || IsPermanent(err) || source.Conn.IsClosed() || ctx.Err() != nil {
			return err
		}
		r.noteFailure(err, time.Since(retry.StartedAt))
	}
}

// runSession streams from the end of the log.
func (r *receiver) runSession(ctx context.Context, source *pgserver.Server) error {
	setupCtx, log, cancel := logview.WithProgressTimeout(ctx, r.log, logview.SetupTimeout)
	defer cancel()
	source.OnProgress, source.IsAccepted = log.OnRecord, false
	start, state, err := r.findStart(setupCtx, log, source)
	if err != nil {
		return err
	}
	lastHost := state.Host
	state.Host, state.User, state.AcceptedNames = pgserver.IdentifyHost(source.Host), source.Host.GetUser(), r.options.AcceptedNames
	state.ApplicationName, state.Timeline = r.options.ApplicationName, source.Flushed.Timeline
	state.Successors, state.IsCommitRetained = nil, true
	if r.getClusterVersion != nil && version.GateRehearsalSourceState.IsOpen(r.getClusterVersion()) {
		state.SetRehearsal(uint64(r.getClusterVersion()))
	}
	current, err := source.ReadSettings(setupCtx)
	if err != nil {
		return err
	}
	source.IsAccepted, r.refusal = true, refusalPeriod{}
	watcher := r.newSettingsWatcher(source, start, current, state)
	if state.StartedAt == "" || source.HasMovedFrom(lastHost) {
		watcher.checkNewServer(setupCtx)
	}
	start.IsCompressing = r.isCompressing
	if err := r.applySettings(current); err != nil {
		return err
	}
	address := dsn.GetAddress(source.Conn)
	err = pglogrepl.StartReplication(setupCtx, source.Conn, quoteSlot(r.options.Slot), start.Next.LSN,
		pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication, Timeline: int32(source.GetFileTimeline(start.Next.LSN))})
	if err == nil { // A spare that knows the database under another address has found the slot in use by now.
		err = checkWaitingReceivers(source, lastHost, source.ListedHosts)
	}
	if pgserver.HasSQLState(err, pgserver.StateNotInPrerequisite) {
		r.invalidatedAt = address
	} else if err == nil {
		r.options.Logger.Info("streaming WAL", "server", address, "lsn", start.Next.LSN, "timeline", start.Next.Timeline, "offset", start.Offset)
		r.reports.serverLSN.Store(uint64(source.Flushed.LSN))
		r.reports.savedLSN.Store(uint64(start.Next.LSN))
		err = r.streamWhileSynchronous(ctx, source, start, watcher)
	}
	if pgserver.HasSQLState(err, pgserver.StateUndefinedFile) && start.HasPrefix {
		return lineage.NewGapError(start.Next, err)
	}
	return err
}

// streamWhileSynchronous streams WAL until the session ends or watchSettings fails.
func (r *receiver) streamWhileSynchronous(
	ctx context.Context, source *pgserver.Server, start logview.Cursor, watcher *settingsWatcher,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return watcher.watchSettings(ctx) })
	group.Go(func() error {
		defer cancel()
		return r.streamWAL(ctx, source, start, watcher.shared)
	})
	return group.Wait()
}

// quoteSlot allows a name that starts with a digit or is a keyword.
func quoteSlot(slot string) string { return `"` + slot + `"` }

// findStart reads the log's end before the server's, which is then never
// behind it merely because another receiver has appended. It also returns the log's state of the server's timeline.
func (r *receiver) findStart(ctx context.Context, log logview.ReceiverLog, source *pgserver.Server) (logview.Cursor, logview.SourceState, error) {
	bounds, primary, err := r.awaitLog(ctx, log)
	if err != nil {
		return logview.Cursor{}, logview.SourceState{}, logview.LogError{Err: err}
	}
	source.ListedHosts = primary.ListedHosts
	a, err := logview.OpenSuffix(ctx, log, bounds, primary.FirstStoredOffset)
	start, state, err := r.findStartIn(ctx, a, err, primary, source)
	if errors.Is(err, lineage.ErrUnproven) && a.IsSuffix {
		a, err = logview.OpenViewOf(ctx, log, logview.Source{})
		start, state, err = r.findStartIn(ctx, a, err, primary, source)
	}
	if limit := walformat.LSN(primary.MaxRecordBytes); err == nil && limit > 0 {
		if start.PageBytes, start.MaxWALBytes = source.PageBytes, limit-logview.HeaderBytes; limit < logview.HeaderBytes+source.PageBytes {
			err = fmt.Errorf("%w: max_record_bytes is %d, expected at least %d", errRecordLimit, limit, logview.HeaderBytes+source.PageBytes)
		}
	}
	return start, state, err
}

// findStartIn is findStart for an archive, and the error with which it was opened.
func (r *receiver) findStartIn(
	ctx context.Context, a *logview.View, err error, primary *wire.ReceiverStatus, source *pgserver.Server,
) (resumed logview.Cursor, state logview.SourceState, _ error) {
	isEmpty := errors.Is(err, logview.ErrEmptyLog)
	var sectionState string
	if err == nil || errors.Is(err, logview.ErrNoWholeSection) {
		state, sectionState, err = a.ReadSourceState(ctx)
	}
	if err != nil && !isEmpty {
		return resumed, state, logview.LogError{Err: err}
	}
	describeCtx, cancel := context.WithTimeout(ctx, source.Host.GetConnectTimeout())
	defer cancel()
	if err := source.Describe(describeCtx); err != nil {
		return resumed, state, err
	}
	// Only a server that is accepted gets a slot. Any other would retain WAL forever.
	if !isEmpty {
		if source.Flushed.Timeline == a.Last.Timeline && source.HasMovedFrom(state.Host) {
			if isSame, _ := source.HasStartTime(ctx, state.StartedAt); isSame { // Otherwise the stricter rules for another server apply.
				state.Host = pgserver.IdentifyHost(source.Host)
			}
		}
		resumed, err = r.planResume(ctx, a, source, state)
		if isServerRefused(err) && pgserver.IdentifyHost(source.Host) == state.Host {
			err = r.checkRefusedSource(ctx, a, source, state, err)
		}
		if err != nil {
			return resumed, state, err
		}
		if a.HasSourceShutDown(ctx, state) { // The server runs, and its pin may be that of an earlier postmaster.
			state.RunningLSN, state.IsPinned = source.Flushed.LSN, false
		}
		resumed.Scanner = a.ResumeScanner(ctx, source.Format, source.History, resumed.Next.LSN)
		if resumed.StoredState, resumed.SectionState = cmp.Or(a.TailState, sectionState), sectionState; source.Flushed.Timeline > a.Last.Timeline {
			// After a point-in-time recovery, the server lacks the later changes.
			changes := slices.DeleteFunc(state.Changes, func(change walformat.CatalogChange) bool { return change.LSN >= resumed.Next.LSN })
			isUnobserved := state.TakeUnobserved()
			if state = (logview.SourceState{Defaults: state.Defaults, Changes: changes}); isUnobserved {
				state.MarkUnobserved()
			}
		}
	}
	if err = r.prepareSlot(ctx, source, isEmpty); err == nil && isEmpty {
		resumed, err = planStart(a.EndOffset, primary, source)
	}
	return resumed, state, err
}

// prepareSlot is pgserver.Server.PrepareSlot, unless an empty log would take the slot from another. It replaces an invalidated one.
func (r *receiver) prepareSlot(ctx context.Context, source *pgserver.Server, isLogEmpty bool) error {
	if isLogEmpty {
		if err := r.slotOwner.checkSlot(ctx, source, r.options.Slot); err != nil {
			return err
		}
	}
	isSlotInvalidated := r.invalidatedAt == dsn.GetAddress(source.Conn)
	if r.invalidatedAt = ""; isSlotInvalidated {
		if err := pglogrepl.DropReplicationSlot(ctx, source.Conn, quoteSlot(r.options.Slot), pglogrepl.DropReplicationSlotOptions{}); err != nil {
			return err
		}
	}
	return source.PrepareSlot(ctx, quoteSlot(r.options.Slot))
}

// checkRefusedSource checks the settings of the server at the last source's address, and adds the result to refusal.
func (r *receiver) checkRefusedSource(ctx context.Context, a *logview.View, source *pgserver.Server, state logview.SourceState, refusal error) error {
	probe := commitcheck.ProbeServer(ctx, a, state, source, r.options.ApplicationName, false)
	probe.ScanUnsavedWAL(ctx, a, source, &r.unsavedScan)
	if err := probe.StoreResult(ctx, r.log, a, &state); err != nil {
		return logview.LogError{Err: err}
	}
	ignoredNames := append(slices.Clone(r.options.AcceptedNames), logview.UnverifiedException) // It is no setting, and the log has stored it.
	if len((&wire.ReceiverStatus{Exceptions: probe.Exceptions, AcceptedNames: ignoredNames}).ListUnaccepted()) > 0 {
		return fmt.Errorf("%w; %w", refusal, errFenceBypassed)
	} else if probe.Err != nil {
		return fmt.Errorf("%w; %w", refusal, errUnchecked)
	}
	return refusal
}
