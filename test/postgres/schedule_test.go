package postgres

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/faults"
	"github.com/epochlog/epochlog/internal/lab/require"
)

var (
	scheduleSeed     = flag.Uint64("schedule-seed", 1, "seed of TestPostgresSeededSchedule")
	scheduleDuration = flag.Duration("schedule-duration", 0, "run TestPostgresSeededSchedule for this long")
)

const (
	minRoundDuration         = 8 * time.Second
	maxRoundDuration         = 40 * time.Second
	maxReceiverFaultInterval = 4 * time.Second
)

// scheduleRun is the database that TestPostgresSeededSchedule destroys and restores.
type scheduleRun struct {
	*fixture
	random             *rand.Rand
	injector           *faults.Injector
	database           *server
	receiver           *process
	transactions       *load
	receiverFaultCount int
}

// TestPostgresSeededSchedule runs the fault harness's episodes against the log,
// while it kills and freezes the receiver. Each round destroys the database at
// a random moment, whatever faults are in effect, restores it from a remote
// standby, looks for every commit so far, and continues on the new timeline.
func TestPostgresSeededSchedule(t *testing.T) {
	if *scheduleDuration == 0 {
		t.Skip("needs -schedule-duration")
	}
	description := devcluster.NewTopology(
		[]devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 2}, {Name: "east", NodeCount: 3, WitnessCount: 2}, {Name: "west", WitnessCount: 1}},
		config.Link{Sites: [2]string{"main", "east"}, RoundTrip: 10 * time.Millisecond},
	)
	description.Policy.SegmentBytes = 4 << 20
	r := &scheduleRun{fixture: newFixture(t, description), random: rand.New(rand.NewPCG(*scheduleSeed, 0)), transactions: &load{t: t}}
	r.cluster.MustRun("", "policy", "set", "history_until_trim", "true", "--yes")
	r.database, r.receiver = r.startPrimary()
	r.run("pgbench", "--initialize", "--quiet", r.database.dsn)
	session, err := faults.StartSession(t.Context(), faults.Options{ContextPath: r.cluster.GetContextPath(), ExternalWriter: true})
	require.NoError(t, err)
	r.injector = faults.NewInjector(session, r.cluster.Cluster)

	roundCount := 0
	for name, deadline := "primary", time.Now().Add(*scheduleDuration); time.Now().Before(deadline); roundCount++ {
		name = r.runRound(name, roundCount+1)
	}
	report, err := session.Finish(t.Context())
	require.NoError(t, err)
	if !report.IsPassing() {
		t.Fatalf("a promise was violated: %+v", report.Verdicts)
	}
	t.Logf("%d commits survived %d restores, %d receiver faults, %d process faults, %d epochs and %d failovers",
		len(r.transactions.committed), roundCount, r.receiverFaultCount, report.Faults, report.Epochs, report.Failovers)
}

// runRound takes the name of the database's directory, and returns the new one.
func (r *scheduleRun) runRound(name string, number int) string {
	const backup = "backup"
	r.transactions.startWorkers(r.database, 4)
	r.database.takeBackup(backup)
	r.transactions.awaitProgress() // pg_basebackup does not wait for its WAL to be saved, but a later commit does.
	r.cluster.MustRun("", "postgres", "trim", r.getPath(backup))
	r.destroyDatabaseDuringFaults()
	require.NoError(r.t, os.RemoveAll(r.getPath(name)))

	name = fmt.Sprint("restored-", number)
	r.database = r.startRecovery(backup, name, "--site east", synchronousSetting).awaitWritable()
	require.NoError(r.t, os.RemoveAll(r.getPath(backup)))
	expectCommits(r.database, r.transactions.committed...)
	r.database.awaitCondition(balancesAgree)
	r.t.Logf("round %d: restored all %d commits", number, len(r.transactions.committed))
	r.receiver = r.startReceiver(r.database)
	r.database.awaitSynchronousStandbys(1)
	return name
}

func (r *scheduleRun) destroyDatabaseDuringFaults() {
	// The schedule finishes its episode without the database, and so ends healthy.
	duration := minRoundDuration + r.pickDuration(maxRoundDuration-minRoundDuration)
	schedule := faults.Schedule{Seed: r.random.Uint64(), Duration: duration, Log: r.t.Logf}
	var scheduling sync.WaitGroup
	ctx, cancel := context.WithCancel(r.t.Context())
	defer scheduling.Wait()
	defer cancel()
	scheduling.Go(func() { r.injector.RunSchedule(ctx, schedule) })
	for end := time.Now().Add(duration); time.Until(end) > 0; time.Sleep(min(time.Until(end), r.pickDuration(maxReceiverFaultInterval))) {
		r.injectReceiverFault()
	}
	r.receiver.stop(syscall.SIGKILL)
	r.database.stop(syscall.SIGQUIT)
	r.transactions.workers.Wait()
	scheduling.Wait()
}

func (r *scheduleRun) injectReceiverFault() {
	if r.receiver.hasExited() {
		r.t.Fatalf("the receiver exited with %v", r.receiver.command.ProcessState)
	}
	switch r.random.IntN(4) {
	case 0:
		r.receiver.stop(syscall.SIGKILL)
		r.receiver = r.startReceiver(r.database)
	case 1:
		require.NoError(r.t, r.receiver.command.Process.Signal(syscall.SIGSTOP))
		time.Sleep(r.pickDuration(time.Second))
		require.NoError(r.t, r.receiver.command.Process.Signal(syscall.SIGCONT))
	case 2:
		r.database.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
	default:
		return
	}
	r.receiverFaultCount++
}

func (r *scheduleRun) pickDuration(limit time.Duration) time.Duration {
	return time.Duration(r.random.Int64N(int64(limit)))
}
