package topology

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

// makeArchiveRanges takes the first offset and the end of each range. A record has 10 bytes.
func makeArchiveRanges(bounds ...ids.Offset) (ranges ids.RangeSet) {
	makePoint := func(offset ids.Offset) ids.Point {
		return ids.Point{Position: ids.Position(10 * offset), Offset: offset}
	}
	for index := 0; index < len(bounds); index += 2 {
		ranges = append(ranges, ids.Range{First: makePoint(bounds[index]), End: makePoint(bounds[index+1])})
	}
	return ranges
}

// The archive still lacks that log, and the member is free to release it.
func TestLogThatReturnsToAMemberStaysReleased(t *testing.T) {
	released := makeArchiveRanges(10, 20)
	configuration := &Configuration{Archive: Archive{StartOffset: 20, Released: released}}
	require.NoError(t, recordRestoration(configuration, Change{Restored: released}))
	require.Equal(t, "Released", configuration.Archive.Released, released)
}

func TestOverrideKeepsTheArchivesRangesBeforeItsFork(t *testing.T) {
	archive := Archive{StartOffset: 40, Released: makeArchiveRanges(0, 5, 20, 40), Suspected: makeArchiveRanges(10, 15, 35, 40)}
	archive.truncate(makeArchiveRanges(0, 30).GetEnd())
	expected := Archive{StartOffset: 30, Released: makeArchiveRanges(0, 5, 20, 30), Suspected: makeArchiveRanges(10, 15)}
	require.Equal(t, "archive", archive, expected)
}

func TestPendingReleasesAreBounded(t *testing.T) {
	configuration := &View{Configuration: Configuration{Policy: Policy{Archive: ArchivePolicy{URL: "s3://bucket"}}}}
	release := func(index ids.Offset) error {
		return skipArchive(configuration, Change{Kind: KindSkipArchive, Offset: 1000, Lost: makeArchiveRanges(2*index, 2*index+1)})
	}
	for index := range ids.Offset(MaxReleasedRanges) {
		require.NoError(t, release(index))
	}
	require.ErrorIs(t, release(0), ErrAlreadyDone)
	require.ErrorContains(t, release(MaxReleasedRanges), "repair the store first")
}

func TestReleaseIsRefusedForAnotherLogOrArchive(t *testing.T) {
	configuration := &Configuration{Epoch: 5, Term: 4, Policy: Policy{Archive: ArchivePolicy{URL: "s3://bucket"}}}
	change := Change{Kind: KindSkipArchive, Offset: 20, Lost: makeArchiveRanges(10, 20), ReleaseBasis: new(configuration.GetReleaseBasis())}
	overridden, replaced := configuration.clone(), configuration.clone()
	overridden.forceTerm(0)
	require.ErrorContains(t, skipArchive(NewView(new(Cluster), overridden), change), "before the override of term 4")
	replaced.replaceArchive("s3://other")
	require.ErrorContains(t, skipArchive(NewView(new(Cluster), replaced), change), "before epoch 6 changed archive_url")
	configuration.Epoch, configuration.Term = 6, 6
	require.NoError(t, skipArchive(NewView(new(Cluster), configuration), change))
}

func TestOnlyReleasedHolesBeforeTheOffsetAreGaps(t *testing.T) {
	release := ArchiveRelease{Offset: 30, Ranges: makeArchiveRanges(10, 30, 40, 50)}
	require.Equal(t, "gaps", release.SelectGaps(makeArchiveRanges(0, 15, 20, 50)), makeArchiveRanges(10, 15, 20, 30))
	holes := makeArchiveRanges(20, 30)
	holes[0].End.Position += 5
	require.Equal(t, "gap that ends with a segment without a record", release.SelectGaps(holes), holes)
}

func TestFirstReleaseRecordsTheArchivesStart(t *testing.T) {
	for active, isRecorded := range map[version.Cluster]bool{1: false, 2: true} {
		configuration := NewView(&Cluster{ActiveVersion: active}, &Configuration{Policy: Policy{Archive: ArchivePolicy{URL: "s3://bucket"}}})
		isGivenUp := func(end ids.Offset) bool {
			return configuration.Archive.GetRelease().IsGivenUp(makeArchiveRanges(0, end)[0])
		}
		require.NoError(t, confirmArchive(&configuration.Configuration, Change{Value: "id", Offset: 10, Lost: makeArchiveRanges(0, 10)}))
		require.Equal(t, "gap before the start is given up", isGivenUp(10), false)
		for _, end := range []ids.Offset{20, 30} {
			require.NoError(t, skipArchive(configuration, Change{Kind: KindSkipArchive, Offset: end, Lost: makeArchiveRanges(end-10, end)}))
		}
		require.Equal(t, "gaps up to 10 and 20 are given up", []bool{isGivenUp(10), isGivenUp(20)}, []bool{false, isRecorded})
		configuration.Archive.truncate(makeArchiveRanges(0, 5).GetEnd())
		require.Equal(t, "gap beyond an override is given up", isGivenUp(10), isRecorded)
	}
}
