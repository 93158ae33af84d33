package archive

import (
	"maps"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// A primary that an override has replaced still takes its configuration for the newest while its commit set answers.
func TestOverriddenPrimaryCreatesNoSecondIdentity(t *testing.T) {
	for name, deletedKeyPart := range map[string]string{"identity": "clusters/", "every document": ".json"} {
		t.Run(name, func(t *testing.T) {
			f, store, _ := newArchivedFixture(t)
			access := Access{Lifetime: t.Context(), OpenStore: func(string) (Store, error) { return store, nil }, GenerateID: func() string { return "second" }}
			deleteDocuments := func() {
				maps.DeleteFunc(store.objects, func(key string, _ memoryObject) bool { return strings.Contains(key, deletedKeyPart) })
			}
			deleteDocuments()
			_, err := access.Open(&topology.Configuration{Cluster: "cluster", Term: f.term - 1}, "", true)
			require.ErrorIs(t, err, ErrWrongStore)
			_, err = access.Open(&topology.Configuration{Cluster: "cluster", Term: f.term, Archive: topology.Archive{ID: f.archive.ID}}, "", true)
			require.NoError(t, err)

			deleteDocuments()
			created, err := access.Open(&topology.Configuration{Cluster: "cluster", Term: f.term}, "", true)
			require.NoError(t, err)
			require.Equal(t, "identity that the current primary creates for a new archive_url", created.ID, "second")
		})
	}
}

func TestStaleNodeCreatesNoSecondIdentityInAnEmptiedStore(t *testing.T) {
	f, store, _ := newArchivedFixture(t)
	access := Access{Lifetime: t.Context(), OpenStore: func(string) (Store, error) { return store, nil }, GenerateID: func() string { return "second" }}
	newest := &topology.Configuration{Cluster: "cluster", Term: f.term, Archive: topology.Archive{ID: f.archive.ID}}

	clear(store.objects)
	_, _ = access.Open(&topology.Configuration{Cluster: "cluster"}, "", false) // A refusal would be correct.
	_, err := access.Open(newest, f.archive.GetFingerprint(), true)
	knownbug.ExpectFailure(t, "A node that was cut off can give an emptied store another identity", "its identity is second", err)

	delete(store.objects, getIdentityKey("cluster"))
	_, err = access.Open(newest, f.archive.GetFingerprint(), true)
	require.NoError(t, err)
}
