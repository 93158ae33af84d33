package postgres

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/restore"
)

// awaitReadAhead waits until the fixture has expectedCount read-ahead processes,
// and returns their IDs.
func (f *fixture) awaitReadAhead(expectedCount int) (processIDs []int) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		processIDs = nil
		paths, err := filepath.Glob("/proc/[0-9]*/cmdline")
		require.NoError(f.t, err)
		for _, path := range paths {
			content, _ := os.ReadFile(path) // The process may have exited.
			if arguments := strings.Split(string(content), "\x00"); arguments[0] == f.getPath("epochlog") && slices.Contains(arguments, "--serve-read-ahead") {
				processID, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
				processIDs = append(processIDs, processID)
			}
		}
		if len(processIDs) != expectedCount {
			return fmt.Errorf("%d read-ahead processes run, expected %d", len(processIDs), expectedCount)
		}
		return nil
	})
	return processIDs
}

func TestPostgresReadAheadEndsWithTheRecoveryAndHidesNoFailure(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	primary.takeBackup("backup")
	var committed []int64
	for id := range int64(45) { // More segments than are read ahead.
		primary.execute(fmt.Sprintf("SELECT pg_create_restore_point('before-%d')", id), "SELECT pg_switch_wal()", fmt.Sprintf("INSERT INTO commits VALUES (%d)", id))
		committed = append(committed, id)
	}
	primary.stop(syscall.SIGQUIT)

	// Point-in-time recovery leaves segments that were read ahead unclaimed.
	early := f.startRecovery("backup", "early", "", "recovery_target_name=before-2")
	early.awaitCondition("pg_get_wal_replay_pause_state() = 'paused'")
	f.awaitReadAhead(1)
	early.execute("SELECT pg_wal_replay_resume()")
	early.awaitWritable().awaitCondition("count(*) = 2 FROM commits")
	f.awaitReadAhead(0)

	// These recoveries wait after the third segment, until a file exists.
	startGatedRecovery := func(name, flags string) (*server, func()) {
		f.copyDirectory("backup", name, "recovery.signal")
		gate := "case %f in *.history) ;; *) echo >> calls; until [ $(wc -l < calls) -le 3 -o -e open ]; do sleep 0.05; done; esac; "
		recovering := f.startServer(name, keepWALSetting, "restore_command="+restore.RestoreCommandPrefix+gate+f.formatRestoreCommand(flags))
		require.WaitUntil(t, clustertest.Timeout, "the fourth request", func() bool {
			calls, _ := os.ReadFile(f.getPath(name, "calls"))
			return len(calls) == 4
		})
		return recovering, func() { require.NoError(t, os.WriteFile(f.getPath(name, "open"), nil, 0o600)) }
	}
	killed, openGate := startGatedRecovery("killed", "")
	require.NoError(t, syscall.Kill(f.awaitReadAhead(1)[0], syscall.SIGKILL))
	openGate()
	expectCommits(killed.awaitWritable(), committed...)
	f.awaitReadAhead(0)

	unreachable, openGate := startGatedRecovery("unreachable", "--timeout 3s")
	f.cluster.Must(f.cluster.Kill("main", "east"))
	openGate()
	unreachable.expectFailure("exited with exit code 200")
	f.awaitReadAhead(0)
}
