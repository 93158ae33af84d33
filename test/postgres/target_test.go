package postgres

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/restore"
)

// An extracted tar backup has no manifest, and timeline 1 has no history.
func TestPostgresRecoveryRefusesAnOldTargetWithoutAManifest(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)")
	middle := primary.getValue("SELECT (now() AT TIME ZONE 'EST')::text")
	primary.execute("INSERT INTO commits VALUES (2)")
	const promote = "\nrecovery_target_action = promote\n"
	for index, target := range []string{"recovery_target_time = '2020-03-01 09:30:00+01'", "recovery_target_time = '2020-03-01 09:30:00 europe/berlin'", "recovery_target_lsn = '0/100000'"} {
		f.startManualRecovery("backup", fmt.Sprint("old-", index), target+promote, false).expectFailure("is before this backup")
	}
	f.startManualRecovery("backup", "new", "recovery_target_time = '"+middle+" EST'"+promote, false).awaitWritable().expectOnlyCommits("1")
	f.startManualRecovery("backup", "other-format", "recovery_target_time = '"+strings.ReplaceAll(middle, "-", "/")+" -5'"+promote, false).awaitWritable().expectOnlyCommits("1")

	f.writeFile("prepared.conf", "recovery_target = immediate"+promote)
	require.NoError(t, os.Chtimes(f.getPath("prepared.conf"), time.Time{}, time.Now().Add(-time.Hour)))
	f.startManualRecovery("backup", "prepared", "include '../prepared.conf'", false).awaitWritable().expectOnlyCommits("")
	f.writeFile("backup/postgresql.conf", "recovery_target = immediate"+promote)
	require.NoError(t, os.Chtimes(f.getPath("backup", "postgresql.conf"), time.Time{}, time.Now().Add(-time.Hour)))
	require.NoError(t, os.Remove(f.getPath("backup", "backup_manifest")))
	f.writeFile("backup/recovery.signal", "")
	f.startServer("backup", "restore_command="+f.formatRestoreCommand("")).expectFailure("is left from before this backup")
}

func TestPostgresRestoreJudgesAStandbysBackupByItsWAL(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary(keepWALSetting, quietSetting)
	standby := f.startStandby(primary, "standby", "")
	earlyTime, earlyLSN := primary.getValue("SELECT now()::text"), primary.getValue("SELECT pg_create_restore_point('early')::text")
	primary.execute("INSERT INTO commits VALUES (1)")
	// A backup that ends with a shutdown checkpoint is consistent before any record, so PostgreSQL refuses no target.
	lastLSN := primary.getValue("SELECT pg_current_wal_insert_lsn()::text")
	primary.stop(syscall.SIGINT)
	standby.awaitCondition("pg_last_wal_replay_lsn() > '" + lastLSN + "' AND pg_last_wal_replay_lsn() >= pg_last_wal_receive_lsn()")
	standby.execute("SELECT pg_wal_replay_pause()")
	standby.awaitCondition("pg_get_wal_replay_pause_state() = 'paused'")
	primary = primary.restart("primary", synchronousSetting, keepWALSetting, quietSetting)
	primary.execute("INSERT INTO commits VALUES (2)")
	middle := primary.getValue("SELECT now()::text")
	padded := primary.getValue("SELECT pg_walfile_name(pg_switch_wal())")
	primary.execute("INSERT INTO commits VALUES (3)")
	standby.takeBackup("delayed", "--wal-method=stream")
	f.expectRestoreFailure(3, "is before the backup", "delayed", "refused", "--target-lsn", earlyLSN)
	f.expectRestoreFailure(3, "is before the backup", "delayed", "refused", "--target-time", earlyTime)
	restored, _ := f.restoreBackup("delayed", "middle", "--target-time", middle)
	restored.expectOnlyCommits("1,2")

	standby.execute("SELECT pg_wal_replay_resume()")
	standby.awaitCondition("count(*) = 3 FROM commits")
	standby.stop(syscall.SIGINT) // That advances the point at which its backups are consistent.
	standby = f.restartStandby("standby", "")
	standby.awaitCondition("count(*) = 3 FROM commits")
	standby.takeBackup("padded", "--wal-method=stream")
	withChangedFile(t, f.getPath("padded", "pg_wal", padded), func(wal []byte) []byte {
		return append(wal[:len(wal)/2], bytes.Repeat([]byte{1}, len(wal)/2)...)
	}, func() { f.cluster.MustRun("", "postgres", "trim", "--dry-run", f.getPath("padded")) })

	require.NoError(t, os.RemoveAll(f.getPath("padded", "pg_wal")))
	f.expectRestoreFailure(3, "it is of a standby and lacks its WAL", "padded", "refused")
	restored, _ = f.restoreBackup("padded", "unverified", "--allow-unverified-backup")
	restored.expectOnlyCommits("1,2,3")
}

