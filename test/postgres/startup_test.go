package postgres

import (
	"os/exec"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

// The Go runtime cannot reserve its address space within this limit.
func TestPostgresRecoveryWithoutTheTrapAbortsIfRestoreWALNeverStarts(t *testing.T) {
	t.Parallel()
	if clustertest.IsRaceBuild() {
		t.Skip("the race detector fails before the Go runtime starts")
	}
	command := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -c 0; ulimit -v 300000; "$0" postgres restore-wal 00000002.history output`, clustertest.GetBinary(t))
	command.Dir = t.TempDir()
	output, _ := command.CombinedOutput() // Its status is the result.
	if status := command.ProcessState.ExitCode(); status >= 0 && status <= 125 {
		t.Fatalf("PostgreSQL takes status %d for the end of the WAL: %s", status, output)
	}
}
