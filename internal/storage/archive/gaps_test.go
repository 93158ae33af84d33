package archive

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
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

// releaseLostObjects archives 8 segments that no node keeps, deletes those with offsets 2 to 4 and gives them up.
// It returns a function that puts the object with an offset back.
func releaseLostObjects(f *fixture, store *MemoryStore, uploader *Uploader) (segments []Segment, restoreObject func(offset int)) {
	f.appendSegments(8, 1, 10)
	require.NoError(f.t, f.log.Flush())
	f.upload(uploader)
	f.release(7)
	segments, objects := f.listSegments(), maps.Clone(store.objects)
	for _, segment := range segments[2:5] {
		delete(store.objects, segment.Key)
	}
	f.task.StartOffset = 7
	f.audit(uploader)
	requireOffsets(f.t, "missing log after the release", uploader.GetExtent().Missing)
	return segments, func(offset int) { store.objects[segments[offset].Key] = objects[segments[offset].Key] }
}

func TestObjectThatReturnsIntoAGapIsClaimedAgain(t *testing.T) {
	for _, returned := range [][]int{{2}, {3}, {4}, {2, 3, 4}} {
		store, uploader := new(MemoryStore), new(Uploader)
		f := newFixture(t, store)
		segments, restoreObject := releaseLostObjects(f, store, uploader)
		for _, offset := range returned {
			restoreObject(offset)
		}
		f.audit(uploader)
		for _, offset := range returned {
			delete(store.objects, segments[offset].Key)
		}
		for _, auditor := range []*Uploader{uploader, NewUploader(nil)} {
			f.audit(auditor)
			requireOffsets(t, "missing log", auditor.GetExtent().Missing, ids.Offset(returned[0]), ids.Offset(returned[len(returned)-1]+1))
		}
	}
}

func TestObjectThatReturnsIntoAGapIsClaimedAgainWithoutDeletions(t *testing.T) {
	store, uploader := new(MemoryStore), new(Uploader)
	f := newFixture(t, store)
	segments, restoreObject := releaseLostObjects(f, store, uploader)
	store.Intercept = func(operation, _ string) error {
		if operation == "delete" {
			return errors.New("access denied")
		}
		return nil
	}
	restoreObject(3)
	f.audit(uploader)
	objectCount := len(store.objects)
	f.audit(uploader)
	require.Equal(t, "object count after a further audit", len(store.objects), objectCount)
	delete(store.objects, segments[3].Key)
	f.audit(uploader)
	var err error
	if missing := uploader.GetExtent().Missing; !slices.Equal(missing, ids.RangeSet{segments[3].GetRange()}) {
		err = fmt.Errorf("the missing log is %v, expected offset 3", missing)
	}
	knownbug.ExpectFailure(t, "A gap that cannot be deleted hides a later loss", `missing log is \[\]`, err)
}