func TestPostgresRestoreWritesToNoDirectoryThatIsInUse(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	primary.takeBackup("backup")
	require.NoError(t, os.Mkdir(f.getPath("space"), 0o700))
	f.grantAccess(f.getPath("space"))
	primary.execute("INSERT INTO commits VALUES (1)", "SELECT pg_create_restore_point('before')",
		"CREATE TABLESPACE space LOCATION '"+f.getPath("space")+"'", "ALTER TABLE commits SET TABLESPACE space", "INSERT INTO commits VALUES (2)")
	restored, _ := f.restoreBackup("backup", "before", "--target-name", "before")
	restored.expectOnlyCommits("1")
	f.expectRestoreFailure(1, "another database has files in that directory", "backup", "restored")
	f.expectRestoreFailure(3, "repeat its --tablespace flags", "backup", "restored", "--tablespace", "1=space")
	for _, lsn := range []string{"3/1A00 0138", "0/58OOOOO", "1/100000000"} {
		f.expectRestoreFailure(2, "expected an LSN", "backup", "by-lsn", "--target-lsn", lsn)
	}
	if status, stdout, stderr := f.runRestore("backup", "standby", "--standby"); status != 0 {
		t.Fatalf("restore --standby gave status %d: %s%s", status, stdout, stderr)
	}
	f.startServer("standby").expectFailure("another database has files in that directory")
	primary.expectOnlyCommits("1,2")

	versionDirectories, err := filepath.Glob(f.getPath("space", "PG_*"))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(versionDirectories[0]))
	restored, _ = f.restoreBackup("backup", "restored")
	restored.expectOnlyCommits("1,2")
}

// The Go runtime exits with 2 if it cannot start. The script stands in for it, in the line that the help prints.
func TestPostgresRecoveryAbortsIfRestoreWALCannotStart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("restored", smallSegments)
	require.NoError(t, os.WriteFile(f.getPath("failing"), []byte("exit 2\n"), 0o644))
	_, example, _ := strings.Cut(f.cluster.MustRun("", "postgres", "restore-wal", "--help"), "  restore_command = ")
	example, _, _ = strings.Cut(example, "\n")
	f.writeFile("restored/postgresql.conf", "restore_command = "+strings.Replace(example, "epochlog postgres", "sh ../failing", 1)+"\n")
	f.writeFile("restored/recovery.signal", "")
	f.startServer("restored").expectFailure("exit code 200")
}

func TestPostgresRestoreLeavesADatabaseThatWasRecoveredByOtherMeans(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)")
	// A copy through an object store has no empty directory.
	require.NoError(t, exec.CommandContext(t.Context(), "find", f.getPath("backup"), "-type", "d", "-empty", "-delete").Run())
	arguments := []string{"backup", "restored", "--target-name", "absent"}
	f.expectRestoreFailure(1, "before configured recovery target", arguments...)
	restored := f.startServer("restored", "restore_command="+f.formatRestoreCommand("")).awaitWritable()
	f.expectRestoreFailure(3, "is not empty", arguments...)
	restored.stop(syscall.SIGINT)
	f.expectRestoreFailure(3, "is not empty", arguments...)
	restored.restart("restored").expectOnlyCommits("1")
}

