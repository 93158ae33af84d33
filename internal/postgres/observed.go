package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// observedStoreTimeout bounds how long storeObserved delays the next attempt.
const observedStoreTimeout = 5 * time.Second

// observedExceptions are those of a server that the log may not have stored, because the stream ended first or the log refused writes.
type observedExceptions struct {
	systemID SystemID
	timeline Timeline
	// unconfirmedHost is the server's address, unless a session has accepted it as the log's source.
	unconfirmedHost string
	// startedAt is the StartedAt of the server at unconfirmedHost, or empty.
	startedAt string
	names     []string
}

// noteObserved keeps exceptions of source for storeObserved, and reports them meanwhile.
func (r *receiver) noteObserved(source *server, names ...string) {
	if r.observed.systemID != source.systemID || r.observed.timeline != source.flushed.Timeline {
		r.observed = observedExceptions{systemID: source.systemID, timeline: source.flushed.Timeline, unconfirmedHost: identifyHost(source.host)}
	}
	if source.isAccepted || r.streamedHost == identifyHost(source.host) {
		r.observed.unconfirmedHost = ""
	} else if r.observed.unconfirmedHost == identifyHost(source.host) {
		r.observed.startedAt = cmp.Or(r.observed.startedAt, source.startedAt)
	}
	r.reports.updateStatus(func(status *wire.ReceiverStatus) {
		status.Exceptions = slices.Clone(status.Exceptions) // A report in flight shares the previous slice.
		for _, name := range names {
			if name != unverifiedException && !slices.Contains(r.observed.names, name) {
				r.observed.names = append(r.observed.names, name)
				if r.observed.unconfirmedHost == "" { // Any other server may be a copy.
					addException(status, newObservedException(name))
				}
			}
		}
		status.Exceptions, status.UnconfirmedServers = wire.BoundExceptions(status.Exceptions), r.observed.listUnconfirmedServers()
	})
}

func newObservedException(name string) wire.AsyncException {
	return wire.AsyncException{Name: name, Reason: fmt.Sprintf("when the receiver last read its settings, commits did not wait because of %q", name)}
}

func (o observedExceptions) listUnconfirmedServers() []wire.UnconfirmedServer {
	if o.unconfirmedHost == "" || len(o.names) == 0 {
		return nil
	}
	var exceptions []wire.AsyncException
	for _, name := range o.names {
		exceptions = append(exceptions, newObservedException(name))
	}
	return []wire.UnconfirmedServer{{Host: o.unconfirmedHost, StartedAt: o.startedAt, SystemID: uint64(o.systemID), Timeline: uint32(o.timeline), Exceptions: wire.BoundExceptions(exceptions)}}
}

// clearObserved must follow the append of storeObserved, since a fence reads the report before the stored state.
func (r *receiver) clearObserved() {
	r.observed = observedExceptions{}
	r.reports.updateStatus(func(status *wire.ReceiverStatus) { status.UnconfirmedServers = nil })
}

// mergeUnconfirmed adds to report the exceptions that storeObserved is about to store. stored is the log's state.
func (a *archive) mergeUnconfirmed(report *wire.ReceiverStatus, stored sourceState) {
	for _, unconfirmed := range report.UnconfirmedServers {
		if SystemID(unconfirmed.SystemID) == a.systemID && Timeline(unconfirmed.Timeline) == a.last.Timeline && stored.isOfServer(unconfirmed.Host, unconfirmed.StartedAt) {
			for _, exception := range unconfirmed.Exceptions {
				addException(report, exception)
			}
		}
	}
}

// awaitLog checks source for as long as the log does not answer, and between sessions that it fails, since an operator may then let commits return without it.
// It fails if the connection has ended, so that the next one is checked too.
func (r *receiver) awaitLog(ctx context.Context, source *server) error {
	if r.streamedHost != "" && r.streamedHost != identifyHost(source.host) {
		return nil
	}
	// A log that only refuses appends ends each stream before its first check.
	if !r.outageCheckTime.IsZero() && time.Now().After(r.outageCheckTime) {
		err := r.checkDuringOutage(ctx, source)
		if r.outageCheckTime = time.Now().Add(asyncSettingsInterval); err != nil {
			return err
		}
	}
	queryCtx, endQuery := context.WithCancel(ctx)
	defer endQuery()
	go func() {
		_, _ = r.log.GetBounds(queryCtx) // The session reports a failure.
		endQuery()
	}()
	for delay := asyncSettingsInterval; wait.Sleep(queryCtx, delay) == nil; delay = r.getCheckInterval() {
		if err := r.checkDuringOutage(ctx, source); err != nil {
			return err
		}
	}
	return nil
}

// checkDuringOutage notes the exceptions of source. It fails if the connection has ended.
func (r *receiver) checkDuringOutage(ctx context.Context, source *server) error {
	checkCtx, cancelCheck := context.WithTimeout(ctx, settingsTimeout)
	var exceptions []wire.AsyncException
	err := source.describe(checkCtx)
	if err == nil {
		exceptions, err = source.readAllExceptions(checkCtx, r.options.ApplicationName, source.host.User) // What it has read counts.
	}
	cancelCheck()
	if len(exceptions) > 0 && source.startedAt == "" {
		source.startedAt, _ = source.queryValue(ctx, startTimeQuery) // Without it, only the address identifies the server.
	}
	for _, exception := range exceptions {
		if exception.Name != commitLevelMarker && !slices.Contains(r.observed.names, exception.Name) && !slices.Contains(r.options.AcceptedNames, exception.Name) {
			r.options.Logger.Error("commits are not protected while the log is unreachable", "error", exception.Reason)
		}
		r.noteObserved(source, exception.Name)
	}
	if err != nil && source.conn.IsClosed() {
		return fmt.Errorf("check the server while the log does not answer: %w", err)
	}
	return nil
}

// storeObserved adds the observed exceptions to the log's state, if that is of their server.
func (r *receiver) storeObserved(ctx context.Context) error {
	if len(r.observed.names) == 0 {
		return nil
	}
	ctx, log, cancel := withProgressTimeout(ctx, r.log, observedStoreTimeout)
	defer cancel()
	bounds, primary, err := describeLog(ctx, log)
	if err != nil {
		return err
	}
	a, err := openSuffix(ctx, log, bounds, primary.FirstStoredOffset)
	if errors.Is(err, errEmptyLog) {
		r.clearObserved()
		return nil
	} else if err != nil && !errors.Is(err, errNoWholeSection) {
		return err
	}
	state, _, err := a.readSourceState(ctx)
	if err == nil && a.systemID == r.observed.systemID && a.last.Timeline == r.observed.timeline && state.isOfServer(cmp.Or(r.observed.unconfirmedHost, state.Host), r.observed.startedAt) {
		err = a.storeExceptions(ctx, log, &state, r.observed.names)
	}
	if err == nil {
		r.clearObserved()
	}
	return err
}
