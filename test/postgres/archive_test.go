package postgres

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/s3test"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

func TestPostgresRestoresANamedLogFromTheArchive(t *testing.T) {
	t.Parallel()
	installed, description := newInstallation(t), clustertest.NewStableTopology()
	url := "file://" + installed.getPath("archive")
	description.Policy.Archive.URL, description.Policy.Archive.Interval = url, 200*time.Millisecond
	f := &fixture{installation: installed, cluster: clustertest.Start(t, description)}
	f.installRestoreCommand(f.cluster.GetContextPath())
	f.cluster.CreateLogs("orders")
	f.startNamedDatabase("orders").execute("INSERT INTO commits VALUES (1)")
	orders := f.cluster.ForLog("orders")
	saved := orders.GetStatus()
	orders.AwaitFullStatus("the commit is archived", func(status *admin.Status) bool {
		return status.Archive.EndOffset != nil && *status.Archive.EndOffset >= *saved.SavedOffset
	})
	f.cluster.Must(f.cluster.Kill("main", "east"))
	f.grantAccess(f.getPath("archive"))

	f.expectRestoreFailure(3, "no segment yet of log default", "orders-backup", "restored", "--archive", url, "--allow-stale")
	topologyPath := filepath.Join(t.TempDir(), "topology.toml")
	require.NoError(t, os.WriteFile(topologyPath, []byte(`policy = { history_bytes = "1MiB", sync_standbys = 0 }
nodes = [{ name = "node", site = "main", address = "127.0.0.1:1" }]
witnesses = [{ name = "witness", site = "main", address = "127.0.0.1:2" }]`), 0o600))
	initialized := clustertest.RunBinary(t, t.TempDir(), "", "init", topologyPath, "--from-archive", url)
	if initialized.Status != 0 || !strings.Contains(initialized.Stdout, " postgres ") {
		t.Fatalf("init gave %v, expected a restored log of kind postgres", initialized)
	}
	for name, flag := range map[string]string{"by-name": "--log=orders", "by-id": fmt.Sprint("--archive-log-id=", saved.Configuration.Log)} {
		restored, _ := f.restoreBackup("orders-backup", name, "--archive", url, "--allow-stale", flag)
		restored.expectValue("SELECT max(id) FROM commits", "1")
	}
}

func TestPostgresRestoresFromTheArchive(t *testing.T) {
	t.Parallel()
	installed, description := newInstallation(t), clustertest.NewStableTopology()
	url := "file://" + installed.getPath("archive")
	description.Policy.Archive.URL, description.Policy.Archive.Interval = url, 200*time.Millisecond
	f := &fixture{installation: installed, cluster: clustertest.Start(t, description)}
	f.installRestoreCommand(f.cluster.GetContextPath())
	primary, receiver := f.startPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)", "SELECT pg_logical_emit_message(false, '', repeat('x', 6 << 20))", "INSERT INTO commits VALUES (2)",
		"SELECT pg_logical_emit_message(false, '', repeat('x', 3 << 20))")
	primary.takeBackup("later-backup")
	primary.execute("INSERT INTO commits VALUES (3)")
	f.cluster.MustRun("", "postgres", "trim", f.getPath("later-backup"), "--yes")
	receiver.stop(syscall.SIGTERM)
	f.cluster.AwaitFullStatus("the log is archived, and its start released", func(status *admin.Status) bool {
		first := status.FindMember("main-1").FirstOffset
		return status.SavedOffset != nil && status.Archive.EndOffset != nil && *status.Archive.EndOffset == *status.SavedOffset && first != nil && *first > 0
	})
	expectCommits(f.startRecovery("backup", "through-a-node", "--node main-1").awaitWritable(), 1, 2, 3)

	f.cluster.Must(f.cluster.Kill("main", "east"))
	f.grantAccess(f.getPath("archive"))
	startOffline := func(name, flags string) *server {
		f.copyDirectory("backup", name, "recovery.signal")
		return f.startServer(name, keepWALSetting, "restore_command="+restore.RestoreCommandPrefix+
			fmt.Sprintf("'%s' postgres restore-wal --archive '%s' %s %%f %%p", f.getPath("epochlog"), url, flags))
	}
	startOffline("aborted", "").expectFailure("--allow-stale")
	expectCommits(startOffline("offline", "--allow-stale").awaitWritable(), 1, 2, 3)
}

