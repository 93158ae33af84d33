package postgres

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
)

// failFirstCheck returns an error if the failure of a session's first check replaces the stored result.
func failFirstCheck(stored sourceState, current settings, cause error) error {
	watcher := &settingsWatcher{
		receiver: &receiver{options: ReceiveOptions{ApplicationName: "epochlog", Logger: slog.New(slog.DiscardHandler)}, reports: newReporter(nil)},
		current:  current, state: stored,
	}
	if watcher.recordOutcome(cause) {
		return errors.New("the failed check replaces the stored result")
	}
	return nil
}

func TestCrashDuringTheFirstCheckKeepsTheStoredResult(t *testing.T) {
	for _, cause := range []error{io.ErrUnexpectedEOF, context.DeadlineExceeded} {
		err := failFirstCheck(sourceState{StartedAt: "1"}, settings{standbyNames: "epochlog", synchronousCommit: "on"}, cause)
		knownbug.ExpectFailure(t, "A crash during the receiver's first check makes the fence refuse", "replaces the stored result", err)
	}
}
