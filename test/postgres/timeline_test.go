package postgres

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

const (
	keepWALSetting = "wal_keep_size=64MB"
	// quietSetting keeps a server that takes no transactions from writing WAL, except for the background writer's record every 15 s.
	quietSetting = "autovacuum=off"
)

// expectRows compares all of the table commits with a list such as "{1,2}".
func (s *server) expectRows(expected string) {
	s.t.Helper()
	actual, err := query[string](s, "SELECT coalesce(array_agg(id ORDER BY id), '{}')::text FROM commits")
	require.NoError(s.t, err)
	require.Equal(s.t, "the rows of commits", actual[0], expected)
}

// suspendBackgroundWriter keeps an idle server from logging the running transactions.
func (s *server) suspendBackgroundWriter() (resume func()) {
	return s.suspendProcess("backend_type = 'background writer'")
}

// suspendProcess stops the first process that meets a condition on pg_stat_activity.
func (s *server) suspendProcess(condition string) (resume func()) {
	var processIDs []int32
	clustertest.WaitUntil(s.t, func() (err error) { // A process that has just started is not yet listed.
		if processIDs, err = query[int32](s, "SELECT pid FROM pg_stat_activity WHERE "+condition); err == nil && len(processIDs) == 0 {
			err = fmt.Errorf("no process meets the condition %s", condition)
		}
		return err
	})
	require.NoError(s.t, syscall.Kill(int(processIDs[0]), syscall.SIGSTOP))
	resume = func() { _ = syscall.Kill(int(processIDs[0]), syscall.SIGCONT) }
	s.t.Cleanup(resume)
	return resume
}

// recycleWAL removes all segments before the current one, unless a slot retains them.
func (s *server) recycleWAL() {
	s.changeSetting("wal_keep_size", "0")
	s.execute("CHECKPOINT", "CHECKPOINT")
}

func TestPostgresRecoveriesToBeforeEarlierTimelines(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	current, receiver := f.startPrimary()
	current.takeBackup("backup")
	current.execute("INSERT INTO commits VALUES (1)", "SELECT pg_create_restore_point('one')", "INSERT INTO commits VALUES (2)", "SELECT pg_switch_wal()",
		"SELECT pg_create_restore_point('two')", "INSERT INTO commits VALUES (3)", "SELECT pg_switch_wal()", "INSERT INTO commits VALUES (4)")
	served := f.startFeed(f.cluster.GetContextPath(), "127.0.0.1:0")
	steps := []struct {
		settings []string
		expected string
	}{
		{nil, "{1,2,3,4,20}"},
		{[]string{"recovery_target_name=one"}, "{1,30}"}, // Its history file names timeline 2, which began later.
		{[]string{"recovery_target_name=two", "recovery_target_timeline=1"}, "{1,2,40}"},
		{[]string{"recovery_target_timeline=3"}, "{1,30,50}"},
	}
	for index, step := range steps {
		current.stop(syscall.SIGQUIT)
		receiver.stop(syscall.SIGTERM)
		name := fmt.Sprint("timeline-", index+2)
		current = f.startRecovery("backup", name, "", append(step.settings, synchronousSetting, "recovery_target_action=promote")...).awaitWritable()
		if index > 0 {
			f.startReceiver(current).expectFailure("would LOSE the transactions")
			current.awaitCondition("count(*) = 0 FROM pg_replication_slots")
		}
		receiver = f.startReceiver(current, "--allow-fork")
		current.awaitSynchronousStandbys(1)
		current.takeBackup(name + "-backup")
		current.execute(fmt.Sprintf("INSERT INTO commits VALUES (%d)", 10*(index+2)))
		current.expectRows(step.expected)
		replica := served.startReplica("backup", name+"-replica")
		f.startRecovery(name+"-backup", name+"-restored", "").awaitWritable().expectRows(step.expected)
		replica.awaitCondition(fmt.Sprintf("array_agg(id ORDER BY id) = '%s' FROM commits", step.expected))
		replica.stop(syscall.SIGQUIT)
	}
	for index, step := range steps {
		restored := f.startRecovery("backup", fmt.Sprint("restored-", index), "", fmt.Sprint("recovery_target_timeline=", index+2)).awaitWritable()
		restored.expectRows(step.expected)
		restored.stop(syscall.SIGQUIT)
	}
	restored, recovery := f.restoreBackup("backup", "early", "--target-name", "one")
	restored.expectRows("{1}")
	require.Equal(t, "the timeline on which the recovery ended", recovery.Timeline, 1)
	f.expectRestoreFailure(3, "pass --target-timeline 2", "timeline-2-backup", "refused")
	f.expectRestoreFailure(3, "timeline 1 does not descend", "timeline-2-backup", "refused", "--target-timeline", "1")
	f.expectRestoreFailure(3, "the log has no timeline 9", "backup", "refused", "--target-timeline", "9")
}

