package postgres

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

// localCommit makes the INSERT that it ends return without a receiver.
const localCommit = " FROM set_config('synchronous_commit', 'local', true)"

type oracleAction struct {
	name string
	take func()
}

func (r *oracleRun) listActions() []oracleAction {
	actions := []oracleAction{
		{"backup", r.takeBackup}, {"backup", r.takeBackup}, {"trim", r.trimLog}, {"restart", r.restartDatabase},
		{"promotion", r.promoteReplica}, {"promotion", r.promoteReplica},
		{"recovery", r.recoverIntoService}, {"recovery", r.recoverIntoService}, {"recovery", r.recoverIntoService},
		{"twins", r.promoteTwins}, {"test-restore", r.offerTestRestore}, {"gap", r.makeGap},
	}
	if *oracleActions == "" {
		return actions
	}
	names := strings.Split(*oracleActions, ",")
	for _, name := range names {
		if !slices.ContainsFunc(actions, func(action oracleAction) bool { return action.name == name }) {
			r.t.Fatalf("-oracle-actions has the unknown action %q", name)
		}
	}
	return slices.DeleteFunc(actions, func(action oracleAction) bool { return !slices.Contains(names, action.name) })
}

// newRow records a row of the database, and returns the statement that inserts it.
func (r *oracleRun) newRow() string {
	r.lastRowID++
	rows := &r.timelineRows[r.database.timeline-1]
	*rows = append(*rows, r.lastRowID)
	return fmt.Sprint("INSERT INTO commits SELECT ", r.lastRowID)
}

func (r *oracleRun) createRestorePoint() {
	r.database.execute(fmt.Sprintf("SELECT pg_create_restore_point('row-%d')", r.lastRowID))
}

// insertRows leaves the log's end inside a segment or at its end, with or without padding.
func (r *oracleRun) insertRows() {
	for range 1 + r.random.IntN(2) {
		r.database.execute(r.newRow())
		r.createRestorePoint()
		r.database.execute(chooseElement(r, "SELECT 1", "SELECT 1", "SELECT pg_switch_wal()", "CHECKPOINT",
			fmt.Sprintf("SELECT pg_logical_emit_message(false, '', repeat('x', %d))", r.random.IntN(1500<<10))))
	}
	r.database.execute("SELECT pg_logical_emit_message(true, '', '')") // Its commit saves the restore point.
	if r.random.IntN(3) == 0 {
		r.database.execute("SELECT pg_switch_wal()")
	}
	r.database.awaitSavedWAL()
}

// awaitSavedWAL waits until the log has all WAL that the server has flushed.
func (s *server) awaitSavedWAL() {
	s.t.Helper()
	s.awaitCondition("count(*) = 1 FROM pg_stat_replication WHERE application_name = 'epochlog' AND write_lsn = pg_current_wal_flush_lsn()")
}

func (r *oracleRun) startReceiving() {
	if r.isAttached = r.random.IntN(2) == 0; r.isAttached {
		r.cluster.MustRun("", "postgres", "attach", "--host", r.database.getAddress(), "--user", "postgres", "--yes")
	} else {
		r.receiver = r.startReceiver(r.database.server)
	}
	r.database.awaitSynchronousStandbys(1)
}

func (r *oracleRun) stopReceiving() {
	if r.isAttached {
		r.cluster.MustRun("", "postgres", "detach", "--yes")
	} else if r.receiver != nil {
		r.receiver.stop(syscall.SIGTERM)
	}
	if r.isAttached, r.receiver = false, nil; !r.database.hasExited() {
		r.database.awaitCondition("count(*) = 0 FROM pg_stat_replication WHERE application_name = 'epochlog'")
	}
}

// stopDatabase shuts the database down or crashes it, perhaps after the log has saved a part of a record.
func (r *oracleRun) stopDatabase() {
	mode := chooseElement(r, "shutdown", "crash", "crash in a record")
	r.t.Log("the database stops by a", mode)
	if mode == "crash in a record" {
		r.database.execute("SELECT pg_logical_emit_message(false, '', repeat('x', 1200 << 10))")
		r.database.awaitSavedWAL()
	}
	if mode == "shutdown" {
		r.database.stop(syscall.SIGINT)
	}
	r.database.stop(syscall.SIGQUIT)
}

