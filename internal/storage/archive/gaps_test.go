package archive

import (
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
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
	f.commitRelease(6)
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
	f.commitRelease(7, ids.Range{First: segments[2].Start, End: segments[4].End})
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
	store.Intercept = denyDeletions
	restoreObject(3)
	f.audit(uploader)
	objectCount := len(store.objects)
	f.audit(uploader)
	require.Equal(t, "object count after a further audit", len(store.objects), objectCount)
	delete(store.objects, segments[3].Key)
	f.audit(uploader)
	for _, auditor := range []*Uploader{NewUploader(nil), uploader} {
		f.audit(auditor)
		requireOffsets(t, "missing log", auditor.GetExtent().Missing, 3, 4)
	}
	requireClaimedOffsets(f, 0, 2, 3, 4, 5, ids.UnboundedOffset)
}

func denyDeletions(operation, _ string) error {
	if operation == "delete" {
		return errors.New("access denied")
	}
	return nil
}

func requireClaimedOffsets(f *fixture, expected ...ids.Offset) {
	f.t.Helper()
	claim, err := f.getArchivedLog().ReadClaim(f.t.Context())
	require.NoError(f.t, err)
	requireOffsets(f.t, "the claim in the store", claim.GetRanges(), expected...)
}

func TestCanceledGapCanBeReleasedAgain(t *testing.T) {
	store, uploader := new(MemoryStore), new(Uploader)
	f := newFixture(t, store)
	segments, restoreObject := releaseLostObjects(f, store, uploader)
	store.Intercept = denyDeletions
	for range 2 {
		for offset := 2; offset < 5; offset++ {
			restoreObject(offset)
		}
		f.audit(uploader)
		requireClaimedOffsets(f, 0, ids.UnboundedOffset)
		for _, segment := range segments[2:5] {
			delete(store.objects, segment.Key)
		}
		uploader = NewUploader(nil)
		f.audit(uploader)
		requireOffsets(t, "missing log", uploader.GetExtent().Missing, 2, 5)

		f.commitRelease(7, uploader.GetExtent().Missing...)
		f.audit(uploader)
		objectCount := len(store.objects)
		f.audit(uploader)
		require.Equal(t, "object count after a further audit", len(store.objects), objectCount)
		requireOffsets(t, "missing log after the release", uploader.GetExtent().Missing)
		requireClaimedOffsets(f, 0, 2, 5, ids.UnboundedOffset)
	}
}

func TestObjectThatReturnsIntoAnInheritedGapIsClaimedAgain(t *testing.T) {
	store := new(MemoryStore)
	parent := newFixture(t, store)
	_, restoreObject := releaseLostObjects(parent, store, new(Uploader))
	child, uploader := parent.restore(store, "child"), new(Uploader)
	child.audit(uploader)
	restoreObject(3)
	child.audit(uploader)
	child.audit(uploader)
	maps.DeleteFunc(store.objects, func(key string, _ memoryObject) bool {
		return strings.Contains(key, "/0000000000000004-") && strings.HasSuffix(key, ".log")
	})
	successor := NewUploader(nil)
	child.audit(successor)
	requireOffsets(t, "missing log", successor.GetExtent().Missing, 3, 4)
	requireClaimedOffsets(parent, 0, 2, 5, ids.UnboundedOffset)
}

func TestInheritedGapOfADamagedObjectOutlivesTheAncestorsPrefix(t *testing.T) {
	parent, store, uploader := newArchivedFixture(t)
	parent.release(10)
	damaged := parent.listSegments()[1]
	objectFaults["damaged"].apply(store, damaged.Key)
	require.ErrorIs(t, readAll(t, parent.getArchivedLog(), 2, 4), ErrDamaged)
	parent.commitRelease(10, damaged.GetRange())
	parent.audit(uploader)
	requireClaimedOffsets(parent, 0, 2, 4, ids.UnboundedOffset)

	child, childUploader := parent.restore(store, "child"), new(Uploader)
	child.audit(childUploader)
	child.audit(childUploader)
	maps.DeleteFunc(store.objects, func(key string, _ memoryObject) bool { return strings.HasPrefix(key, "cluster/") })
	requireClaimedOffsets(child, 0, 2, 4, ids.UnboundedOffset)
}

// The ancestor's gap before StartOffset stays recorded while it uploads that older log.
func TestUncopiedObjectInAnInheritedGapIsReportedAsInherited(t *testing.T) {
	store := new(MemoryStore)
	parent := newFixture(t, store)
	_, restoreObject := releaseLostObjects(parent, store, new(Uploader))
	child, uploader := parent.restore(store, "child"), new(Uploader)
	child.audit(uploader)
	requireOffsets(t, "inherited log", uploader.GetExtent().Inherited)

	restoreObject(3)
	var reported []ids.RangeSet
	store.Intercept = func(operation, key string) error {
		if operation == "commit" && strings.HasSuffix(key, ".log") {
			uploader.publishExtent(child.log, &child.task)
			reported = append(reported, uploader.GetExtent().Inherited)
		}
		return nil
	}
	child.audit(uploader)
	require.Equal(t, "number of copies", len(reported), 1)
	requireOffsets(t, "inherited log during the copy", reported[0], 3, 4)
	requireOffsets(t, "inherited log after the copy", uploader.GetExtent().Inherited)
}

