package archive

import (
	"path"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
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
		} else if path.Ext(name) == ".json" && key != getProposalKey("cluster", 0) {
			require.NoError(t, envelope.ParseJSON(object.content, 2, new(struct{})))
		}
	}
	require.Equal(t, "cancellation count", cancellationCount, 1)
}

// Up to version 3, the last field of a start's key was the offset of the last recorded release.
func TestStartOfVersion3IsReadAndSuperseded(t *testing.T) {
	f, store, _ := newArchivedFixture(t)
	log, segments := f.getArchivedLog(), f.listSegments()
	key := strings.Replace(start{expired: segments[0].End}.getKey(log), "ffffffffffffffff.json", "fffffffffffffff3.json", 1)
	require.NoError(t, writeDocument(t.Context(), store, key, struct{}{}))
	uploader := NewUploader(nil)
	f.audit(uploader)
	require.Equal(t, "end of the expired log", uploader.GetExtent().Expired, segments[0].End)

	require.NoError(t, uploader.replaceStart(t.Context(), log, start{expired: segments[1].End}))
	requireClaimedOffsets(f, 4, ids.UnboundedOffset)
}
