package provision

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

func TestArchiveExpiresByATrimOnlyOnceItHasThePrecedingLog(t *testing.T) {
	now := time.Unix(1e9, 0)
	store, log := &archive.MemoryStore{ReadClock: func() time.Time { return now }}, openHourlyLog(t, 10)
	access := archive.Access{Lifetime: t.Context(), OpenStore: func(string) (archive.Store, error) { return store, nil }, GenerateID: func() string { return "id" }}
	created, err := access.Open(&topology.Configuration{Cluster: "lost"}, "")
	require.NoError(t, err)
	uploader := archive.NewUploader(nil)
	task := &archive.Task{
		Branch: archive.Branch{Terms: log.GetState().Terms, Kind: topology.LogKindRecords}, AuditInterval: time.Second, ReadClock: time.Now,
		NodeTrimOffset: 4, EndOffset: 8, KeepFrom: log.FindReleaseLimit(4), KeepsUntilTrim: true, MaxAge: time.Nanosecond,
	}
	for _, step := range []struct{ archivedEnd, first ids.Offset }{{7, 0}, {8, 4}} {
		task.Saved = log.FindReleaseLimit(step.archivedEnd) + 1
		for range 10 {
			now = now.Add(time.Minute)
			task.Now = now
			require.NoError(t, uploader.Advance(t.Context(), created, log, task))
		}
		require.Equal(t, "the archive's first offset", uploader.GetExtent().First.Offset, step.first)
	}
}

func TestRestoredClusterInheritsOnlyATrimWhoseLogIsArchived(t *testing.T) {
	store, log, lost := new(archive.MemoryStore), openHourlyLog(t, 10), &topology.Configuration{Cluster: "lost"}
	access := archive.Access{Lifetime: t.Context(), OpenStore: func(string) (archive.Store, error) { return store, nil }, GenerateID: func() string { return "id" }}
	created, err := access.Open(lost, "")
	require.NoError(t, err)
	uploader := archive.NewUploader(nil)
	task := &archive.Task{Branch: archive.Branch{Terms: log.GetState().Terms, Kind: topology.LogKindRecords}, AuditInterval: time.Second, ReadClock: time.Now}
	for _, step := range []struct {
		description                            string
		trim, localEnd, archivedEnd, inherited ids.Offset
	}{
		{"a trim before archived log", 2, 4, 4, 2},
		{"a trim whose snapshot is not archived", 4, 6, 5, 2},
		{"a further trim, and the snapshot of the previous one", 6, 8, 7, 4},
		{"the last snapshot", 6, 8, 8, 6},
		{"a trim beyond the archive, as an earlier release records it", 10, 0, 8, 0},
	} {
		task.NodeTrimOffset, task.EndOffset, task.Saved = step.trim, step.localEnd, log.FindReleaseLimit(step.archivedEnd)+1
		for range 2 {
			for task.Now = task.Now.Add(time.Minute); uploader.HasWork(log, task); {
				require.NoError(t, uploader.Advance(t.Context(), created, log, task))
			}
		}
		snapshot, err := archive.ReadSnapshot(t.Context(), store, archive.Selector{})
		require.NoError(t, err)
		restored, err := InitFromArchive(t.Context(), loadSample(t), filepath.Join(t.TempDir(), "cluster"), nil, []ArchivedLog{{Snapshot: snapshot, URL: "s3://bucket"}})
		require.NoError(t, err)
		require.Equal(t, "the archive's end and the inherited trim after "+step.description,
			[]ids.Offset{snapshot.Last.End.Offset, restored.Genesis.TrimOffset}, []ids.Offset{step.archivedEnd, step.inherited})
	}
}