// retireDatabase ends the database, if it still runs, and its receiver.
func (r *oracleRun) retireDatabase() {
	r.database.stop(syscall.SIGQUIT)
	r.stopReceiving()
	r.collectArchive()
	r.discardServer(r.database)
}

// offerServer starts a receiver for a server, and returns it if the log accepts that server. Otherwise it returns the cause.
func (f *fixture) offerServer(offered *server, arguments ...string) (receiver *process, cause string) {
	receiver = f.startReceiver(offered, arguments...)
	clustertest.WaitUntil(f.t, func() error {
		if receiver.hasExited() {
			receiver, cause = nil, receiver.readLog()
			return nil
		}
		counts, err := query[int64](offered, "SELECT count(*) FROM pg_stat_replication WHERE application_name = 'epochlog' AND write_lsn = pg_current_wal_flush_lsn()")
		if err == nil && counts[0] == 0 {
			err = fmt.Errorf("the log has neither accepted nor refused %s: %s", offered.getAddress(), receiver.readLog())
		}
		return err
	})
	return receiver, cause
}

// putIntoService makes a server that was recovered to target the database. The old one is retired.
func (r *oracleRun) putIntoService(successor *oracleServer, target recoveryTarget) {
	rows, isFork := slices.Clone(r.listRows(target)), target != r.getLatestTarget()
	require.Equal(r.t, "the rows of "+successor.name, successor.awaitOutcome(), fmt.Sprint(rows))
	receiver, cause := r.offerServer(successor.server)
	if receiver != nil && !slices.Equal(rows, r.listRows(r.getLatestTarget())) {
		r.t.Fatalf("the log accepted %s without --allow-fork, although it lacks commits", successor.name)
	} else if receiver == nil && isFork {
		r.dropFollower()
		receiver, cause = r.offerServer(successor.server, "--allow-fork")
	}
	if receiver == nil {
		r.t.Fatalf("the log refused %s, which was recovered to %+v: %s", successor.name, target, cause)
	}
	r.timelineRows = append(r.timelineRows, rows)
	r.database, r.receiver, successor.timeline = successor, receiver, len(r.timelineRows)
	successor.awaitCondition(fmt.Sprintf("pg_walfile_name(pg_current_wal_lsn()) LIKE '%08X%%'", successor.timeline))
	r.stopReceiving()
	r.startReceiving()
}

func (r *oracleRun) dropFollower() {
	if r.follower != nil {
		r.follower.stop(syscall.SIGQUIT)
		r.follower = nil
	}
}

func (r *oracleRun) startFromBackup(backup oracleBackup, signalFile string, settings ...string) *oracleServer {
	name := r.newName("server")
	r.copyDirectory(backup.name, name, signalFile)
	return r.startArchivingServer(name, settings...)
}

// recoverBackup uses either `postgres restore` or a restore_command.
func (r *oracleRun) recoverBackup(backup oracleBackup, target recoveryTarget) *oracleServer {
	if r.random.IntN(2) == 0 {
		name := r.newName("server")
		require.NoError(r.t, r.runRestoreCommand(backup, target, name))
		return r.startArchivingServer(name)
	}
	return r.startFromBackup(backup, "recovery.signal", append(r.listTargetSettings(target), "restore_command="+r.formatRestoreCommand(""))...)
}

func (r *oracleRun) takeBackup() {
	name := r.newName("backup")
	r.database.takeBackup(name, chooseElement(r, "--wal-method=none", "--wal-method=fetch"))
	r.database.execute(r.newRow())
	r.createRestorePoint()
	r.keptBackups = append(r.keptBackups, oracleBackup{name: name, nextRowID: r.lastRowID})
	r.releaseBackups(max(0, len(r.keptBackups)-maxBackupCount))
}

// releaseBackups stops requiring that the oldest count backups can be restored.
func (r *oracleRun) releaseBackups(count int) {
	r.releasedBackups, r.keptBackups = append(r.releasedBackups, r.keptBackups[:count]...), r.keptBackups[count:]
	for ; len(r.releasedBackups) > maxBackupCount; r.releasedBackups = r.releasedBackups[1:] {
		require.NoError(r.t, os.RemoveAll(r.getPath(r.releasedBackups[0].name)))
	}
}

