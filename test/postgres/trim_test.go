package postgres

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

// getSavedOffset waits for the log's primary. A status lacks the offset if that node takes over 1 s to answer.
func (f *fixture) getSavedOffset() client.Offset {
	f.t.Helper()
	bounds, err := f.cluster.NewClient().GetBounds(f.cluster.NewContext())
	require.NoError(f.t, err)
	return bounds.SavedOffset
}

func (f *fixture) getFirstOffset() uint64 {
	f.t.Helper()
	bounds, err := f.cluster.NewClient().GetBounds(f.cluster.NewContext())
	require.NoError(f.t, err)
	return uint64(bounds.FirstOffset)
}

// expectTrimRefusal checks that a trim for backup is refused with a reason that includes expectedText.
func (f *fixture) expectTrimRefusal(backup, expectedText string, flags ...string) {
	f.t.Helper()
	result := f.cluster.Run("", append([]string{"postgres", "trim", f.getPath(backup)}, flags...)...)
	if result.Status != 3 || !strings.Contains(result.Stderr, expectedText) {
		f.t.Errorf("trim for %s: expected exit status 3 and %q: %v", backup, expectedText, result)
	}
}

// trimAtTerminal runs a trim whose stdin is a pseudoterminal, and returns its output.
func (f *fixture) trimAtTerminal(backup, answer string) (string, error) {
	master, terminal := clustertest.OpenTerminal(f.t)
	_, err := fmt.Fprintln(master, answer)
	require.NoError(f.t, err)
	command := clustertest.NewCommand(f.cluster.NewContext(), f.t, "--context", f.cluster.GetContextPath(), "postgres", "trim", f.getPath(backup))
	command.Stdin = terminal
	output, err := command.CombinedOutput()
	return string(output), err
}

// takeInterruptedBackup kills pg_basebackup once it has written to firstFile.
func (s *server) takeInterruptedBackup(name, firstFile string, arguments ...string) {
	arguments = append([]string{"--dbname", s.dsn, "--pgdata", name, "--checkpoint=fast", "--wal-method=none", "--max-rate=1M"}, arguments...)
	backup := startProcess(s.t, s.installation.newCommand("pg_basebackup", arguments...), syscall.SIGKILL)
	clustertest.WaitUntil(s.t, func() error {
		info, err := os.Stat(s.installation.getPath(name, firstFile))
		if err == nil && info.Size() == 0 {
			return fmt.Errorf("%s in %s is still empty", firstFile, name)
		}
		return err
	})
	backup.stop(syscall.SIGKILL)
}

// findFile returns the first path in a backup that matches pattern.
func (i *installation) findFile(backup, pattern string) string {
	i.t.Helper()
	paths, err := filepath.Glob(i.getPath(backup, pattern))
	if err != nil || len(paths) == 0 {
		i.t.Fatalf("%s has no %s (error: %v)", backup, pattern, err)
	}
	return paths[0]
}

// withChangedFile runs check while a file has the content that change returns, or is absent for nil.
func withChangedFile(t testing.TB, path string, change func([]byte) []byte, check func()) {
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Rename(path, path+".original"))
	if changed := change(original); changed != nil {
		require.NoError(t, os.WriteFile(path, changed, 0o600))
	}
	check()
	require.NoError(t, os.Rename(path+".original", path))
}

func removeContent([]byte) []byte           { return nil }
func truncateContent(content []byte) []byte { return content[:len(content)/2] }
func flipBit(content []byte) []byte {
	content[len(content)/2] ^= 1
	return content
}

func TestPostgresTrimAcceptsOnlyCompleteBackups(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	primary.takeBackup("good")
	tablespace, err := os.MkdirTemp("", "") //nolint:usetesting // The tar format limits the path to 99 bytes.
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(tablespace) })
	f.grantAccess(tablespace)
	primary.execute(fmt.Sprintf("CREATE TABLESPACE second LOCATION '%s'", tablespace),
		"CREATE TABLE elsewhere TABLESPACE second AS SELECT generate_series(1, 1000)")
	moveTablespace := func(name string) string {
		return fmt.Sprintf("--tablespace-mapping=%s=%s", tablespace, f.getPath(name+"-tablespace"))
	}
	firstOffset := f.getFirstOffset()

	primary.takeInterruptedBackup("interrupted-tar", "base.tar", "--format=tar")
	f.expectTrimRefusal("interrupted-tar", "no backup_manifest")
	primary.takeInterruptedBackup("interrupted", "backup_label", moveTablespace("interrupted"))
	f.expectTrimRefusal("interrupted", "no backup_manifest")
	primary.takeBackup("plain", moveTablespace("plain"), "--write-recovery-conf")
	for _, pattern := range []string{"base/1/1259", "pg_tblspc/*/*/*/*", "backup_label", "backup_manifest"} {
		for _, change := range []func([]byte) []byte{removeContent, truncateContent, flipBit} {
			withChangedFile(t, f.findFile("plain", pattern), change, func() { f.expectTrimRefusal("plain", "not a complete base backup") })
		}
	}
	formats := [][]string{
		{"--compress=none", "--manifest-checksums=NONE"},
		{"--compress=client-gzip:1", "--manifest-checksums=SHA224"},
		{"--compress=server-lz4", "--manifest-force-encode"},
		{"--compress=client-zstd:1", "--wal-method=stream", "--write-recovery-conf"},
	}
	for index, arguments := range formats {
		name := fmt.Sprint("tar-", index)
		primary.takeBackup(name, append(arguments, "--format=tar")...)
		withChangedFile(t, f.findFile(name, "base.tar*"), truncateContent, func() { f.expectTrimRefusal(name, "not a complete base backup") })
		withChangedFile(t, f.findFile(name, "[0-9]*.tar*"), removeContent, func() { f.expectTrimRefusal(name, "pg_tblspc") })
		f.cluster.MustRun("", "postgres", "trim", "--dry-run", f.getPath(name))
	}
	if output, err := f.trimAtTerminal("plain", "n"); err == nil || !strings.Contains(output, "[y/N]") {
		t.Errorf("trim at a terminal printed %q with error %v, expected a question and a refusal", output, err)
	}
	if actual := f.getFirstOffset(); actual != firstOffset {
		t.Fatalf("refusals and dry runs moved the first offset from %d to %d", firstOffset, actual)
	}

	for _, name := range []string{"good", "plain", "tar-2"} {
		if name == "plain" {
			_, err := f.trimAtTerminal(name, "y")
			require.NoError(t, err)
		} else {
			f.cluster.MustRun("", "postgres", "trim", f.getPath(name))
		}
		clustertest.WaitUntil(t, func() error {
			if actual := f.getFirstOffset(); actual <= firstOffset {
				return fmt.Errorf("the first offset is still %d after the trim for %s", actual, name)
			}
			return nil
		})
		firstOffset = f.getFirstOffset()
	}
}

