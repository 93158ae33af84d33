package archiver

import (
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestUncheckedLogIsPending(t *testing.T) {
	unchecked := ids.RangeSet{{End: ids.Point{Position: 1000, Offset: 10}}}
	coordinator := Coordinator{extent: &wire.ArchiveExtent{Unchecked: unchecked}, isExtentCurrent: true}
	if holder := coordinator.DescribeHolder(&topology.Configuration{}, nil); len(holder.Has) > 0 || !slices.Equal(holder.Pending, unchecked) {
		t.Errorf("Has is %v and Pending is %v, expected only the pending range %v", holder.Has, holder.Pending, unchecked)
	}
}

func TestUnreadableLogIsLostOnlyOnEvidence(t *testing.T) {
	all, start := ids.RangeSet{{End: newPoint(20)}}, ids.RangeSet{{End: newPoint(10)}}
	for name, test := range map[string]struct {
		extent    wire.ArchiveExtent
		ancestors []topology.Ancestor
		expected  ids.RangeSet
	}{
		"failed checksum":        {wire.ArchiveExtent{Damaged: start}, nil, start},
		"refused read":           {wire.ArchiveExtent{Damaged: start, Refused: start}, nil, nil},
		"expired in a window":    {wire.ArchiveExtent{Expired: newPoint(10)}, nil, start},
		"expired by an ancestor": {wire.ArchiveExtent{Expired: newPoint(10)}, []topology.Ancestor{{End: newPoint(15)}}, nil},
	} {
		test.extent.Ranges = all.Subtract(start)
		configuration := &topology.Configuration{Archive: topology.Archive{ID: "store", Ancestors: test.ancestors}}
		holder := (&Coordinator{extent: &test.extent, isExtentCurrent: true}).DescribeHolder(configuration, nil)
		locateStart := func(topology.HistoryWindow, ids.Offset) ids.Point { return ids.Point{} }
		plan := retention.Decide(&retention.Input{Configuration: configuration, Locate: locateStart, Holders: []retention.Holder{holder}, Destroyed: all})
		if !slices.Equal(plan.Lost, test.expected) {
			t.Errorf("%s: Lost is %v, expected %v", name, plan.Lost, test.expected)
		}
	}
}

func TestOnlyNodeWithColdLogIsElected(t *testing.T) {
	f := newFixture()
	f.advance(0)
	f.Members[local].Stored = ids.NewSuffix(newPoint(10))
	f.sendResult(&wire.ArchiveExtent{Cold: ids.RangeSet{{End: newPoint(10)}}, End: newPoint(10)}, wire.ArchiveFailure{})
	if uploader := f.advance(retryDelay); uploader != "remote" {
		t.Errorf("the uploader is %s, expected remote", uploader)
	}
}

func TestFullStoreThatExpiresAddsNoPenalty(t *testing.T) {
	f := newFixture()
	for range 20 {
		f.advance(retryDelay)
		f.sendResult(new(wire.ArchiveExtent), wire.ArchiveFailure{Fault: wire.ArchiveFull})
	}
	if duration := f.penalties[f.Members[local].ID].duration; duration != 2*retryDelay {
		t.Errorf("the penalty is %v, expected %v from the first failure", duration, 2*retryDelay)
	}
}

func TestUploaderStaysUntilItsStagedSegmentsAreCommitted(t *testing.T) {
	f := newFixture()
	members := f.Members
	f.Members = members[:1]
	f.advance(0)
	f.Members = members
	for _, expected := range []string{"primary", "local"} {
		f.Members[primary].Report.IsStaging = expected == "primary"
		if uploader := f.advance(retryDelay); uploader != expected {
			t.Errorf("the uploader is %s, expected %s", uploader, expected)
		}
	}
}
