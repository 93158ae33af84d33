package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

const rowDigest = `SELECT concat_ws(' ', (SELECT string_agg(id::text, ',' ORDER BY id) FROM commits),
	(SELECT count(*) FROM unlogged_rows), (SELECT sum(id) FROM spaced_rows))`

// archiveLastSegment waits until PostgreSQL's own archive has all commits.
func (s *server) archiveLastSegment() {
	segment := s.getValue("SELECT pg_walfile_name(pg_switch_wal())")
	s.awaitCondition(fmt.Sprintf("coalesce(last_archived_wal >= '%s', false) FROM pg_stat_archiver", segment))
}

// expectStockRows restores to the target of flags, such as --target-name=one, with PostgreSQL's own archive and with the log's backups.
func (f *fixture) expectStockRows(name string, source []string, flags ...string) {
	f.t.Helper()
	settings := []string{"restore_command=cp " + f.getPath("wal") + "/%f %p", "recovery_target_action=promote", "archive_mode=off"}
	for _, flag := range flags {
		settings = append(settings, "recovery_target_"+strings.TrimPrefix(flag, "--target-"))
	}
	stockName, link := name+"-stock", f.getPath(name+"-stock", "pg_tblspc", f.getTablespaceOID("stock"))
	f.copyDirectory("stock-space", name+"-space")
	require.NoError(f.t, exec.Command("cp", "-a", f.getPath("stock"), f.getPath(stockName)).Run())
	require.NoError(f.t, os.Remove(link))
	require.NoError(f.t, os.Symlink(f.getPath(name+"-space"), link))
	f.writeFile(stockName+"/recovery.signal", "")
	stock := f.startServer(stockName, settings...)
	if status, stdout, stderr := f.runRestore(append(append(flags, source...), name)...); status != 0 {
		f.t.Fatalf("restore %q %q gave status %d: %s%s", flags, source, status, stdout, stderr)
	}
	restored := f.startServer(name, "archive_mode=off").awaitWritable()
	require.Equal(f.t, fmt.Sprint("the rows at ", flags), restored.getValue(rowDigest), stock.awaitWritable().getValue(rowDigest))
	restored.stop(syscall.SIGQUIT)
	stock.stop(syscall.SIGQUIT)
	for _, directory := range []string{name, stockName} {
		require.NoError(f.t, os.RemoveAll(f.getPath(directory)))
	}
}

func (f *fixture) getTablespaceOID(name string) string {
	entries, err := os.ReadDir(f.getPath(name, "pg_tblspc"))
	require.NoError(f.t, err)
	return entries[0].Name()
}

