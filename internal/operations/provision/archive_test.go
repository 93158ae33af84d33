package provision

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// openHourlyLog has segmentCount finished segments of one record, each an hour after the last.
func openHourlyLog(t *testing.T, segmentCount int) *wal.Log {
	log, err := wal.Open(wal.Options{FS: vfs.NewMemory(1), Directory: "/data"})
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	appendBatch := func(kind record.Kind, recordCount int, encode func([]byte) []byte) {
		state := log.GetState()
		require.NoError(t, log.Append(record.Seal(encode(make([]byte, record.HeaderSize)), record.Header{
			PreviousChecksum: state.LastChecksum, RecordCount: recordCount, Term: 1, Start: state.End, Kind: kind,
			UnixNano: int64(int(state.End.Offset)+recordCount) * time.Hour.Nanoseconds(),
		}).Bytes))
	}
	entry := record.Entry{RecordCount: 1, Payload: record.Payload{}.AppendRecord([]byte("record"))}
	for index := range segmentCount + 1 {
		if index > 0 {
			appendBatch(record.KindRecords, 1, entry.AppendTo)
		}
		appendBatch(record.KindCheckpoint, 0, (&record.Checkpoint{Terms: log.GetState().Terms}).AppendTo)
	}
	require.NoError(t, log.Flush())
	return log
}

// archiveHourlyLog uploads ten segments, with a trim at offset 3, to the archive of configuration.
func archiveHourlyLog(t *testing.T, store archive.Store, configuration *topology.Configuration) *archive.Snapshot {
	log := openHourlyLog(t, 10)
	access := archive.Access{Lifetime: t.Context(), OpenStore: func(string) (archive.Store, error) { return store, nil }, GenerateID: func() string { return "id" }}
	created, err := access.Open(configuration, "")
	require.NoError(t, err)
	task := &archive.Task{
		Branch: archive.Branch{Terms: log.GetState().Terms, Kind: topology.LogKindRecords}, Saved: log.GetState().End.Position,
		NodeTrimOffset: 3, AuditInterval: time.Second, ReadClock: time.Now,
		Description: archive.Describe(configuration), Epoch: configuration.Epoch,
	}
	for uploader := archive.NewUploader(nil); uploader.HasWork(log, task); {
		require.NoError(t, uploader.Advance(t.Context(), created, log, task))
	}
	snapshot, err := archive.ReadSnapshot(t.Context(), store, archive.Selector{ID: configuration.Log})
	require.NoError(t, err)
	return snapshot
}

func TestRestoredClusterInheritsTheCursorsFromBeforeAChangeOfArchive(t *testing.T) {
	store := new(archive.MemoryStore)
	_, err := archive.Create(t.Context(), store, archive.Identity{ID: "id", Cluster: "lost"}) // An identity of version 1 has no former ancestors.
	require.NoError(t, err)
	lost := &topology.Configuration{Cluster: "lost", Archive: topology.Archive{
		ID: "id", FormerAncestors: []topology.Ancestor{{Cluster: "first", End: ids.Point{Position: 500, Offset: 4}}, {Cluster: "second", End: ids.Point{Position: 1 << 20, Offset: 20}}},
	}}
	restored, err := InitFromArchive(t.Context(), loadSample(t), filepath.Join(t.TempDir(), "cluster"), nil,
		[]ArchivedLog{{Snapshot: archiveHourlyLog(t, store, lost), URL: "s3://bucket"}})
	require.NoError(t, err)
	for cluster, end := range map[ids.ClusterID]ids.Offset{"first": 4, "second": 10} {
		require.Equal(t, fmt.Sprintf("whether offsets %d and %d end log of %s", end, end+1, cluster),
			[]bool{restored.Genesis.SharesLog(cluster, end), restored.Genesis.SharesLog(cluster, end+1)}, []bool{true, false})
	}
}

// An override in the lost cluster may have replaced that record.
func TestRestoredClusterCountsTheLastArchivedOffsetAsReused(t *testing.T) {
	store := new(archive.MemoryStore)
	_, err := archive.Create(t.Context(), store, archive.Identity{ID: "id", Cluster: "lost"})
	require.NoError(t, err)
	snapshot := archiveHourlyLog(t, store, &topology.Configuration{Cluster: "lost", Archive: topology.Archive{ID: "id"}, ReusedOffset: new(ids.Offset(4))})
	restored, err := InitFromArchive(t.Context(), loadSample(t), filepath.Join(t.TempDir(), "cluster"), nil,
		[]ArchivedLog{{Snapshot: snapshot, URL: "s3://bucket"}})
	require.NoError(t, err)
	require.Equal(t, "MayHaveReused of the last offset", restored.Genesis.MayHaveReused(snapshot.Last.End.Offset-1), true)
}