func TestPostgresRestoreWALAppliesItsTimeoutToAHungStore(t *testing.T) {
	t.Parallel()
	silent, directory := startProxy(t, ""), t.TempDir()
	silent.setBlocked(true)
	settings := fmt.Sprintf("version = 1\nendpoint = 'http://%s'\nregion = 'test'\naccess_key_id = 'id'\nsecret_access_key = 'key'\n", silent.address)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "archive.toml"), []byte(settings), 0o600))
	result := clustertest.RunBinary(t, directory, "", "postgres", "restore-wal", "--archive", "s3://bucket/wal", "--archive-settings", "archive.toml", "--timeout", "200ms", "00000002.history", "output")
	if result.Status != 200 || !strings.Contains(result.Stderr, "has not answered for 200ms") {
		t.Fatalf("restore-wal gave %v, expected status 200 after its own timeout", result)
	}
}

func TestPostgresRecoveryRefusesAnOldTargetInAnEditedFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	f.writeFile("primary/postgresql.auto.conf", "recovery_target = immediate\nrecovery_target_action = shutdown\n")
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	f.startReceiver(primary)
	f.awaitDatabase("attached", func(database *admin.DatabaseStatus) bool { return database.Attached })
	primary.takeBackup("backup")
	primary.execute("CREATE TABLE commits ()")
	f.startManualRecovery("backup", "restored", "", false).expectFailure("is left from before this backup")
}

func TestPostgresRecoveryRefusesATargetInAFileIfTheLogHasNoTargets(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	f.initDatabase("primary", smallSegments)
	f.writeFile("primary/postgresql.auto.conf", "recovery_target = immediate\nrecovery_target_action = promote\n")
	primary := f.startServer("primary", keepWALSetting).awaitWritable()
	primary.execute("CREATE TABLE commits (id bigint)")
	primary.takeBackup("backup")
	// The log gets only WAL, as from a release before the receiver stored the server's state.
	numbers, err := query[int64](primary, "INSERT INTO commits VALUES (1) RETURNING div(pg_current_wal_insert_lsn() - '0/0', 1 << 20)::bigint")
	require.NoError(t, err)
	primary.execute("SELECT pg_switch_wal()")
	f.appendSegment(primary, "primary", uint64(numbers[0]-1))
	f.appendSegment(primary, "primary", uint64(numbers[0]))
	f.startManualRecovery("backup", "restored", "", false).expectFailure("may be left from before this backup")
	f.startServer("restored", "recovery_target=immediate").awaitWritable().expectOnlyCommits("")
	f.startManualRecovery("backup", "complete", "recovery_target = ''", false).awaitCondition("count(*) = 1 FROM commits")
}

func TestPostgresRecoveryWithoutTheTrapFailsAtItsFirstUse(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	primary.takeBackup("backup", "--wal-method=stream")
	primary.execute("INSERT INTO commits VALUES (1)")
	command := strings.TrimPrefix(f.formatRestoreCommand(""), restore.RestoreCommandPrefix)
	f.writeFile("trapped", restore.RestoreCommandPrefix+strings.NewReplacer("%f", "$1", "%p", "$2").Replace(command))
	for _, signalFile := range []string{"standby.signal", "recovery.signal"} {
		f.copyDirectory("backup", signalFile, signalFile)
		// A trap within a script does not cover the start of that script.
		for _, line := range []string{command, "exec " + command, "true; " + command + " || exit $?", "sh ../trapped %f %p"} {
			f.startServer(signalFile, "restore_command="+line).expectFailure("restore_command lacks the trap")
		}
	}
	f.startServer("recovery.signal", keepWALSetting, "restore_command="+restore.RestoreCommandPrefix+"sh ../trapped %f %p").awaitWritable().expectOnlyCommits("1")
}