func TestPostgresBackupsAcrossTimelinesAndAGapRestoreStockRows(t *testing.T) {
	t.Parallel()
	f, url := newArchivingFixture(t)
	shortDirectory, err := os.MkdirTemp("", "") //nolint:usetesting // A base backup refuses a tablespace path of 100 bytes.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(shortDirectory)) })
	space := filepath.Join(shortDirectory, "space")
	require.NoError(t, errors.Join(os.Mkdir(space, 0o700), os.Mkdir(f.getPath("wal"), 0o700)))
	f.grantAccess(shortDirectory)
	f.grantAccess(f.getPath("wal"))
	archiving := []string{"archive_mode=on", "archive_command=cp %p " + f.getPath("wal") + "/%f"}
	primary, receiver := f.startPrimary(archiving...)
	primary.execute(fmt.Sprintf("CREATE TABLESPACE space LOCATION '%s'", space),
		"CREATE TABLE spaced_rows (id int) TABLESPACE space", "CREATE UNLOGGED TABLE unlogged_rows AS SELECT 1 id")
	primary.takeBackup("stock", "--tablespace-mapping", space+"="+f.getPath("stock-space"))
	times := map[int]string{}
	commit := func(ids ...int) {
		for _, id := range ids {
			primary.execute(fmt.Sprintf("WITH r AS (INSERT INTO spaced_rows VALUES (%d)) INSERT INTO commits VALUES (%[1]d)", id))
			times[id] = "--target-time=" + primary.getValue("SELECT clock_timestamp()::text")
		}
	}
	fork := func(name string, flags ...string) {
		name = filepath.Join(shortDirectory, name)
		primary.archiveLastSegment()
		receiver.stop(syscall.SIGTERM)
		primary.stop(syscall.SIGQUIT)
		f.cluster.MustRun("", "postgres", "fence")
		if status, stdout, stderr := f.runRestore(append(flags, name)...); status != 0 {
			t.Fatalf("restoring %s gave status %d: %s%s", name, status, stdout, stderr)
		}
		historyPaths, err := filepath.Glob(filepath.Join(name, "pg_wal", "*.history")) // The replay ran without archive_mode.
		require.NoError(t, err)
		require.NoError(t, exec.Command("cp", slices.Concat([]string{"-a"}, historyPaths, []string{f.getPath("wal")})...).Run())
		primary = f.startServer(name, append(archiving, synchronousSetting)...).awaitWritable()
	}
	f.createBackup("--dsn", primary.dsn)
	commit(1, 2)
	creation := startProcess(t, clustertest.NewCommand(context.WithoutCancel(t.Context()), t,
		"--context", f.cluster.GetContextPath(), "postgres", "backup", "create", "--dsn", primary.dsn), syscall.SIGKILL)
	require.WaitUntil(t, clustertest.Timeout, "the backup starts", func() bool { return len(f.listBackupFiles("*", "00000000.*")) == 2 })
	commit(3) // This precedes the backup's end, unless the test is delayed.
	creation.awaitExit()
	require.Equal(t, "the exit status of create", creation.command.ProcessState.ExitCode(), 0)
	commit(4)
	// The restore point starts in one segment, and ends in the next.
	primary.execute(`DO $$ BEGIN PERFORM pg_switch_wal(); PERFORM pg_logical_emit_message(false, '', repeat('x', 1020000));
		WHILE (pg_current_wal_insert_lsn() - '0/0') % 1048576 < 1048576 - 80 LOOP PERFORM pg_logical_emit_message(false, '', ''); END LOOP;
		PERFORM pg_create_restore_point('straddling'); END $$`)
	commit(5, 6)
	fork("second", times[2])
	receiver = f.startReceiver(primary, "--allow-fork")
	commit(20, 21)
	f.createBackup("--dsn", primary.dsn)
	commit(22, 23)
	// A gap hides the end of timeline 2 and the start of timeline 3.
	f.awaitArchived()
	fork("third", times[5], "--target-timeline=1")
	f.cluster.MustRun("", "policy", "set", "archive_url", "none", "--yes", "--wait", "--allow-history-loss")
	f.startReceiver(primary, "--allow-fork")
	commit(30, 31)
	primary.execute(walPadding, walPadding)
	primary.takeBackup("elsewhere", "--format=tar")
	f.cluster.MustRun("", "postgres", "trim", f.getPath("elsewhere"))
	bounds, err := f.cluster.NewClient().GetBounds(f.cluster.NewContext())
	require.NoError(t, err)
	f.awaitFirstOffset(bounds.FirstOffset)
	f.awaitSegmentsRemoved(bounds.FirstOffset)
	f.cluster.MustRun("", "policy", "set", "archive_url", url, "--yes")
	f.createBackup("--dsn", primary.dsn)
	commit(32, 33)
	primary.archiveLastSegment()
	f.awaitArchived()

	cases := [][]string{
		nil, {times[2]}, {times[3]}, {times[4]}, {times[32]}, {"--target-name=straddling"}, {"--target-timeline=1"},
		{"--target-timeline=2", times[20]}, {"--target-timeline=2", times[22]}, {"--target-timeline=1", times[5]},
	}
	f.expectRestoreFailure(3, "a gap or a start-over", "cut-off", "--target-timeline=2")
	sources := [][]string{nil, {"--archive", url, "--allow-stale"}}
	for index, flags := range cases {
		f.expectStockRows(fmt.Sprint("case-", index), sources[index%2], flags...)
	}
}
