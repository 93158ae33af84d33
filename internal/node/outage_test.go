package node

import (
	"errors"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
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
		"override after a restart":      {staleness: wire.UnknownStaleness, forcedTerm: term, expected: true},
		"long wait after an override":   {staleness: time.Minute, forcedTerm: term - 1, expected: true},
		"restart of a restored cluster": {staleness: wire.UnknownStaleness, reusedOffset: new(ids.Offset(end - 2)), expected: true},
	} {
		view := new(topology.View)
		view.LogKind, view.Term, view.FailureTimeout = topology.LogKindPostgres, term, topology.DefaultFailureTimeout
		view.ForcedTerm, view.ReusedOffset = test.forcedTerm, test.reusedOffset
		require.Equal(t, name, followsOutage(view, test.staleness, end), test.expected)
	}
}

func TestOverrideOrRestoreFollowsAnOutage(t *testing.T) {
	overridden, restored := new(topology.View), new(topology.View)
	overridden.LogKind, overridden.Term, overridden.ForcedTerm = topology.LogKindPostgres, 5, 5
	restored.LogKind, restored.Term, restored.ReusedOffset = topology.LogKindPostgres, 5, new(ids.Offset(99))
	for view, duration := range map[*topology.View]time.Duration{overridden: time.Hour, restored: wire.UnknownStaleness} {
		var err error
		if !followsOutage(view, duration, 100) {
			err = errors.New("no outage is recorded")
		}
		knownbug.ExpectFailure(t, "After an override or a restore, the fence trusts the last check", "no outage", err)
	}
}
