package receiver

import (
	"context"
	"io"
	"log/slog"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
)

func newUncheckedWatcher() *settingsWatcher {
	return &settingsWatcher{receiver: &receiver{options: ReceiveOptions{Logger: slog.New(slog.DiscardHandler)}, reports: newReporter(nil)}}
}

// A host that crashes sends no reset, so a timeout is among the causes.
func TestLossOfTheServerKeepsTheStoredResult(t *testing.T) {
	for _, cause := range []error{
		io.ErrUnexpectedEOF, &net.OpError{Err: syscall.ECONNREFUSED}, &net.OpError{Err: syscall.ECONNRESET}, context.DeadlineExceeded,
		pgconn.ErrConnClosed,
		&pgconn.PgError{Code: pgserver.StateCannotConnectNow, Message: "the database system is in recovery mode"},
	} {
		watcher := newUncheckedWatcher()
		for range 2 {
			require.Equal(t, "isConclusive after "+cause.Error(), watcher.recordOutcome(cause), false)
		}
	}
}

func TestFailedCheckOfARunningServerIsConclusive(t *testing.T) {
	require.Equal(t, "isConclusive after a refused login", newUncheckedWatcher().recordOutcome(&pgconn.PgError{Code: "28000"}), true)

	watcher, shutdown := newUncheckedWatcher(), &pgconn.PgError{Code: pgserver.StateCannotConnectNow}
	watcher.recordOutcome(shutdown)
	require.Equal(t, "isConclusive during a shutdown", watcher.recordOutcome(shutdown), true)

	watcher = newUncheckedWatcher()
	watcher.recordOutcome(io.EOF)
	watcher.reports.keepalive.Store(&keepaliveReceipt{receivedAt: watcher.failedAt.Add(time.Second)})
	require.Equal(t, "isConclusive after a later keepalive", watcher.recordOutcome(io.EOF), true)
}