func TestRestoredClusterInheritsTheTrimAndTheAgeOfItsLog(t *testing.T) {
	snapshot := archiveHourlyLog(t, new(archive.MemoryStore), &topology.Configuration{Cluster: "lost"})
	description := loadSample(t)
	description.Policy.History = topology.HistoryWindow{Age: 150 * time.Minute}
	restored, err := InitFromArchive(t.Context(), description, filepath.Join(t.TempDir(), "cluster"), nil,
		[]ArchivedLog{{Snapshot: snapshot, URL: "s3://bucket"}})
	require.NoError(t, err)

	genesis := restored.Genesis
	require.Equal(t, "TrimOffset and ForcedTrimOffset", []ids.Offset{genesis.TrimOffset, genesis.ForcedTrimOffset}, []ids.Offset{3, 0})
	for age, expected := range map[time.Duration]ids.Offset{150 * time.Minute: 7, 4 * time.Hour: 5} {
		index := slices.IndexFunc(genesis.Archive.InheritedAges, func(inherited topology.InheritedAge) bool { return inherited.Age >= age })
		require.Equal(t, fmt.Sprint("end of the log that is older than ", age), genesis.Archive.InheritedAges[index].End.Offset, expected)
	}
	limit, err := snapshot.FindAgeLimit(t.Context(), time.Unix(0, 0).Add(5*time.Hour), 150*time.Minute)
	require.NoError(t, err)
	require.Equal(t, "that end if the last records are in the future", limit.Offset, 2)
}

// A new log takes the policy of the default log, which is often empty.
func TestRestoredDefaultLogTakesTheKeyOfAnotherLog(t *testing.T) {
	const keyID, topologyKeyID topology.ArchiveKeyID = "0123456789abcdef", "fedcba9876543210"
	url := "file://" + t.TempDir()
	store, err := archive.OpenStore(url, archive.StoreOptions{})
	require.NoError(t, err)
	archiveHourlyLog(t, store, &topology.Configuration{Cluster: "lost"})
	archiveHourlyLog(t, store, &topology.Configuration{Cluster: "lost", Log: 7, Name: "orders", Epoch: 3, Policy: loadSample(t).Policy})
	logs, _, err := SelectLogs(t.Context(), LogSelection{URLs: []string{url}})
	require.NoError(t, err)
	restoreKeyID := func(logs []ArchivedLog, configured topology.ArchiveKeyID) topology.ArchiveKeyID {
		description := loadSample(t)
		description.Policy.Archive.KeyID = configured
		restored, err := InitFromArchive(t.Context(), description, filepath.Join(t.TempDir(), "cluster"), nil, logs)
		require.NoError(t, err)
		return restored.Genesis.Policy.Archive.KeyID
	}
	require.Equal(t, "archive_key without encryption", restoreKeyID(logs, ""), "")
	logs[1].Last.KeyID = keyID
	require.Equal(t, "archive_key after a plaintext segment", restoreKeyID(logs, ""), keyID)
	require.Equal(t, "archive_key without an archive", restoreKeyID(logs[1:], ""), keyID)
	require.Equal(t, "archive_key that the topology has", restoreKeyID(logs, topologyKeyID), topologyKeyID)
}

