package postgres

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// runRestore runs `postgres restore` as PostgreSQL's user, with relative paths and only the reader role.
func (f *fixture) runRestore(arguments ...string) (status int, stdout, stderr string) {
	command := f.newProgram(f.getPath("epochlog"), append([]string{"postgres", "restore", "--context", "reader/context.toml", "--bin-directory", f.binaryDirectory}, arguments...)...)
	var output, messages bytes.Buffer
	command.Stdout, command.Stderr = &output, &messages
	_ = command.Run() // Its status is the result.
	return command.ProcessState.ExitCode(), output.String(), messages.String()
}

// restoreBackup returns the running server, whose files must have no recovery setting.
func (f *fixture) restoreBackup(backup, name string, arguments ...string) (*server, restore.Recovery) {
	f.t.Helper()
	status, stdout, stderr := f.runRestore(append(arguments, backup, name, "--json")...)
	var recovery restore.Recovery
	if err := json.Unmarshal([]byte(stdout), &recovery); status != 0 || err != nil {
		f.t.Fatalf("restoring %s gave status %d: %s%s", backup, status, stdout, stderr)
	}
	require.Equal(f.t, "the recovery's command line remains", fileExists(f.getPath(name, "postmaster.opts")), false)
	if !fileExists(f.getPath(name, "postgresql.conf")) {
		f.writeFile(name+"/postgresql.conf", "max_prepared_transactions = 2\n")
	}
	restored := f.startServer(name).awaitWritable()
	restored.expectValue("SELECT coalesce(string_agg(name, ' '), '') FROM pg_file_settings WHERE name ~ '^(recovery_|restore_|primary_)'", "")
	return restored, recovery
}

func (f *fixture) expectRestoreFailure(expectedStatus int, expectedText string, arguments ...string) {
	f.t.Helper()
	if status, stdout, stderr := f.runRestore(arguments...); status != expectedStatus || !strings.Contains(stderr, expectedText) {
		f.t.Fatalf("restore %q gave status %d, expected %d and the text %q: %s%s", arguments, status, expectedStatus, expectedText, stdout, stderr)
	}
}

// writeFile appends to a file of PostgreSQL's user.
func (i *installation) writeFile(name, content string) {
	previous, _ := os.ReadFile(i.getPath(name)) // It may be new.
	require.NoError(i.t, os.WriteFile(i.getPath(name), append(previous, content...), 0o600))
	i.grantAccess(i.getPath(name))
}

func (s *server) getValue(statement string) string {
	s.t.Helper()
	values, err := query[string](s, statement)
	require.NoError(s.t, err)
	return values[0]
}

func (s *server) expectValue(statement, expected string) {
	s.t.Helper()
	require.Equal(s.t, statement, s.getValue(statement), expected)
}

// expectOnlyCommits takes the IDs separated by commas, and stops the server.
func (s *server) expectOnlyCommits(expected string) {
	s.t.Helper()
	s.expectValue("SELECT coalesce(string_agg(id::text, ',' ORDER BY id), '') FROM commits", expected)
	s.stop(syscall.SIGQUIT)
}

// startManualRecovery follows the earlier docs: it appends the settings to those of the backup.
func (f *fixture) startManualRecovery(backup, name, settings string, hasManifest bool) *server {
	f.copyDirectory(backup, name, "recovery.signal")
	if !hasManifest {
		require.NoError(f.t, os.Remove(f.getPath(name, "backup_manifest"))) // As after extracting a tar backup.
	}
	f.writeFile(name+"/postgresql.auto.conf", fmt.Sprintf("restore_command = '%s'\nwal_keep_size = 64MB\n%s\n", strings.ReplaceAll(f.formatRestoreCommand(""), "'", "''"), settings))
	return f.startServer(name, synchronousSetting)
}

