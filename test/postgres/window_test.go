package postgres

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestPostgresRestoreFindsWALInALongerWindow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, _ := f.startPrimary()
	primary.takeBackup("backup")
	primary.execute("SELECT pg_logical_emit_message(false, '', repeat('x', 12 << 20))")
	primary.takeBackup("later-backup") // Of the nodes that survive, only west-2 has its WAL.
	primary.execute("SELECT pg_logical_emit_message(false, '', repeat('x', 4 << 20))", "INSERT INTO commits VALUES (1)")

	// The WAL is copied as plain records to a cluster whose windows then release it.
	description := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 3}, {Name: "west", NodeCount: 3}})
	description.Policy.SegmentBytes, description.Policy.History.Bytes = 1<<20, 2<<20
	windowed := &fixture{installation: newInstallation(t), cluster: clustertest.Start(t, description)}
	windowed.installRestoreCommand(windowed.cluster.GetContextPath())
	windowed.cluster.MustRun("", "standby", "set", "west-1", "history", "1GiB", "--yes", "--wait")
	windowed.cluster.MustRun("", "standby", "set", "west-2", "history", "8MiB", "--yes", "--wait")
	reader, writer := f.cluster.NewClient().NewReader(client.ReadOptions{}), windowed.cluster.NewClient()
	defer reader.Close()
	for record, err := reader.Next(t.Context()); !errors.Is(err, io.EOF); record, err = reader.Next(t.Context()) {
		require.NoError(t, err)
		_, err = writer.AppendAt(t.Context(), record.Offset, record.Data)
		require.NoError(t, err)
	}
	for _, node := range []string{"main-1", "main-2", "main-3", "west-2", "west-3"} {
		windowed.cluster.AwaitFullStatus(node+" has released offset 0", func(status *admin.Status) bool {
			first := status.FindMember(node).FirstOffset
			return first != nil && *first > 0
		})
	}

	for index, flags := range []string{"--site west", "--site main", "--node west-2", ""} {
		name := fmt.Sprint("restored-", index)
		f.copyDirectory("backup", name, "recovery.signal")
		expectCommits(f.startServer(name, keepWALSetting, "restore_command="+windowed.formatRestoreCommand(flags)).awaitWritable(), 1)
	}
	options := client.ReadOptions{Node: "main-2", IncludeArchive: true, Count: 1}
	oldest, err := readFirstRecord(t, writer, options)
	require.NoError(t, err)
	require.Equal(t, "the first offset of a read with IncludeArchive", oldest.Offset, 0)

	// Without the only holder of the oldest WAL, a restore fails only if it needs that WAL.
	windowed.cluster.Must(windowed.cluster.Kill("west-1"))
	if _, err := readFirstRecord(t, writer, options); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("a read with IncludeArchive gave the error %v without west-1, expected ErrUnavailable", err)
	}
	f.copyDirectory("later-backup", "later", "recovery.signal")
	expectCommits(f.startServer("later", keepWALSetting, "restore_command="+windowed.formatRestoreCommand("--site main")).awaitWritable(), 1)
	f.copyDirectory("backup", "no-holder", "recovery.signal")
	restored := f.startServer("no-holder", keepWALSetting, "restore_command="+windowed.formatRestoreCommand("--node west-2 --timeout 2s"))
	restored.expectFailure("exit code 200")
	restored.expectFailure("a history window may still cover")
}

func readFirstRecord(t *testing.T, logClient *client.Client, options client.ReadOptions) (client.Record, error) {
	reader := logClient.NewReader(options)
	defer reader.Close()
	return reader.Next(t.Context())
}
