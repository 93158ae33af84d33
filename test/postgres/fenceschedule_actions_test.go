package postgres

import (
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

// failoverAction is a step of TestPostgresSeededFailovers.
type failoverAction struct {
	name string
	// isHarmless is true if the fence must still pass afterwards.
	isHarmless bool
	run        func(*failoverRun)
}

var failoverActions = []failoverAction{
	{"open a connection", true, (*failoverRun).openConnection},
	{"reload without the standby", true, func(r *failoverRun) { r.changeFileSettings("") }},
	{"reload with the standby", true, func(r *failoverRun) { r.changeFileSettings("epochlog") }},
	{"write a backlog", true, (*failoverRun).writeBacklog},
	{"switch the log over", true, (*failoverRun).switchLogOver},
	{"restart the receiver", true, (*failoverRun).restartReceiver},
	{"fence and lift", true, (*failoverRun).fenceAndLift},
	{"close the connections", true, func(r *failoverRun) { r.pool.closeAll() }},
	{"set a default", false, (*failoverRun).setDefault},
	{"reset the default", false, func(r *failoverRun) { r.changeCatalog("ALTER ROLE application RESET ALL") }},
	{"set a default, use it and reset it", false, (*failoverRun).useTemporaryDefault},
	{"change another default", false, func(r *failoverRun) {
		r.changeCatalog("CREATE TABLE dropped (); DROP TABLE dropped; ALTER DATABASE template1 SET work_mem = '5MB'")
	}},
	{"restart pinned", false, func(r *failoverRun) { r.restartPrimary(synchronousSetting) }},
	{"restart unpinned", false, func(r *failoverRun) { r.restartPrimary() }},
	{"restart without the standby", false, func(r *failoverRun) { r.restartPrimary("synchronous_standby_names=") }},
	{"crash a backend", false, (*failoverRun).crashBackend},
	{"cut the link", false, func(r *failoverRun) { r.primary.link.setBlocked(true) }},
	{"restore the link", false, func(r *failoverRun) { r.primary.link.setBlocked(false) }},
	{"stop the log", false, (*failoverRun).stopLog},
	{"stop the log and the receiver", false, func(r *failoverRun) { r.stopLog(); r.restartReceiver() }},
	{"start the log", false, (*failoverRun).startLog},
	{"kill the log's primary", false, (*failoverRun).killLogPrimary},
}

var scheduleNodeNames = []string{"main-1", "main-2", "main-3"}

func (r *failoverRun) openConnection() { r.pool.openConnection(r.primary.server) }

// changeFileSettings changes nothing on a pinned server.
func (r *failoverRun) changeFileSettings(standbyNames string) {
	r.primary.execute(fmt.Sprintf("ALTER SYSTEM SET synchronous_standby_names = '%s'", standbyNames), "SELECT pg_reload_conf()")
}

func (r *failoverRun) writeBacklog() {
	r.primary.executeLocally(fmt.Sprintf("PERFORM pg_logical_emit_message(true, '', repeat('x', %d))", r.random.IntN(4<<20)))
}

// noteBypass precedes an action that takes effect before the log has its WAL.
func (r *failoverRun) noteBypass() { r.isUnseen = r.isUnseen || !r.isLogDown }

// changeCatalog waits for the log only if that can answer, and then not always.
func (r *failoverRun) changeCatalog(statements string) {
	if r.random.IntN(2) == 0 && r.isPinned && !r.isLogDown && !r.primary.link.isBlocked.Load() {
		r.primary.execute("DO $$BEGIN " + statements + "; END$$")
		return
	}
	r.noteBypass()
	r.primary.executeLocally(statements)
}

// setDefault uses the level local, since with off a crash loses commits whatever the fence does.
func (r *failoverRun) setDefault() {
	r.changeCatalog("ALTER ROLE application SET synchronous_commit = local")
	r.openConnection()
}

func (r *failoverRun) useTemporaryDefault() {
	r.setDefault()
	if r.pool.commitOnEach(); r.random.IntN(2) == 0 {
		r.writeBacklog()
	}
	r.changeCatalog("ALTER ROLE application RESET ALL")
}

func (r *failoverRun) restartPrimary(settings ...string) {
	r.primary.stop([]syscall.Signal{syscall.SIGINT, syscall.SIGQUIT}[r.random.IntN(2)])
	r.pool.closeAll()
	r.primary.server, r.isPinned = r.primary.restart(r.primary.name, settings...), slices.Contains(settings, synchronousSetting)
	if !r.isPinned {
		r.noteBypass()
	}
	r.openConnection()
}

func (r *failoverRun) crashBackend() {
	countRecoveries := func() int { return strings.Count(r.primary.readLog(), "automatic recovery in progress") }
	expected := countRecoveries() + 1
	require.NoError(r.t, syscall.Kill(int(r.primary.openSession("postgres").PgConn().PID()), syscall.SIGKILL))
	clustertest.WaitUntil(r.t, func() error {
		if actual := countRecoveries(); actual < expected {
			return fmt.Errorf("the server has recovered %d times, expected %d", actual, expected)
		}
		return nil
	})
	r.primary.awaitWritable()
	r.pool.closeAll()
}

// awaitSavedWAL returns once the log has the WAL of each action so far. A check need not have followed.
func (r *failoverRun) awaitSavedWAL() {
	r.primary.link.setBlocked(false)
	r.primary.executeLocally("INSERT INTO commits VALUES (0)")
	end := r.primary.getValue("SELECT pg_current_wal_flush_lsn()::text")
	r.primary.awaitCondition("count(*) > 0 FROM pg_stat_replication WHERE application_name = 'epochlog' AND write_lsn >= '" + end + "'")
	r.isUnseen = false
}

func (r *failoverRun) switchLogOver() {
	if !r.isLogDown {
		r.cluster.AwaitHealthy()
		r.cluster.MustRunWhenReachable("switchover", "--yes", "--wait")
	}
}

func (r *failoverRun) killLogPrimary() {
	if !r.isLogDown {
		r.cluster.AwaitHealthy()
		name := r.cluster.GetStatus().Primary
		require.NoError(r.t, r.cluster.Kill(name))
		require.NoError(r.t, r.cluster.Start(name))
		r.cluster.AwaitHealthy()
	}
}

func (r *failoverRun) restartReceiver() {
	if r.receiver != nil {
		r.receiver.stop(syscall.SIGKILL)
		r.startExternalReceiver()
	}
}

func (r *failoverRun) stopLog() {
	if !r.isLogDown {
		require.NoError(r.t, r.cluster.Kill(scheduleNodeNames...))
		r.isLogDown, r.isUnseen = true, false
	}
}

func (r *failoverRun) startLog() {
	if r.isLogDown {
		require.NoError(r.t, r.cluster.Start(scheduleNodeNames...))
		r.cluster.AwaitHealthy()
		r.isLogDown = false
	}
}

func (r *failoverRun) fenceAndLift() {
	if !r.isLogDown {
		r.runFence(r.standby)
		r.pool.commitOnEach()
		r.cluster.MustRunWhenReachable("postgres", "fence", "--lift")
	}
}
