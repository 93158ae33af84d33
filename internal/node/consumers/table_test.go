package consumers

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestHoldIsThatOfTheSlowestConsumerAboveTheFloor(t *testing.T) {
	var table Table
	table.Reset([]record.Consumer{{Name: "a", NextOffset: 10}, {Name: "b", NextOffset: 20}, {Name: "c", NextOffset: 30}, {Name: "d", IsHoldDropped: true}})
	require.Equal(t, "hold", table.FindHold(&topology.Configuration{}), 10)
	require.Equal(t, "hold above a floor", table.FindHold(&topology.Configuration{ConsumerFloor: 20}), 20)
	require.Equal(t, "hold after a forced trim", table.FindHold(&topology.Configuration{TrimOffset: 40, ForcedTrimOffset: 21}), 30)
	for _, name := range []string{"a", "a", "d", "b"} {
		table.Apply(record.Consumer{Name: name, IsDeleted: true})
	}
	remaining, _ := table.Find("c")
	require.Equal(t, "consumers after deletions", table.List(), []record.Consumer{remaining})
	table.Reset(nil)
	require.Equal(t, "hold of no consumer", table.FindHold(&topology.Configuration{}), ids.UnboundedOffset)
}

func TestConsumerDivergesAtALaterOverride(t *testing.T) {
	consumer := &record.Consumer{Name: "a", Term: 5}
	for _, test := range []struct {
		configuration topology.Configuration
		expected      wire.ConsumerState
	}{
		{topology.Configuration{Term: 9, ForcedTerm: 5}, wire.ConsumerActive},
		{topology.Configuration{Term: 9, ForcedTerm: 6}, wire.ConsumerDiverged},
	} {
		require.Equal(t, "state", GetState(consumer, &test.configuration), test.expected)
	}
}