// The test stands for a daemon that runs restore-wal for the server. As in another PID namespace, the server is no ancestor of it.
func TestPostgresRestoreWALChecksTheTrapOfAServerThatIsNotItsAncestor(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	primary.takeBackup("standby", "--wal-method=stream")
	f.writeFile("standby/standby.signal", "")
	for prefix, expectedStatus := range map[string]int{"": 200, restore.RestoreCommandPrefix: 1} {
		standby := f.startServer("standby", keepWALSetting, "restore_command="+prefix+"false")
		standby.awaitCondition("pg_is_in_recovery()")
		result := clustertest.RunBinary(t, f.getPath("standby"), "", "--context", f.cluster.GetContextPath(),
			"postgres", "restore-wal", "00000002.history", "output")
		if result.Status != expectedStatus || strings.Contains(result.Stderr, "lacks the trap") != (prefix == "") {
			t.Fatalf("with the prefix %q restore-wal gave %v, expected status %d", prefix, result, expectedStatus)
		}
		standby.stop(syscall.SIGINT)
	}
}

// The files are removed after the server has read them, so restore-wal sees what it would in a container without them.
func TestPostgresRestoreWALRefusesALineThatItCannotSee(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	primary.takeBackup("standby", "--wal-method=stream")
	f.writeFile("standby/standby.signal", "")
	trapped := "restore_command = '" + strings.ReplaceAll(restore.RestoreCommandPrefix, "'", "''") + "false'\n"
	runRestoreWAL := func(directory, path string) clustertest.Result {
		return clustertest.RunBinary(t, directory, "", "--context", f.cluster.GetContextPath(), "postgres", "restore-wal", "00000002.history", path)
	}
	for _, test := range []struct {
		configuration, automatic string
		expectedStatus           int
	}{
		{"include '../outside.conf'\n", "", 200},
		{trapped + "include_if_exists '../outside.conf'\n", "", 200},
		{"include '../outside.conf'\n", trapped, 1},
		{trapped + "include_if_exists 'absent.conf'\n", "", 1},
	} {
		f.writeFile("outside.conf", "restore_command = 'false'\n")
		require.NoError(t, os.WriteFile(f.getPath("standby", "postgresql.conf"), []byte(test.configuration), 0o600))
		require.NoError(t, os.WriteFile(f.getPath("standby", "postgresql.auto.conf"), []byte(test.automatic), 0o600))
		standby := f.startServer("standby", keepWALSetting)
		standby.awaitCondition("pg_is_in_recovery()")
		require.NoError(t, os.Remove(f.getPath("outside.conf")))
		result := runRestoreWAL(f.getPath("standby"), "output")
		if result.Status != test.expectedStatus || strings.Contains(result.Stderr, "outside.conf may set it") != (result.Status == 200) {
			t.Fatalf("with %+v restore-wal gave %v", test, result)
		}
		standby.stop(syscall.SIGINT)
	}
	if result := runRestoreWAL(f.directory, "standby/pg_wal/RECOVERYHISTORY"); result.Status != 200 {
		t.Fatalf("outside the data directory restore-wal gave %v, expected status 200", result)
	}
}

// The line stands for a wrapper that fails with the status that means the end of the WAL.
func TestPostgresRecoveryDoesNotEndAtAFalseEndOfTheWAL(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	primary.takeBackup("restored", "--wal-method=stream")
	primary.execute("INSERT INTO commits VALUES (1)")
	f.writeFile("restored/recovery.signal", "")
	command := strings.TrimPrefix(f.formatRestoreCommand(""), restore.RestoreCommandPrefix)
	failingSetting := "restore_command=" + restore.RestoreCommandPrefix + "case %f in *.history) " + command + ";; *) exit 1;; esac"
	f.startServer("restored", keepWALSetting, failingSetting).expectFailure("but the log reaches")
	f.startServer("restored", keepWALSetting, failingSetting, "recovery_target_timeline=latest").expectFailure("but the log reaches")
	f.startServer("restored", keepWALSetting, "restore_command="+f.formatRestoreCommand("")).awaitWritable().expectOnlyCommits("1")
}
