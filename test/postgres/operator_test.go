package postgres

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
)

var (
	operatorSeed       = flag.Uint64("operator-seed", 1, "seed of TestPostgresSeededOperator")
	operatorRoundCount = flag.Int("operator-rounds", 1, "how many times TestPostgresSeededOperator takes each action")
)

// maxBackupCount bounds each list of backups, and so the test's disk space.
const maxBackupCount = 3

// operatorRun is the database of TestPostgresSeededOperator, and its backups.
type operatorRun struct {
	*fixture
	random       *rand.Rand
	database     *server
	databaseName string
	receiver     *process
	transactions *load
	// validBackups, oldest first, must all be restorable. No trim may accept an invalid one.
	validBackups, invalidBackups []string
	nameCount                    int
}

// TestPostgresSeededOperator takes an operator's routine actions and mistakes in
// a random order, under load. After each restore or promotion, it looks for every
// transaction whose COMMIT has returned. A wrong exit status does not end the run,
// so that the output also shows what it loses.
func TestPostgresSeededOperator(t *testing.T) {
	if testing.Short() {
		t.Skip("restores the database several times")
	}
	t.Parallel()
	description := devcluster.NewSmallTopology()
	description.Policy.SegmentBytes = 1 << 20
	r := &operatorRun{fixture: newFixture(t, description), random: rand.New(rand.NewPCG(*operatorSeed, 0)), transactions: &load{t: t}, databaseName: "primary"}
	r.cluster.MustRun("", "policy", "set", "history_until_trim", "true", "--yes")
	r.database, r.receiver = r.startPrimary("wal_keep_size=64MB")
	r.run("pgbench", "--initialize", "--quiet", r.database.dsn)
	r.transactions.startWorkers(r.database, 4)
	r.takeValidBackup()

	actions := []struct {
		name string
		take func()
	}{
		{"stray append", r.appendStrayRecord}, {"plain trim", r.trimByOffset}, {"short window", r.shortenWindow},
		{"backup and trim", r.backUpAndTrim}, {"interrupted backup", r.trimForInterruptedBackup},
		{"foreign backup", r.trimForForeignBackup}, {"test restore", r.trimForTestRestore},
		{"promotion", r.promoteReplica}, {"aborted promotion", r.abortPromotion}, {"restore", r.restoreIntoService},
		{"database restart", r.restartDatabase}, {"receiver or log crash", r.crashReceiverOrLog},
	}
	for round := range *operatorRoundCount {
		for _, index := range r.random.Perm(len(actions)) {
			t.Logf("round %d, after %d commits: %s", round+1, r.transactions.getCommitCount(), actions[index].name)
			actions[index].take()
			r.transactions.awaitProgress()
		}
	}
	r.stopDatabase(syscall.SIGQUIT)
	r.expectAllCommits(r.recoverBackup(r.validBackups[0], "final"))
	t.Logf("all %d commits survived", r.transactions.getCommitCount())
}

func (r *operatorRun) newName(prefix string) string {
	r.nameCount++
	return fmt.Sprint(prefix, "-", r.nameCount)
}

func pickElement[T any](r *operatorRun, elements ...T) T {
	return elements[r.random.IntN(len(elements))]
}

func (r *operatorRun) removeDirectories(names ...string) {
	for _, name := range names {
		require.NoError(r.t, os.RemoveAll(r.getPath(name)))
	}
}

// addBackup appends name to backups, and deletes the oldest beyond maxBackupCount.
func (r *operatorRun) addBackup(backups *[]string, name string) {
	if *backups = append(*backups, name); len(*backups) > maxBackupCount {
		r.removeDirectories((*backups)[0])
		*backups = (*backups)[1:]
	}
}

func (r *operatorRun) expectStatus(expected int, stdin string, arguments ...string) {
	r.t.Helper()
	if result := r.cluster.Run(stdin, arguments...); result.Status != expected {
		r.t.Errorf("%q: expected exit status %d: %v", arguments, expected, result)
	}
}

func (l *load) listCommits() []int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.committed)
}

func (r *operatorRun) expectAllCommits(target *server) {
	r.t.Helper()
	expectCommits(target, r.transactions.listCommits()...)
	target.awaitCondition(balancesAgree)
}

func (r *operatorRun) appendStrayRecord() { r.expectStatus(3, "hello\n", "append") }

func (r *operatorRun) trimByOffset() {
	r.expectStatus(3, "", "trim", "--yes", fmt.Sprint(r.getSavedOffset()-1))
}