// newArchivingFixture archives to a directory that PostgreSQL's user can read only through its group, as documented.
func newArchivingFixture(t *testing.T) (f *fixture, url string) {
	f = newFixture(t, clustertest.NewStableTopology())
	return f, f.startArchiving()
}

// startArchiving returns the URL of a directory that PostgreSQL's user can read.
func (f *fixture) startArchiving() (url string) {
	t := f.t
	var owner unix.Stat_t
	require.NoError(t, unix.Stat(f.directory, &owner))
	require.NoError(t, os.Mkdir(f.getPath("archive"), 0o750))
	require.NoError(t, errors.Join(os.Chown(f.getPath("archive"), -1, int(owner.Gid)), os.Chmod(f.getPath("archive"), 0o750|os.ModeSetgid)))
	url = "file://" + f.getPath("archive")
	f.cluster.MustRun("", "policy", "set", "archive_interval", "200ms", "--yes")
	f.cluster.MustRun("", "policy", "set", "archive_url", url, "--yes")
	return url
}

func (f *fixture) awaitArchived() {
	savedOffset := f.getSavedOffset()
	f.cluster.AwaitFullStatus("the log is archived", func(status *admin.Status) bool {
		return status.Archive != nil && status.Archive.EndOffset != nil && *status.Archive.EndOffset >= savedOffset
	})
}

// awaitSegmentsRemoved waits until no node has a segment that ends before offset. A trim hides
// records at once, but until then an uploader would fill a gap in the archive with them.
func (f *fixture) awaitSegmentsRemoved(offset client.Offset) {
	f.t.Helper()
	for _, member := range f.cluster.GetStatus().Configuration.Members {
		clustertest.WaitUntil(f.t, func() error {
			paths, err := filepath.Glob(filepath.Join(f.cluster.GetDataDirectory(member.Name), "log", "*.v1.log"))
			if len(paths) > 1 && strings.Split(filepath.Base(paths[1]), "-")[1] < fmt.Sprintf("%016x", uint64(offset)) {
				return fmt.Errorf("%s ends before offset %d, and is not removed", paths[0], offset)
			}
			return err
		})
	}
}

