package postgres

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// newPostgresClient returns a client that the log takes for its receiver.
func (f *fixture) newPostgresClient() *client.Client {
	options, err := client.LoadOptions(f.cluster.GetContextPath())
	require.NoError(f.t, err)
	options.LogKind = client.LogKindPostgres
	logClient, err := client.New(options)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { logClient.Close() })
	return logClient
}

// awaitFirstOffset waits until every node has applied a trim.
func (f *fixture) awaitFirstOffset(offset client.Offset) {
	f.t.Helper()
	for _, member := range f.cluster.GetStatus().Configuration.Members {
		clustertest.WaitUntil(f.t, func() error {
			reader := f.cluster.NewClient().NewReader(client.ReadOptions{From: new(offset - 1), Count: 1, Node: member.Name})
			defer reader.Close()
			if _, err := reader.Next(f.cluster.NewContext()); !errors.Is(err, client.ErrReleased) {
				return fmt.Errorf("reading offset %d from %s gave %w, expected ErrReleased", offset-1, member.Name, err)
			}
			return nil
		})
	}
}

func TestPostgresLogRefusesOtherWriters(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.takeBackup("backup")
	application := f.cluster.NewClient()
	expectRefusals := func() {
		t.Helper()
		f.expectStatus(3, "holds PostgreSQL WAL", "hello\n", "append")
		if _, err := application.Append(f.cluster.NewContext(), []byte("hello")); !errors.Is(err, client.ErrRefused) || !errors.Is(err, client.ErrWrongKind) {
			t.Fatalf("an application's append gave %v, expected ErrRefused and ErrWrongKind", err)
		}
	}
	expectRefusals()
	receiver.stop(syscall.SIGTERM)
	f.cluster.MustRunWhenReachable("switchover", "--yes")
	expectRefusals()
	f.startReceiver(primary)
	primary.execute("INSERT INTO commits VALUES (1)")
	expectCommits(f.startRecovery("backup", "restored", "").awaitWritable(), 1)
}

func TestPostgresLogWithStrayRecordsRestoresAndResumes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nil)
	primary, receiver := f.startPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits VALUES (1)")
	receiver.stop(syscall.SIGTERM)

	// Declaring the kind stands in for an append from before logs had kinds.
	_, err := f.newPostgresClient().Append(f.cluster.NewContext(), []byte("hello"), nil, make([]byte, 1<<20))
	require.NoError(t, err)

	expectCommits(f.startRecovery("backup", "before", "").awaitWritable(), 1)
	f.startReceiver(primary)
	primary.execute("INSERT INTO commits VALUES (2)")
	expectCommits(f.startRecovery("backup", "after", "").awaitWritable(), 1, 2)
}

func TestPostgresLogReleasesNoWALThatABackupNeeds(t *testing.T) {
	t.Parallel()
	description := clustertest.NewStableTopology()
	description.Policy.History, description.Policy.SegmentBytes = topology.HistoryWindow{Bytes: 256 << 10}, 64<<10
	f := newFixture(t, description)
	primary, receiver := f.startPrimary()
	primary.takeBackup("backup")
	primary.execute("INSERT INTO commits SELECT generate_series(1, 50000)")

	f.cluster.MustRun("", "standby", "set", "east-1", "history", "1GiB", "--yes")
	f.expectStatus(3, "postgres trim", "", "policy", "set", "history_bytes", "1MiB", "--yes")
	f.expectStatus(3, "postgres trim", "", "policy", "set", "history_age", "1s", "--yes")
	f.expectStatus(3, "stop the receiver", "", "trim", fmt.Sprint(f.getSavedOffset()), "--yes")
	receiver.stop(syscall.SIGTERM)
	f.expectStatus(3, "postgres trim", "", "trim", "20", "--yes")
	if err := f.cluster.NewClient().Trim(f.cluster.NewContext(), 20); !errors.Is(err, client.ErrRefused) {
		t.Fatalf("an application's trim gave %v, expected ErrRefused", err)
	}
	expectCommits(f.startRecovery("backup", "restored", "--site main").awaitWritable(), 1, 50000)

	// Starting over, here with another database.
	clustertest.WaitUntil(t, func() error {
		if result := f.cluster.Run("", "trim", fmt.Sprint(f.getSavedOffset())); strings.Contains(result.Stderr, "stop the receiver") {
			return fmt.Errorf("the primary has not seen the receiver's connection close: %v", result)
		} else if result.Status != 0 {
			t.Fatalf("starting over gave %v", result)
		}
		return nil
	})
	f.expectStatus(3, "holds PostgreSQL WAL", "hello\n", "append")
	f.initDatabase("other", smallSegments)
	other := f.startServer("other", synchronousSetting).awaitWritable()
	f.startReceiver(other)
	other.execute("CREATE TABLE commits (id bigint)")
	other.takeBackup("other-backup")
	other.execute("INSERT INTO commits VALUES (7)")
	expectCommits(f.startRecovery("other-backup", "other-restored", "--node east-1").awaitWritable(), 7)
	f.expectStatus(3, "released", "", "read", "--node", "east-1", "--from", "0")
}
