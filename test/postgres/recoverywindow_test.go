package postgres

import (
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/testenv"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

// awaitUploaderMetric waits until the node that uploads the fixture's log exports a series that starts with prefix.
func (f *fixture) awaitUploaderMetric(prefix string) {
	f.t.Helper()
	f.cluster.AwaitFullStatus("the uploader exports "+prefix, func(status *admin.Status) bool {
		return status.Archive.Uploader != "" && strings.Contains(f.scrapeMetrics(status.Archive.Uploader), "\n"+prefix)
	})
}

func (f *fixture) setPolicy(key, value string) {
	f.t.Helper()
	f.cluster.MustRun("", "policy", "set", key, value, "--yes")
}

func (f *fixture) awaitOnlyBackup(id string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		if backups := f.listBackups().Backups; len(backups) != 1 || backups[0].ID != id {
			return fmt.Errorf("the backups are %v, expected only %s", backups, id)
		}
		return nil
	})
}

func TestPostgresRecoveryWindowBoundsTheNodesAndTheArchive(t *testing.T) {
	t.Parallel()
	whole, url := newArchivingFixture(t)
	whole.setPolicy("wan_compression", "false")
	whole.cluster.CreateLogs("orders")
	primary, f := whole.startNamedDatabase("orders"), whole.forLog("orders")
	f.expectCommandFailure("requires archive_url and recovery_window", "policy", "set", "history_age", "1s", "--yes")
	f.setPolicy("recovery_window", "1h")
	f.setPolicy("history_bytes", "1B")
	f.expectCommandFailure("set history_until_trim", "policy", "set", "recovery_window", "none", "--yes")
	f.expectCommandFailure("set history_until_trim", "policy", "set", "archive_url", "none", "--allow-history-loss", "--yes")
	f.awaitUploaderMetric(`epochlog_log_problem{log="orders",member="",problem="no_backup"`)

	first := f.createBackup()
	primary.execute("INSERT INTO commits VALUES (1)")
	f.awaitArchived()
	second := f.createBackup()
	primary.execute("INSERT INTO commits VALUES (2)")
	afterTwo, offsetAfterTwo := primary.getValue("SELECT clock_timestamp()::text"), f.getSavedOffset()
	for range 12 { // The nodes keep 32 MiB under any window.
		primary.execute(walPadding)
	}
	primary.execute("INSERT INTO commits VALUES (3)")
	f.awaitArchived()
	f.awaitUploaderMetric(`epochlog_log_problems{problem="no_backup",severity="warning"} 0`)
	f.expectCommandFailure("recovery_window needs this backup", "postgres", "backup", "delete", first, "--yes")
	f.expectCommandFailure("only the cluster knows", "postgres", "backup", "delete", first, "--yes", "--archive", url)
	logClient := f.cluster.NewClient()
	require.WaitUntil(t, clustertest.Timeout, "the nodes release the WAL of both backups", func() bool {
		bounds, err := logClient.GetBounds(t.Context())
		return err == nil && bounds.FirstOffset > offsetAfterTwo
	})
	require.Equal(t, "the states", f.listBackups().getStates(first, second), "current current")

	f.setPolicy("recovery_window", "1s")
	f.awaitOnlyBackup(second)
	status := f.cluster.AwaitFullStatus("WAL expires", func(status *admin.Status) bool {
		return status.Archive.FirstOffset != nil && *status.Archive.FirstOffset > 0
	})
	require.Equal(t, "the recorded losses", len(status.Configuration.Losses), 0)
	// The next primary's receiver resumes from what the nodes have kept.
	f.cluster.MustRun("", "switchover", "--yes", "--wait")
	primary.execute("INSERT INTO commits VALUES (4)")
	f.awaitArchived()

	f.cluster.Must(f.cluster.Kill("main", "east"))
	source := []string{"--archive", url, "--log", "orders"}
	f.restoreFromArchive(second, "by-time", append(source, "--target-time", afterTwo)...).expectOnlyCommits("0,1,2")
	earliest := f.listBackups("--archive", url).Ranges[0].From.Format(time.RFC3339Nano)
	f.restoreFromArchive(second, "earliest", append(source, "--target-time", earliest)...).expectOnlyCommits("0,1")
	f.restoreFromArchive(second, "latest", append(source, "--allow-stale")...).expectOnlyCommits("0,1,2,3,4")
}

