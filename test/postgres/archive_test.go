package postgres

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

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
		return f.startServer(name, fmt.Sprintf("restore_command='%s' postgres restore-wal --archive '%s' %s %%f %%p", f.getPath("epochlog"), url, flags))
	}
	startOffline("aborted", "").expectFailure("--allow-stale")
	expectCommits(startOffline("offline", "--allow-stale").awaitWritable(), 1, 2, 3)
}
