package postgres

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/s3test"
	"github.com/epochlog/epochlog/internal/portset"
	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/storage/envelope"
)

const walPadding = "SELECT pg_logical_emit_message(false, '', repeat('x', 3 << 20))"

type listedBackup struct {
	ID            string       `json:"id"`
	State         backup.State `json:"state"`
	ReachesLogEnd bool         `json:"reaches_log_end"`
	EndLSN        string       `json:"end_lsn"`
}

type backupList struct {
	Backups []listedBackup `json:"backups"`
	Ranges  []backup.Range `json:"ranges"`
}

func decodeJSON[T any](t testing.TB, text string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value))
	return value
}

type backupCreations struct {
	Logs []struct {
		Log       string       `json:"log"`
		Backup    listedBackup `json:"backup"`
		IsSkipped bool         `json:"is_skipped"`
		Error     string       `json:"error"`
	} `json:"logs"`
}

func (f *fixture) createBackup(arguments ...string) string {
	f.t.Helper()
	output := f.cluster.MustRun("", append([]string{"postgres", "backup", "create", "--json"}, arguments...)...)
	return decodeJSON[backupCreations](f.t, output).Logs[0].Backup.ID
}

func (f *fixture) listBackups(arguments ...string) backupList {
	f.t.Helper()
	return decodeJSON[backupList](f.t, f.cluster.MustRun("", append([]string{"postgres", "backup", "list", "--json"}, arguments...)...))
}

// getStates returns the states in the order of ids. That of a backup which reaches the log's end is "current".
func (l backupList) getStates(ids ...string) string {
	states := make([]string, len(ids))
	for index, id := range ids {
		for _, b := range l.Backups {
			if b.ID == id && b.ReachesLogEnd {
				states[index] = "current"
			} else if b.ID == id {
				states[index] = string(b.State)
			}
		}
	}
	return strings.Join(states, " ")
}

// restoreFromArchive is restoreBackup without a backup's directory.
func (f *fixture) restoreFromArchive(expectedID, name string, arguments ...string) *server {
	f.t.Helper()
	status, stdout, stderr := f.runRestore(append(arguments, name, "--json")...)
	if status != 0 {
		f.t.Fatalf("restoring %s gave status %d: %s%s", name, status, stdout, stderr)
	}
	require.Equal(f.t, "the backup of "+name, decodeJSON[restore.Recovery](f.t, stdout).Backup, expectedID)
	return f.startServer(name).awaitWritable()
}

func (f *fixture) expectCommandFailure(expectedText string, arguments ...string) {
	f.t.Helper()
	if result := f.cluster.Run("", arguments...); result.Status == 0 || !strings.Contains(result.Stdout+result.Stderr, expectedText) {
		f.t.Fatalf("%q gave %v, expected a failure with the text %q", arguments, result, expectedText)
	}
}

func (f *fixture) listBackupFiles(id, pattern string) []string {
	paths, err := filepath.Glob(f.getPath("archive", "*", "log-*", "backups", id, pattern))
	require.NoError(f.t, err)
	return paths
}

