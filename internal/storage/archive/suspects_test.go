package archive

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestStaleMarkersAreNotReportedAsDamage(t *testing.T) {
	const segmentCount = maxPassSegments + 4
	store, uploader := new(MemoryStore), new(Uploader)
	f := newFixture(t, store)
	f.appendSegments(segmentCount, 2, 10)
	f.upload(uploader)
	store.Intercept = func(operation, _ string) error {
		if operation == "delete" {
			return errors.New("access denied")
		}
		return nil
	}
	for _, segment := range f.listSegments() {
		objectFaults["damaged"].apply(store, segment.Key)
		require.Equal(t, "whether the read fails", isUnreadable(readAll(t, f.getArchivedLog(), segment.Start.Offset, segment.End.Offset)), true)
		f.audit(uploader)
	}
	requireOffsets(t, "the repaired archive", uploader.GetExtent().Ranges, 0, 2*segmentCount)

	successor := NewUploader(nil)
	require.NoError(t, successor.Advance(t.Context(), f.archive, f.log, &f.task))
	extent := successor.GetExtent()
	requireOffsets(t, "damaged log", extent.Damaged)
	requireOffsets(t, "checked log", extent.Ranges, 0, 2*maxPassSegments)
	requireOffsets(t, "unchecked log", extent.Unchecked, 2*maxPassSegments, 2*segmentCount)
	f.audit(successor)
	requireOffsets(t, "the archive", successor.GetExtent().Ranges, 0, 2*segmentCount)
}

func TestEachObjectOfAMergedSuspectIsChecked(t *testing.T) {
	const segmentCount = 2*maxPassSegments + 4
	store, uploader := new(MemoryStore), new(Uploader)
	f := newFixture(t, store)
	f.appendSegments(segmentCount, 1, 10)
	require.NoError(t, f.log.Flush())
	f.upload(uploader)
	f.release(segmentCount - 1)
	segments := f.listSegments()
	damaged := segments[segmentCount-3]
	objectFaults["damaged"].apply(store, damaged.Key)

	f.task.Suspects = wire.ArchiveSuspects{{Range: ids.Range{First: segments[1].Start, End: damaged.End}, FoundAt: 1}}
	f.task.Stalled = ids.RangeSet{f.task.Suspects[0].Range}
	for range 2 {
		require.Equal(t, "count of checked suspects before the marker", len(uploader.GetExtent().Checked), 0)
		f.audit(uploader)
		requireOffsets(t, "damaged log", uploader.GetExtent().Damaged, damaged.Start.Offset, damaged.End.Offset)
	}
	require.Equal(t, "checked suspects", uploader.GetExtent().Checked, f.task.Suspects)
	successor := NewUploader(uploader.GetExtent())
	f.audit(successor)
	requireOffsets(t, "damaged log of the next uploader", successor.GetExtent().Damaged, damaged.Start.Offset, damaged.End.Offset)
}

func TestChecksOfStalledObjectsDelayNoUpload(t *testing.T) {
	f, store, uploader := newArchivedFixture(t)
	segments := f.listSegments()
	stalled := ids.Range{End: segments[3].End}
	f.task.Suspects, f.task.Stalled = wire.ArchiveSuspects{{Range: stalled, FoundAt: 1}}, ids.RangeSet{stalled}
	var readKeys sync.Map
	var fault error
	store.Intercept = func(operation, key string) error {
		if operation == "read" && slices.ContainsFunc(segments[:4], func(s Segment) bool { return s.Key == key }) {
			readKeys.Store(key, true)
		} else if operation == "list" && strings.Contains(key, "/segments") {
			return fault
		}
		return nil
	}
	for _, expectedReadCount := range []int{0, 1, 2, 3, 4} { // The first pass lists the range.
		require.Equal(t, "count of checked suspects", len(uploader.GetExtent().Checked), 0)
		f.appendSegments(1, 1, 10)
		require.NoError(t, f.log.Flush())
		f.task.Saved = f.log.GetState().End.Position
		require.NoError(t, uploader.Advance(t.Context(), f.archive, f.log, &f.task))
		readCount := 0
		for range readKeys.Range {
			readCount++
		}
		require.Equal(t, "count of reread objects", readCount, expectedReadCount)
		require.Equal(t, "readable log", uploader.GetExtent().Ranges, ids.RangeSet{{End: f.log.GetState().LastCheckpoint}})
		if expectedReadCount == 2 {
			fault = errors.New("slow down")
			require.NoError(t, uploader.Advance(t.Context(), f.archive, f.log, &f.task))
			require.Equal(t, "whether the check is repeated at once", uploader.HasWork(f.log, &f.task), false)
			fault, f.task.Now = nil, f.task.Now.Add(f.task.AuditInterval)
		}
	}
	require.Equal(t, "checked suspects", uploader.GetExtent().Checked, f.task.Suspects)
}

// Each failed pass ends an assignment.
func TestCheckOfAMergedSuspectOutlastsItsUploader(t *testing.T) {
	f, _, uploader := newArchivedFixture(t)
	stalled := ids.Range{End: f.listSegments()[3].End}
	f.task.Suspects, f.task.Stalled = wire.ArchiveSuspects{{Range: stalled, FoundAt: 1}}, ids.RangeSet{stalled}
	for range 10 {
		uploader = NewUploader(uploader.GetExtent())
		for range 3 {
			require.NoError(t, uploader.Advance(t.Context(), f.archive, f.log, &f.task))
		}
	}
	var err error
	if len(uploader.GetExtent().Checked) == 0 {
		err = errors.New("4 objects are still unchecked after 30 passes")
	}
	knownbug.ExpectFailure(t, "A store with many errors prolongs the hold of a stalled read", "still unchecked", err)

	f.audit(uploader)
	require.Equal(t, "checked suspects of an uploader that stays", uploader.GetExtent().Checked, f.task.Suspects)
}