func TestLastObjectsAreMissingIfTheUploaderHasNoFinishedSegment(t *testing.T) {
	store, uploader := new(MemoryStore), new(Uploader)
	f := newFixture(t, store)
	f.appendSegments(8, 1, 10)
	f.upload(uploader)
	f.release(8)
	f.audit(uploader)
	requireOffsets(t, "missing log before the deletion", uploader.GetExtent().Missing)
	for _, segment := range f.listSegments()[3:] {
		delete(store.objects, segment.Key)
	}
	f.audit(uploader)
	requireOffsets(t, "missing log", uploader.GetExtent().Missing, 3, 8)
	successor := NewUploader(nil)
	f.audit(successor)
	requireOffsets(t, "missing log after a restart", successor.GetExtent().Missing, 3, 8)

	f.commitRelease(8)
	f.audit(successor)
	requireOffsets(t, "missing log after the release", successor.GetExtent().Missing)
}

func TestGapIsNotMissingWhileTheStoreRefusesItsRecord(t *testing.T) {
	reportExtent := func(f *fixture, store *MemoryStore) *wire.ArchiveExtent {
		store.Intercept = refuseCommits
		uploader := NewUploader(nil)
		require.ErrorIs(t, f.advance(uploader), ErrFull)
		store.Intercept = nil
		return uploader.GetExtent()
	}
	f, store, _ := newArchivedFixture(t)
	f.appendSegments(3, 2, 10)
	require.NoError(t, f.log.Flush())
	f.release(16)
	requireOffsets(t, "missing log without a release", reportExtent(f, store).Missing, 12, 16)

	f.commitRelease(16)
	extent := reportExtent(f, store)
	requireOffsets(t, "missing log after a release", extent.Missing)
	requireOffsets(t, "gap", ids.RangeSet{{First: extent.Gap.First, End: extent.Gap.End}}, 12, 16)
	requireOffsets(t, "settled log", extent.Settled)

	f.upload(NewUploader(nil))
	child := f.restore(store, "child")
	child.task.Now = f.task.Now
	requireOffsets(t, "missing log of a restored cluster", reportExtent(child, store).Missing)
}

func refuseCommits(operation, _ string) error {
	if operation == "commit" {
		return ErrFull
	}
	return nil
}

func TestObjectThatIsDeletedAfterAReleaseIsNoGap(t *testing.T) {
	for _, index := range []int{1, 5} { // The last object adjoins the released log.
		f, store, uploader := newArchivedFixture(t)
		f.appendSegments(3, 2, 10)
		require.NoError(t, f.log.Flush())
		f.release(16)
		f.commitRelease(16)
		store.Intercept = refuseCommits
		require.ErrorIs(t, f.advance(uploader), ErrFull)
		deleted := f.listSegments()[index]
		delete(store.objects, deleted.Key)
		store.Intercept = nil
		for _, auditor := range []*Uploader{uploader, NewUploader(nil)} {
			f.audit(auditor)
			requireOffsets(t, "missing log", auditor.GetExtent().Missing, deleted.Start.Offset, deleted.End.Offset)
		}
		requireOffsets(t, "unsettled log", f.task.Released)
		requireClaimedOffsets(f, 0, 12, 16, ids.UnboundedOffset)
	}
}

func TestVerifyKnowsAReleaseThatTheStoreHasNotRecorded(t *testing.T) {
	f, store, _ := newArchivedFixture(t)
	segments := f.listSegments()
	delete(store.objects, segments[1].Key)
	objectFaults["damaged"].apply(store, segments[3].Key)
	f.commitRelease(12, segments[1].GetRange(), segments[3].GetRange())
	delete(store.objects, segments[2].Key)
	store.Intercept = refuseCommits
	check, err := f.getArchivedLog().WithRelease(f.task.getRelease()).Verify(t.Context(), nil, 0, func() bool { return false })
	require.NoError(t, err)
	require.Equal(t, "problems", check.Problems, []wire.ArchiveProblem{{First: 4, End: 6, Reason: "the objects are missing"}})
	require.Equal(t, "gap count", len(check.Gaps), 2)
}

func TestGapAtTheStartIsReportedUnlessItPrecedesTheArchive(t *testing.T) {
	for name, test := range map[string]struct {
		initialOffset    *ids.Offset
		expectedGapCount int
	}{
		"no release":                      {nil, 0},
		"release of the first log":        {new(ids.Offset(0)), 1},
		"release that continues the gap":  {new(ids.Offset(2)), 1},
		"release of log that is uploaded": {new(ids.Offset(4)), 0},
	} {
		t.Run(name, func(t *testing.T) {
			f, uploader := newFixture(t, new(MemoryStore)), new(Uploader)
			f.appendSegments(8, 1, 10)
			require.NoError(t, f.log.Flush())
			f.release(4)
			f.commitRelease(6)
			f.task.InitialOffset = test.initialOffset
			f.upload(uploader)
			gap := uploader.GetExtent().FindGivenUp(&topology.Archive{InitialOffset: test.initialOffset})
			require.Equal(t, "the gap is reported", gap != nil, test.expectedGapCount > 0)
			check, err := f.getArchivedLog().WithRelease(f.task.getRelease()).Verify(t.Context(), nil, 0, func() bool { return false })
			require.NoError(t, err)
			require.Equal(t, "gaps that Verify names", len(check.Gaps), test.expectedGapCount)
		})
	}
}
