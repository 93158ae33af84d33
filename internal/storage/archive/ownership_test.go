package archive

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// openUnconfirmed opens store as a node with the log of f, whose configuration has no archive ID.
func (f *fixture) openUnconfirmed(store Store, generation ids.Epoch, forcedTerm ids.Term) error {
	require.NoError(f.t, f.log.Flush())
	access := Access{Lifetime: f.t.Context(), GenerateID: rand.Text, Source: f.log, OpenStore: func(string) (Store, error) { return store, nil }}
	_, err := access.Open(&topology.Configuration{Cluster: "cluster", Term: f.term, ForcedTerm: forcedTerm, Archive: topology.Archive{Generation: generation}}, "")
	return err
}

func TestReinstalledClusterRefusesTheFormerArchive(t *testing.T) {
	for name, test := range map[string]struct {
		segmentCount, recordBytes int
		generation                ids.Epoch
		forcedTerm                ids.Term
	}{
		"empty log":         {},
		"equal boundaries":  {segmentCount: 8, recordBytes: 10},
		"other boundaries":  {segmentCount: 8, recordBytes: 33},
		"later archive_url": {segmentCount: 8, recordBytes: 33, generation: 9},
		"override":          {segmentCount: 3, recordBytes: 33, forcedTerm: 2},
	} {
		t.Run(name, func(t *testing.T) {
			_, store, _ := newArchivedFixture(t)
			reinstalled := newFixture(t, new(MemoryStore))
			reinstalled.clockOffset = time.Hour
			reinstalled.appendSegments(test.segmentCount, 2, test.recordBytes)
			reinstalled.term = max(reinstalled.term, test.forcedTerm)
			reinstalled.appendCheckpoint()
			err := reinstalled.openUnconfirmed(store, test.generation, test.forcedTerm)
			require.ErrorIs(t, err, ErrWrongStore)
			require.ErrorContains(t, err, "init --from-archive")
		})
	}
}

func TestReinstalledClusterRefusesAnArchiveOfALaterTerm(t *testing.T) {
	former, store, uploader := newArchivedFixture(t)
	former.term = 3
	former.appendSegments(1, 2, 10)
	former.upload(uploader)
	require.ErrorContains(t, newFixture(t, new(MemoryStore)).openUnconfirmed(store, 0, 0), "it has term 3")
}

func TestLogAcceptsItsOwnArchiveAgain(t *testing.T) {
	f, store, _ := newArchivedFixture(t)
	require.NoError(t, f.openUnconfirmed(store, 0, 0))

	kept, err := f.log.Read(nil, 0, f.listSegments()[2].End.Position, 1<<20)
	require.NoError(t, err)
	overridden := &fixture{t: t, term: 2, log: openLog(t)}
	require.NoError(t, overridden.log.Append(kept))
	overridden.appendSegments(5, 2, 33)
	require.NoError(t, overridden.openUnconfirmed(store, 0, 2))

	f.appendSegments(2, 2, 10)
	f.keepLastSegment()
	require.NoError(t, f.openUnconfirmed(store, 9, 0))
	require.ErrorIs(t, f.openUnconfirmed(store, 0, 0), ErrWrongStore) // No earlier archive_url explains the objects.
}

func TestRestoredClusterWithRecordsBeforeItsInheritedEndIsNoDrill(t *testing.T) {
	parent, store, _ := newArchivedFixture(t)
	child := parent.restore(store, "child")
	child.log, child.term = openLog(t), child.term+1
	child.appendCheckpoint()
	child.appendSegments(2, 2, 10)
	child.task.ForcedTerm = child.term
	child.upload(new(Uploader))
	_, err := ReadSnapshot(t.Context(), store, Selector{})
	require.ErrorContains(t, err, "choose one with --archive-cluster")
}

func TestUploaderRefusesObjectsThatItsLogDoesNotContinue(t *testing.T) {
	for name, recordBytes := range map[string]int{"equal boundaries": 10, "other boundaries": 33} {
		t.Run(name, func(t *testing.T) {
			_, store, _ := newArchivedFixture(t)
			copied, uploader := newFixture(t, store), new(Uploader)
			copied.clockOffset = time.Hour
			copied.appendSegments(8, 2, recordBytes)
			require.ErrorIs(t, copied.advance(uploader), ErrWrongStore)
			require.Equal(t, "whether there is an extent", uploader.GetExtent() != nil, false)
		})
	}
}

func TestReinstalledClusterThatHasReleasedItsLogRefusesTheFormerArchive(t *testing.T) {
	_, store, _ := newArchivedFixture(t)
	reinstalled := newFixture(t, new(MemoryStore))
	reinstalled.appendSegments(8, 2, 33)
	reinstalled.keepLastSegment()
	var err error
	if reinstalled.openUnconfirmed(store, 9, 0) == nil {
		err = errors.New("the former archive is accepted")
	}
	knownbug.ExpectFailure(t, "A reinstalled cluster that has released its log can take the former archive for its own", "is accepted", err)
}

// keepLastSegment replaces the log with one that has released all finished segments.
func (f *fixture) keepLastSegment() {
	state := f.log.GetState()
	tail, err := f.log.Read(nil, state.LastCheckpoint.Position, state.End.Position, 1<<20)
	require.NoError(f.t, err)
	f.log = openLog(f.t)
	require.NoError(f.t, f.log.Append(tail))
}

// The former cluster's objects are off the branch of the copy, so only the store's newest branch shows them.
func TestUploaderRefusesAStoreWithALaterBranch(t *testing.T) {
	store := new(MemoryStore)
	former, copied := newFixture(t, store), newFixture(t, store)
	former.term, copied.term = 9, 2
	former.appendSegments(3, 2, 10)
	former.upload(new(Uploader))
	copied.appendSegments(8, 2, 33)
	var failure error
	if err := copied.advance(new(Uploader)); err == nil {
		failure = errors.New("the store is accepted")
	} else {
		require.ErrorIs(t, err, ErrWrongStore)
	}
	knownbug.ExpectFailure(t, "A cluster that is started from old images can archive beside a later branch", "is accepted", failure)
}
