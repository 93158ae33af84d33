package postgres

import (
	"errors"
	"fmt"
	"os/exec"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/knownbug"
)

func TestPostgresFenceSeesASettingThatNoCheckHasRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	receiver.stop(syscall.SIGTERM)
	primary.changeSetting("synchronous_commit", "local")
	var err error
	if f.cluster.Run("", "postgres", "fence").Status == 0 {
		primary.execute("INSERT INTO commits VALUES (1)")
		err = errors.New("a COMMIT returned after the fence")
	}
	knownbug.ExpectFailure(t, "The fence misses a setting that no check has seen", "returned after the fence", err)
}

func TestPostgresAllowForkRefusesACopyAtTheDatabasesAddress(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	original, diverged := f.startDivergedCopy()
	diverged.stop(syscall.SIGINT)
	var err error
	if receiver, _ := f.offerServer(original.restart("copy"), "--allow-fork"); receiver != nil {
		if rows := f.startRecovery("backup", "restored", "").awaitOutcome(); rows != outcomeFailed && rows != "[1]" {
			err = fmt.Errorf("the attached server has the rows [1], and a restore %s", rows)
		}
	}
	knownbug.AllowFailure(t, "A diverged copy that has recycled its WAL can attach", `a restore \[0\]`, err)
}

// The Go runtime cannot start within this limit, and exits with 2.
func TestPostgresRecoveryWithoutTheTrapAbortsIfRestoreWALNeverStarts(t *testing.T) {
	t.Parallel()
	command := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -c 0; ulimit -v 300000; "$0" postgres restore-wal 00000002.history output`, clustertest.GetBinary(t))
	command.Dir = t.TempDir()
	_ = command.Run() // Its status is the result.
	var err error
	if status := command.ProcessState.ExitCode(); status >= 0 && status <= 125 {
		err = fmt.Errorf("PostgreSQL takes status %d for the end of the WAL", status)
	}
	knownbug.AllowFailure(t, "A `restore_command` without the trap can end a recovery early", "for the end of the WAL", err)
}
