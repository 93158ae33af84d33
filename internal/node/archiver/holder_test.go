package archiver

import (
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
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
