package receiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// observedStoreTimeout bounds how long storeObserved delays the next attempt.
const observedStoreTimeout = 5 * time.Second

// observedExceptions are those of a server that the log may not have stored, because the stream ended first or the log refused writes.
type observedExceptions struct {
	systemID walformat.SystemID
	timeline walformat.Timeline
	// unconfirmedHost is the server's address, unless a session has accepted it as the log's source.
	unconfirmedHost string
	// startedAt is the StartedAt of the server at unconfirmedHost, or empty.
	startedAt string
	names     []string
}

// noteObserved keeps exceptions of source for storeObserved, and reports them meanwhile.
func (r *receiver) noteObserved(source *pgserver.Server, names ...string) {
	if r.observed.systemID != source.SystemID || r.observed.timeline != source.Flushed.Timeline {
		r.observed = observedExceptions{systemID: source.SystemID, timeline: source.Flushed.Timeline, unconfirmedHost: pgserver.IdentifyHost(source.Host)}
	}
	if source.IsAccepted || r.streamedHost == pgserver.IdentifyHost(source.Host) {
		r.observed.unconfirmedHost = ""
	} else if r.observed.unconfirmedHost == pgserver.IdentifyHost(source.Host) {
		r.observed.startedAt = cmp.Or(r.observed.startedAt, source.StartedAt)
	}
	r.reports.updateStatus(func(status *wire.ReceiverStatus) {
		status.Exceptions = slices.Clone(status.Exceptions) // A report in flight shares the previous slice.
		for _, name := range names {
			if name != logview.UnverifiedException && !slices.Contains(r.observed.names, name) {
				r.observed.names = append(r.observed.names, name)
				if r.observed.unconfirmedHost == "" { // Any other server may be a copy.
					logview.AddException(status, newObservedException(name))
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

// awaitLog checks source for as long as the log does not answer, and between sessions that it fails, since an operator may then let commits return without it.
// It fails if the connection has ended, so that the next one is checked too.
func (r *receiver) awaitLog(ctx context.Context, source *pgserver.Server) error {
	if r.streamedHost != "" && r.streamedHost != pgserver.IdentifyHost(source.Host) {
		return nil
	}
	// A log that only refuses appends ends each stream before its first check.
	if !r.outageCheckTime.IsZero() && time.Now().After(r.outageCheckTime) {
		err := r.checkDuringOutage(ctx, source)
		if r.outageCheckTime = time.Now().Add(pgserver.AsyncSettingsInterval); err != nil {
			return err
		}
	}
	queryCtx, endQuery := context.WithCancel(ctx)
	defer endQuery()
	go func() {
		_, _ = r.log.GetBounds(queryCtx) // The session reports a failure.
		endQuery()
	}()
	for delay := pgserver.AsyncSettingsInterval; wait.Sleep(queryCtx, delay) == nil; delay = r.getCheckInterval() {
		if err := r.checkDuringOutage(ctx, source); err != nil {
			return err
		}
	}
	return nil
}

// checkDuringOutage notes the exceptions of source. It fails if the connection has ended.
func (r *receiver) checkDuringOutage(ctx context.Context, source *pgserver.Server) error {
	checkCtx, cancelCheck := context.WithTimeout(ctx, pgserver.SettingsTimeout)
	var exceptions []wire.AsyncException
	err := source.Describe(checkCtx)
	if err == nil {
		exceptions, err = source.ReadAllExceptions(checkCtx, r.options.ApplicationName, source.Host.GetUser()) // What it has read counts.
	}
	cancelCheck()
	if len(exceptions) > 0 && source.StartedAt == "" {
		source.StartedAt, _ = source.QueryValue(ctx, pgserver.StartTimeQuery) // Without it, only the address identifies the server.
	}
	for _, exception := range exceptions {
		if exception.Name != logview.CommitLevelMarker && !slices.Contains(r.observed.names, exception.Name) && !slices.Contains(r.options.AcceptedNames, exception.Name) {
			r.options.Logger.Error("commits are not protected while the log is unreachable", "error", exception.Reason)
		}
		r.noteObserved(source, exception.Name)
	}
	if err != nil && source.Conn.IsClosed() {
		return fmt.Errorf("check the server while the log does not answer: %w", err)
	}
	return nil
}

// storeObserved adds the observed exceptions to the log's state, if that is of their server.
func (r *receiver) storeObserved(ctx context.Context) error {
	if len(r.observed.names) == 0 {
		return nil
	}
	ctx, log, cancel := logview.WithProgressTimeout(ctx, r.log, observedStoreTimeout)
	defer cancel()
	bounds, primary, err := logview.DescribeLog(ctx, log)
	if err != nil {
		return err
	}
	a, err := logview.OpenSuffix(ctx, log, bounds, primary.FirstStoredOffset)
	if errors.Is(err, logview.ErrEmptyLog) {
		r.clearObserved()
		return nil
	} else if err != nil && !errors.Is(err, logview.ErrNoWholeSection) {
		return err
	}
	state, _, err := a.ReadSourceState(ctx)
	if err == nil && a.SystemID == r.observed.systemID && a.Last.Timeline == r.observed.timeline && state.IsOfServer(cmp.Or(r.observed.unconfirmedHost, state.Host), r.observed.startedAt) {
		err = pgserver.StoreExceptions(ctx, a, log, &state, r.observed.names)
	}
	if err == nil {
		r.clearObserved()
	}
	return err
}