// Both servers write records of equal lengths, so that only the content of their WAL differs.
func TestPostgresRefusesASecondServerWithTheSameTimeline(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)")
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)
	first := f.startRecovery("backup", "first", "", synchronousSetting, quietSetting).awaitWritable()
	f.copyDirectory("backup", "second", "recovery.signal")
	f.writeFile("second/postgresql.auto.conf", keepWALSetting+"\n") // On the command line, it could not be changed.
	second := f.startServer("second", "restore_command="+f.formatRestoreCommand(""), quietSetting).awaitWritable()
	first.takeBackup("unused")
	second.takeBackup("replica", "--wal-method=stream", "--write-recovery-conf")
	replica := f.startServer("replica", synchronousSetting, keepWALSetting)
	receiver = f.startReceiver(first)
	first.execute("INSERT INTO commits VALUES (2)", "SELECT pg_switch_wal()")
	first.awaitCondition("count(*) = 1 FROM pg_stat_replication WHERE write_lsn = pg_current_wal_lsn()")
	f.awaitVerifiedState(first)
	receiver.stop(syscall.SIGTERM)
	second.execute("INSERT INTO commits VALUES (3)", "SELECT pg_switch_wal()", "INSERT INTO commits VALUES (4)")

	f.startReceiver(second).expectFailure("a copy that diverged")
	f.startReceiver(second, "--allow-fork").expectFailure("a copy that diverged")
	replica.awaitCondition("count(*) = 3 FROM commits")
	f.expectStatus(3, "a copy that diverged", "", "postgres", "fence", "--dsn", replica.dsn)
	second.takeBackup("child", "--wal-method=stream")
	second.recycleWAL()
	f.startReceiver(second).expectFailure("the log does not match the database")

	// Nor is a server accepted that descends from the second.
	f.copyDirectory("child", "promoted", "recovery.signal")
	promoted := f.startServer("promoted", "restore_command=false", keepWALSetting).awaitWritable()
	f.startReceiver(promoted, "--allow-fork").expectFailure("the log does not match the database")

	f.startReceiver(first)
	first.execute("INSERT INTO commits VALUES (5)")
	f.startRecovery("backup", "restored", "").awaitWritable().expectRows("{1,2,5}")
}

// The second server's first record after the log's end names the log's last record, since both wrote equal lengths.
func TestPostgresRefusesASecondServersChildWithoutTheLogsWAL(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary(quietSetting)
	primary.stop(syscall.SIGINT)
	receiver.stop(syscall.SIGTERM)
	f.copyDirectory("primary", "second")
	require.NoError(t, os.RemoveAll(f.getPath("second", "pg_replslot", "epochlog")))
	first, second := primary.restart("primary", quietSetting, synchronousSetting).awaitWritable(), f.startServer("second", quietSetting).awaitWritable()
	resumeFirst, resumeSecond := first.suspendBackgroundWriter(), second.suspendBackgroundWriter()
	receiver = f.startReceiver(first)
	for index, current := range []*server{first, second} {
		current.execute("SELECT pg_switch_wal()", fmt.Sprintf("SELECT pg_logical_emit_message(true, '', '%d')", index), "SELECT pg_switch_wal()")
	}
	first.awaitSavedWAL()
	receiver.stop(syscall.SIGTERM)
	resumeFirst()
	resumeSecond()
	first.stop(syscall.SIGQUIT)

	// The child's WAL starts where the log ends.
	second.execute("CHECKPOINT", "CHECKPOINT")
	second.stop(syscall.SIGINT)
	f.copyDirectory("second", "child", "recovery.signal")
	child := f.startServer("child", "restore_command=false", keepWALSetting).awaitWritable()
	if receiver, cause := f.offerServer(child, "--allow-fork"); receiver != nil || !strings.Contains(cause, "cannot prove") {
		t.Fatalf("the log accepted the child, or refused it with %q, expected \"cannot prove\"", cause)
	}
}

