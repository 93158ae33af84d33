package postgres

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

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