func TestPostgresRestorePicksTheBackupForItsTarget(t *testing.T) {
	t.Parallel()
	f, url := newArchivingFixture(t)
	primary, receiver := f.startPrimary()
	require.NoError(t, os.Mkdir(f.getPath("space"), 0o700))
	f.grantAccess(f.getPath("space"))
	primary.execute(fmt.Sprintf("CREATE TABLESPACE space LOCATION '%s'", f.getPath("space")),
		"CREATE TABLE wide TABLESPACE space AS SELECT id, repeat(md5(id::text), 30) FROM generate_series(1, 10000) id")
	const wideDigest = "SELECT md5(string_agg(wide::text, '' ORDER BY id)) FROM wide"
	oid, expectedDigest := primary.getValue("SELECT oid::text FROM pg_tablespace WHERE spcname = 'space'"), primary.getValue(wideDigest)
	tooEarly := primary.getValue("SELECT clock_timestamp()::text")
	f.expectRestoreFailure(3, "the archive has no backup", "none")

	first := f.createBackup("--dsn", primary.dsn)
	primary.execute("INSERT INTO commits VALUES (1)", "SELECT pg_create_restore_point('one')", walPadding, "INSERT INTO commits VALUES (2)")
	afterTwo := primary.getValue("SELECT clock_timestamp()::text")
	primary.execute("INSERT INTO commits VALUES (3)")
	afterThree := primary.getValue("SELECT pg_create_restore_point('three')::text")
	primary.execute("SELECT pg_create_restore_point('unused')", "INSERT INTO commits VALUES (4)")
	second := f.createBackup("--dsn", primary.dsn, "--jobs", "1")
	primary.execute("INSERT INTO commits VALUES (5)", "SELECT pg_create_restore_point('five')", "INSERT INTO commits VALUES (6)")

	f.restoreFromArchive(first, "by-name", "--target-name", "one").expectOnlyCommits("1")
	f.restoreFromArchive(first, "by-lsn", "--target-lsn", afterThree).expectOnlyCommits("1,2,3")
	f.expectRestoreFailure(3, "after the target", "too-early", "--target-time", tooEarly)
	f.expectRestoreFailure(3, "no transaction after", "too-late", "--target-time", time.Now().Add(time.Hour).Format(time.RFC3339))
	f.expectRestoreFailure(3, `no restore point named "on"`, "unknown", "--target-name", "on")
	f.expectRestoreFailure(3, "no tablespace with the OID 1", "unmapped", "--tablespace", "1=elsewhere")
	status, stdout, stderr := f.runRestore("planned", "--target-name", "five", "--dry-run")
	if status != 0 || !strings.Contains(stdout, second) || !strings.Contains(stdout, "Tablespace "+oid) || fileExists(f.getPath("planned")) {
		t.Fatalf("the dry run gave status %d, expected a plan for %s and no directory: %s%s", status, second, stdout, stderr)
	}

	// A recovery to a time abandons the second backup's WAL.
	receiver.stop(syscall.SIGTERM)
	primary.stop(syscall.SIGQUIT)
	f.cluster.MustRun("", "postgres", "fence")
	forked := f.restoreFromArchive(first, "by-time", "--target-time", afterTwo, "--tablespace", oid+"=mapped")
	forked.expectValue("SELECT pg_tablespace_location("+oid+")", f.getPath("mapped"))
	forked.stop(syscall.SIGINT)
	forked = f.startServer("by-time", synchronousSetting).awaitWritable()
	f.startReceiver(forked, "--allow-fork")
	forked.execute("INSERT INTO commits VALUES (7)")
	list := f.listBackups()
	require.Equal(t, "the states", list.getStates(first, second), "current restorable")
	require.Equal(t, "the timelines of the ranges", fmt.Sprint(len(list.Ranges), list.Ranges[0].Timeline, list.Ranges[1].Timeline), "2 1 2")
	f.awaitArchived()

	f.cluster.Must(f.cluster.Kill("main", "east"))
	f.expectRestoreFailure(3, "--allow-stale", "stale", "--archive", url)
	latest := f.restoreFromArchive(first, "latest", "--archive", url, "--allow-stale")
	latest.expectValue(wideDigest, expectedDigest)
	latest.expectOnlyCommits("1,2,7")
	f.restoreFromArchive(second, "abandoned", "--archive", url, "--allow-stale", "--target-timeline", "1").expectOnlyCommits("1,2,3,4,5,6")
	// Both ends of a listed range are targets.
	abandoned := f.listBackups("--archive", url).Ranges[0]
	for index, target := range []time.Time{abandoned.From, abandoned.Until.Add(-time.Microsecond)} {
		restored := f.restoreFromArchive([]string{first, second}[index], fmt.Sprint("end-", index),
			"--archive", url, "--target-timeline", "1", "--target-time", target.Format(time.RFC3339Nano))
		restored.expectValue("SELECT coalesce(string_agg(id::text, ',' ORDER BY id), '') FROM commits", []string{"", "1,2,3,4,5"}[index])
	}
}

