package postgres

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// commitRow returns a time after that commit, and before the next.
func (s *server) commitRow(id int) string {
	s.execute(fmt.Sprintf("INSERT INTO commits VALUES (%d)", id))
	return s.getValue("SELECT clock_timestamp()::text")
}

func (f *fixture) flipBackupBit(id string) {
	part := f.listBackupFiles(id, "00000001.*")[0]
	content, err := os.ReadFile(part)
	require.NoError(f.t, err)
	content[len(content)/2] ^= 1
	require.NoError(f.t, os.Chmod(part, 0o640))
	require.NoError(f.t, os.WriteFile(part, content, 0))
}

// Both generations have the same system ID, timeline and LSNs.
func TestPostgresRestoreStaysOnOneSideOfAStartOver(t *testing.T) {
	t.Parallel()
	f, url := newArchivingFixture(t)
	f.setPolicy("recovery_window", "35d")
	restartpoints := []string{"max_wal_size=2MB", "min_wal_size=2MB", "wal_keep_size=64MB"}
	primary, receiver := f.startPrimary()
	beforeSnapshot := f.createBackup("--dsn", primary.dsn)
	primary.takeBackup("plain")
	primary.execute("INSERT INTO commits VALUES (1)", walPadding, "COMMENT ON TABLE commits IS 'padded'")
	primary.stop(syscall.SIGINT)
	receiver.stop(syscall.SIGTERM)
	f.copyDirectory("primary", "snapshot")
	runJob := func(name string, firstID int) (backupID, lastTime string) {
		primary = f.startServer(name, synchronousSetting).awaitWritable()
		receiver = f.startReceiver(primary)
		for id := firstID; id < firstID+4; id++ {
			primary.execute(walPadding, "CHECKPOINT")
			if lastTime = primary.commitRow(id); id == firstID+1 {
				backupID = f.createBackup("--dsn", primary.dsn)
			}
		}
		primary.execute("SELECT pg_create_restore_point('nightly')", walPadding, "COMMENT ON TABLE commits IS 'padded'")
		f.awaitArchived()
		receiver.stop(syscall.SIGTERM)
		primary.stop(syscall.SIGQUIT)
		return backupID, lastTime
	}
	rolledBack, oldTime := runJob("primary", 10)
	f.startOver()
	present, _ := runJob("snapshot", 20)

	const oldRows = "1,10,11,12,13"
	toOldTime := []string{"--archive", url, "--target-time", oldTime}
	f.restoreFromArchive(rolledBack, "by-pin", toOldTime...).expectOnlyCommits(oldRows)
	f.restoreFromArchive(present, "by-name", "--archive", url, "--target-name", "nightly").expectOnlyCommits("1,20,21,22,23")
	// A restartpoint moves pg_control past the start of the later generation.
	f.restoreFromArchive(beforeSnapshot, "long", append(toOldTime, "--backup", beforeSnapshot,
		"--setting", restartpoints[0], "--setting", restartpoints[1])...).expectOnlyCommits(oldRows)
	byHand := f.startRecovery("plain", "by-hand", "--archive "+url,
		append(restartpoints, "recovery_target_time="+oldTime, "recovery_target_action=promote")...)
	byHand.awaitWritable().expectOnlyCommits(oldRows)
	f.expectCommandFailure("recovery_window needs this backup", "postgres", "backup", "delete", beforeSnapshot, "--yes")
	f.cluster.MustRun("", "postgres", "backup", "delete", rolledBack, "--yes")
}

func TestPostgresRestoreResolvesItsTargetOnce(t *testing.T) {
	t.Parallel()
	f, _ := newArchivingFixture(t)
	primary, receiver := f.startPrimary("track_commit_timestamp=on")
	first := f.createBackup("--dsn", primary.dsn)
	primary.execute("CREATE DATABASE imaging")
	beforeDrop := primary.commitRow(1)
	primary.execute("DROP DATABASE imaging", "SELECT pg_create_restore_point('nightly')")
	afterTwo := primary.commitRow(2)
	second := f.createBackup("--dsn", primary.dsn)
	primary.execute("INSERT INTO commits VALUES (3)", "SELECT pg_create_restore_point('nightly')", "INSERT INTO commits VALUES (4)")
	f.flipBackupBit(second)

	// The repetition continues with the older backup, and with the restore point that follows the damaged one.
	f.expectRestoreFailure(1, "repeat this command", "by-name", "--target-name", "nightly", "--bin-directory", f.directory)
	f.restoreFromArchive(first, "by-name", "--target-name", "nightly").expectOnlyCommits("1,2,3")
	f.awaitArchived()
	f.expectCommandFailure("damaged object", "postgres", "backup", "delete", first, "--yes")
	require.Equal(t, "the states after the refused deletion", f.listBackups().getStates(first, second), "current damaged")

	committedAt := primary.getValue("SELECT (extract(epoch FROM pg_xact_commit_timestamp(xmin)) * 1e6)::bigint::text FROM commits WHERE id = 1")
	receiver.stop(syscall.SIGTERM)
	primary.stop(syscall.SIGQUIT)
	f.cluster.MustRun("", "postgres", "fence")
	status, stdout, stderr := f.runRestore("forked", "--target-time", beforeDrop, "--json")
	require.Equal(t, "the status of the restore, with the messages "+stderr, status, 0)
	// The receiver may commit an empty transaction at any time.
	reportedAt := decodeJSON[restore.Recovery](t, stdout).LastCommitTime.UnixMicro()
	require.Equal(t, "whether the reported commit precedes the last row's", reportedAt < walformat.ParseInteger(committedAt), false)
	forked := f.startServer("forked").awaitWritable()
	imaging := *forked
	imaging.dsn += " dbname=imaging"
	imaging.expectValue("SELECT current_database()::text", "imaging")
	forked.stop(syscall.SIGINT)
	forked = f.startServer("forked", synchronousSetting).awaitWritable()
	f.startReceiver(forked, "--allow-fork")
	forked.commitRow(5)
	f.expectRestoreFailure(3, "pass the --target-timeline", "abandoned", "--target-time", afterTwo)
	ranges := f.listBackups().Ranges
	require.Equal(t, "the timelines of the ranges", fmt.Sprint(len(ranges), ranges[0].Timeline, ranges[1].Timeline), "2 1 2")
	require.Equal(t, "whether the ranges overlap", ranges[1].From.Before(ranges[0].Until), false)
}