func TestPostgresRegisteredPgBackRestBackupReleasesLogAndRestores(t *testing.T) {
	t.Parallel()
	program := testenv.FindProgram(t, "pgbackrest")
	f, _ := newArchivingFixture(t)
	f.initDatabase("primary", smallSegments)
	version, err := os.ReadFile(f.getPath("primary", "PG_VERSION"))
	require.NoError(t, err)
	if strings.TrimSpace(string(version)) != "15" {
		t.Skipf("Debian's pgBackRest supports PostgreSQL 15, and the server has the version %s", version)
	}
	primary := f.startServer("primary", synchronousSetting).awaitWritable()
	f.startReceiver(primary)
	primary.execute("CREATE TABLE commits (id bigint PRIMARY KEY)", walPadding, "INSERT INTO commits VALUES (1)")
	f.writeFile("pgbackrest.conf", fmt.Sprintf("[global]\nrepo1-path=%s\nrepo1-bundle=y\nlock-path=%s\nspool-path=%[2]s\n"+
		"log-level-file=off\ncompress-level=1\narchive-check=n\nstart-fast=y\n[ehr]\n"+
		"pg1-path=%s\npg1-port=%s\npg1-user=postgres\n",
		f.getPath("repository"), f.getPath("locks"), f.getPath("primary"), primary.getValue("SHOW port")))
	runPgBackRest := func(arguments ...string) string {
		t.Helper()
		command := f.newProgram(program, append([]string{"--config=" + f.getPath("pgbackrest.conf"), "--stanza=ehr"}, arguments...)...)
		command.Env = append(command.Environ(), "PGHOST=127.0.0.1")
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("pgbackrest %q: %v\n%s", arguments, err, output)
		}
		return string(output)
	}
	runPgBackRest("stanza-create")
	runPgBackRest("backup", "--type=full")
	primary.execute("INSERT INTO commits VALUES (2)")
	decompressor, err := gzip.NewReader(strings.NewReader(runPgBackRest("repo-get", "backup/ehr/latest/pg_data/backup_label.gz")))
	require.NoError(t, err)
	content, err := io.ReadAll(decompressor)
	require.NoError(t, err)
	label := string(content)

	register := []string{"postgres", "backup", "register", "-", "--name", "weekly", "--json", "--timeout", "1m"}
	require.Equal(t, "the status without a system ID", f.cluster.Run(label, register...).Status, 2)
	require.Equal(t, "the status for another database", f.cluster.Run(label, append(register, "--system-id", "1")...).Status, 3)
	systemID := regexp.MustCompile(`(?m)^db-system-id=(\d+)$`).FindStringSubmatch(runPgBackRest("repo-get", "backup/ehr/backup.info"))[1]
	register = append(register, "--system-id", systemID)
	if result := f.cluster.Run(strings.Replace(label, "28 (file", "30 (file", 1), register...); result.Status != 3 {
		t.Fatalf("the label of another backup gave %v, expected status 3", result)
	}
	type registration struct {
		Backup listedBackup `json:"backup"`
	}
	id := decodeJSON[registration](t, f.cluster.MustRun(label, register...)).Backup.ID
	require.Equal(t, "the ID after a repetition", decodeJSON[registration](t, f.cluster.MustRun(label, register...)).Backup.ID, id)
	require.Equal(t, "the state", f.listBackups().getStates(id), "current")
	check := f.cluster.Run("", "check", "--backup-timeout", "1m")
	require.Equal(t, "whether check mentions a backup", strings.Contains(check.Stdout, "backup"), false)
	f.expectRestoreFailure(3, "restore them with that tool", "refused")

	f.cluster.MustRun("", "postgres", "trim", "--backup", id)
	f.setPolicy("recovery_window", "1s")
	f.cluster.AwaitFullStatus("WAL expires", func(status *admin.Status) bool {
		return status.Configuration.TrimOffset > 0 && status.Archive.FirstOffset != nil && *status.Archive.FirstOffset > 0
	})
	primary.execute(walPadding, "INSERT INTO commits VALUES (3)")
	primary.stop(syscall.SIGQUIT)
	f.cluster.MustRun("", "postgres", "fence")
	// pgBackRest puts the value between quotes without escaping it.
	restoreCommand := strings.ReplaceAll(f.formatRestoreCommand(""), "'", "''")
	runPgBackRest("restore", "--pg1-path="+f.getPath("restored"), "--recovery-option=restore_command="+restoreCommand)
	f.startServer("restored", "wal_keep_size=64MB").awaitWritable().expectOnlyCommits("1,2,3")
}
