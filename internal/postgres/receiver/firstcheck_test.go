package receiver

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// newResumedWatcher returns the watcher of a new session, for a server that the previous session has verified.
func newResumedWatcher() *settingsWatcher {
	return &settingsWatcher{
		receiver: &receiver{options: ReceiveOptions{ApplicationName: "epochlog", Logger: slog.New(slog.DiscardHandler)}, reports: newReporter(nil)},
		current:  pgserver.Settings{StandbyNames: "epochlog", SynchronousCommit: "on"},
		state:    logview.SourceState{StartedAt: "1"},
		unsaved:  make(pgserver.UnsavedCommits),
	}
}

func TestCrashDuringTheFirstCheckKeepsTheStoredResult(t *testing.T) {
	for _, cause := range []error{
		io.ErrUnexpectedEOF, &net.OpError{Err: syscall.ECONNREFUSED}, &net.OpError{Err: syscall.ECONNRESET},
		&pgconn.PgError{Code: pgserver.StateCannotConnectNow, Message: "the database system is in recovery mode"},
	} {
		require.Equal(t, "isConclusive after "+cause.Error(), newResumedWatcher().recordOutcome(cause), false)
	}
}

func TestFailedFirstCheckIsConclusiveWithoutAValidStoredResult(t *testing.T) {
	for name, editWatcher := range map[string]func(*settingsWatcher){
		"no stored result":     func(w *settingsWatcher) { w.state.StartedAt = "" },
		"an unverified result": func(w *settingsWatcher) { w.state.IsUnverified = true },
		"a new exception":      func(w *settingsWatcher) { w.current.SynchronousCommit = "local" },
		"an old backend":       func(w *settingsWatcher) { w.exceptions = []wire.AsyncException{{Name: "role:loader"}} },
		"a refused login":      func(w *settingsWatcher) { w.recordOutcome(&pgconn.PgError{Code: "28000"}) },
		"a shutdown":           func(w *settingsWatcher) { w.recordOutcome(&pgconn.PgError{Code: pgserver.StateCannotConnectNow}) },
		"a later keepalive": func(w *settingsWatcher) {
			w.recordOutcome(io.EOF)
			w.reports.keepalive.Store(&keepaliveReceipt{receivedAt: w.failedAt.Add(time.Second)})
		},
	} {
		watcher := newResumedWatcher()
		editWatcher(watcher)
		require.Equal(t, "isConclusive with "+name, watcher.recordOutcome(io.EOF), true)
	}
}

// newPrecheckedWatcher returns the watcher of a timeline's first session, whose log has the WAL that the precheck has seen.
func newPrecheckedWatcher() *settingsWatcher {
	watcher := newResumedWatcher()
	watcher.state.StartedAt, watcher.precheck = "", precheck{isConfirmed: true, uncheckedEnd: 100}
	watcher.reports.savedLSN.Store(100)
	return watcher
}

// A host that crashes sends no reset.
func TestHostCrashDuringTheFirstCheckKeepsTheStoredResult(t *testing.T) {
	for _, cause := range []error{context.DeadlineExceeded, io.EOF, pgconn.ErrConnClosed} {
		require.Equal(t, "isConclusive after "+cause.Error(), newPrecheckedWatcher().recordOutcome(cause), false)
	}
}

func TestTimeoutOfTheFirstCheckIsConclusiveUnlessThePrecheckCoversIt(t *testing.T) {
	for name, editWatcher := range map[string]func(*settingsWatcher){
		"unsaved WAL":     func(w *settingsWatcher) { w.reports.savedLSN.Store(99) },
		"a later reload":  func(w *settingsWatcher) { w.unsaved[logview.UnverifiedException] = 101 },
		"a new exception": func(w *settingsWatcher) { w.current.SynchronousCommit = "local" },
		"a refused login": func(w *settingsWatcher) { w.recordOutcome(&pgconn.PgError{Code: "28000"}) },
		"a recent keepalive": func(w *settingsWatcher) {
			w.reports.keepalive.Store(&keepaliveReceipt{receivedAt: time.Now().Add(time.Hour)})
		},
	} {
		watcher := newPrecheckedWatcher()
		editWatcher(watcher)
		require.Equal(t, "isConclusive with "+name, watcher.recordOutcome(context.DeadlineExceeded), true)
	}
}

func TestHostCrashWithoutAPrecheckKeepsTheStoredResult(t *testing.T) {
	var err error
	if newResumedWatcher().recordOutcome(context.DeadlineExceeded) {
		err = errors.New("the timeout replaces the stored result")
	}
	knownbug.ExpectFailure(t, "A crash during the receiver's first check can make the fence refuse", "replaces the stored result", err)
}
