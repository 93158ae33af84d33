package hostcore

import (
	"encoding/json"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

func TestReopenedReplicaStartsFromAStoredIdentity(t *testing.T) {
	f := newFixture(t)
	record := f.createLog()
	identity, err := f.storage.Identities.GetIdentity(testLog)
	require.NoError(t, err)
	identity.Configuration.Epoch = record.Epoch + 1
	f.memory.SetFault(func(vfs.Operation, string) error { return syscall.EIO })
	require.ErrorIs(t, f.storage.Identities.StoreIdentity(testLog, identity), syscall.EIO)
	f.memory.SetFault(nil)

	entry := opening{StoredLog: StoredLog{ID: testLog}}
	require.NoError(t, f.storage.prepareIdentity("boot", &entry))
	stored, err := wal.ReadMetadata(f.memory, f.storage.Store.GetDataDirectory())
	require.NoError(t, err)
	expected, err := json.Marshal(entry.Identity)
	require.NoError(t, err)
	require.Equal(t, "the stored identity", string(stored[wal.FormatLogKey(testLog)]), string(expected))
}