func TestPostgresRecoveryNeedsNoWALBeyondItsTarget(t *testing.T) {
	t.Parallel()
	const padding = "SELECT pg_logical_emit_message(false, '', repeat('x', 3 << 20))"
	for _, fault := range []string{"gap", "start-over"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			f, url := newArchivingFixture(t)
			primary, receiver := f.startPrimary()
			primary.takeBackup("backup")
			// The archive's WAL ends in the segment of the target.
			primary.execute(padding, "INSERT INTO commits VALUES (1)", "SELECT pg_create_restore_point('before')", "INSERT INTO commits VALUES (2)")
			f.awaitArchived()
			sources := [][]string{{"--archive", url, "--allow-stale"}}
			if fault == "gap" {
				f.cluster.MustRun("", "policy", "set", "archive_url", "none", "--yes", "--wait", "--allow-history-loss")
				primary.execute(padding, padding, "INSERT INTO commits VALUES (3)")
				sources = append(sources, nil, []string{"--site", "east"})
			} else {
				receiver.stop(syscall.SIGTERM)
				primary.awaitCondition("NOT active FROM pg_replication_slots")
				primary.execute("SELECT pg_drop_replication_slot('epochlog')", padding, "CHECKPOINT")
				f.startOver()
				f.startReceiver(primary)
				primary.execute("INSERT INTO commits VALUES (3)")
			}
			primary.takeBackup("new-backup")
			primary.execute("SELECT pg_create_restore_point('after')", "INSERT INTO commits VALUES (4)")
			if fault == "gap" {
				f.cluster.MustRun("", "postgres", "trim", f.getPath("new-backup"))
				bounds, err := f.cluster.NewClient().GetBounds(f.cluster.NewContext())
				require.NoError(t, err)
				f.awaitFirstOffset(bounds.FirstOffset)
				f.awaitSegmentsRemoved(bounds.FirstOffset)
				f.cluster.MustRun("", "policy", "set", "archive_url", url, "--yes")
			}
			f.awaitArchived()

			for index, source := range sources {
				restored, _ := f.restoreBackup("backup", fmt.Sprint("before-", index), append(source, "--target-name", "before")...)
				restored.expectOnlyCommits("1")
				restored, _ = f.restoreBackup("new-backup", fmt.Sprint("new-", index), source...)
				restored.expectOnlyCommits("1,2,3,4")
				expectedStatus, expectedText := 1, "was released or never received"
				if fault == "start-over" {
					expectedStatus, expectedText = 3, "only a recovery to a target before it"
				}
				f.expectRestoreFailure(expectedStatus, expectedText, append(source, "backup", fmt.Sprint("all-", index))...)
				f.expectRestoreFailure(1, "before configured recovery target", append(source, "backup", fmt.Sprint("after-", index), "--target-name", "after")...)
			}
			// A target needs no --allow-stale.
			restored, _ := f.restoreBackup("new-backup", "targeted", "--archive", url, "--target-name", "after")
			restored.expectOnlyCommits("1,2,3")
			f.expectRestoreFailure(3, "--allow-stale", "new-backup", "untargeted", "--archive", url)
		})
	}
}

func TestPostgresRecoveryOutlastsInterruptedDownloads(t *testing.T) {
	t.Parallel()
	server := s3test.Start(t)
	f, _ := newArchivingFixture(t)
	primary, _ := f.startPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)", "SELECT pg_logical_emit_message(false, '', repeat('x', 3 << 20))", "INSERT INTO commits VALUES (2)")
	f.awaitArchived()
	f.cluster.Must(f.cluster.Kill("main", "east"))

	const url = "s3://" + s3test.Bucket + "/copy"
	s3test.WriteSettings(t, f.getPath("s3.toml"), server.Endpoint)
	store, err := archive.OpenStore(url, archive.StoreOptions{SettingsPath: f.getPath("s3.toml")})
	require.NoError(t, err)
	objects := os.DirFS(f.getPath("archive"))
	require.NoError(t, fs.WalkDir(objects, ".", func(key string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, readErr := fs.ReadFile(objects, key)
		upload := store.Create(t.Context(), key)
		_, err = upload.Write(content)
		return errors.Join(readErr, err, upload.Commit())
	}))
	f.grantAccess(f.getPath("s3.toml"))

	// The first download of each object ends halfway.
	var interruptedPaths sync.Map
	var interruptionCount atomic.Int64
	server.SetFault(func(writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if _, isRepeated := interruptedPaths.LoadOrStore(request.URL.Path, true); isRepeated || !strings.HasSuffix(request.URL.Path, ".log") {
			next.ServeHTTP(writer, request)
			return
		}
		response := httptest.NewRecorder()
		next.ServeHTTP(response, request)
		maps.Copy(writer.Header(), response.Header())
		writer.WriteHeader(response.Code)
		_, _ = writer.Write(response.Body.Bytes()[:response.Body.Len()/2])
		interruptionCount.Add(1)
	})
	restored, _ := f.restoreBackup("backup", "restored", "--archive", url, "--archive-settings", "s3.toml", "--allow-stale")
	restored.expectOnlyCommits("1,2")
	require.Equal(t, "a download was interrupted", interruptionCount.Load() > 0, true)
}
