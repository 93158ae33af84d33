package archive

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/envelope"
)

// A build of version 1 would ignore a trim, and take a numbered gap for lost log. Its restore starts with the newest term history.
func TestReaderOfVersion1RefusesTheArchive(t *testing.T) {
	f, store, _ := newArchivedFixture(t)
	log := f.getArchivedLog()
	name, err := log.findNewestBranch(t.Context())
	require.NoError(t, err)
	require.ErrorContains(t, envelope.ParseJSON(store.objects[name.getKey(log)].content, 1, new(Branch)), "format version is 2")
}
