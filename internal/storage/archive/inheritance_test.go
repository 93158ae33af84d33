package archive

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// expireObjects records the expiry of segments, which start the archive, and deletes their objects.
func (f *fixture) expireObjects(store Store, segments []Segment) {
	recorded := start{expired: segments[len(segments)-1].End}
	require.NoError(f.t, writeDocument(f.t.Context(), store, recorded.getKey(f.getArchivedLog()), struct{}{}))
	for _, segment := range segments {
		require.NoError(f.t, store.Delete(f.t.Context(), segment.Key))
	}
}

func TestRestoredClusterKeepsTheReplacedStartOfAnObject(t *testing.T) {
	parent, store, uploader := newArchivedFixture(t)
	segments := parent.listSegments()
	batches, err := parent.log.Read(nil, 0, parent.log.GetState().End.Position, 1<<20)
	require.NoError(t, err)
	lost := ids.Range{End: segments[1].End}
	for batch := range record.CheckedBatches(batches) {
		if batch.End().Offset == 3 {
			lost.First = batch.End()
		}
	}
	parent.log, parent.task.Absent = openLog(t), ids.RangeSet{lost}
	require.NoError(t, errors.Join(parent.log.Append(batches[:lost.First.Position]), parent.log.Detach(), parent.log.Append(batches[segments[4].Start.Position:])))
	objectFaults["truncated"].apply(store, segments[1].Key)
	parent.audit(uploader)

	child, childUploader := parent.restore(store, "child"), new(Uploader)
	child.audit(childUploader)
	child.audit(childUploader)
	requireOffsets(t, "the archive", childUploader.GetExtent().Ranges, 0, 3, 4, 12)
	require.NoError(t, readAll(t, child.getArchivedLog(), 0, 3))
}

func TestRestoredClusterTellsLostFirstObjectsFromExpiredOnes(t *testing.T) {
	parent, store, _ := newArchivedFixture(t)
	segments := parent.listSegments()
	parent.expireObjects(store, segments[:1])
	delete(store.objects, segments[1].Key)
	child, uploader := parent.restore(store, "child"), new(Uploader)
	first, err := child.getArchivedLog().FindFirstClaimed(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, "first claimed offset", first, 2)
	child.audit(uploader)
	requireOffsets(t, "missing log", uploader.GetExtent().Missing, 2, 4)
}

func TestLogThatALiveAncestorExpiresBeforeItsCopyIsNotMissing(t *testing.T) {
	for _, expiredCount := range []int{2, 5} {
		t.Run(fmt.Sprint(expiredCount, " segments"), func(t *testing.T) {
			parent, store, _ := newArchivedFixture(t)
			child, uploader := parent.restore(store, "child"), new(Uploader)
			store.Intercept = func(operation, key string) error {
				if operation == "commit" && strings.Contains(key, "/0000000000000002-") {
					return ErrFull
				}
				return nil
			}
			require.ErrorIs(t, child.advance(uploader), ErrFull)
			store.Intercept = nil
			parent.expireObjects(store, parent.listSegments()[:expiredCount])
			child.audit(uploader)
			requireOffsets(t, "missing log", uploader.GetExtent().Missing)
			requireOffsets(t, "the archive", uploader.GetExtent().Ranges, ids.Offset(2*expiredCount), 12)
		})
	}
}

func TestAncestorExpiryHidesNoLostCopy(t *testing.T) {
	parent, store, _ := newArchivedFixture(t)
	child, uploader := parent.restore(store, "child"), new(Uploader)
	child.audit(uploader)
	parent.expireObjects(store, parent.listSegments()[:2])
	delete(store.objects, child.listSegments()[0].Key)
	child.audit(uploader)
	requireOffsets(t, "missing log", uploader.GetExtent().Missing, 0, 2)
}

func TestVerifyIgnoresObjectsThatExpireMeanwhile(t *testing.T) {
	for _, trigger := range []string{"list", "read"} {
		f, store, _ := newArchivedFixture(t)
		segments := f.listSegments()
		expire := sync.OnceFunc(func() { f.expireObjects(store, segments[:3]) })
		store.Intercept = func(operation, key string) error {
			if operation == trigger && strings.Contains(key, "/segments") {
				expire()
			}
			return nil
		}
		check, err := f.getArchivedLog().Verify(t.Context(), nil, 0, func() bool { return false })
		require.NoError(t, err)
		require.Equal(t, trigger+": problems, gaps and segment count", fmt.Sprint(check.Problems, check.Gaps, check.SegmentCount), "[] [] 3")
	}
}

func TestLostClusterThatArchivesOldRecordsDoesNotSupersedeItsSuccessor(t *testing.T) {
	parent, store, uploader := newArchivedFixture(t)
	entry := record.Entry{RecordCount: 1, Payload: record.Payload{}.AppendRecord(makeContent(10))}
	parent.appendBatch(record.KindRecords, 1, entry.AppendTo(make([]byte, record.HeaderSize)))
	child := parent.restore(store, "child")
	child.appendSegments(2, 2, 10)
	child.upload(new(Uploader))

	parent.clockOffset = time.Hour
	parent.appendCheckpoint()
	parent.upload(uploader)
	_, err := ReadSnapshot(t.Context(), store, Selector{})
	require.ErrorContains(t, err, "choose one with --archive-cluster")

	parent.appendSegments(2, 2, 10)
	parent.upload(uploader)
	// A database's crash recovery writes new records without a client.
	for _, expiredCount := range []int{1, 7} { // The second also expires the first record after the end of child.
		parent.expireObjects(store, parent.listSegments()[:expiredCount])
		_, err = ReadSnapshot(t.Context(), store, Selector{})
		require.ErrorContains(t, err, "choose one with --archive-cluster")
	}
}
