package postgres

import (
	"flag"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

var pauseTrialCount = flag.Int("pause-trials", 0, "run TestCommitPause, with this many faults of each kind")

// TestCommitPause measures the longest COMMIT of one client around each fault, on four data nodes
// in one site. It checks that a restore has every commit, and asserts no speed.
func TestCommitPause(t *testing.T) {
	if *pauseTrialCount == 0 {
		t.Skip("a benchmark: pass -pause-trials 10 to run it")
	}
	f := &fixture{installation: newInstallation(t), cluster: clustertest.StartDirect(t, newLocalTopology())}
	f.installRestoreCommand(f.cluster.GetContextPath())
	f.isDurable = true
	primary, receiver := f.startPrimary()
	primary.takeBackup("backup")
	conn, err := pgx.Connect(t.Context(), primary.dsn)
	require.NoError(t, err)
	defer conn.PgConn().Conn().Close()
	var committed []int64
	commitFor := func(duration time.Duration) (longest time.Duration) {
		for end := time.Now().Add(duration); time.Now().Before(end); committed = append(committed, int64(len(committed))) {
			startedAt := time.Now()
			_, err := conn.Exec(t.Context(), "INSERT INTO commits VALUES ($1)", len(committed))
			require.NoError(t, err)
			longest = max(longest, time.Since(startedAt))
		}
		return longest
	}
	// prepare returns the fault and its repair.
	measure := func(name string, prepare func() (inject, repair func())) {
		var pauses []int64
		for range *pauseTrialCount {
			inject, repair := prepare()
			commitFor(time.Second)
			injected := make(chan struct{})
			time.AfterFunc(100*time.Millisecond, func() {
				defer close(injected)
				inject()
			})
			pauses = append(pauses, commitFor(1500*time.Millisecond).Milliseconds())
			<-injected
			repair()
		}
		t.Logf("%s: %v ms", name, slices.Sorted(slices.Values(pauses)))
	}
	failLogPrimary := func(begin, end func(...string) error) func() (inject, repair func()) {
		return func() (inject, repair func()) {
			name := f.cluster.AwaitHealthy().Primary
			return func() { f.cluster.Must(begin(name)) }, func() { f.cluster.Must(end(name)) }
		}
	}

	measure("receive, killed, with a spare", func() (inject, repair func()) {
		spare := f.startReceiver(primary)
		f.awaitDatabase("a spare", func(database *admin.DatabaseStatus) bool { return database.SpareCount == 1 })
		return func() { receiver.stop(syscall.SIGKILL) }, func() { receiver = spare }
	})
	measure("receive, the log's primary killed", failLogPrimary(f.cluster.Kill, f.cluster.Start))
	receiver.stop(syscall.SIGTERM)
	f.cluster.MustRun("", "postgres", "attach", "--host", primary.getAddress(), "--user", "postgres", "--wait")
	measure("attach, the log's primary killed", failLogPrimary(f.cluster.Kill, f.cluster.Start))
	measure("attach, the log's primary frozen", failLogPrimary(f.cluster.Pause, f.cluster.Resume))
	measure("attach, switchover", func() (inject, repair func()) {
		f.cluster.AwaitHealthy()
		return func() { f.cluster.MustRun("", "switchover", "--yes") }, func() {}
	})
	primary.stop(syscall.SIGQUIT)
	expectCommits(f.startRecovery("backup", "restored", "").awaitWritable(), committed...)
}
