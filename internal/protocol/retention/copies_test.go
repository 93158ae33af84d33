package retention

import (
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestSilentMemberMayHaveItsPendingLog(t *testing.T) {
	pending := ids.RangeSet{{End: ids.Point{Position: 1000, Offset: 10}}}
	for contact, expected := range map[Contact]ids.RangeSet{Silent: pending, Confirmed: nil} {
		assignment := Assignment{Holder: Holder{Account: wire.Account{Member: 1, Pending: pending}, Contact: contact}, Windows: Claim{{}}}
		if actual := (&Plan{Owed: everything}).DescribeCopy(&assignment, 1).Ranges; !slices.Equal(actual, expected) {
			t.Errorf("with contact %d, the copy has %v, expected %v", contact, actual, expected)
		}
	}
}