func TestPostgresServerProvesItsLineageAfterRecyclingWAL(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary(quietSetting)
	primary.takeBackup("backup")
	f.awaitStoredText(`"started_at"`)
	resumeWriter := primary.suspendBackgroundWriter()
	for index, hasSlot := range []bool{false, true} {
		primary.execute(fmt.Sprintf("INSERT INTO commits VALUES (%d)", index), "SELECT pg_switch_wal()")
		primary.awaitSavedWAL()
		receiver.stop(syscall.SIGTERM)
		primary.awaitCondition("NOT active FROM pg_replication_slots")
		if hasSlot { // It retains the last commit. Without the restart, the start time would be a proof too.
			primary.recycleWAL()
			resumeWriter()
			primary.stop(syscall.SIGINT)
			primary = primary.restart("primary", quietSetting, synchronousSetting)
		} else {
			primary.execute("SELECT pg_drop_replication_slot('epochlog')")
			primary.recycleWAL()
			primary.awaitCondition("min(name) = pg_walfile_name(pg_current_wal_lsn()) FROM pg_ls_waldir()")
		}
		receiver = f.startReceiver(primary)
	}
	primary.execute("INSERT INTO commits VALUES (2)")
	f.startRecovery("backup", "restored", "").awaitWritable().expectRows("{0,1,2}")
}

// A standby replays a segment switch before it has received the padding, in whose place its file may have anything.
func TestPostgresPaddingThatDiffersIsNoDivergence(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary(quietSetting)
	primary.suspendBackgroundWriter()
	primary.execute("SELECT pg_switch_wal()", "INSERT INTO commits VALUES (1)")
	names, err := query[string](primary, "SELECT pg_walfile_name(pg_switch_wal())")
	require.NoError(t, err)
	primary.awaitSavedWAL()
	receiver.stop(syscall.SIGTERM)
	path := f.getPath("primary", "pg_wal", names[0])
	wal, err := os.ReadFile(path)
	require.NoError(t, err)
	copy(wal[len(wal)/2:], bytes.Repeat([]byte("old"), len(wal)))
	require.NoError(t, os.WriteFile(path, wal, 0o600))
	f.startReceiver(primary).awaitOutput("streaming WAL")
	primary.execute("INSERT INTO commits VALUES (2)")
}

// takeBackupWithAllWAL repeats a backup of an idle server until the receiver's marker, which its checkpoint causes, precedes its end.
func (s *server) takeBackupWithAllWAL(name string) {
	s.t.Helper()
	const nextID, longPageHeaderBytes = "pg_snapshot_xmax(pg_current_snapshot())", "40"
	require.WaitUntil(s.t, clustertest.Timeout, "no WAL follows the backup", func() bool {
		require.NoError(s.t, os.RemoveAll(filepath.Join(s.installation.directory, name)))
		previousID := s.getValue("SELECT " + nextID + "::text")
		s.takeBackup(name, "--wal-method=stream")
		s.awaitCondition(nextID + " > '" + previousID + "'")
		return s.getValue("SELECT (pg_walfile_name_offset(pg_current_wal_insert_lsn())).file_offset::text") == longPageHeaderBytes
	})
}