func TestPostgresBackupUnderLoadServesADrillAndAStandby(t *testing.T) {
	t.Parallel()
	f, _ := newArchivingFixture(t)
	f.initDatabase("primary", smallSegments)
	f.writeFile("primary/postgresql.conf", fmt.Sprintf("archive_mode = always\narchive_command = 'pwd >> %s'\n", f.getPath("archivers")))
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	f.attachAsDocumented(primary)
	primary.execute("CREATE TABLE commits (id bigint PRIMARY KEY)")
	f.run("pgbench", "--initialize", "--quiet", primary.dsn)
	transactions := startLoad(primary, 2)
	transactions.awaitProgress()
	f.awaitCheck(1, "the archive has no backup")
	id := f.createBackup()
	check := f.cluster.Run("", "check", "--backup-timeout", "1m")
	require.Equal(t, "whether check mentions a backup", strings.Contains(check.Stdout, "backup"), false)
	f.expectCommandFailure("is older than", "check", "--max-backup-age", "1ms", "--backup-timeout", "1m")
	transactions.awaitProgress()

	require.NoError(t, os.Mkdir(f.getPath("drills"), 0o700))
	f.grantAccess(f.getPath("drills"))
	drill := f.newProgram(f.getPath("epochlog"), "postgres", "backup", "verify", "--restore", "--directory", "drills",
		"--context", "reader/context.toml", "--bin-directory", f.binaryDirectory)
	output, err := drill.CombinedOutput()
	if err != nil || !bytes.Contains(output, []byte("The last commit that it replayed")) {
		t.Fatalf("the drill gave %v: %s", err, output)
	}
	entries, err := os.ReadDir(f.getPath("drills"))
	require.NoError(t, err)
	require.Equal(t, "the number of files that the drill left", len(entries), 0)

	served := f.startFeed(f.issueBundle("reader", "serve", "--host", "127.0.0.1"), "127.0.0.1:0")
	for name, flags := range map[string][]string{"polling": nil, "streaming": {"--stream-from", served.address}} {
		if status, stdout, stderr := f.runRestore(append(flags, name, "--standby")...); status != 0 {
			t.Fatalf("restore --standby gave status %d: %s%s", status, stdout, stderr)
		}
	}
	restored := f.restoreFromArchive(id, "restored")
	restored.awaitCondition(balancesAgree)
	restored.stop(syscall.SIGQUIT)
	polling, streaming := f.startServer("polling", "wal_retrieve_retry_interval=100ms"), f.startServer("streaming")
	transactions.awaitProgress()
	primary.stop(syscall.SIGQUIT)
	transactions.workers.Wait()
	streaming.getWALReceiverID()
	for _, standby := range []*server{polling, streaming} {
		standby.awaitCommits(transactions)
		standby.awaitCondition("pg_is_in_recovery() AND " + balancesAgree)
	}
	archivers, err := os.ReadFile(f.getPath("archivers"))
	require.NoError(t, err)
	for directory := range strings.FieldsSeq(string(archivers)) {
		if name := filepath.Base(directory); name != "primary" && name != "restored" {
			t.Fatalf("the server in %s ran archive_command", directory)
		}
	}
}

