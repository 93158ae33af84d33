package metrics

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestForkOfTheWholeArchiveHasATime(t *testing.T) {
	whole := &wire.ArchiveRange{End: ids.Point{Position: 100, Offset: 1}, Time: time.Unix(7, 0)}
	require.Equal(t, "the time of a fork", convertEventTime(whole), 7)
	require.Equal(t, "the time of a gap before the archive's start", convertEventTime((&wire.ArchiveExtent{Gap: whole}).FindGivenUp(new(topology.Archive))), 0)
}
