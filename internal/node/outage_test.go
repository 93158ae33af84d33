package node

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestNewPrimaryTellsAnOutageFromAFailover(t *testing.T) {
	const end, term = 100, 5
	for name, test := range map[string]struct {
		staleness    time.Duration
		forcedTerm   ids.Term
		reusedOffset *ids.Offset
		expected     bool
	}{
		"failover":                      {staleness: 5 * time.Second},
		"long wait":                     {staleness: time.Minute, expected: true},
		"restart":                       {staleness: wire.UnknownStaleness, expected: true},
		"override":                      {staleness: time.Hour, forcedTerm: term},
		"override after a restart":      {staleness: wire.UnknownStaleness, forcedTerm: term, expected: true},
		"long wait after an override":   {staleness: time.Minute, forcedTerm: term - 1, expected: true},
		"restore":                       {staleness: wire.UnknownStaleness, reusedOffset: new(ids.Offset(end - 1))},
		"restart of a restored cluster": {staleness: wire.UnknownStaleness, reusedOffset: new(ids.Offset(end - 2)), expected: true},
	} {
		view := new(topology.View)
		view.LogKind, view.Term, view.FailureTimeout = topology.LogKindPostgres, term, topology.DefaultFailureTimeout
		view.ForcedTerm, view.ReusedOffset = test.forcedTerm, test.reusedOffset
		require.Equal(t, name, followsOutage(view, test.staleness, end), test.expected)
	}
}