func TestPostgresTrimAcceptsOnlyBackupsThatTheLogContinues(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary("wal_keep_size=64MB")
	primary.takeBackup("good")
	primary.takeBackup("copy", "--wal-method=stream")
	primary.takeBackup("standby", "--wal-method=stream", "--write-recovery-conf")
	primary.execute("INSERT INTO commits VALUES (1)")

	// These share the log's LSNs: another database, a file copy on the same
	// timeline, and a test restore on the timeline that the log will take.
	f.initDatabase("other", smallSegments)
	other := f.startServer("other").awaitWritable()
	other.takeBackup("other-backup", "--format=tar")
	f.startServer("copy").awaitWritable().takeBackup("copy-backup", "--format=tar")
	f.startRecovery("good", "test", "").awaitWritable().takeBackup("test-backup")
	f.expectTrimRefusal("test-backup", "does not lead to the log's end")
	for range 8 {
		primary.execute("CHECKPOINT", "SELECT pg_switch_wal()")
	}
	primary.execute("INSERT INTO commits VALUES (2)")
	f.expectTrimRefusal("other-backup", "another database")
	f.expectTrimRefusal("copy-backup", "a copy that diverged")

	standby := f.startServer("standby")
	standby.awaitCondition("count(*) = 2 FROM commits")
	standby.takeBackup("standby-backup")
	f.expectTrimRefusal("standby-backup", "--wal-method=stream")
	for _, format := range []string{"plain", "tar"} {
		standby.takeBackup(format, "--wal-method=stream", "--format="+format)
		f.cluster.MustRun("", "postgres", "trim", "--dry-run", f.getPath(format))
	}
	standby.stop(syscall.SIGQUIT)

	// The log has the start of this backup, but never gets its end.
	slow := startProcess(t, f.newCommand("pg_basebackup", "--dbname", primary.dsn, "--pgdata", "unsaved",
		"--checkpoint=fast", "--no-sync", "--wal-method=none", "--max-rate=16M"), syscall.SIGKILL)
	primary.awaitCondition("count(*) = 1 FROM pg_stat_progress_basebackup WHERE backup_streamed > 0")
	receiver.stop(syscall.SIGKILL)
	slow.awaitExit()
	f.expectTrimRefusal("unsaved", "check that the receiver is running", "--timeout", "5s")
	primary.stop(syscall.SIGQUIT)

	second := f.startRecovery("good", "second", "", synchronousSetting).awaitWritable()
	f.startReceiver(second)
	second.execute("INSERT INTO commits VALUES (3)")
	f.expectTrimRefusal("unsaved", "does not lead to the log's end")
	f.expectTrimRefusal("test-backup", "does not lead to the log's end")
	expectCommits(f.startRecovery("good", "restored", "").awaitWritable(), 1, 2, 3)
}

func TestPostgresTrimAndRestoreRefuseTheStandbyOfACopyThatDivergedAfterItsRestartpoint(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.stop(syscall.SIGINT) // Its last checkpoint is in the log, and a copy starts without another.
	receiver.stop(syscall.SIGKILL)
	f.copyDirectory("primary", "copy")
	f.copyDirectory("primary", "follower", "standby.signal")
	diverged := f.startServer("copy").awaitWritable()
	follower := f.startServer("follower", "primary_conninfo="+diverged.dsn)
	diverged.execute("INSERT INTO commits VALUES (-1)")
	follower.awaitCondition("count(*) = 1 FROM commits")
	follower.stop(syscall.SIGINT) // It flushes the diverged page.
	follower = f.startServer("follower", "primary_conninfo="+diverged.dsn)
	follower.awaitCondition("count(*) = 1 FROM commits")
	follower.takeBackup("backup", "--wal-method=stream")

	primary = f.startServer("primary", synchronousSetting).awaitWritable()
	f.startReceiver(primary)
	primary.execute("INSERT INTO commits SELECT generate_series(1, 1000)")
	f.expectTrimRefusal("backup", "differs from the backup's")
	f.expectRestoreFailure(3, "differs from the backup's", "backup", "restored")
}
