package archive

import (
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestLogBeforeTheStartIsUploadedAfterHeldLog(t *testing.T) {
	store, uploader := new(MemoryStore), new(Uploader)
	f := newFixture(t, store)
	f.appendSegments(8, 1, 10)
	require.NoError(t, f.log.Flush())
	f.release(1)
	var offsets []ids.Offset
	store.Intercept = func(operation, key string) error {
		if operation != "commit" || !strings.HasSuffix(key, ".log") {
			return nil
		}
		if extent := uploader.GetExtent(); extent != nil && (len(extent.Missing) > 0 || extent.Gap != nil && extent.Gap.First.Position > 0) {
			t.Errorf("Missing is %v and Gap is %v, expected no loss", extent.Missing, extent.Gap)
		}
		segment, err := ParseSegment(getLogDirectory("cluster", 0), Entry{Key: key})
		offsets = append(offsets, segment.Start.Offset)
		return err
	}
	f.task.StartOffset = 6
	f.upload(uploader)
	require.Equal(t, "order of the uploads", offsets, []ids.Offset{6, 7, 5, 4, 3, 2, 1})

	f.audit(uploader)
	f.release(6)
	delete(store.objects, f.listSegments()[0].Key)
	successor := NewUploader(nil)
	f.audit(successor)
	requireOffsets(t, "missing log", successor.GetExtent().Missing, 1, 2)
}
