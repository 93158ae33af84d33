package postgres

import (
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
	timeline Timeline
	names    []string
}

// noteObserved keeps exceptions of a server on timeline for storeObserved, and reports them meanwhile.
func (r *receiver) noteObserved(timeline Timeline, names ...string) {
	if r.observed.timeline != timeline {
		r.observed = observedExceptions{timeline: timeline}
	}
	r.reports.updateStatus(func(status *wire.ReceiverStatus) {
		status.Exceptions = slices.Clone(status.Exceptions) // A report in flight shares the previous slice.
		for _, name := range names {
			if name != unverifiedException && !slices.Contains(r.observed.names, name) {
				r.observed.names = append(r.observed.names, name)
				addException(status, wire.AsyncException{Name: name, Reason: fmt.Sprintf("when the receiver last read its settings, commits did not wait because of %q", name)})
			}
		}
		status.Exceptions = boundExceptions(status.Exceptions)
	})
}

// awaitLog checks source for as long as the log does not answer, since an operator may then let commits return without it.
func (r *receiver) awaitLog(ctx context.Context, source *server) {
	queryCtx, endQuery := context.WithCancel(ctx)
	defer endQuery()
	go func() {
		_, _ = r.log.GetBounds(queryCtx) // The session reports a failure.
		endQuery()
	}()
	for !source.conn.IsClosed() && wait.Sleep(queryCtx, r.getCheckInterval()) == nil {
		checkCtx, cancelCheck := context.WithTimeout(ctx, settingsTimeout)
		exceptions, _ := source.readAllExceptions(checkCtx, r.options.ApplicationName, source.host.User) // What it has read counts.
		cancelCheck()
		for _, exception := range exceptions {
			if !slices.Contains(r.observed.names, exception.Name) && !slices.Contains(r.options.AcceptedNames, exception.Name) {
				r.options.Logger.Error("commits are not protected while the log is unreachable", "error", exception.Reason)
			}
			r.noteObserved(source.flushed.Timeline, exception.Name)
		}
	}
}

// storeObserved adds the observed exceptions to the log's state, if that is of their timeline.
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
		r.observed = observedExceptions{}
		return nil
	} else if err != nil && !errors.Is(err, errNoWholeSection) {
		return err
	}
	state, _, err := a.readSourceState(ctx)
	if err == nil && a.last.Timeline == r.observed.timeline {
		err = a.storeExceptions(ctx, log, &state, r.observed.names)
	}
	if err == nil {
		r.observed = observedExceptions{}
	}
	return err
}