// takeBackupBesideCommits gives a recovery that stops at the backup's end a commit with which to prove its lineage.
// On an idle database, that depends on whether the receiver's marker precedes the end.
func (s *server) takeBackupBesideCommits(name string) {
	finished := s.startCommit(fmt.Sprintf(`DO $$ BEGIN WHILE to_regclass('after_%s') IS NULL LOOP
		SET LOCAL synchronous_commit = local; PERFORM pg_current_xact_id(), pg_sleep(0.005); COMMIT; END LOOP; END $$`, name))
	s.takeBackup(name)
	s.execute(fmt.Sprintf("CREATE TABLE after_%s ()", name))
	require.NoError(s.t, <-finished)
}

func TestPostgresRecoveryIgnoresOrRefusesAnInheritedTarget(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"time", "name", "immediate", "timeline"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			primary, receiver := f.startPrimary()
			primary.execute("INSERT INTO commits VALUES (1)")
			primary.takeBackupBesideCommits("backup")
			formatTarget := func(source *server) string {
				source.execute("SELECT pg_create_restore_point('point')")
				return map[string]string{
					"time": "recovery_target_time = '" + source.getValue("SELECT now()::text") + "'", "name": "recovery_target_name = 'point'",
					"immediate": "recovery_target = immediate", "timeline": "recovery_target_timeline = current",
				}[kind] + "\nrecovery_target_action = promote"
			}
			target := formatTarget(primary)
			primary.execute("CREATE TABLE mistake ()")
			primary.stop(syscall.SIGQUIT)
			receiver.stop(syscall.SIGTERM)

			fork := f.startManualRecovery("backup", "fork", target, false).awaitWritable()
			receiver = f.startReceiver(fork, "--allow-fork")
			fork.execute("INSERT INTO commits VALUES (2)")
			fork.takeBackupBesideCommits("later")
			fork.execute("INSERT INTO commits VALUES (3)")
			target = formatTarget(fork)
			fork.execute("INSERT INTO commits VALUES (4)")
			fork.stop(syscall.SIGQUIT)
			receiver.stop(syscall.SIGTERM)
			last, _ := f.restoreBackup("later", "last")
			f.startReceiver(last)
			last.changeSetting("synchronous_standby_names", "epochlog")
			last.execute("INSERT INTO commits VALUES (5)")

			for _, hasManifest := range []bool{true, false} {
				f.startManualRecovery("later", fmt.Sprint("manual-", hasManifest), "", hasManifest).expectFailure("is left from before this backup")
			}
			expected := map[string]string{"time": "1,2,3", "name": "1,2,3", "immediate": "1,2", "timeline": "1,2,3,4"}[kind]
			f.startManualRecovery("later", "intended", target, true).awaitWritable().expectOnlyCommits(expected)
			if kind == "time" {
				f.startManualRecovery("later", "extracted", target, false).awaitWritable().expectOnlyCommits(expected)
			}
			restored, _ := f.restoreBackup("later", "restored")
			restored.expectOnlyCommits("1,2,3,4,5")
		})
	}
}

