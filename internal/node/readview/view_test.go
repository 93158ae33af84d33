package readview

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestNodeThatLacksTheReadersOverrideServesNothing(t *testing.T) {
	view := View{Configuration: &topology.Configuration{ForcedTerm: 9, EarlierForcedTerms: []ids.Term{0, 5}}}
	for forcedTerm, isServed := range map[ids.Term]bool{0: true, 5: true, 9: true, 7: false, 12: false} {
		require.Equal(t, "whether the read is served", view.CheckRequest(&wire.ReadRequest{ForcedTerm: forcedTerm}) == nil, isServed)
	}
}
