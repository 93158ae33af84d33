package replication

import (
	"bytes"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// newSharedJournalFixture returns an idle primary whose host has many other logs, and whose segments have all its log.
func newSharedJournalFixture(t *testing.T) *kindFixture {
	f := newJournalFixture(t)
	for id := range ids.LogID(maxStoreInterval / lazyFlushInterval) {
		_, err := f.store.CreateLog(id + 1)
		require.NoError(t, err)
	}
	f.configuration.Policy.SegmentBytes = 1 << 20
	f.renewTerm()
	f.node.savedPointInterval = time.Second
	f.runFor(maxStoreInterval + 2*time.Second)
	return f
}

func (f *kindFixture) runFor(duration time.Duration) {
	for deadline := f.now.Add(duration); f.now.Before(deadline); {
		f.runMaintenance()
	}
}

// countSyncs returns how often run syncs each file of the log, other than the metadata.
func (f *kindFixture) countSyncs(run func()) map[string]int {
	counts := map[string]int{}
	f.memory.SetFault(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationSync && path != "/data/"+wal.MetadataName {
			counts[path]++
		}
		return nil
	})
	defer f.memory.SetFault(nil)
	run()
	return counts
}

func TestSharedJournalIsTheOnlyFlushOfAQuietLog(t *testing.T) {
	f, appendCount := newSharedJournalFixture(t), 0
	counts := f.countSyncs(func() {
		for deadline := f.now.Add(maxStoreInterval - time.Second); f.now.Before(deadline); appendCount++ {
			f.expectAppend("", "record", wire.CodeOK)
		}
	})
	require.Equal(t, "syncs", counts, map[string]int{"/data/log/journal": 2 * appendCount}) // Each append, and its idle mark.

	f.runFor(3 * time.Second)
	state := f.log.GetState()
	require.Equal(t, "Stored", state.Stored, state.End)
	require.Equal(t, "saved point", f.log.GetSaved(), state.End)
	require.Equal(t, "files that an idle log syncs", len(f.countSyncs(func() { f.runFor(time.Minute) })), 0)
}

func TestDamageToASharedJournalIsNoTornTailAfterASecond(t *testing.T) {
	f := newSharedJournalFixture(t)
	f.expectAppend("", "the last record", wire.CodeOK)
	content, err := vfs.ReadFile(f.memory, "/data/log/journal")
	require.NoError(t, err)
	f.runFor(f.node.savedPointInterval - maintenanceInterval)
	state := f.log.GetState()
	require.Equal(t, "whether the segments have the record", state.Stored == state.End, false)

	require.NoError(t, f.memory.MarkUnreadable("/data/log/journal", int64(bytes.Index(content, []byte("the last record")))))
	f.memory.Crash()
	recovered, err := wal.Open(wal.Options{FS: f.memory, Directory: "/data"})
	require.NoError(t, err)
	from, to, _ := recovered.GetDamage()
	require.Equal(t, "damage", wal.Range{From: from, To: to}, wal.Range{From: state.Stored.Position, To: state.End.Position})
	require.Equal(t, "saved point", recovered.GetSaved(), state.End)
}

func TestDamageToTheLastFlushOfAnIdlePrimaryIsNoTornTail(t *testing.T) {
	for name, newFixture := range map[string]func(*testing.T) *kindFixture{"own journal": newJournalFixture, "shared journal": newSharedJournalFixture} {
		f := newFixture(t)
		f.configuration.Policy.SegmentBytes = 1 << 20
		f.renewTerm()
		f.node.savedPointInterval = time.Hour
		f.runFor(maintenanceInterval)
		request := f.newRequest("the last record")
		f.node.Submit(f.now, &request)
		f.handleReady()
		content, err := vfs.ReadFile(f.memory, "/data/log/journal")
		require.NoError(t, err)
		f.now = f.now.Add(idleMarkDelay)
		f.node.Tick(f.now)
		f.handleReady()

		require.NoError(t, f.memory.MarkUnreadable("/data/log/journal", int64(bytes.Index(content, []byte("the last record")))))
		f.memory.Crash()
		recovered, err := wal.Open(wal.Options{FS: f.memory, Directory: "/data"})
		require.NoError(t, err)
		_, to, _ := recovered.GetDamage()
		require.Equal(t, "the end of the damage with an "+name, to, f.log.GetState().End.Position)
	}
}
