package archiver

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// reportExtent makes the coordinator and the plan know extent. The nodes hold all that the archive lacks.
func (f *fixture) reportExtent(extent *wire.ArchiveExtent) {
	f.sendResult(extent, wire.ArchiveFailure{})
	f.advance(0)
	archive := f.Plan.Find(topology.ArchiveHolder)
	archive.Holder = f.DescribeHolder(f.Configuration, nil)
	archive.Held = ids.NewSuffix(ids.Point{}).Subtract(archive.Has)
}

func (f *fixture) commitRelease(t *testing.T, end int) (omittedCount int) {
	t.Helper()
	release, omittedCount := f.DescribeRelease(&f.Cluster, newPoint(end))
	f.commitChange(t, topology.Change{Kind: topology.KindSkipArchive, Offset: release.Offset, Lost: release.Ranges})
	f.advance(0)
	return omittedCount
}

func TestReleaseNamesWhatTheArchiveLacks(t *testing.T) {
	f := newHoldingFixture()
	f.reportExtent(&wire.ArchiveExtent{
		Ranges: newRanges(0, 10, 30, 110, 120, 150), End: newPoint(150), Missing: newRanges(10, 20), Cold: newRanges(20, 30, 110, 120),
	})
	f.commitRelease(t, 200)
	require.Equal(t, "Released", f.Configuration.Archive.Released, newRanges(10, 20, 110, 120, 150, 200))
	require.Equal(t, "missing log before the uploader's next report", f.GetStatus(f.now, &f.Cluster).Extent.Missing, nil)
	f.commitRelease(t, 300)
	require.Equal(t, "Released after a second release", f.Configuration.Archive.Released, newRanges(10, 20, 110, 120, 150, 300))
}

func TestReleaseMergesNoRangesThatFit(t *testing.T) {
	f, extent := newHoldingFixture(), &wire.ArchiveExtent{End: newPoint(100 + 2*(topology.MaxArchiveRanges-1))}
	for position := 100; position < int(extent.End.Position); position += 2 {
		extent.Missing = append(extent.Missing, newRanges(position, position+1)...)
		extent.Ranges = append(extent.Ranges, newRanges(position+1, position+2)...)
	}
	f.reportExtent(extent)
	f.commitRelease(t, 200)
	require.Equal(t, "released log that is intact", extent.Ranges.Intersect(f.Configuration.Archive.Released), nil)
	require.Equal(t, "lost log that is not released", extent.Missing.Subtract(f.Configuration.Archive.Released), nil)
}

func TestReleaseDuringTheFirstListingNamesNoUnlistedLog(t *testing.T) {
	f := newHoldingFixture()
	f.reportExtent(&wire.ArchiveExtent{Ranges: newRanges(130, 150), End: newPoint(150), IsPartial: true})
	f.commitRelease(t, 200)
	require.Equal(t, "Released", f.Configuration.Archive.Released, newRanges(150, 200))
}

func TestAutomaticGapNamesOnlyHeldLog(t *testing.T) {
	f := newHoldingFixture()
	f.reportExtent(&wire.ArchiveExtent{Ranges: newRanges(0, 10, 20, 110, 120, 150), End: newPoint(150), Missing: newRanges(10, 20, 110, 120)})
	require.Equal(t, "named log", f.DescribeGap(&f.Cluster, newPoint(200)).Ranges, newRanges(110, 120, 150, 200))
}

func TestReleaseOfMoreHeldRangesThanFitNamesOnlyTheOldest(t *testing.T) {
	const lostCount = topology.MaxArchiveRanges + 10
	f, extent := newHoldingFixture(), &wire.ArchiveExtent{End: newPoint(100 + 2*lostCount)}
	for position := 100; position < int(extent.End.Position); position += 2 {
		extent.Missing = append(extent.Missing, newRanges(position, position+1)...)
		extent.Ranges = append(extent.Ranges, newRanges(position+1, position+2)...)
	}
	f.reportExtent(extent)
	oldest := extent.Missing[:topology.MaxArchiveRanges]
	expected := topology.ArchiveRelease{Offset: oldest.GetEnd().Offset, Ranges: oldest}
	require.Equal(t, "automatic release", f.DescribeGap(&f.Cluster, newPoint(200)), expected)
	require.Equal(t, "omitted count, with the log after the archive's end", f.commitRelease(t, 200), 11)
	require.Equal(t, "first release", f.Configuration.Archive.GetRelease(), expected)

	require.Equal(t, "omitted count of the second release", f.commitRelease(t, 200), 0)
	expected = topology.ArchiveRelease{Offset: newPoint(200).Offset, Ranges: newRanges(100, 200).Subtract(extent.Ranges)}
	require.Equal(t, "both releases", f.Configuration.Archive.GetRelease(), expected)
}

