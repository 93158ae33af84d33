package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// audit lets an interval pass.
func (f *fixture) audit(uploader *Uploader) {
	f.t.Helper()
	f.task.Now = f.task.Now.Add(time.Second)
	require.NoError(f.t, f.advance(uploader))
}

func (f *fixture) release(offset ids.Offset) { f.log.Release(f.log.FindReleaseLimit(offset)) }

// commitRelease changes the task as `archive release` does. It gives up lost, and the log from the archive's end up to offset.
func (f *fixture) commitRelease(offset ids.Offset, lost ...ids.Range) {
	var archived ids.Point
	if segments := f.listSegments(); len(segments) > 0 {
		archived = segments[len(segments)-1].End
	}
	end := f.log.FindSegmentStart(f.log.FindReleaseLimit(offset))
	f.task.Released = f.task.Released.Union(ids.NewRangeSet(append(lost, ids.Range{First: archived, End: end})...))
	f.task.StartOffset, f.task.ReleaseEpoch = offset, f.task.ReleaseEpoch+1
}

// requireOffsets takes the first offset and the end of each expected range.
func requireOffsets(t testing.TB, name string, set ids.RangeSet, expected ...ids.Offset) {
	t.Helper()
	var actual []ids.Offset
	for _, part := range set {
		actual = append(actual, part.First.Offset, part.End.Offset)
	}
	require.Equal(t, "offsets of "+name, fmt.Sprint(actual), fmt.Sprint(expected))
}