func TestPostgresRestoreCommand(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	f.writeFile("primary/postgresql.conf", "max_prepared_transactions = 2\nrecovery_end_command = 'touch ../ended'\n")
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	f.startReceiver(primary)
	primary.execute("CREATE TABLE commits (id bigint PRIMARY KEY)")
	require.NoError(t, os.Mkdir(f.getPath("space"), 0o700))
	f.grantAccess(f.getPath("space"))
	primary.execute("CREATE TABLESPACE space LOCATION '"+f.getPath("space")+"'", "ALTER TABLE commits SET TABLESPACE space", "INSERT INTO commits VALUES (1)")
	oid, early := primary.getValue("SELECT oid::text FROM pg_tablespace WHERE spcname = 'space'"), primary.getValue("SELECT now()::text")
	f.run("psql", primary.dsn, "--command", "BEGIN; CREATE TABLE prepared (); PREPARE TRANSACTION 'pending'")
	primary.takeBackup("plain", "--tablespace-mapping", f.getPath("space")+"="+f.getPath("plain-space"), "--write-recovery-conf")
	primary.takeBackup("tar", "--format=tar", "--gzip", "--wal-method=stream")
	primary.execute("INSERT INTO commits VALUES (2)", "SELECT pg_create_restore_point('it''s 100%')", "SELECT pg_sleep(1)")
	middle, lsn := primary.getValue("SELECT now()::text"), primary.getValue("SELECT pg_create_restore_point('other')::text")
	primary.execute("SELECT pg_create_restore_point('next')", "SELECT pg_logical_emit_message(false, '', repeat('x', 3 << 20))", "INSERT INTO commits VALUES (3)")

	restored, recovery := f.restoreBackup("plain", "a dir's %f")
	if !recovery.IsLogEnd || recovery.Timeline != 1 || recovery.NewTimeline != 2 || recovery.LastCommitTime == nil {
		t.Errorf("the report is %+v, expected the log's end on timeline 1", recovery)
	}
	restored.expectValue("SELECT pg_tablespace_location("+oid+") || current_setting('wal_keep_size')", f.getPath("a dir's %f", "tablespaces", oid)+"1GB")
	restored.expectValue("SELECT gid FROM pg_prepared_xacts", "pending")
	// The copy shares no file with the original or the backup.
	restored.execute("DELETE FROM commits", "CHECKPOINT")
	restored.takeBackup("copy", "--format=tar", "--wal-method=stream")
	restored.expectOnlyCommits("")
	restored, _ = f.restoreBackup("tar", "mapped", "--tablespace", oid+"=mapped-space")
	restored.expectValue("SELECT pg_tablespace_location("+oid+")", f.getPath("mapped-space"))
	restored.expectOnlyCommits("1,2,3")
	for index, target := range []string{"--target-time=" + middle, "--target-name=it's 100%", "--target-lsn=" + lsn} {
		restored, recovery = f.restoreBackup([]string{"plain", "tar"}[index%2], fmt.Sprint("target-", index), target)
		require.Equal(t, "is_log_end", recovery.IsLogEnd, false)
		restored.expectOnlyCommits("1,2")
	}

	// Each refusal leaves the directory as the next needs it.
	f.expectRestoreFailure(2, "with a zone", "plain", "refused", "--target-time", "2027-01-08 09:30")
	f.expectRestoreFailure(2, "before any commit", "plain", "refused", "--target-time", "0001-01-01 00:00:00+00")
	f.expectRestoreFailure(3, "is before the backup", "plain", "refused", "--target-time", early)
	f.expectRestoreFailure(3, "is not empty", "plain", "primary")
	f.expectRestoreFailure(3, "within the backup", "plain", "plain/inner")
	f.expectRestoreFailure(3, "no backup_manifest", "primary", "refused")
	f.expectRestoreFailure(3, "no tablespace with the OID 1", "plain", "refused", "--tablespace", "1=unused")
	f.expectRestoreFailure(3, "the backup is of a copy", "copy", "refused")
	withChangedFile(t, f.getPath("plain", "PG_VERSION"), func([]byte) []byte { return []byte("99\n") }, func() {
		f.expectRestoreFailure(3, "not a complete base backup", "plain", "refused")
	})

	// A failed replay cannot be started, and continues only to the same target.
	f.expectRestoreFailure(1, "recovery ended before configured recovery target was reached", "plain", "refused", "--target-name", "later")
	f.startServer("refused").expectFailure("must specify")
	f.expectRestoreFailure(3, "to another target", "plain", "refused")
	primary.execute("INSERT INTO commits VALUES (4)", "SELECT pg_create_restore_point('later')", "INSERT INTO commits VALUES (5)")
	restored, _ = f.restoreBackup("plain", "refused", "--target-name", "later")
	restored.expectOnlyCommits("1,2,3,4")
	primary.expectOnlyCommits("1,2,3,4,5")
	require.Equal(t, "the backup's recovery_end_command ran", fileExists(f.getPath("ended")), false)
}