func TestPostgresDamagedBackupDoesNotCount(t *testing.T) {
	t.Parallel()
	f, _ := newArchivingFixture(t)
	primary, _ := f.startPrimary()
	first := f.createBackup("--dsn", primary.dsn)
	primary.execute("INSERT INTO commits VALUES (1)")
	second := f.createBackup("--dsn", primary.dsn)
	primary.execute("INSERT INTO commits VALUES (2)")
	part := f.listBackupFiles(second, "00000001.*")[0]
	intact, err := os.ReadFile(part)
	require.NoError(t, err)
	damaged := bytes.Clone(intact)
	damaged[len(damaged)/2] ^= 1
	require.NoError(t, os.Chmod(part, 0o640))
	require.NoError(t, os.WriteFile(part, damaged, 0))

	f.restoreFromArchive(first, "restored").expectOnlyCommits("1,2")
	f.expectRestoreFailure(3, "damaged object", "named", "--backup", second)
	f.expectCommandFailure("cannot be restored", "postgres", "trim", "--backup", second)
	f.expectCommandFailure("CANNOT be restored", "postgres", "backup", "verify", second)
	require.Equal(t, "the states after the damage", f.listBackups().getStates(first, second), "current damaged")
	f.awaitCheck(1, "backup "+second+" cannot be restored")
	f.expectCommandFailure("--allow-last", "postgres", "backup", "delete", first, "--yes")

	require.NoError(t, os.WriteFile(part, intact, 0))
	f.cluster.MustRun("", "postgres", "backup", "verify", second)
	require.Equal(t, "the states after the repair", f.listBackups().getStates(first, second), "current current")
	concurrentDeletion := filepath.Join(filepath.Dir(part), "deleting-AAAAAA")
	require.NoError(t, os.WriteFile(concurrentDeletion, nil, 0o440))
	f.expectCommandFailure("--allow-last", "postgres", "backup", "delete", first, "--yes")
	require.NoError(t, os.Remove(concurrentDeletion))
	f.awaitArchived()
	f.cluster.MustRun("", "postgres", "backup", "delete", first, "--yes")
	require.Equal(t, "the files of a deleted backup", len(f.listBackupFiles(first, "*")), 0)

	// After an override, a copy of the server may have saved other WAL at the backup's end.
	descriptorPath := f.listBackupFiles(second, "backup.json")[0]
	original, err := os.ReadFile(descriptorPath)
	require.NoError(t, err)
	var descriptor backup.Descriptor
	require.NoError(t, envelope.ParseJSON(original, 1, &descriptor))
	descriptor.WALDigest[0] ^= 1
	changed, err := envelope.SealJSON(1, descriptor)
	require.NoError(t, errors.Join(err, os.Chmod(descriptorPath, 0o640), os.WriteFile(descriptorPath, changed, 0)))
	require.Equal(t, "the state with other WAL", f.listBackups().getStates(second), "lacks_wal")
	require.NoError(t, os.WriteFile(descriptorPath, original, 0))

	require.NoError(t, os.Remove(part))
	require.Equal(t, "the state without a part", f.listBackups().getStates(second), "damaged")
	f.awaitCheck(2, "no backup in the archive can be restored")
	if f.createBackup("--dsn", primary.dsn, "--if-older-than", "7d") == second {
		t.Fatal("a damaged backup counted as recent")
	}
}