// shortenWindow may be refused or have no effect, but must release no WAL.
func (r *operatorRun) shortenWindow() {
	r.cluster.Run("", "policy", "set", "history_bytes", "1MiB", "--yes")
}

func (r *operatorRun) takeValidBackup() {
	name := r.newName("backup")
	r.database.takeBackup(name, pickElement(r, "--format=plain", "--format=tar"))
	r.transactions.awaitProgress() // A later commit makes the backup restorable.
	r.addBackup(&r.validBackups, name)
}

func (r *operatorRun) backUpAndTrim() {
	r.takeValidBackup()
	index := r.random.IntN(len(r.validBackups))
	r.expectStatus(0, "", "postgres", "trim", r.getPath(r.validBackups[index]))
	r.removeDirectories(r.validBackups[:index]...)
	r.validBackups = r.validBackups[index:]
	// The log may since have reached the positions of these, or taken their timeline's number.
	for _, name := range r.invalidBackups {
		r.trimForInvalidBackup(name)
	}
}

func (r *operatorRun) trimForInvalidBackup(name string) {
	if result := r.cluster.Run("", "postgres", "trim", "--timeout", "2s", r.getPath(name)); result.Status == 0 {
		r.t.Errorf("trim accepted the invalid backup %s: %v", name, result)
	}
}

func (r *operatorRun) trimForInterruptedBackup() {
	name := r.newName("interrupted")
	if r.random.IntN(3) == 0 {
		r.database.takeInterruptedBackup(name, "base.tar", "--format=tar")
	} else {
		r.database.takeInterruptedBackup(name, "backup_label")
	}
	r.transactions.awaitProgress()
	r.trimForInvalidBackup(name)
	r.removeDirectories(name)
}

// trimForForeignBackup uses another database, whose WAL starts in this one's current segment.
func (r *operatorRun) trimForForeignBackup() {
	segments, err := query[string](r.database, "SELECT '00000001' || substr(pg_walfile_name(pg_current_wal_lsn()), 9)")
	require.NoError(r.t, err)
	name := r.newName("other")
	r.initDatabase(name, smallSegments)
	r.run("pg_resetwal", "--next-wal-file", segments[0], name)
	r.trimForBackupOf(r.startServer(name).awaitWritable(), name)
}

// trimForTestRestore restores a backup while the database runs, and backs up the result.
func (r *operatorRun) trimForTestRestore() {
	name, expected := r.newName("test"), r.transactions.listCommits()
	restored := r.recoverBackup(pickElement(r, r.validBackups...), name)
	expectCommits(restored, expected...)
	r.trimForBackupOf(restored, name)
}

// trimForBackupOf backs up a server that does not write the log, and then deletes its directory.
func (r *operatorRun) trimForBackupOf(other *server, directory string) {
	name := directory + "-backup"
	other.takeBackup(name, pickElement(r, "--format=plain", "--format=tar"))
	other.stop(syscall.SIGQUIT)
	r.removeDirectories(directory)
	r.addBackup(&r.invalidBackups, name)
	r.database.execute("SELECT pg_switch_wal()")
	r.transactions.awaitProgress()
	r.trimForInvalidBackup(name)
}

