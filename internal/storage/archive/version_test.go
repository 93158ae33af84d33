package archive

import (
	"path"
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

// A build of version 2 must go on reading the archive in a rolling upgrade.
func TestOnlyCancellationsHaveVersion3(t *testing.T) {
	store, uploader := new(MemoryStore), new(Uploader)
	f := newFixture(t, store)
	_, restoreObject := releaseLostObjects(f, store, uploader)
	store.Intercept = denyDeletions
	restoreObject(3)
	f.audit(uploader)
	cancellationCount := 0
	for key, object := range store.objects {
		if name := path.Base(key); cancellationNamePattern.MatchString(name) {
			cancellationCount++
			require.Equal(t, "whether version 2 opens "+name, gapNamePattern.MatchString(name), false)
			require.ErrorContains(t, envelope.ParseJSON(object.content, 2, new(struct{})), "format version is 3")
		} else if path.Ext(name) == ".json" && key != getProposalKey("cluster") {
			require.NoError(t, envelope.ParseJSON(object.content, 2, new(struct{})))
		}
	}
	require.Equal(t, "cancellation count", cancellationCount, 1)
}