func TestPostgresBackupWithoutItsWALDoesNotCount(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"expiry", "gap", "override"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			f, url := newArchivingFixture(t)
			primary, _ := f.startPrimary()
			first := f.createBackup("--dsn", primary.dsn)
			primary.execute(walPadding, "INSERT INTO commits VALUES (1)")
			primary.execute("SELECT pg_create_restore_point('one')", "INSERT INTO commits VALUES (2)")
			f.awaitArchived()
			if cause != "expiry" {
				f.cluster.MustRun("", "policy", "set", "archive_url", "none", "--yes", "--wait", "--allow-history-loss")
			}
			if cause == "override" {
				f.cluster.Must(f.cluster.Kill("east-1"))
				f.cluster.MustRun("", "policy", "set", "archive_interval", "1h", "--yes")
				f.cluster.MustRun("", "policy", "set", "archive_url", url, "--yes")
				second := f.createBackup("--dsn", primary.dsn)
				primary.stop(syscall.SIGQUIT)
				f.cluster.Must(f.cluster.Kill("main-1", "main-2", "main-3"))
				f.cluster.MustRun("", "policy", "set", "sync_standbys", "0", "--yes")
				f.cluster.Must(f.cluster.Start("east-1"))
				clustertest.WaitUntil(t, func() error {
					if result := f.cluster.Run("", "failover", "--allow-data-loss", "--yes", "--wait"); result.Status != 0 {
						return fmt.Errorf("%v", result)
					}
					return nil
				})
				require.Equal(t, "the states", f.listBackups().getStates(first, second), "current lacks_wal")
				return
			}
			primary.execute(walPadding, walPadding, "INSERT INTO commits VALUES (3)")
			if cause == "expiry" {
				second := f.createBackup("--dsn", primary.dsn)
				f.cluster.MustRun("", "postgres", "trim", "--backup", "latest")
				f.awaitArchived()
				require.Equal(t, "the states after the trim", f.listBackups().getStates(first, second), "current current")
				f.cluster.MustRun("", "policy", "set", "archive_age", "1s", "--yes", "--allow-history-loss")
				f.awaitCheck(1, "backup "+first+" cannot be restored")
				require.Equal(t, "the states after the expiry", f.listBackups().getStates(first, second), "lacks_wal current")
				return
			}
			primary.takeBackup("elsewhere")
			f.cluster.MustRun("", "postgres", "trim", f.getPath("elsewhere"))
			bounds, err := f.cluster.NewClient().GetBounds(f.cluster.NewContext())
			require.NoError(t, err)
			f.awaitFirstOffset(bounds.FirstOffset)
			f.awaitSegmentsRemoved(bounds.FirstOffset)
			f.cluster.MustRun("", "policy", "set", "archive_url", url, "--yes")
			primary.execute("INSERT INTO commits VALUES (4)")
			f.awaitArchived()
			for _, source := range [][]string{nil, {"--archive", url}} {
				require.Equal(t, "the state before a gap", f.listBackups(source...).getStates(first), "restorable")
			}
			f.expectCommandFailure("no backup in the archive can be restored", "check", "--backup-timeout", "1m")
			f.expectRestoreFailure(3, "a gap or a start-over", "latest")
			f.restoreFromArchive(first, "targeted", "--target-name", "one").expectOnlyCommits("1")
		})
	}
}

func TestPostgresBackupRefusesAServerThatTheLogDoesNotFollow(t *testing.T) {
	t.Parallel()
	f, _ := newArchivingFixture(t)
	primary, receiver := f.startPrimary()
	id := f.createBackup("--dsn", primary.dsn)
	expectRefusal := func(expectedText string, source *server) {
		t.Helper()
		f.expectCommandFailure(expectedText, "postgres", "backup", "create", "--dsn", source.dsn, "--timeout", "3s")
		require.Equal(t, "the number of backups", len(f.listBackups().Backups), 1)
	}
	f.initDatabase("other", smallSegments)
	expectRefusal("another database", f.startServer("other").awaitWritable())
	expectRefusal("does not follow that server", f.restoreFromArchive(id, "test-restore"))

	// The copy has all of the log's WAL, so only the backup's own WAL exposes it.
	primary.stop(syscall.SIGINT)
	receiver.stop(syscall.SIGTERM)
	f.copyDirectory("primary", "copy")
	copied := f.startServer("copy").awaitWritable()
	expectRefusal("check that the receiver is running", copied)

	primary = f.startServer("primary", synchronousSetting).awaitWritable()
	receiver = f.startReceiver(primary)
	primary.execute("INSERT INTO commits VALUES (1)")
	expectRefusal("diverged", copied)
	receiver.stop(syscall.SIGTERM)
	f.cluster.MustRun("", "postgres", "fence")
	expectRefusal("fenced", primary)
}