// startFromBackup starts a server on a copy of a plain or tar backup, with the restore_command of the docs.
func (r *operatorRun) startFromBackup(backup, name, signalFile, flags string, settings ...string) *server {
	if tarPath := r.getPath(backup, "base.tar"); fileExists(tarPath) {
		backup = r.newName("extracted")
		defer r.removeDirectories(backup)
		require.NoError(r.t, os.Mkdir(r.getPath(backup), 0o700))
		require.NoError(r.t, exec.CommandContext(r.t.Context(), "tar", "--extract", "--file", tarPath, "--directory", r.getPath(backup)).Run())
	}
	r.copyDirectory(backup, name, signalFile)
	return r.startServer(name, append(settings, synchronousSetting, "wal_keep_size=64MB", "restore_command="+r.formatRestoreCommand(flags))...)
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (r *operatorRun) recoverBackup(backup, name string) *server {
	return r.startFromBackup(backup, name, "recovery.signal", pickElement(r, "", "--site east")).awaitWritable()
}

func (r *operatorRun) stopDatabase(signal syscall.Signal) {
	r.database.stop(signal)
	r.transactions.workers.Wait()
}

// replaceDatabase ends the old database and its receiver, if they still run, and moves the load.
func (r *operatorRun) replaceDatabase(successor *server, name string) {
	receiver := r.startReceiver(successor)
	successor.awaitSynchronousStandbys(1)
	r.stopDatabase(syscall.SIGQUIT)
	r.receiver.stop(syscall.SIGKILL)
	r.removeDirectories(r.databaseName)
	r.database, r.databaseName, r.receiver = successor, name, receiver
	r.transactions.startWorkers(successor, 4)
}

func (r *operatorRun) restoreIntoService() {
	r.stopDatabase(syscall.SIGQUIT)
	r.receiver.stop(pickElement(r, syscall.SIGKILL, syscall.SIGTERM))
	if r.random.IntN(2) == 0 {
		// A rehearsal takes the same timeline number and branch point as the restore.
		name := r.newName("rehearsal")
		rehearsal := r.recoverBackup(r.validBackups[len(r.validBackups)-1], name)
		rehearsal.takeBackup(name + "-backup")
		rehearsal.stop(syscall.SIGQUIT)
		r.removeDirectories(name)
		r.addBackup(&r.invalidBackups, name+"-backup")
	}
	name := r.newName("restored")
	restored := r.recoverBackup(pickElement(r, r.validBackups...), name)
	r.expectAllCommits(restored)
	r.replaceDatabase(restored, name)
}

// promoteReplica promotes a replica that streams or has lost its connection,
// while the old database has crashed, has stopped or still takes transactions.
func (r *operatorRun) promoteReplica() {
	name := r.newName("replica")
	replica := r.startFromBackup(pickElement(r, r.validBackups...), name, "standby.signal", "--skip-partial", "wal_retrieve_retry_interval=200ms")
	replica.awaitCondition("pg_is_in_recovery()")
	replica.changeSetting("primary_conninfo", r.database.dsn)
	replica.awaitCondition("count(*) = 1 FROM pg_stat_wal_receiver WHERE status = 'streaming'")
	isDisconnected, signal := r.random.IntN(3) > 0, pickElement(r, 0, 0, syscall.SIGQUIT, syscall.SIGINT)
	r.t.Logf("the replica is disconnected: %t; the old database gets signal %d", isDisconnected, signal)
	if isDisconnected {
		replica.changeSetting("primary_conninfo", "")
	}
	r.transactions.awaitProgress()
	if signal != 0 {
		r.stopDatabase(signal)
	}
	// Without a fence, a promotion that arrives during a read of the log is canceled, and the next one succeeds.
	isUnfenced := signal != 0 && r.random.IntN(2) == 0
	if isUnfenced {
		r.receiver.stop(syscall.SIGKILL)
	} else {
		r.expectStatus(0, "", "postgres", "fence", "--dsn", replica.dsn)
	}
	r.run("pg_ctl", "promote", "--no-wait", "--pgdata", name) // The snapshot of a pg_promote() call would block the remaining replay.
	if isUnfenced && replica.awaitOutcome() == outcomeFailed {
		replica.expectFailure("the promotion is canceled")
		replica = r.restartStandby(name, "--skip-partial")
		replica.awaitCondition("pg_is_in_recovery()")
		r.run("pg_ctl", "promote", "--no-wait", "--pgdata", name)
	}
	r.expectAllCommits(replica.awaitWritable())
	r.replaceDatabase(replica, name)
	// The old database may have run until now.
	r.expectAllCommits(replica)
	replica.execute("ALTER SYSTEM RESET primary_conninfo")
}

func (r *operatorRun) abortPromotion() {
	r.expectStatus(0, "", "postgres", "fence")
	time.Sleep(time.Duration(r.random.Int64N(int64(300 * time.Millisecond))))
	r.expectStatus(0, "", "postgres", "fence", "--lift")
}

func (r *operatorRun) restartDatabase() {
	r.stopDatabase(pickElement(r, syscall.SIGINT, syscall.SIGQUIT))
	r.database = r.database.restart(r.databaseName, synchronousSetting, "wal_keep_size=64MB")
	r.expectAllCommits(r.database)
	r.transactions.startWorkers(r.database, 4)
}

func (r *operatorRun) crashReceiverOrLog() {
	if r.random.IntN(2) == 0 {
		r.receiver.stop(syscall.SIGKILL)
		r.receiver = r.startReceiver(r.database)
		return
	}
	logPrimary := r.cluster.GetStatus().Primary
	r.cluster.Must(r.cluster.Kill(logPrimary))
	r.cluster.Must(r.cluster.Start(logPrimary))
	r.cluster.AwaitHealthy()
}