func TestTwoLogsWithOneNameAreRestoredOnlyAfterAChoice(t *testing.T) {
	url := "file://" + t.TempDir()
	store, err := archive.OpenStore(url, archive.StoreOptions{})
	require.NoError(t, err)
	for _, log := range []ids.LogID{7, 8} {
		archiveHourlyLog(t, store, &topology.Configuration{Cluster: "lost", Log: log, Name: "orders", Epoch: 3, Policy: loadSample(t).Policy})
	}
	selection := LogSelection{URLs: []string{url}}
	_, _, err = SelectLogs(t.Context(), selection)
	require.ErrorContains(t, err, "two logs have one name")
	selection.ExcludedLogs = []ids.LogID{9}
	_, _, err = SelectLogs(t.Context(), selection)
	require.ErrorContains(t, err, "no log with the excluded ID 9")

	selection.ExcludedLogs = []ids.LogID{7}
	logs, warnings, err := SelectLogs(t.Context(), selection)
	require.NoError(t, err)
	require.Equal(t, "warnings", warnings, []string{"the log default has no archive there, so it starts empty"})
	restored, err := InitFromArchive(t.Context(), loadSample(t), filepath.Join(t.TempDir(), "cluster"), nil, logs)
	require.NoError(t, err)
	require.Equal(t, "count of restored logs", len(restored.Logs), 1)
	first := restored.Logs[0]
	require.Equal(t, "ID, name, kind and trim", fmt.Sprintln(first.Log, first.Name, first.LogKind, first.TrimOffset), "8 orders records 3\n")
}

func TestEveryStoreMustLeadToTheSameCluster(t *testing.T) {
	var selection LogSelection
	for _, clusters := range [][]ids.ClusterID{{"lost"}, {"lost", "later"}} {
		url := "file://" + t.TempDir()
		store, err := archive.OpenStore(url, archive.StoreOptions{})
		require.NoError(t, err)
		for _, cluster := range clusters {
			log := ids.LogID(10*len(clusters) + len(cluster))
			archiveHourlyLog(t, store, &topology.Configuration{
				Cluster: cluster, Log: log, Name: fmt.Sprint("orders-", log), Epoch: 3, Policy: loadSample(t).Policy,
			})
		}
		selection.URLs = append(selection.URLs, url)
	}
	_, _, err := SelectLogs(t.Context(), selection)
	require.ErrorContains(t, err, "choose one with --archive-cluster")
	selection.Cluster = "lost"
	logs, _, err := SelectLogs(t.Context(), selection)
	require.NoError(t, err)
	require.Equal(t, "the count of logs", len(logs), 2)
}

func TestRestoredDefaultLogHasItsLastKeyStoreAndFence(t *testing.T) {
	const retiredKey, presentKey = "1111111111111111", "2222222222222222"
	for _, hasCaughtUp := range []bool{true, false} {
		lost, log := &topology.Configuration{Cluster: "lost", Policy: loadSample(t).Policy}, openHourlyLog(t, 3)
		urls := []string{"file://" + t.TempDir(), "file://" + t.TempDir()}
		for index, url := range urls {
			store, err := archive.OpenStore(url, archive.StoreOptions{})
			require.NoError(t, err)
			lost.Epoch = ids.Epoch(5 + index)
			opened, err := archive.Create(t.Context(), store, archive.Identity{ID: "id", Cluster: "lost", Epoch: lost.Epoch})
			require.NoError(t, err)
			lost.Policy.Archive.KeyID = []topology.ArchiveKeyID{retiredKey, presentKey}[index]
			task := &archive.Task{
				Branch: archive.Branch{Terms: log.GetState().Terms, Kind: topology.LogKindRecords, TrimOffset: ids.Offset(index)},
				Saved:  log.GetState().End.Position, AuditInterval: time.Second, ReadClock: time.Now,
				Description: archive.Describe(lost), Epoch: lost.Epoch, WriterFence: topology.WriterFence{IsSet: index == 1, Epoch: lost.Epoch},
			}
			if index == 1 && !hasCaughtUp {
				task.Saved = 0
			}
			for uploader := archive.NewUploader(nil); uploader.HasWork(log, task); {
				require.NoError(t, uploader.Advance(t.Context(), opened, log, task))
			}
		}
		logs, _, err := SelectLogs(t.Context(), LogSelection{URLs: urls})
		require.NoError(t, err)
		restored, err := InitFromArchive(t.Context(), loadSample(t), filepath.Join(t.TempDir(), "cluster"), nil, logs)
		require.NoError(t, err)
		genesis := restored.Genesis
		require.Equal(t, "whether the later store is continued", genesis.Policy.Archive.URL == urls[1], hasCaughtUp)
		require.Equal(t, "the key, the fence and the forced trim",
			fmt.Sprintln(genesis.Policy.Archive.KeyID, genesis.WriterFence.IsSet, genesis.ForcedTrimOffset), presentKey+" true 1\n")
	}
}