func TestPostgresBackupsOfNamedLogsInS3(t *testing.T) {
	t.Parallel()
	store, f := s3test.Start(t), newFixture(t, clustertest.NewStableTopology())
	for _, member := range f.cluster.GetStatus().Configuration.Members {
		s3test.WriteSettings(t, filepath.Join(filepath.Dir(f.cluster.GetDataDirectory(member.Name)), "archive.toml"), store.Endpoint)
	}
	s3test.WriteSettings(t, f.getPath("s3.toml"), store.Endpoint)
	f.grantAccess(f.getPath("s3.toml"))
	const url = "s3://" + s3test.Bucket + "/estate"
	settingsFlag := "--archive-settings=" + f.getPath("s3.toml")
	f.cluster.MustRun("", "policy", "set", "archive_interval", "200ms", "--yes")
	f.cluster.MustRun("", "policy", "set", "archive_url", url, "--yes")
	f.cluster.CreateLogs("events", "lab", "orders")
	primaries := map[string]*server{}
	for _, name := range []string{"lab", "orders"} {
		f.initDatabase(name, smallSegments)
		primaries[name] = f.attachDatabase(name, func(*server) {})
	}
	orders := f.forLog("orders")

	// A backup is killed while it stores its last object.
	var isHeld atomic.Bool
	store.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/backup.json") {
			isHeld.Store(true)
			s3test.WriteError(writer, http.StatusServiceUnavailable, "SlowDown")
			return
		}
		next.ServeHTTP(writer, request)
	})
	killed := startProcess(t, clustertest.NewCommand(context.WithoutCancel(t.Context()), t,
		"--context", f.cluster.GetContextPath(), "postgres", "backup", "create", "--log", "orders", settingsFlag), syscall.SIGKILL)
	require.WaitUntil(t, clustertest.Timeout, "the backup writes its descriptor", func() bool { return isHeld.Load() || killed.hasExited() })
	killed.stop(syscall.SIGKILL)
	store.SetFault(nil)
	leftovers := orders.listBackups(settingsFlag).Backups
	require.Equal(t, "the interrupted backup", leftovers, []listedBackup{{ID: leftovers[0].ID, State: backup.StateIncomplete}})
	f.expectRestoreFailure(3, "running or was interrupted", "--log", "orders", settingsFlag, "early")
	orders.cluster.MustRun("", "postgres", "backup", "delete", leftovers[0].ID, settingsFlag)
	require.Equal(t, "the number of backups", len(orders.listBackups(settingsFlag).Backups), 0)

	f.expectCommandFailure("the archive has no backup", "check", "--log", "*", settingsFlag, "--backup-timeout", "1m")
	f.expectCommandFailure("backups are not checked", "check", "--log", "orders", "--archive-settings", f.getPath("absent.toml"))

	// A store that never answers costs --backup-timeout once. Without that bound, the logs' own timeouts have another message.
	store.SetFault(func(_ http.ResponseWriter, request *http.Request, _ http.Handler) { <-request.Context().Done() })
	f.expectCommandFailure("(lab, orders): the backups are not checked within", "check", settingsFlag, "--backup-timeout", "300ms")
	store.SetFault(nil)

	// One database that is down stops no other's backup.
	primaries["lab"].stop(syscall.SIGINT)
	runSchedule := func() (summary, ordersID string) {
		result := f.cluster.Run("", "postgres", "backup", "create", "--log", "*", "--if-older-than", "7d", "--json", settingsFlag)
		for _, log := range decodeJSON[backupCreations](t, result.Stdout).Logs {
			summary, ordersID = summary+fmt.Sprintf("%s failed=%t skipped=%t; ", log.Log, log.Error != "", log.IsSkipped), log.Backup.ID
		}
		return fmt.Sprint(summary, "status ", result.Status), ordersID
	}
	summary, id := runSchedule()
	require.Equal(t, "the first run", summary, "lab failed=true skipped=false; orders failed=false skipped=false; status 1")
	summary, _ = runSchedule()
	require.Equal(t, "the second run", summary, "lab failed=true skipped=false; orders failed=false skipped=true; status 1")

	// A backup whose WAL only the nodes have replaces no other.
	orders.awaitArchived()
	store.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.Method != http.MethodGet && strings.Contains(request.URL.Path, "/segments/") {
			s3test.WriteError(writer, http.StatusServiceUnavailable, "SlowDown")
			return
		}
		next.ServeHTTP(writer, request)
	})
	replacedID := id
	id = orders.createBackup(settingsFlag)
	orders.expectCommandFailure("until the archive has the WAL of "+id, "postgres", "backup", "delete", replacedID, "--yes", settingsFlag)
	store.SetFault(nil)
	orders.awaitArchived()
	orders.cluster.MustRun("", "postgres", "backup", "delete", replacedID, "--yes", settingsFlag)

	primaries["orders"].execute("INSERT INTO commits VALUES (1)")
	f.restoreFromArchive(id, "online", "--log", "orders", settingsFlag).expectOnlyCommits("1")
	orders.awaitArchived()
	f.cluster.Must(f.cluster.Kill("main", "east"))
	f.restoreFromArchive(id, "offline", "--log", "orders", "--archive", url, "--allow-stale", settingsFlag).expectOnlyCommits("1")
}