func (r *oracleRun) trimLog() {
	backup := r.chooseCurrentBackup()
	r.cluster.MustRun("", "postgres", "trim", r.getPath(backup.name), "--yes")
	r.releaseBackups(slices.Index(r.keptBackups, backup))
}

func (r *oracleRun) restartDatabase() {
	r.stopDatabase()
	restarted := r.startArchivingServer(r.database.name, fmt.Sprint("port=", r.database.getPort()), chooseElement(r, keepWALSetting, "wal_keep_size=0"))
	restarted.dsn, restarted.timeline = r.database.dsn, r.database.timeline
	r.database = restarted
	r.database.awaitWritable().awaitSynchronousStandbys(1)
	if r.random.IntN(2) == 0 {
		// The next receiver finds the log's end in a segment that the server may have recycled.
		r.database.execute("SELECT pg_switch_wal()")
		r.database.awaitSavedWAL()
		r.stopReceiving()
		r.database.execute("CHECKPOINT", "CHECKPOINT")
		r.startReceiving()
	}
}

// promoteReplica fails over, with or without a fence, to a replica that gets its WAL in one of three ways.
func (r *oracleRun) promoteReplica() {
	sources := []string{"restore_command=" + r.formatRestoreCommand(""), "primary_conninfo=" + r.feed.formatConninfo("reader"), "primary_conninfo=" + r.database.dsn}
	sourceIndex, isFenced := r.random.IntN(len(sources)), r.random.IntN(3) > 0
	r.t.Logf("the replica has %s; fenced: %t", sources[sourceIndex], isFenced)
	isStreaming := sourceIndex == len(sources)-1
	settings := []string{sources[sourceIndex]}
	if isStreaming {
		settings = append(settings, sources[0])
	}
	replica := r.startFromBackup(r.chooseCurrentBackup(), "standby.signal", settings...)
	r.awaitRows(replica.server)
	if isStreaming { // It gets ahead of the log, perhaps by several segments.
		r.stopReceiving()
		r.database.execute(r.newRow() + localCommit)
		r.createRestorePoint()
		r.database.execute(fmt.Sprintf("SELECT pg_logical_emit_message(false, '', repeat('x', %d))", r.random.IntN(2<<20)), r.newRow()+localCommit)
		r.createRestorePoint()
		r.database.execute("CHECKPOINT")
		r.awaitReplay(replica)
	}
	if !isFenced || r.random.IntN(2) == 0 {
		if isStreaming {
			r.database.stop(syscall.SIGQUIT)
		} else {
			r.stopDatabase()
		}
	}
	if isFenced || sourceIndex == 1 {
		r.cluster.MustRun("", "postgres", "fence", "--dsn", replica.dsn)
	}
	if !isFenced && sourceIndex == 1 { // Only the fence can wait until a replica of the feed has the last record.
		r.cluster.MustRun("", "postgres", "fence", "--lift")
	}
	if !isFenced && sourceIndex == 0 {
		replica.awaitRestoreAttempt()
	}
	r.run("pg_ctl", "promote", "--no-wait", "--pgdata", replica.name)
	r.retireDatabase()
	r.putIntoService(replica, r.getLatestTarget())
}

// awaitRestoreAttempt waits until a replica has read the log anew. A promotion that arrives during
// a failing restore_command makes no further attempt. Each attempt ends with a search for the next timeline.
func (s *server) awaitRestoreAttempt() {
	countAttempts := func() int { return strings.Count(s.readLog(), ".history is beyond the end") }
	expected := countAttempts() + 2
	require.WaitUntil(s.t, clustertest.Timeout, "the replica runs its restore_command again", func() bool { return countAttempts() >= expected })
}

// awaitReplay waits until a replica has replayed what the database has flushed.
func (r *oracleRun) awaitReplay(replica *oracleServer) {
	flushed, err := query[string](r.database.server, "SELECT pg_current_wal_flush_lsn()::text")
	require.NoError(r.t, err)
	replica.awaitCondition(fmt.Sprintf("pg_last_wal_replay_lsn() >= '%s'", flushed[0]))
}

// recoverIntoService replaces the database by a recovery to any point on any timeline.
func (r *oracleRun) recoverIntoService() {
	backup := chooseElement(r, r.keptBackups...)
	target := r.chooseTarget(backup)
	r.t.Logf("%s is recovered to %+v", backup.name, target)
	if r.random.IntN(3) == 0 {
		r.cluster.MustRun("", "postgres", "fence")
	} else {
		r.stopDatabase()
	}
	r.retireDatabase()
	r.putIntoService(r.recoverBackup(backup, target), target)
}

