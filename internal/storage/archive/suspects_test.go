package archive

import (
	"errors"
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
	for passCount := 0; len(uploader.GetExtent().Checked) == 0; passCount++ {
		require.Equal(t, "whether three passes suffice", passCount < 3, true)
		require.NoError(t, uploader.Advance(t.Context(), f.archive, f.log, &f.task))
	}
	requireOffsets(t, "damaged log", uploader.GetExtent().Damaged, damaged.Start.Offset, damaged.End.Offset)
	requireOffsets(t, "unchecked log", uploader.GetExtent().Unchecked)
}