// newFixtureWithLosses has an archive that lacks every second position before 1000, and a node with the log from firstHeld on.
func newFixtureWithLosses(firstHeld int) (*fixture, *wire.ArchiveExtent) {
	f, extent := newHoldingFixture(), &wire.ArchiveExtent{End: newPoint(1000)}
	f.Plan.Assignments[0].Has = ids.NewSuffix(newPoint(firstHeld))
	for position := 0; position < 1000; position += 2 {
		extent.Missing = append(extent.Missing, newRanges(position, position+1)...)
		extent.Ranges = append(extent.Ranges, newRanges(position+1, position+2)...)
	}
	f.reportExtent(extent)
	return f, extent
}

func TestManyLossesDoNotKeepAReleaseFromFreeingTheDisks(t *testing.T) {
	const firstHeld = 1000 - 2*(topology.MaxArchiveRanges-1) // With the log after the archive's end, the held ranges fill one release.
	f, extent := newFixtureWithLosses(firstHeld)
	for end := 2000; end < 2005; end++ { // The store records none of them.
		require.Equal(t, "whether losses are omitted", f.commitRelease(t, end) > 0, true)
		held := ids.RangeSet{{First: newPoint(firstHeld), End: newPoint(end)}}.Subtract(extent.Ranges)
		require.Equal(t, "held log that is not released", held.Subtract(f.Configuration.Archive.Released), nil)
	}
	require.Equal(t, "released log that is intact", extent.Ranges.Intersect(f.Configuration.Archive.Released), nil)
}

// The store records none of the releases.
func TestRepeatedReleasesEndTheHoldOfHundredsOfRanges(t *testing.T) {
	const firstHeld, end = 500, 2000
	f, extent := newFixtureWithLosses(firstHeld)
	held := newRanges(firstHeld, end).Subtract(extent.Ranges)
	for range held {
		if len(f.Configuration.Archive.Released) < topology.MaxReleasedRanges { // The witnesses refuse any more.
			f.commitRelease(t, end)
		}
	}
	require.Equal(t, "released log that is intact", extent.Ranges.Intersect(f.Configuration.Archive.Released), nil)
	var err error
	if remaining := held.Subtract(f.Configuration.Archive.Released); len(remaining) > 0 {
		err = fmt.Errorf("%d of %d ranges are still held", len(remaining), len(held))
	}
	knownbug.ExpectFailure(t, "Over 64 scattered bad objects in a store that refuses writes can stop appends", "are still held", err)
}

func TestOnlyAReportOfTheLastReleaseSettlesIt(t *testing.T) {
	f := newHoldingFixture()
	f.reportExtent(&wire.ArchiveExtent{Ranges: newRanges(0, 150), End: newPoint(150)})
	f.commitRelease(t, 200)
	epoch := f.Configuration.Archive.ReleaseEpoch
	for _, test := range []struct {
		settled  ids.RangeSet
		epoch    ids.Epoch
		duration time.Duration
		expected ids.RangeSet
	}{
		{newRanges(150, 200), epoch - 1, 0, newRanges(150, 200)},
		{newRanges(150, 170), epoch, 0, newRanges(150, 200)},
		{newRanges(150, 170), epoch, partialSettleInterval, newRanges(170, 200)},
		{newRanges(150, 200), epoch, 0, nil},
	} {
		f.sendResult(&wire.ArchiveExtent{Settled: test.settled, ReleaseEpoch: test.epoch}, wire.ArchiveFailure{})
		f.commitDueChange(t, test.duration)
		require.Equal(t, "Released", f.Configuration.Archive.Released, test.expected)
	}
}
