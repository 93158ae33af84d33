package archive

import (
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// openAsNode runs the check of a node whose configuration has epoch and agreedID. It would propose the ID "second".
func openAsNode(t *testing.T, store Store, epoch ids.Epoch, agreedID topology.ArchiveID, fingerprint string) (*Archive, error) {
	access := Access{Lifetime: t.Context(), OpenStore: func(string) (Store, error) { return store, nil }}
	access.GenerateID = func() string { return "second" }
	a, err := access.Open(&topology.Configuration{Cluster: "cluster", Epoch: epoch, Archive: topology.Archive{ID: agreedID}}, fingerprint)
	if err != nil {
		return nil, err
	}
	return a, a.CheckWritePermission(t.Context(), time.Minute)
}

func TestStaleNodeCreatesNoSecondIdentity(t *testing.T) {
	for name, deletedKeyPart := range map[string]string{"identity": "clusters/", "every document": ".json", "every object": "/"} {
		t.Run(name, func(t *testing.T) {
			f, store, _ := newArchivedFixture(t)
			maps.DeleteFunc(store.objects, func(key string, _ memoryObject) bool { return strings.Contains(key, deletedKeyPart) })
			require.NoError(t, f.openUnconfirmed(store, 0, 0))
			_, err := Open(t.Context(), store, "cluster", 0)
			require.ErrorIs(t, err, ErrNotFound)

			_, err = openAsNode(t, store, 2, f.archive.ID, f.archive.GetFingerprint())
			require.NoError(t, err)
			stored, err := Open(t.Context(), store, "cluster", 0)
			require.NoError(t, err)
			require.Equal(t, "stored ID", stored.ID, f.archive.ID)
		})
	}
}

// Every node may restart between the agreement and its next check, and so have no fingerprint.
func TestOnlyTheStoreWithTheAgreedProposalGetsTheIdentity(t *testing.T) {
	chosen, other := new(MemoryStore), new(MemoryStore)
	proposed, err := openAsNode(t, chosen, 1, "", "")
	require.NoError(t, err)
	_, err = propose(t.Context(), other, Identity{ID: "other", Cluster: "cluster"})
	require.NoError(t, err)

	_, err = openAsNode(t, other, 2, proposed.ID, "")
	require.ErrorIs(t, err, ErrWrongStore)
	_, err = openAsNode(t, chosen, 2, proposed.ID, "")
	require.NoError(t, err)
	_, err = Open(t.Context(), chosen, "cluster", 0)
	require.NoError(t, err)
}

func TestIdentityOfAnEarlierArchiveYieldsToTheCurrentOne(t *testing.T) {
	store := new(MemoryStore)
	earlier, err := Create(t.Context(), store, Identity{ID: "earlier", Cluster: "cluster", Epoch: 2})
	require.NoError(t, err)
	clear(store.objects)
	current, err := Create(t.Context(), store, Identity{ID: "current", Cluster: "cluster", Epoch: 5})
	require.NoError(t, err)
	clear(store.objects)
	require.NoError(t, earlier.CheckIdentity(t.Context()))

	_, err = openAsNode(t, store, 5, current.ID, "")
	require.ErrorIs(t, err, ErrWrongStore) // Without a fingerprint, this may be another machine's directory.
	require.NoError(t, current.CheckIdentity(t.Context()))
	require.ErrorIs(t, earlier.CheckIdentity(t.Context()), ErrWrongStore)
}

// Each log commits the ID that it proposed, and a store may have lost the documents of the others by then.
func TestLogsOfOneClusterHaveTheirOwnIdentities(t *testing.T) {
	t.Parallel()
	store := new(MemoryStore)
	first, err := Create(t.Context(), store, Identity{ID: "first", Cluster: "cluster"})
	require.NoError(t, err)
	clear(store.objects)
	second, err := Create(t.Context(), store, Identity{ID: "second", Cluster: "cluster", Log: 7})
	require.NoError(t, err)
	_, err = Reopen(t.Context(), store, first.Identity, "")
	require.ErrorIs(t, err, ErrWrongStore) // The objects of another log may be in another machine's directory.
	require.NoError(t, errors.Join(first.CheckIdentity(t.Context()), second.CheckIdentity(t.Context())))
}

// A log without a segment has only documents in the store, and its nodes may have no fingerprint yet.
func TestLogWithoutObjectsRecognizesItsStoreByAnotherLog(t *testing.T) {
	t.Parallel()
	for name, logs := range map[string][2]ids.LogID{"by default": {0, 7}, "by a named log": {8, 7}, "default by a named log": {8, 0}} {
		t.Run(name, func(t *testing.T) {
			store, otherStore := new(MemoryStore), new(MemoryStore)
			known, err := Create(t.Context(), store, Identity{ID: "known", Cluster: "cluster", Log: logs[0]})
			require.NoError(t, err)
			empty, err := propose(t.Context(), store, Identity{ID: "empty", Cluster: "cluster", Log: logs[1]})
			require.NoError(t, err)
			_, err = Create(t.Context(), otherStore, Identity{ID: "other", Cluster: "cluster", Log: logs[0]})
			require.NoError(t, err)
			clear(store.objects)
			require.NoError(t, known.CheckIdentity(t.Context()))

			_, err = Reopen(t.Context(), otherStore, empty.Identity, "")
			require.ErrorIs(t, err, ErrWrongStore)
			_, err = Reopen(t.Context(), store, empty.Identity, "")
			require.NoError(t, err)
		})
	}
}
