package history

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestLogGrowsOnlyByAHoldOrAnUnfilledWindow(t *testing.T) {
	const rate = 100
	unbounded := ids.UnboundedPoint.Position
	for name, test := range map[string]struct {
		window   topology.HistoryWindow
		keepFrom ids.Position
		expected wire.DiskGrowth
	}{
		"a full window":      {topology.HistoryWindow{Bytes: 3000}, unbounded, wire.DiskGrowth{}},
		"an unfilled window": {topology.HistoryWindow{Bytes: 5000}, unbounded, wire.DiskGrowth{WindowBytesPerSecond: rate, WindowBytes: 1500}},
		"no limit":           {topology.HistoryWindow{UntilTrim: true}, unbounded, wire.DiskGrowth{BytesPerSecond: rate}},
		"a hold":             {topology.HistoryWindow{Bytes: 3000}, 7000, wire.DiskGrowth{BytesPerSecond: rate}},
	} {
		r := newReplica()
		r.Configuration.Policy.History = test.window
		k := newKeeper(r, &fakeLog{first: 700, end: 1050})
		k.limits.KeepFrom = test.keepFrom
		require.Equal(t, "the growth with "+name, k.EstimateGrowth(r, rate), test.expected)
	}
}
