package archive

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// newNamedFixture archives three segments of two records at epoch 5.
func newNamedFixture(t *testing.T, store Store, log ids.LogID, name string) (*fixture, *Uploader) {
	a, err := Create(t.Context(), store, Identity{ID: "id", Cluster: "cluster", Log: log})
	require.NoError(t, err)
	f := &fixture{t: t, archive: a, term: 1, log: openLog(t), task: Task{Now: time.Unix(1e6, 0), Epoch: 5}}
	f.task.Description.Name = name
	f.appendCheckpoint()
	f.appendSegments(3, 2, 10)
	uploader := NewUploader(nil)
	f.upload(uploader)
	return f, uploader
}

func (f *fixture) recordDeletion(store Store, epoch ids.Epoch) {
	deletion := Deletion{Cluster: f.archive.Cluster, Log: f.archive.Log, Epoch: epoch, Description: f.task.Description}
	require.NoError(f.t, deletion.Record(f.t.Context(), store))
}

func TestNameSelectsOnlyALogThatIsTheOnlyOneWithIt(t *testing.T) {
	store := new(MemoryStore)
	first, _ := newNamedFixture(t, store, 7, "orders")
	newNamedFixture(t, store, 70, "orders-2")
	selected, err := ReadSnapshot(t.Context(), store, Selector{Name: "orders"})
	require.NoError(t, err)
	require.Equal(t, "selected log", selected.Entry.Log, 7)

	first.recordDeletion(store, 6) // Its successor may have another archive, or none.
	_, err = ReadSnapshot(t.Context(), store, Selector{Name: "orders"})
	require.ErrorContains(t, err, "the deleted log orders (ID 7)")

	newNamedFixture(t, store, 8, "orders-2") // The store has missed the deletion of the first.
	_, err = ReadSnapshot(t.Context(), store, Selector{Name: "orders-2"})
	require.ErrorContains(t, err, "log orders-2 (ID 8)")
	require.ErrorContains(t, err, "log orders-2 (ID 70)")
}

func TestCatalogFollowsTheNewestRecordOfALog(t *testing.T) {
	store := new(MemoryStore)
	f, uploader := newNamedFixture(t, store, 7, "orders")
	requireEntry := func(epoch ids.Epoch, name string, isDeleted bool) {
		t.Helper()
		f.audit(uploader)
		entry, err := findCatalogEntry(t.Context(), store, "cluster", 7)
		require.NoError(t, err)
		require.Equal(t, "entry", entry, CatalogEntry{"cluster", 7, epoch, name, isDeleted})
	}
	f.task.Epoch = 6
	requireEntry(5, "orders", false)
	maps.DeleteFunc(store.objects, func(key string, _ memoryObject) bool { return strings.Contains(key, catalogDirectory) })
	requireEntry(6, "orders", false)
	f.task.Epoch, f.task.Description.Name = 7, "renamed"
	requireEntry(7, "renamed", false)
	f.recordDeletion(store, 8) // The uploader has yet to learn of it.
	requireEntry(8, "renamed", true)
	f.task.Epoch = 1000 // The witnesses have lost the deletion, and skipped epochs.
	requireEntry(1000, "renamed", false)
}

func TestExpiryAndPurgeSpareTheOtherLogs(t *testing.T) {
	store := &MemoryStore{ReadClock: func() time.Time { return time.Unix(0, 0) }}
	newNamedFixture(t, store, 70, "kept")
	newNamedFixture(t, store, ids.DefaultLog, "")
	keptKeys := slices.Sorted(maps.Keys(store.objects))
	f, uploader := newNamedFixture(t, store, 7, "orders")
	store.ReadClock = func() time.Time { return f.task.Now }
	f.task.MaxAge, f.task.KeepFrom = time.Second, ids.UnboundedPoint.Position
	f.audit(uploader)
	require.Equal(t, "count of segments that have not expired", len(f.listSegments()), 1)

	f.recordDeletion(store, 6)
	purge, err := PlanPurge(t.Context(), store, "", 7)
	require.NoError(t, err)
	require.NoError(t, purge.Execute(t.Context()))
	delete(store.objects, purge.Snapshot.Entry.getKey())
	require.Equal(t, "remaining keys", slices.Sorted(maps.Keys(store.objects)), keptKeys)
}