func TestPostgresBackupsFollowTheArchiveAndLackNoDatabase(t *testing.T) {
	t.Parallel()
	f, _ := newArchivingFixture(t)
	primary, _ := f.startPrimary("client_min_messages=error")
	require.NoError(t, os.Symlink(f.getPath("elsewhere"), f.getPath("primary", "pg_log")))
	result := f.cluster.Run("", "postgres", "backup", "create", "--dsn", primary.dsn)
	if result.Status != 0 || !strings.Contains(result.Stderr, `skipping special file "./pg_log"`) {
		t.Fatalf("create gave %v, expected a backup and the server's warning", result)
	}
	require.NoError(t, os.Symlink(f.getPath("elsewhere"), f.getPath("primary", "base", "99999")))
	f.expectCommandFailure("would lack files of the database", "postgres", "backup", "create", "--dsn", primary.dsn)

	id, move := f.listBackups().Backups[0].ID, []string{"policy", "set", "archive_url", "file://" + f.getPath("moved"), "--yes"}
	directory, err := filepath.Rel(f.getPath("archive"), filepath.Dir(f.listBackupFiles(id, "backup.json")[0]))
	require.NoError(t, err)
	f.expectCommandFailure("\n  "+directory+"\n", move...)
	change := fmt.Sprintf(`{"kind": "set_policy", "key": "archive_url", "value": %q}`, move[3])
	response := f.sendRequest(http.MethodPost, f.cluster.GetStatus().Configuration.Witnesses[0].Name, "/v1/changes", change)
	require.Equal(t, "whether it is refused: "+response, strings.Contains(response, "copy the backups"), true)
	require.NoError(t, os.Mkdir(f.getPath("moved"), 0o750))
	copying := exec.CommandContext(t.Context(), "cp", "-a", "--parents", directory, f.getPath("moved"))
	copying.Dir = f.getPath("archive")
	require.NoError(t, copying.Run())
	f.cluster.MustRun("", move...)
	primary.commitRow(1)
	f.awaitArchived()
	require.Equal(t, "the state in the new store", f.listBackups("--archive", move[3]).getStates(id), "current")
}

func TestPostgresBackupsOfThePreviousReleaseRestore(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the previous release")
	}
	t.Parallel()
	previous := clustertest.GetPreviousBinary(t)
	f := &fixture{installation: newInstallation(t), cluster: clustertest.StartPreviousRelease(t, clustertest.NewStableTopology(), previous)}
	f.installRestoreCommand(f.cluster.GetContextPath())
	url := f.startArchiving()
	runPrevious := func(arguments ...string) string {
		t.Helper()
		arguments = append([]string{"--context", f.cluster.GetContextPath(), "postgres", "backup"}, append(arguments, "--json")...)
		result := clustertest.RunExecutable(t, previous, f.directory, arguments...)
		require.Equal(t, fmt.Sprint("the status of ", result), result.Status, 0)
		return result.Stdout
	}
	primary, _ := f.startPrimary()
	older := decodeJSON[backupCreations](t, runPrevious("create", "--dsn", primary.dsn)).Logs[0].Backup.ID
	afterOne := primary.commitRow(1)
	primary.commitRow(2)
	f.awaitArchived()
	f.restoreFromArchive(older, "by-time", "--archive", url, "--target-time", afterOne).expectOnlyCommits("1")

	newer := f.createBackup("--dsn", primary.dsn)
	f.awaitArchived()
	require.Equal(t, "the states for that release", decodeJSON[backupList](t, runPrevious("list")).getStates(older, newer), "current current")
	runPrevious("delete", newer, "--yes")
	require.Equal(t, "the states after its deletion", f.listBackups().getStates(older, newer), "current incomplete")
	f.restoreFromArchive(older, "latest").expectOnlyCommits("1,2")
}