func TestPostgresCopyDoesNotDisplaceTheDatabase(t *testing.T) {
	t.Parallel()
	for name, startCopy := range map[string]func(*fixture) *server{
		"restore":   func(f *fixture) *server { return f.startRecovery("backup", "copy", "", quietSetting) },
		"file copy": func(f *fixture) *server { return f.startServer("backup", keepWALSetting, quietSetting) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			primary, receiver := f.startPrimary(quietSetting)
			resume := primary.suspendBackgroundWriter()
			primary.execute("INSERT INTO commits VALUES (1)")
			primary.takeBackupWithAllWAL("backup")
			primary.awaitCondition("count(*) = 1 FROM pg_stat_replication WHERE write_lsn = pg_current_wal_lsn()")
			duplicate := startCopy(f).awaitWritable()
			duplicate.execute("DELETE FROM commits")
			if name == "restore" { // This receiver waits on the copy's host, as a spare.
				f.startReceiver(duplicate).awaitOutput("another receiver was attached")
			}
			receiver.stop(syscall.SIGTERM)
			resume()
			primary.stop(syscall.SIGQUIT)

			f.startReceiver(joinHosts("", duplicate.getPort(), primary.getPort())).awaitOutput("may be a copy of the database")
			primary = primary.restart("primary", synchronousSetting)
			primary.execute("INSERT INTO commits VALUES (2)")
			duplicate.awaitCondition("count(*) = 0 FROM pg_replication_slots")
		})
	}
}

// Only a standby's promotion makes a clean shutdown a switchover.
func TestPostgresRestoreDoesNotDisplaceADatabaseThatIsShutDown(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)")
	primary.stop(syscall.SIGINT)
	receiver.stop(syscall.SIGTERM)
	byHand := f.startRecovery("backup", "by-hand", "").awaitWritable()
	byCommand, _ := f.restoreBackup("backup", "by-command")
	f.startReceiver(joinHosts("", byHand.getPort(), byCommand.getPort(), primary.getPort())).awaitOutput(byCommand.getAddress() + ": the server may be a copy")
	primary.restart("primary", synchronousSetting).execute("INSERT INTO commits VALUES (2)")
}

// An operator fences the database in order to restore it, while an earlier test restore has all of its WAL.
func TestPostgresFencePutsNoTestRestoreIntoService(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)")
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)
	drill := f.startRecovery("backup", "drill", "").awaitWritable()
	drill.execute("DELETE FROM commits")
	f.cluster.MustRun("", "postgres", "fence")
	receiver = f.startReceiver(joinHosts("", primary.getPort(), drill.getPort()))
	receiver.awaitOutput(drill.getAddress() + ": the server may be a copy")
	receiver.stop(syscall.SIGTERM)

	restored := f.startRecovery("backup", "restored", "", synchronousSetting).awaitWritable()
	f.startReceiver(restored)
	restored.execute("INSERT INTO commits VALUES (2)")
	f.startRecovery("backup", "checked", "").awaitWritable().expectRows("{1,2}")
}

func TestPostgresFenceAdmitsOnlyALaterPromotion(t *testing.T) {
	t.Parallel()
	for _, hasDSN := range []bool{true, false} {
		t.Run(fmt.Sprint("dsn=", hasDSN), func(t *testing.T) {
			t.Parallel()
			checkFenceAdmitsOnlyALaterPromotion(t, hasDSN)
		})
	}
}

func checkFenceAdmitsOnlyALaterPromotion(t *testing.T, hasDSN bool) {
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)")
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)
	restored := f.startRecovery("backup", "restored", "").awaitWritable()
	f.copyDirectory("backup", "promoted", "standby.signal")
	f.copyDirectory("backup", "replica", "standby.signal")
	promoted, replica := f.restartStandby("promoted", ""), f.restartStandby("replica", "")
	promoted.awaitCondition("count(*) = 1 FROM commits")
	promoted.execute("SELECT pg_promote()")
	replica.awaitCondition("count(*) = 1 FROM commits")

	arguments, refusal := []string{"postgres", "fence"}, "the server may be a copy"
	if hasDSN {
		arguments, refusal = append(arguments, "--dsn", replica.dsn), "the server on timeline 2 is fenced"
	}
	f.cluster.MustRun("", arguments...)
	receiver = f.startReceiver(joinHosts("", restored.getPort(), promoted.getPort(), primary.getPort(), replica.getPort()))
	receiver.awaitOutput(promoted.getAddress() + ": " + refusal)
	replica.execute("SELECT pg_promote()", "INSERT INTO commits VALUES (2)")
}