func TestPurgeWaitsUntilARestoredClusterHasItsOwnCopies(t *testing.T) {
	store := new(MemoryStore)
	f, _ := newNamedFixture(t, store, 7, "orders")
	snapshot, err := ReadSnapshot(t.Context(), store, Selector{ID: 7})
	require.NoError(t, err)
	continuation, err := snapshot.Continue(t.Context(), f.task.Now)
	require.NoError(t, err)
	require.NoError(t, snapshot.RecordHeir(t.Context(), "child"))
	f.recordDeletion(store, 6)
	_, err = PlanPurge(t.Context(), store, "cluster", 7)
	require.ErrorContains(t, err, "cluster child was restored from cluster, and has yet to copy")

	child := &fixture{t: t, log: openLog(t), task: f.task}
	child.archive, err = Create(t.Context(), store, Identity{ID: "id", Cluster: "child", Log: 7, Ancestors: continuation.Ancestors})
	require.NoError(t, err)
	require.NoError(t, child.log.Append(continuation.Batches))
	_, err = PlanPurge(t.Context(), store, "cluster", 7)
	require.ErrorContains(t, err, "cluster child was restored from cluster, and still needs")
	child.upload(NewUploader(nil))
	backupKey := snapshot.ListBackupDirectories()[0] + "/20270110T020003Z-K4XQ2M/backup.json"
	require.NoError(t, CreateObject(t.Context(), store, backupKey, []byte("{}")))
	_, err = PlanPurge(t.Context(), store, "cluster", 7)
	require.ErrorContains(t, err, "uses its base backups")
	require.NoError(t, store.Delete(t.Context(), backupKey))
	purge, err := PlanPurge(t.Context(), store, "cluster", 7)
	require.NoError(t, err)
	require.NoError(t, purge.Execute(t.Context()))
	require.NoError(t, readAll(t, child.getArchivedLog(), 0, 6))
}

func TestOnlyTheAuditOfAnIdleLogNeedsATurn(t *testing.T) {
	f, uploader := newNamedFixture(t, new(MemoryStore), 7, "orders")
	f.task.Now, f.task.DefersPeriodicWork = f.task.Now.Add(time.Hour), true
	getState := func() []bool { return []bool{uploader.HasWork(f.log, &f.task), uploader.NeedsTurn(&f.task)} }
	require.Equal(t, "HasWork and NeedsTurn after an upload", getState(), []bool{true, false})
	f.upload(uploader)
	f.task.Now = f.task.Now.Add(time.Hour)
	require.Equal(t, "HasWork and NeedsTurn without one", getState(), []bool{false, true})
}

// The command waits for the operator's confirmation between the plan and its execution.
func TestPurgeSparesALogThatIsLiveAgainSinceThePlan(t *testing.T) {
	store := new(MemoryStore)
	f, uploader := newNamedFixture(t, store, 7, "orders")
	f.recordDeletion(store, 6)
	purge, err := PlanPurge(t.Context(), store, "", 7)
	require.NoError(t, err)
	f.task.Epoch = 1000 // The witnesses have lost the deletion, and skipped epochs.
	f.audit(uploader)
	require.ErrorContains(t, purge.Execute(t.Context()), "no record that log orders (ID 7) was deleted")
	require.NoError(t, readAll(t, f.getArchivedLog(), 0, 6))
}

func TestClusterOfNamedLogsIsFoundAmongManyDirectories(t *testing.T) {
	store := new(MemoryStore)
	newNamedFixture(t, store, 7, "orders")
	for index := range (maxRootListings + 1) * firstPageEntries {
		require.NoError(t, createObject(t.Context(), store, fmt.Sprint("another-", index, "/object"), nil))
	}
	_, err := ReadSnapshot(t.Context(), store, Selector{ID: 7})
	require.NoError(t, err)
}

func TestDeletionOfALogWithoutObjectsIsRecordedInItsClustersStore(t *testing.T) {
	store, deletion := new(MemoryStore), Deletion{Cluster: "cluster", Log: 8, Epoch: 3, Description: Description{Name: "inherited"}}
	require.ErrorIs(t, deletion.Record(t.Context(), store), ErrWrongStore)
	newNamedFixture(t, store, 7, "orders")
	require.NoError(t, deletion.Record(t.Context(), store))
	cluster, err := ReadCluster(t.Context(), store, "cluster")
	require.NoError(t, err)
	require.Equal(t, "whether the log is deleted", cluster.FindLog(8).Entry.IsDeleted, true)
}
