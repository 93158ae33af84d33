package postgres

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestPostgresAttachedReceiverIsSlowedByMaxWriteRateAndStoppedByMaxBytes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, newLocalTopology())
	setPolicy := func(key, value string) { f.cluster.MustRun("", "policy", "set", key, value, "--yes", "--wait") }
	setPolicy("wan_compression", "false")
	setPolicy("segment_bytes", "64KiB")
	primary := f.startAttachedPrimary()
	primary.takeBackup("backup")

	// The burst takes longer than any other writer may wait.
	setPolicy("max_write_rate", "1MiB")
	startedAt := time.Now()
	primary.execute("SELECT pg_logical_emit_message(true, '', repeat('x', 4 << 20))")
	if elapsed := time.Since(startedAt); elapsed < 3*time.Second {
		t.Fatalf("4 MiB of WAL were committed in %s with a max_write_rate of 1MiB", elapsed)
	}
	output, err := os.ReadFile(f.cluster.GetLogPath(f.cluster.GetStatus().Primary))
	require.NoError(t, err)
	if strings.Contains(string(output), "exceed its max_write_rate") {
		t.Errorf("the receiver's append was refused:\n%s", output)
	}
	setPolicy("max_write_rate", "0")

	setPolicy("max_bytes", "1MiB")
	commit := primary.startCommit("INSERT INTO commits VALUES (1)")
	f.awaitCheck(2, "free log with `epochlog postgres trim`")
	require.Equal(t, "count of commits that returned above max_bytes", len(commit), 0)
	setPolicy("max_bytes", "0")
	require.NoError(t, <-commit)

	// A failover of the database needs its fence, whatever the limits.
	primary.stop(syscall.SIGQUIT)
	setPolicy("max_bytes", "1MiB")
	setPolicy("max_write_rate", "1KiB")
	f.cluster.MustRun("", "postgres", "fence")
	expectCommits(f.startRecovery("backup", "restored", "").awaitWritable(), 1)
}