// readAll needs no local log.
func readAll(t testing.TB, log *Log, from, end ids.Offset) error {
	reader := log.NewReader(t.Context(), from, end, nil)
	defer reader.Close()
	for {
		if _, err := reader.Next(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// newArchivedFixture has six archived segments of two records.
func newArchivedFixture(t *testing.T) (*fixture, *MemoryStore, *Uploader) {
	store, uploader := new(MemoryStore), new(Uploader)
	f := newFixture(t, store)
	f.appendSegments(6, 2, 10)
	f.upload(uploader)
	return f, store, uploader
}

// objectFaults break one object, and give the part of an extent that then has its range.
var objectFaults = map[string]struct {
	apply  func(store *MemoryStore, key string)
	getSet func(*wire.ArchiveExtent) ids.RangeSet
}{
	"deleted": {func(store *MemoryStore, key string) { delete(store.objects, key) }, func(e *wire.ArchiveExtent) ids.RangeSet { return e.Missing }},
	"damaged": {func(store *MemoryStore, key string) { store.objects[key].content[70] ^= 1 }, func(e *wire.ArchiveExtent) ids.RangeSet { return e.Damaged }},
	"truncated": {
		func(store *MemoryStore, key string) {
			store.objects[key] = memoryObject{content: store.objects[key].content[:20]}
		},
		func(e *wire.ArchiveExtent) ids.RangeSet { return e.Damaged },
	},
	"cold": {
		func(store *MemoryStore, key string) {
			store.objects[key] = memoryObject{content: store.objects[key].content, isCold: true}
		},
		func(e *wire.ArchiveExtent) ids.RangeSet { return e.Cold },
	},
}

func TestBadObjectIsStoredAgain(t *testing.T) {
	for name, fault := range objectFaults {
		for _, index := range []int{0, 3, 5} {
			t.Run(fmt.Sprint(name, index), func(t *testing.T) {
				f, store, uploader := newArchivedFixture(t)
				for range 2 { // The replacement fails too.
					fault.apply(store, f.listSegments()[index].Key)
					require.Equal(t, "whether the read fails", isUnreadable(readAll(t, f.getArchivedLog(), 0, 12)), true)
					f.audit(uploader)
					requireOffsets(t, "the archive", uploader.GetExtent().Ranges, 0, 12)
					f.requireRead(f.getArchivedLog(), 0, 12)
				}
			})
		}
	}
}

func TestBadObjectCostsOnlyItsRange(t *testing.T) {
	for name, fault := range objectFaults {
		t.Run(name, func(t *testing.T) {
			f, store, uploader := newArchivedFixture(t)
			f.release(8)
			segments := f.listSegments()
			original := slices.Clone(store.objects[segments[1].Key].content)
			fault.apply(store, segments[1].Key)
			require.Equal(t, "whether the read fails", isUnreadable(readAll(t, f.getArchivedLog(), 0, 12)), true)
			f.appendSegments(1, 2, 10)
			for _, next := range []*Uploader{uploader, NewUploader(uploader.GetExtent()), NewUploader(nil)} {
				f.audit(next)
				requireOffsets(t, "the archive", next.GetExtent().Ranges, 0, 2, 4, 14)
				requireOffsets(t, name+" log", fault.getSet(next.GetExtent()), 2, 4)
			}
			snapshot, err := ReadSnapshot(t.Context(), store, Selector{})
			require.NoError(t, err)
			readable, _, err := snapshot.ListRanges(t.Context())
			require.NoError(t, errors.Join(err, readAll(t, snapshot.Log, 0, 2), readAll(t, snapshot.Log, 4, 14)))
			requireOffsets(t, "the snapshot", readable, 0, 2, 4, 14)

			var sent []ids.Position
			request := wire.Fetch{From: segments[2].Start.Position, To: segments[3].End.Position}
			require.NoError(t, f.getArchivedLog().SendSegments(t.Context(), &request, nil, func(data *wire.SegmentData) error {
				first, err := record.ParseHeader(data.Batches)
				sent = append(sent, first.Start.Position)
				return err
			}))
			require.Equal(t, "sent segments", fmt.Sprint(sent), fmt.Sprint([]ids.Position{segments[3].Start.Position, request.From}))

			store.objects[segments[1].Key] = memoryObject{content: original}
			f.task.Now = f.task.Now.Add(maxRecheckDelay)
			f.audit(uploader)
			requireOffsets(t, "the archive with the restored object", uploader.GetExtent().Ranges, 0, 14)
		})
	}
}

func TestDetachedRangeFillsAHole(t *testing.T) {
	f, store, uploader := newArchivedFixture(t)
	segments := f.listSegments()
	batches, err := f.log.Read(nil, 0, f.log.GetState().End.Position, 1<<20)
	require.NoError(t, err)
	f.log = openLog(t)
	require.NoError(t, errors.Join(f.log.Append(batches[:segments[1].End.Position]), f.log.Detach(), f.log.Append(batches[segments[4].Start.Position:])))
	for _, index := range []int{0, 1, 3} {
		delete(store.objects, segments[index].Key)
	}
	f.audit(uploader)
	requireOffsets(t, "missing log", uploader.GetExtent().Missing, 6, 8)
	require.NoError(t, readAll(t, f.getArchivedLog(), 0, 6))
}

func TestReleaseGivesUpOnlyEarlierLosses(t *testing.T) {
	f, store, uploader := newArchivedFixture(t)
	f.release(10)
	segments := f.listSegments()
	delete(store.objects, segments[3].Key)
	f.commitRelease(12, segments[3].GetRange())
	f.audit(uploader)
	requireOffsets(t, "missing log", uploader.GetExtent().Missing)
	delete(store.objects, segments[0].Key)
	for _, next := range []*Uploader{uploader, NewUploader(nil)} {
		f.audit(next)
		requireOffsets(t, "missing log", next.GetExtent().Missing, 0, 2)
	}
	first, err := f.getArchivedLog().FindFirstClaimed(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, "first claimed offset", first, 0)
}

func TestVerifyTakesAReleasedDamagedObjectForAGap(t *testing.T) {
	f, store, uploader := newArchivedFixture(t)
	f.release(10)
	store.objects[f.listSegments()[1].Key].content[0] ^= 1
	for _, expected := range [][2]int{{1, 0}, {0, 1}} {
		check, err := f.getArchivedLog().Verify(t.Context(), nil, 0, func() bool { return false })
		require.NoError(t, err)
		require.Equal(t, "problems and gaps", [2]int{len(check.Problems), len(check.Gaps)}, expected)
		f.commitRelease(12, f.listSegments()[1].GetRange())
		f.audit(uploader)
	}
}

func TestEverythingDeletedIsStoredAgain(t *testing.T) {
	f, store, uploader := newArchivedFixture(t)
	f.release(4)
	clear(store.objects)
	_, err := Reopen(t.Context(), store, f.archive.Identity, "")
	require.ErrorIs(t, err, ErrWrongStore)
	f.audit(uploader)
	requireOffsets(t, "missing log", uploader.GetExtent().Missing, 0, 4)
	snapshot, err := ReadSnapshot(t.Context(), store, Selector{})
	require.NoError(t, err)
	require.Equal(t, "identity", snapshot.archive.ID, f.archive.ID)
	f.requireRead(snapshot.Log, 4, 12)
}

func TestSegmentsNeedNoOtherObject(t *testing.T) {
	for name, fault := range objectFaults {
		for _, pattern := range []string{".json", "/branches/fffffffffffffffa"} {
			t.Run(name+pattern, func(t *testing.T) {
				f, store, uploader := newArchivedFixture(t)
				f.term = 5
				f.appendBatch(record.KindTermStart, 0, make([]byte, record.HeaderSize))
				f.appendSegments(1, 2, 10)
				f.upload(uploader)
				delete(store.objects, getProposalKey("cluster", 0)) // It is of no use once the identity exists.
				keys := slices.Sorted(maps.Keys(store.objects))
				for _, key := range keys {
					if strings.Contains(key, pattern) && (name != "damaged" || len(store.objects[key].content) > 70) {
						fault.apply(store, key)
					}
				}
				snapshot, err := ReadSnapshot(t.Context(), store, Selector{})
				require.NoError(t, err)
				require.Equal(t, "terms", fmt.Sprint(snapshot.Branch.Terms), fmt.Sprint(f.log.GetState().Terms))
				f.requireRead(snapshot.Log, 0, 14)

				f.archive, err = Reopen(t.Context(), store, f.archive.Identity, "")
				require.NoError(t, err)
				f.audit(uploader)
				for _, key := range keys {
					_, exists := store.objects[key]
					require.Equal(t, "whether "+key+" exists or is an old history", exists || strings.Contains(key, "/branches/fffffffffffffffe"), true)
				}
			})
		}
	}
}

func TestForeignFilesAreIgnored(t *testing.T) {
	f, store, _ := newArchivedFixture(t)
	for _, key := range slices.Collect(maps.Keys(store.objects)) {
		store.objects[key+".partial"] = memoryObject{content: []byte("x")}
		for directory := key; directory != "."; {
			directory = path.Dir(directory)
			for _, name := range []string{".DS_Store", "Thumbs.db", "notes.json", "0/" + path.Base(key)} {
				store.objects[path.Join(directory, name)] = memoryObject{content: []byte("x")}
			}
		}
	}
	f.appendSegments(1, 2, 10)
	f.task.MaxAge = time.Hour
	uploader := NewUploader(nil)
	f.upload(uploader)
	require.Equal(t, "failure of expiry", uploader.GetExtent().ExpiryFailure, "")
	snapshot, err := ReadSnapshot(t.Context(), store, Selector{})
	require.NoError(t, err)
	f.requireRead(snapshot.Log, 0, 14)

	store.objects[strings.Replace(snapshot.Last.Key, ".v1.", ".v2.", 1)] = memoryObject{}
	_, err = ReadSnapshot(t.Context(), store, Selector{})
	require.ErrorContains(t, err, "format version 2")
}

func TestDeniedDeleteStopsOnlyExpiry(t *testing.T) {
	f, store, uploader := newArchivedFixture(t)
	store.ReadClock = func() time.Time { return f.task.Now }
	store.Intercept = func(operation, _ string) error {
		if operation == "delete" {
			return errors.New("access denied")
		}
		return nil
	}
	f.task.MaxAge, f.task.KeepFrom = time.Second, 1<<60
	for range 5 {
		f.appendSegments(1, 2, 10)
		f.audit(uploader)
	}
	requireOffsets(t, "the archive", uploader.GetExtent().Ranges, 0, 22)
	require.Equal(t, "failure of expiry", uploader.GetExtent().ExpiryFailure, "access denied")
	store.Intercept = nil
	f.audit(uploader)
	f.audit(uploader)
	requireOffsets(t, "the archive", uploader.GetExtent().Ranges, 20, 22)
	requireOffsets(t, "missing log", uploader.GetExtent().Missing)
	require.Equal(t, "failure of expiry", uploader.GetExtent().ExpiryFailure, "")
}

func TestStoreThatDamagesEveryObjectGetsFewCopies(t *testing.T) {
	f, store, uploader := newArchivedFixture(t)
	for range 2 * maxDamagedCopies {
		store.objects[f.listSegments()[2].Key].content[70] = 0xee
		require.ErrorIs(t, readAll(t, f.getArchivedLog(), 0, 12), ErrDamaged)
		f.audit(uploader)
	}
	require.Equal(t, "copy number", f.listSegments()[2].CopyNumber, maxDamagedCopies)
	requireOffsets(t, "damaged log", uploader.GetExtent().Damaged, 4, 6)
}

func TestAuditHasABoundedCostAndFindsEveryLoss(t *testing.T) {
	const segmentCount = 3 * auditSegmentCount
	var requestCount atomic.Int64
	store, uploader := &MemoryStore{Intercept: func(string, string) error { requestCount.Add(1); return nil }}, new(Uploader)
	f := newFixture(t, store)
	f.appendSegments(segmentCount, 1, 1)
	f.upload(uploader)
	f.release(segmentCount - 10)
	segments := f.listSegments()
	requestCount.Store(0)
	if f.audit(uploader); requestCount.Load() > 10 {
		t.Fatalf("an audit took %d requests, expected at most 10", requestCount.Load())
	}
	var lost ids.RangeSet
	for range 20 {
		segment := segments[rand.N(segmentCount-10)]
		delete(store.objects, segment.Key)
		lost = lost.Union(ids.RangeSet{segment.GetRange()})
	}
	for range 4 {
		f.audit(uploader)
	}
	require.Equal(t, "missing log", fmt.Sprint(uploader.GetExtent().Missing), fmt.Sprint(lost))

	segment := segments[slices.IndexFunc(segments, func(s Segment) bool {
		return s.Start.Offset > 2*auditSegmentCount+100 && store.objects[s.Key].content != nil
	})]
	delete(store.objects, segment.Key)
	uploader.audit.cursor = ids.Point{}
	f.getArchivedLog().ReportAbsent(t.Context(), segment.Start.Offset)
	f.audit(uploader)
	require.Equal(t, "missing log after a failed read", fmt.Sprint(uploader.GetExtent().Missing), fmt.Sprint(lost.Union(ids.RangeSet{segment.GetRange()})))
}

// restore returns a cluster that continues the archive of f.
func (f *fixture) restore(store Store, cluster ids.ClusterID) *fixture {
	snapshot, err := ReadSnapshot(f.t.Context(), store, Selector{Cluster: f.archive.Cluster})
	require.NoError(f.t, err)
	continuation, err := snapshot.Continue(f.t.Context(), time.Unix(0, snapshot.Last.UnixNano))
	require.NoError(f.t, err)
	child := &fixture{t: f.t, term: continuation.Term, log: openLog(f.t)}
	child.archive, err = Create(f.t.Context(), store, Identity{ID: "id", Cluster: cluster, Ancestors: continuation.Ancestors})
	require.NoError(f.t, errors.Join(err, child.log.Append(continuation.Batches)))
	return child
}

func TestRestoredClusterOutlivesItsAncestorsPrefix(t *testing.T) {
	parent, store, _ := newArchivedFixture(t)
	first := parent.listSegments()[0].Key
	store.objects[first].content[70] ^= 1
	child, uploader := parent.restore(store, "child"), new(Uploader)
	before := maps.Clone(store.objects)
	child.audit(uploader)
	child.audit(uploader)
	requireOffsets(t, "inherited log", uploader.GetExtent().Inherited, 0, 2)
	store.objects[first].content[70] ^= 1
	child.task.Now = child.task.Now.Add(maxRecheckDelay)
	child.audit(uploader)
	requireOffsets(t, "inherited log", uploader.GetExtent().Inherited)

	maps.DeleteFunc(store.objects, func(key string, _ memoryObject) bool {
		_, isOld := before[key]
		require.Equal(t, "whether the ancestor's prefix got "+key, !isOld && strings.HasPrefix(key, "cluster/"), false)
		return strings.HasPrefix(key, "cluster/") || key == getIdentityKey("cluster", 0)
	})
	snapshot, err := ReadSnapshot(t.Context(), store, Selector{})
	require.NoError(t, err)
	parent.requireRead(snapshot.Log, 0, 12)
}

func TestDrillDoesNotHideItsOrigin(t *testing.T) {
	parent, store, uploader := newArchivedFixture(t)
	requireChoice := func() {
		t.Helper()
		snapshot, err := ReadSnapshot(t.Context(), store, Selector{})
		require.NoError(t, err)
		require.Equal(t, "cluster", snapshot.GetCluster(), "cluster")
	}
	drill := parent.restore(store, "a-drill")
	requireChoice()
	drill.upload(new(Uploader))
	requireChoice()
	drill.appendSegments(1, 2, 10)
	drill.upload(new(Uploader))
	_, err := ReadSnapshot(t.Context(), store, Selector{})
	require.ErrorContains(t, err, "a-drill ends at offset 14, as of 1970-01-01T00:00:14Z; it was restored from cluster at offset 12")
	parent.appendSegments(3, 2, 10)
	parent.upload(uploader)
	delete(store.objects, getIdentityKey("cluster", 0))
	_, err = ReadSnapshot(t.Context(), store, Selector{})
	require.ErrorContains(t, err, "choose one with --archive-cluster") // The origin may be a lost cluster that was powered on again.
	snapshot, err := ReadSnapshot(t.Context(), store, Selector{Cluster: "a-drill"})
	require.NoError(t, err)
	require.Equal(t, "omissions", fmt.Sprint(snapshot.ListOmissions()), "[it lacks the 6 records that cluster cluster saved after the restore at offset 12]")

	// The origin of a real restore may have gone on for a while.
	drill.appendSegments(5, 2, 10)
	drill.upload(new(Uploader))
	_, err = ReadSnapshot(t.Context(), store, Selector{})
	require.ErrorContains(t, err, "it lacks the 6 records")
}

// TestEveryRangeIsSentAndRead has segments without records, and pages of a listing that end at any of them.
func TestEveryRangeIsSentAndRead(t *testing.T) {
	store, uploader := new(MemoryStore), new(Uploader)
	f := newFixture(t, store)
	for index := range 90 {
		if index%7 < 2 || index == 89 {
			f.term++
			f.appendBatch(record.KindTermStart, 0, make([]byte, record.HeaderSize))
			f.appendCheckpoint()
		} else {
			f.appendSegments(1, 1+index%5, 10)
		}
	}
	f.upload(uploader)
	end, log := f.log.GetState().LastCheckpoint, f.getArchivedLog()
	child := f.restore(store, "child")
	childUploader := new(Uploader)
	child.audit(childUploader)
	for _, next := range []*Uploader{uploader, NewUploader(nil)} {
		f.audit(next)
		require.Equal(t, "ranges", fmt.Sprint(next.GetExtent().Ranges), fmt.Sprint(ids.RangeSet{{End: end}}))
		require.Equal(t, "duplicates", next.GetExtent().DuplicateCount, 0)
	}
	requireOffsets(t, "inherited log", childUploader.GetExtent().Inherited)
	f.requireRead(log, 0, end.Offset)
	var total wire.ArchiveCheck
	for !total.IsFinished {
		check, err := log.Verify(t.Context(), f.log, total.End, func() bool { return true })
		require.NoError(t, err)
		require.Equal(t, "problems", fmt.Sprint(check.Problems), "[]")
		total.End, total.IsFinished, total.SegmentCount = check.End, check.IsFinished, total.SegmentCount+check.SegmentCount
	}
	require.Equal(t, "verified segments", total.SegmentCount, 90)
	for from := ids.Position(0); from < end.Position; from += 53 {
		var first ids.Position
		require.NoError(t, log.SendSegments(t.Context(), &wire.Fetch{From: from, To: end.Position}, nil, func(data *wire.SegmentData) error {
			header, err := record.ParseHeader(data.Batches)
			first = header.Start.Position
			return err
		}))
		require.Equal(t, fmt.Sprint("start of the last segment that is sent from ", from), first, f.log.FindSegmentStart(from).Position)
	}
}

// The log after a detached range is lost from the start of a segment, or from inside one. Later it returns.
func TestLogBeforeALossIsArchived(t *testing.T) {
	for _, lostOffset := range []ids.Offset{3, 4} {
		t.Run(fmt.Sprint("lost from offset ", lostOffset), func(t *testing.T) {
			store, uploader := new(MemoryStore), new(Uploader)
			f := newFixture(t, store)
			f.appendSegments(6, 2, 10)
			require.NoError(t, f.log.Flush())
			whole := f.log
			batches, err := whole.Read(nil, 0, whole.GetState().End.Position, 1<<20)
			require.NoError(t, err)
			lost := ids.Range{End: whole.FindSegmentStart(whole.FindReleaseLimit(8))}
			for batch := range record.CheckedBatches(batches) {
				if batch.RecordCount > 0 && batch.End().Offset == lostOffset {
					lost.First = batch.End()
				}
			}
			partial := openLog(t)
			require.NoError(t, errors.Join(partial.Append(batches[:lost.First.Position]), partial.Detach(), partial.Append(batches[lost.End.Position:])))
			f.log = partial
			f.audit(uploader)
			requireOffsets(t, "the archive while a holder may have the rest", uploader.GetExtent().Ranges, 0, 2, 8, 12)

			f.task.Absent = ids.RangeSet{lost}
			f.audit(uploader)
			requireOffsets(t, "the archive", uploader.GetExtent().Ranges, 0, lostOffset, 8, 12)
			requireOffsets(t, "missing log", uploader.GetExtent().Missing, lostOffset, 8)
			f.requireRead(f.getArchivedLog(), 0, lostOffset)
			require.Equal(t, "result of a read across the loss", readAll(t, f.getArchivedLog(), 0, 12), error(&AbsentError{lostOffset, 8}))

			f.log, f.task.Absent = whole, nil
			for range 2 { // The second time, the object of that segment has been damaged and replaced.
				f.audit(uploader)
				requireOffsets(t, "the archive after the return", uploader.GetExtent().Ranges, 0, 12)
				f.requireRead(f.getArchivedLog(), 0, 12)
				check, err := f.getArchivedLog().Verify(t.Context(), whole, 0, func() bool { return false })
				require.NoError(t, err)
				require.Equal(t, "problems and segments", []int{len(check.Problems), check.SegmentCount}, []int{0, 6})
				objectFaults["damaged"].apply(store, f.listSegments()[1].Key)
				require.Equal(t, "whether the read fails", isUnreadable(readAll(t, f.getArchivedLog(), 0, 12)), true)
			}
		})
	}
}

func TestLogBeforeAnUnreadableObjectIsStoredAgain(t *testing.T) {
	f, store, uploader := newArchivedFixture(t)
	segments := f.listSegments()
	batches, err := f.log.Read(nil, 0, f.log.GetState().End.Position, 1<<20)
	require.NoError(t, err)
	f.log = openLog(t)
	require.NoError(t, errors.Join(f.log.Append(batches[:segments[1].End.Position]), f.log.Detach(), f.log.Append(batches[segments[4].Start.Position:])))
	objectFaults["deleted"].apply(store, segments[1].Key)
	objectFaults["cold"].apply(store, segments[2].Key)
	f.audit(uploader)
	require.NoError(t, readAll(t, f.getArchivedLog(), 0, 4))
}

// The appointee has all of an archived segment, but not the checkpoint after it, and so extends that segment.
func TestOverrideThatForksAtTheEndOfAnObject(t *testing.T) {
	f, _, uploader := newArchivedFixture(t)
	f.requireRead(f.getArchivedLog(), 10, 12)
	require.NoError(t, f.log.Truncate(f.listSegments()[5].End))
	f.term, f.task.ForcedTerm = 2, 2
	f.appendBatch(record.KindTermStart, 0, make([]byte, record.HeaderSize))
	f.appendSegments(2, 2, 10)
	f.upload(NewUploader(uploader.GetExtent()))
	f.requireRead(f.getArchivedLog(), 10, 16)
	f.requireRead(f.getArchivedLog(), 0, 16)
	require.Equal(t, "the extended segment", []ids.Offset{f.listSegments()[5].Start.Offset, f.listSegments()[5].End.Offset}, []ids.Offset{10, 14})
}

// A node has only the start of the segment whose object is unreadable, and no holder has its rest.
func TestStartOfAnUnreadableObjectIsStoredAgain(t *testing.T) {
	for name, fault := range objectFaults {
		t.Run(name, func(t *testing.T) {
			f, store, uploader := newArchivedFixture(t)
			whole, segments := f.log, f.listSegments()
			batches, err := whole.Read(nil, 0, whole.GetState().End.Position, 1<<20)
			require.NoError(t, err)
			lost := ids.Range{End: segments[1].End}
			for batch := range record.CheckedBatches(batches) {
				if batch.End().Offset == 3 {
					lost.First = batch.End()
				}
			}
			partial := openLog(t)
			require.NoError(t, errors.Join(partial.Append(batches[:lost.First.Position]), partial.Detach(), partial.Append(batches[segments[4].Start.Position:])))
			original := slices.Clone(store.objects[segments[1].Key].content)
			fault.apply(store, segments[1].Key)
			require.Equal(t, "whether the read fails", isUnreadable(readAll(t, f.getArchivedLog(), 0, 12)), true)
			f.log, f.task.Absent = partial, ids.RangeSet{lost}
			requireSent := func(to ids.Position, expected ...ids.Position) {
				t.Helper()
				var ends []ids.Position
				require.NoError(t, f.getArchivedLog().SendSegments(t.Context(), &wire.Fetch{To: to}, nil, func(data *wire.SegmentData) error {
					first, err := record.ParseHeader(data.Batches)
					ends = append(ends, first.Start.Position+ids.Position(len(data.Batches)))
					return err
				}))
				require.Equal(t, "ends of the sent segments", ends, expected)
			}
			for _, next := range []*Uploader{uploader, NewUploader(nil)} {
				f.task.Now = f.task.Now.Add(maxRecheckDelay)
				f.audit(next)
				requireOffsets(t, "the archive", next.GetExtent().Ranges, 0, 3, 4, 12)
				requireOffsets(t, name+" log", fault.getSet(next.GetExtent()), 3, 4)
				f.requireRead(f.getArchivedLog(), 0, 3)
				if name != "damaged" { // That fault is in the start, so the two objects together have every batch.
					require.Equal(t, "whether a read of the rest fails", isUnreadable(readAll(t, f.getArchivedLog(), 0, 4)), true)
				}
				requireSent(lost.First.Position, lost.First.Position, segments[0].End.Position)
			}

			f.log, store.objects[segments[1].Key] = whole, memoryObject{content: original}
			f.requireRead(f.getArchivedLog(), 0, 12)
			requireSent(lost.End.Position, lost.End.Position, segments[0].End.Position)
			f.task.Now, f.task.Absent = f.task.Now.Add(maxRecheckDelay), nil
			f.audit(uploader)
			requireOffsets(t, "the archive with the restored object", uploader.GetExtent().Ranges, 0, 12)

			objectFaults["damaged"].apply(store, f.listSegments()[1].Key)
			require.Equal(t, "whether a read of the shorter object fails", isUnreadable(readAll(t, f.getArchivedLog(), 0, 12)), true)
			f.audit(uploader)
			f.requireRead(f.getArchivedLog(), 0, 12)
			require.Equal(t, "segments after a whole one was stored", len(f.listSegments()), 6)
		})
	}
}

func TestListingFindsAKeyWithoutItsObject(t *testing.T) {
	for name, replace := range map[string]func(path string) error{
		"empty file":    func(path string) error { return os.WriteFile(path, nil, 0o600) },
		"longer file":   func(path string) error { return os.WriteFile(path, make([]byte, 4096), 0o600) },
		"directory":     func(path string) error { return os.Mkdir(path, 0o700) },
		"dangling link": func(path string) error { return os.Symlink("missing", path) },
	} {
		t.Run(name, func(t *testing.T) {
			store, uploader := &fileStore{root: t.TempDir()}, new(Uploader)
			f := newFixture(t, store)
			f.appendSegments(3, 2, 10)
			f.upload(uploader)
			for _, segment := range f.listSegments()[1:] {
				require.NoError(t, errors.Join(os.Remove(store.getPath(segment.Key)), replace(store.getPath(segment.Key))))
			}
			f.audit(NewUploader(nil))
			f.requireRead(f.getArchivedLog(), 0, 6)
		})
	}
}

func TestDeniedReadIsDamageOnlyIfTheIdentityIsReadable(t *testing.T) {
	f, store, uploader := newArchivedFixture(t)
	denied := ""
	store.Intercept = func(operation, key string) error {
		if operation == "read" && strings.HasPrefix(key, denied) {
			return fs.ErrPermission
		}
		return nil
	}
	require.Equal(t, "whether a denial of all reads is an object's fault", isUnreadable(readAll(t, f.getArchivedLog(), 0, 12)), false)
	denied = f.listSegments()[2].Key
	require.ErrorIs(t, readAll(t, f.getArchivedLog(), 0, 12), ErrDamaged)
	f.audit(uploader)
	f.requireRead(f.getArchivedLog(), 0, 12)
}

func TestLossIsReportedAlthoughItsRepairFails(t *testing.T) {
	f, store, uploader := newArchivedFixture(t)
	delete(store.objects, f.listSegments()[2].Key)
	store.Intercept = func(operation, _ string) error {
		if operation == "commit" {
			return ErrFull
		}
		return nil
	}
	f.task.Now = f.task.Now.Add(time.Second)
	for _, next := range []*Uploader{NewUploader(uploader.GetExtent()), uploader} {
		require.ErrorIs(t, f.advance(next), ErrFull)
		requireOffsets(t, "missing log", next.GetExtent().Missing, 4, 6)
	}
}

func TestLostRecordOfAnExpiryLeavesNoMissingLog(t *testing.T) {
	f, store, uploader := newArchivedFixture(t)
	f.release(8)
	first := f.listSegments()[0]
	delete(store.objects, first.Key)
	f.task.MaxAge, f.task.KeepFrom = time.Second, 1<<60
	f.audit(uploader)
	requireOffsets(t, "missing log while a node may have it", uploader.GetExtent().Missing, 0, 2)
	f.task.Absent = ids.RangeSet{first.GetRange()}
	f.audit(uploader)
	requireOffsets(t, "missing log", uploader.GetExtent().Missing)
	requireOffsets(t, "the archive", uploader.GetExtent().Ranges, 2, 12)
}

func TestLostRecordOfAnExpiryUnderALongerWindow(t *testing.T) {
	f, store, uploader := newArchivedFixture(t)
	f.release(8)
	first := f.listSegments()[0]
	delete(store.objects, first.Key)
	f.task.MaxAge, f.task.KeepFrom, f.task.Absent = time.Second, 0, ids.RangeSet{first.GetRange()}
	f.audit(uploader)
	requireOffsets(t, "missing log that the window is owed", uploader.GetExtent().Missing, 0, 2)
	f.task.Unowed = f.task.Absent
	f.audit(uploader)
	requireOffsets(t, "missing log", uploader.GetExtent().Missing)
	requireOffsets(t, "the archive", uploader.GetExtent().Ranges, 2, 12)
}

func TestDamagedObjectIsCheckedAndMarkedAgainIfItsMarkerIsDeleted(t *testing.T) {
	f, store, uploader := newArchivedFixture(t)
	f.release(10)
	damagedKey := f.listSegments()[1].Key
	store.objects[damagedKey].content[70] ^= 1
	require.ErrorIs(t, readAll(t, f.getArchivedLog(), 2, 4), ErrDamaged)
	deleteMarkers := func() {
		maps.DeleteFunc(store.objects, func(key string, _ memoryObject) bool { return strings.Contains(key, "/suspects/") })
	}
	f.audit(uploader)
	deleteMarkers()
	f.audit(uploader)
	requireOffsets(t, "damaged log", uploader.GetExtent().Damaged, 2, 4)
	successor := NewUploader(nil)
	f.audit(successor)
	requireOffsets(t, "damaged log after a restart", successor.GetExtent().Damaged, 2, 4)

	// A store that refuses the marker does not cost a read at each audit.
	var readCount atomic.Int64
	store.Intercept = func(operation, key string) error {
		if key == damagedKey {
			readCount.Add(1)
		} else if operation == "commit" && strings.Contains(key, "/suspects/") {
			return ErrFull
		}
		return nil
	}
	deleteMarkers()
	f.audit(successor)
	readsPerCheck := readCount.Load()
	for range 15 {
		f.audit(successor)
	}
	requireOffsets(t, "damaged log in a full store", successor.GetExtent().Damaged, 2, 4)
	require.Equal(t, "number of checks in 16 audit intervals", readCount.Load()/readsPerCheck, 5)

	store.Intercept = nil
	store.objects[damagedKey].content[70] ^= 1
	f.task.Now = f.task.Now.Add(maxRecheckDelay)
	f.audit(successor)
	requireOffsets(t, "damaged log after its repair", successor.GetExtent().Damaged)
}

// Until it has an extent of its own term, the primary counts on the archive's account in the ledger.
func TestFirstUploaderOfATermReportsADeletedObjectWhileWritesFail(t *testing.T) {
	for _, writeError := range []error{ErrFull, errors.New("access is denied")} {
		for deletedIndex, expected := range map[int][]ids.Offset{1: {0, 2, 4, 12}, 5: {0, 10}} {
			f, store, _ := newArchivedFixture(t)
			delete(store.objects, f.listSegments()[deletedIndex].Key)
			f.term++
			f.appendCheckpoint()
			store.Intercept = func(operation, _ string) error {
				if operation == "commit" {
					return writeError
				}
				return nil
			}
			uploader := NewUploader(nil)
			require.ErrorIs(t, f.advance(uploader), writeError)
			require.Equal(t, "whether there is an extent after the error "+writeError.Error(), uploader.GetExtent() != nil, true)
			requireOffsets(t, "archived log", uploader.GetExtent().Ranges, expected...)
		}
	}
}

func TestUploaderThatCannotListReportsNoExtent(t *testing.T) {
	f, store, previous := newArchivedFixture(t)
	listError := errors.New("the listing failed")
	store.Intercept = func(operation, key string) error {
		if operation == "list" && strings.Contains(key, "/segments") {
			return listError
		}
		return nil
	}
	uploader := NewUploader(previous.GetExtent())
	require.ErrorIs(t, f.advance(uploader), listError)
	require.Equal(t, "whether there is an extent", uploader.GetExtent() != nil, false)
}
