package metrics

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestLossTimestampIgnoresRestoredLog(t *testing.T) {
	ranges := ids.NewRangeSet(ids.Range{End: ids.Point{Position: 100, Offset: 10}})
	losses := []topology.Loss{{Ranges: ranges, Time: time.Unix(1, 0)}, {Ranges: ranges, Restored: ranges, Time: time.Unix(2, 0)}}
	require.Equal(t, "timestamp", lossGauges.gauges[0].getValue(losses), 1)
}
