package archiver

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// After a restart, the uploader reports no extent until it has read the last object, which may hang.
func TestLastArchivedSegmentIsKeptUntilTheUploaderHasReadIt(t *testing.T) {
	end := newPoint(10)
	configuration := &topology.Configuration{Archive: topology.Archive{ID: "store"}, Members: []topology.Member{{ID: 1}}}
	account := &wire.Account{Member: topology.ArchiveHolder, Archive: "store", Has: ids.RangeSet{{End: end}}, End: end.Position}
	node := retention.Holder{Account: wire.Account{Member: 1, Has: ids.NewSuffix(ids.Point{}), End: newPoint(30).Position}, Contact: retention.Confirmed}
	locateStart := func(window topology.HistoryWindow, trimOffset ids.Offset) ids.Point {
		if window.UntilTrim {
			return newPoint(int(trimOffset))
		}
		return newPoint(25)
	}
	findKeepFrom := func(c *Coordinator) ids.Position {
		holders := []retention.Holder{node, c.DescribeHolder(configuration, account)}
		return retention.Decide(&retention.Input{Configuration: configuration, Locate: locateStart, Holders: holders}).Find(1).KeepFrom
	}
	for name, extent := range map[string]*wire.ArchiveExtent{"no extent": nil, "an older extent": {End: newPoint(5)}} {
		require.Equal(t, "KeepFrom with "+name, findKeepFrom(&Coordinator{extent: extent}), end.Position-1)
	}
	extent := &wire.ArchiveExtent{Ranges: account.Has, End: end}
	require.Equal(t, "KeepFrom after the read", findKeepFrom(&Coordinator{extent: extent, isExtentCurrent: true}), end.Position)
	require.Equal(t, "KeepFrom after a read in an earlier term", findKeepFrom(&Coordinator{extent: extent}), end.Position)
	configuration.Archive.StartOffset = 20
	require.Equal(t, "KeepFrom after the archive's hold is dropped", findKeepFrom(new(Coordinator)), newPoint(20).Position)
}