func TestPostgresRestoredClusterUsesTheBackupsOfTheLostOne(t *testing.T) {
	t.Parallel()
	f, url := newArchivingFixture(t)
	primary, _ := f.startPrimary()
	id := f.createBackup("--dsn", primary.dsn)
	primary.execute(walPadding, "INSERT INTO commits VALUES (1)")
	f.awaitArchived()
	f.cluster.Must(f.cluster.Kill("main", "east"))

	directory, ports := t.TempDir(), portset.New()
	t.Cleanup(ports.ReleaseAll)
	description := "policy = { history_until_trim = true, sync_standbys = 0 }\n"
	for key, name := range map[string]string{"nodes": "node", "witnesses": "witness"} {
		address, err := ports.ReserveFree()
		require.NoError(t, err)
		description += fmt.Sprintf("%s = [{ name = %q, site = \"main\", address = %q }]\n", key, name, address)
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "topology.toml"), []byte(description), 0o600))
	run := func(arguments ...string) clustertest.Result {
		return clustertest.RunBinary(t, directory, "", arguments...)
	}
	if result := run("init", "topology.toml", "--from-archive", url); result.Status != 0 {
		t.Fatalf("init: %v", result)
	}
	for _, role := range []string{"node", "witness"} {
		configPath := filepath.Join(directory, ".epochlog", role, "config.toml")
		startProcess(t, clustertest.NewCommand(context.WithoutCancel(t.Context()), t, role, "--config", configPath), syscall.SIGTERM)
	}
	clustertest.WaitUntil(t, func() error {
		result := run("postgres", "backup", "list", "--json")
		if result.Status != 0 {
			return fmt.Errorf("list: %v", result)
		}
		require.Equal(t, "the state", decodeJSON[backupList](t, result.Stdout).getStates(id), "current")
		return nil
	})
	if result := run("postgres", "backup", "delete", id, "--yes", "--allow-last"); !strings.Contains(result.Stderr, "never deletes") {
		t.Fatalf("deleting an inherited backup gave %v", result)
	}
	// The runbook lets the operator delete the lost cluster's objects once check has no such finding.
	if result := run("check", "--json", "--backup-timeout", "1m"); !strings.Contains(result.Stdout, "no backup of its own") {
		t.Fatalf("check gave %v, expected a warning of the inherited backup", result)
	}
	if result := run("postgres", "backup", "create", "--if-older-than", "7d"); !strings.Contains(result.Stderr, "no database is attached") {
		t.Fatalf("create gave %v, expected an attempt in spite of the inherited backup", result)
	}
	require.NoError(t, os.RemoveAll(f.getPath("reader")))
	f.installRestoreCommand(filepath.Join(directory, ".epochlog", "context.toml"))
	f.restoreFromArchive(id, "restored").expectOnlyCommits("1")
}
