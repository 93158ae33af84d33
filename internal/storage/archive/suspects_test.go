package archive

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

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

func TestEachObjectOfARecheckIsRead(t *testing.T) {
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

	delete(store.objects, segments[5].Key)

	f.task.Recheck = wire.ArchiveRecheck{Ranges: ids.RangeSet{{First: segments[1].Start, End: damaged.End}}, Round: 1}
	store.Intercept = refuseCommits
	require.NoError(t, f.advance(uploader))
	requireOffsets(t, "missing log", uploader.GetExtent().Missing, 5, 6)
	requireOffsets(t, "damaged log", uploader.GetExtent().Damaged, damaged.Start.Offset, damaged.End.Offset)
	requireOffsets(t, "checked log before the marker", uploader.GetExtent().Rechecked.Ranges, 1, damaged.Start.Offset)
	store.Intercept = nil
	f.audit(uploader)
	require.Equal(t, "checked log", uploader.GetExtent().Rechecked, f.task.Recheck)
	successor := NewUploader(uploader.GetExtent())
	f.audit(successor)
	requireOffsets(t, "damaged log of the next uploader", successor.GetExtent().Damaged, damaged.Start.Offset, damaged.End.Offset)
}

func TestChecksOfStalledObjectsDelayNoUpload(t *testing.T) {
	f, store, uploader := newArchivedFixture(t)
	segments := f.listSegments()
	stalled := ids.Range{End: segments[3].End}
	f.task.Recheck = wire.ArchiveRecheck{Ranges: ids.RangeSet{stalled}, Round: 1}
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
	for _, expectedReadCount := range []int{1, 2, 3, 4} {
		checked := ids.NewRangeSet(ids.Range{End: segments[expectedReadCount-1].Start})
		require.Equal(t, "checked log", uploader.GetExtent().Rechecked.Ranges, checked)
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
	require.Equal(t, "checked log", uploader.GetExtent().Rechecked, f.task.Recheck)
}

// Each failed pass ends an assignment.
func TestRecheckOutlastsItsUploader(t *testing.T) {
	f, _, uploader := newArchivedFixture(t)
	stalled := ids.Range{End: f.listSegments()[3].End}
	f.task.Recheck = wire.ArchiveRecheck{Ranges: ids.RangeSet{stalled}, Round: 1}
	for range 4 {
		uploader = NewUploader(uploader.GetExtent())
		require.NoError(t, uploader.Advance(t.Context(), f.archive, f.log, &f.task))
	}
	require.Equal(t, "checked log", uploader.GetExtent().Rechecked, f.task.Recheck)

	f.task.Recheck.Round++
	require.NoError(t, uploader.Advance(t.Context(), f.archive, f.log, &f.task))
	requireOffsets(t, "checked log after a new suspicion", uploader.GetExtent().Rechecked.Ranges, 0, 2)
}