// promoteTwins gives two servers the same timeline from the same point, and equally long WAL. The log must accept only the first.
func (r *oracleRun) promoteTwins() {
	r.stopDatabase()
	r.retireDatabase()
	backup := r.chooseCurrentBackup()
	first, second := r.recoverBackup(backup, r.getLatestTarget()), r.recoverBackup(backup, r.getLatestTarget())
	second.awaitWritable()
	r.putIntoService(first, r.getLatestTarget())
	ending := chooseElement(r, []string{"SELECT pg_switch_wal()"}, []string{"SELECT pg_switch_wal()", "CHECKPOINT", "SELECT pg_switch_wal()"}, nil)
	first.execute(r.newRow())
	r.createRestorePoint()
	first.execute(ending...)
	first.awaitSavedWAL()
	r.stopReceiving()
	second.execute("INSERT INTO commits SELECT -1"+localCommit, "SELECT pg_create_restore_point('twin')")
	second.execute(append(ending, "INSERT INTO commits SELECT generate_series(-1000, -2)"+localCommit)...)
	arguments := chooseElement(r, nil, []string{"--allow-fork"})
	if r.random.IntN(2) == 0 {
		second.stop(syscall.SIGINT)
		second = r.startArchivingServer(second.name, "wal_keep_size=0")
		second.awaitWritable().execute("CHECKPOINT")
	}
	if receiver, _ := r.offerServer(second.server, arguments...); receiver != nil {
		r.t.Fatalf("the log accepted a second server on timeline %d, with the arguments %q", first.timeline, arguments)
	}
	r.discardServer(second)
	r.startReceiving()
}

// offerTestRestore lists a test restore among the hosts, and restarts the database.
func (r *oracleRun) offerTestRestore() {
	restored := r.recoverBackup(r.chooseCurrentBackup(), r.getLatestTarget())
	restored.awaitWritable().execute("WITH deleted AS (DELETE FROM commits) SELECT 1" + localCommit)
	r.stopReceiving()
	r.receiver = r.startReceiver(joinHosts("", restored.getPort(), r.database.getPort()))
	r.restartDatabase()
	restored.awaitCondition("count(*) = 0 FROM pg_replication_slots")
	r.discardServer(restored)
}

// makeGap removes an object from the log's archive, or starts the log over, perhaps after WAL was lost.
func (r *oracleRun) makeGap() {
	kind := chooseElement(r, "lost object", "start-over", "start-over after lost WAL")
	r.t.Log("the gap is a", kind)
	if kind == "lost object" {
		r.removeArchivedObject()
		return
	}
	r.stopReceiving()
	if kind == "start-over after lost WAL" {
		r.database.execute("SELECT pg_drop_replication_slot('epochlog')", r.newRow()+localCommit)
		r.createRestorePoint()
		r.database.execute("SELECT pg_switch_wal()", r.newRow()+localCommit)
		r.createRestorePoint()
		r.database.execute("SELECT pg_switch_wal()", "CHECKPOINT")
	}
	clustertest.WaitUntil(r.t, func() error {
		if result := r.cluster.Run("", "trim", fmt.Sprint(r.getSavedOffset()), "--yes"); result.Status != 0 {
			return fmt.Errorf("starting over gave %v", result) // The primary may not have seen the receiver leave.
		}
		return nil
	})
	r.startReceiving()
	r.dropFollower()
	r.releaseBackups(len(r.keptBackups))
	r.takeBackup()
}

func (r *oracleRun) removeArchivedObject() {
	var paths []string
	require.NoError(r.t, filepath.WalkDir(r.getPath("objects"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil && info.Size() > 4<<10 { // The smaller ones describe the archive.
				paths = append(paths, path)
			}
		}
		return nil // The node may remove a temporary file meanwhile.
	}))
	if fraction := r.random.Float64(); len(paths) > 0 {
		if err := os.Remove(paths[int(fraction*float64(len(paths)))]); !errors.Is(err, fs.ErrNotExist) {
			require.NoError(r.t, err)
		}
	}
}