// Two copies that are restored at one point have the same timeline, and checkpoints at the same positions.
func TestPostgresRestoreCommandRefusesTheBackupOfATestRestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)")
	primary.stop(syscall.SIGQUIT)
	receiver.stop(syscall.SIGTERM)
	rehearsal, _ := f.restoreBackup("backup", "rehearsal")
	rehearsal.execute("DELETE FROM commits")
	rehearsal.takeBackup("rehearsal-backup")
	second, _ := f.restoreBackup("backup", "second")
	f.startReceiver(second)
	second.changeSetting("synchronous_standby_names", "epochlog")
	second.takeBackup("second-backup")
	second.execute("INSERT INTO commits VALUES (2)")
	f.expectRestoreFailure(3, "the backup is of a copy", "rehearsal-backup", "refused")
	restored, _ := f.restoreBackup("second-backup", "restored")
	restored.expectOnlyCommits("1,2")
	restored, recovery := f.restoreBackup("backup", "first-timeline", "--target-timeline", "1")
	require.Equal(t, "the report", [2]walformat.Timeline{recovery.Timeline, recovery.NewTimeline}, [2]walformat.Timeline{1, 3})
	restored.expectOnlyCommits("1")
}

// Debian keeps the configuration outside the data directory, so its backups have none.
func TestPostgresRestoreCommandNeedsNoConfigurationInTheBackup(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	require.NoError(t, os.Rename(f.getPath("primary", "postgresql.conf"), f.getPath("external.conf")))
	primary := f.startServer("primary", "config_file="+f.getPath("external.conf"), "data_directory="+f.getPath("primary"), synchronousSetting, "max_prepared_transactions=2").awaitWritable()
	f.startReceiver(primary)
	primary.execute("CREATE TABLE commits (id bigint)")
	primary.takeBackup("backup")
	f.run("psql", primary.dsn, "--command", "BEGIN; INSERT INTO commits VALUES (1); PREPARE TRANSACTION 'pending'")
	status, stdout, stderr := f.runRestore("backup", "reported")
	if status != 0 || !regexp.MustCompile(`^Recovery ended at 0/[0-9A-F]+ on timeline 1, which is the end of the log\.`).MatchString(stdout) {
		t.Fatalf("status %d: %s%s", status, stdout, stderr)
	}
	restored, _ := f.restoreBackup("backup", "restored")
	restored.execute("COMMIT PREPARED 'pending'")
	restored.expectOnlyCommits("1")
}

// The layout is Debian's. The restore must neither override the operator's file, nor leave the database without that setting.
func TestPostgresRestoreAddsWALKeepSizeOnlyIfTheDatabaseHadNone(t *testing.T) {
	t.Parallel()
	for configured, expected := range map[string]string{"8GB": "8GB", "0": "1GB"} {
		t.Run(configured, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, nil)
			f.initDatabase("primary", smallSegments)
			f.writeFile("primary/postgresql.conf", "wal_keep_size = "+configured+"\n")
			require.NoError(t, os.Rename(f.getPath("primary", "postgresql.conf"), f.getPath("external.conf")))
			configuration := "config_file=" + f.getPath("external.conf")
			primary := f.startServer("primary", configuration, synchronousSetting).awaitWritable()
			receiver := f.startReceiver(primary)
			f.awaitVerifiedState(primary)
			primary.takeBackup("backup")
			primary.execute("CREATE TABLE commits ()", "SELECT pg_switch_wal()")
			primary.awaitSavedWAL()
			primary.stop(syscall.SIGQUIT)
			receiver.stop(syscall.SIGTERM)
			if status, stdout, stderr := f.runRestore("backup", "restored"); status != 0 {
				t.Fatalf("status %d: %s%s", status, stdout, stderr)
			}
			restored := f.startServer("restored", configuration).awaitWritable()
			restored.expectValue("SHOW wal_keep_size", expected)
			if receiver, cause := f.offerServer(restored); receiver == nil {
				t.Fatalf("the log refused the restore: %s", cause)
			}
		})
	}
}
