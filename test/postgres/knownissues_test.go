package postgres

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
)

// The copy can replay a later commit of the database, since its own records have the same lengths.
func TestPostgresRefusesADivergedCopyThatHasReplayedALaterCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	_, diverged := f.startDivergedCopy()
	// The log gets the checkpoint and the commit that the copy would have replayed.
	diverged.execute("INSERT INTO commits VALUES (2)")
	var err error
	if receiver, _ := f.offerServer(f.promoteDivergedCopy(diverged, "false")); receiver != nil {
		err = errors.New("the log accepted the copy")
	}
	knownbug.AllowFailure(t, "A diverged copy that has replayed a later commit can attach", "accepted the copy", err)
}

// The outer shell lowers the limit, and the inner one is that of restore_command.
func TestPostgresRecoveryWithoutTheTrapAbortsIfTheShellCannotFork(t *testing.T) {
	t.Parallel()
	command := newInstallation(t).newProgram("/bin/bash", "-c", `ulimit -u 1; exec sh -c /bin/true`)
	output, _ := command.CombinedOutput() // Its status is the result.
	var err error
	if status := command.ProcessState.ExitCode(); status > 0 && status <= 125 {
		err = fmt.Errorf("PostgreSQL takes status %d for the end of the WAL: %s", status, strings.TrimSpace(string(output)))
	}
	knownbug.AllowFailure(t, "A `restore_command` without the trap can end a recovery early", "for the end of the WAL", err)
}

func TestPostgresAcceptsARestartedRecoveryWithoutWALKeepSize(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.recoverWithoutWALKeepSize().stop(syscall.SIGINT)
	var err error
	if receiver, cause := f.offerServer(f.startServer("restored", synchronousSetting).awaitWritable()); receiver == nil {
		err = errors.New(cause)
	}
	knownbug.ExpectFailure(t, "A recovery without `wal_keep_size` can be refused", "cannot prove", err)
}
