package archive

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// A primary that an override has replaced still takes its configuration for the newest while its commit set answers.
func TestOverriddenPrimaryCreatesNoSecondIdentity(t *testing.T) {
	store := new(MemoryStore)
	f := newFixture(t, store)
	f.appendSegments(2, 1, 10)
	f.upload(new(Uploader))
	access := Access{Lifetime: t.Context(), OpenStore: func(string) (Store, error) { return store, nil }, GenerateID: func() string { return "second" }}
	stale, newest := &topology.Configuration{Cluster: "cluster"}, &topology.Configuration{Cluster: "cluster", Archive: topology.Archive{ID: f.archive.ID}}

	delete(store.objects, getIdentityKey("cluster"))
	_, _ = access.Open(stale, "", true) // A refusal would be correct.
	_, err := access.Open(newest, "", true)
	knownbug.ExpectFailure(t, "An overridden primary can replace a deleted archive identity", "its identity is second", err)

	delete(store.objects, getIdentityKey("cluster"))
	_, err = access.Open(newest, "", true)
	require.NoError(t, err)
}
