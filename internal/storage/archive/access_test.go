package archive

import (
	"crypto/rand"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestRestoredClusterTakesNoStoreWithoutItsAncestor(t *testing.T) {
	_, mounted, _ := newArchivedFixture(t)
	store := new(MemoryStore)
	access := Access{Lifetime: t.Context(), GenerateID: rand.Text, OpenStore: func(string) (Store, error) { return store, nil }}
	configuration := &topology.Configuration{Cluster: "child", Archive: topology.Archive{Ancestors: []topology.Ancestor{{Cluster: "cluster"}}}}
	_, err := access.Open(configuration, "")
	require.ErrorIs(t, err, ErrWrongStore)
	require.Equal(t, "object count", len(store.objects), 0)
	store = mounted
	_, err = access.Open(configuration, "")
	require.NoError(t, err)
}
