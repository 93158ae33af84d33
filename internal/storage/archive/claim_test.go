package archive

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// forkLog continues the log from end in the term of an override.
func (f *fixture) forkLog(end ids.Point) {
	require.NoError(f.t, f.log.Truncate(end))
	f.term, f.task.ForcedTerm = 2, 2
	f.appendBatch(record.KindTermStart, 0, make([]byte, record.HeaderSize))
	f.appendSegments(3, 2, 10)
}

func TestOverrideDoesNotTakeLostFirstObjectsForExpired(t *testing.T) {
	f, store, _ := newArchivedFixture(t)
	segments := f.listSegments()
	f.release(10)
	f.expireObjects(store, segments[:1])
	delete(store.objects, segments[1].Key)
	f.forkLog(f.log.GetState().End)
	uploader := NewUploader(nil)
	f.audit(uploader)
	requireOffsets(t, "missing log", uploader.GetExtent().Missing, 2, 4)
}

func TestOverrideBeforeTheExpiredEndClaimsItsNewLog(t *testing.T) {
	f, store, _ := newArchivedFixture(t)
	segments := f.listSegments()
	f.release(2)
	f.expireObjects(store, segments[:5])
	f.forkLog(segments[1].End)
	uploader := NewUploader(nil)
	f.audit(uploader)
	require.Equal(t, "end of the expired log", uploader.GetExtent().Expired, segments[1].End)
	requireOffsets(t, "missing log", uploader.GetExtent().Missing)
	f.requireRead(f.getArchivedLog(), 4, 10)
}

func TestUnreadableGapRecordIsStoredAgain(t *testing.T) {
	for _, hasNewUploader := range []bool{false, true} {
		t.Run(fmt.Sprint("new uploader: ", hasNewUploader), func(t *testing.T) {
			store, uploader := new(MemoryStore), new(Uploader)
			f := newFixture(t, store)
			f.appendSegments(4, 2, 10)
			require.NoError(t, f.log.Flush())
			f.release(4)
			f.commitRelease(4)
			f.upload(uploader)
			for key, object := range store.objects {
				if strings.Contains(key, "/gaps/") {
					object.content[len(object.content)/2] ^= 1
				}
			}
			if hasNewUploader {
				uploader = NewUploader(nil)
				f.audit(uploader)
				f.commitRelease(4, uploader.GetExtent().Missing...)
				requireOffsets(t, "missing log before the release", f.task.Released, 0, 4)
			}
			f.audit(uploader)
			first, err := f.getArchivedLog().FindFirstClaimed(t.Context(), 0)
			require.NoError(t, err)
			require.Equal(t, "first claimed offset", first, 4)
		})
	}
}

func TestExpiredLogAfterTheObjectsOfAnAncestorIsAGap(t *testing.T) {
	parent, store, _ := newArchivedFixture(t)
	child, uploader := parent.restore(store, "child"), new(Uploader)
	store.ReadClock = func() time.Time { return child.task.Now }
	child.task.Now = time.Unix(1e6, 0)
	child.appendSegments(3, 2, 10)
	child.audit(uploader)
	child.task.MaxAge, child.task.KeepFrom, child.task.Now = time.Second, 1<<60, child.task.Now.Add(time.Hour)
	child.audit(uploader)
	first, err := child.getArchivedLog().FindFirstClaimed(t.Context(), 0)
	require.NoError(t, err)
	check, err := child.getArchivedLog().Verify(t.Context(), nil, 0, func() bool { return false })
	require.NoError(t, err)
	require.Equal(t, "first claimed offset and gaps", fmt.Sprint(first, check.Gaps), fmt.Sprint(16, []wire.ArchiveProblem{{First: 12, End: 16, Reason: "expired"}}))
}

func TestAdjacentGapsAreReportedAsOne(t *testing.T) {
	f, store, uploader := newArchivedFixture(t)
	f.release(10)
	for _, segment := range f.listSegments()[1:3] {
		delete(store.objects, segment.Key)
		f.commitRelease(12, segment.GetRange())
		f.audit(uploader)
	}
	gap := uploader.GetExtent().Gap
	requireOffsets(t, "the gap", ids.RangeSet{{First: gap.First, End: gap.End}}, 2, 6)
}

func TestVerifyTellsAColdObjectFromADamagedOne(t *testing.T) {
	for _, name := range []string{"cold", "damaged"} {
		f, store, _ := newArchivedFixture(t)
		objectFaults[name].apply(store, f.listSegments()[1].Key)
		check, err := f.getArchivedLog().Verify(t.Context(), nil, 0, func() bool { return false })
		require.NoError(t, err)
		require.Equal(t, "IsCold of a "+name+" object", check.Problems[0].IsCold, name == "cold")
	}
}
