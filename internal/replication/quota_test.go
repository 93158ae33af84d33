package replication

import (
	"testing"

	"github.com/epochlog/epochlog/internal/ids"
)

func TestSenderThatMissesSlotsKeepsItsRate(t *testing.T) {
	const slotCount, slotBytes = 1000, 240 << 10
	var state shippingState
	for slot := range slotCount {
		if state.grantQuota(slotBytes); slot%4 == 3 {
			state.shipped = state.quotaEnd
		}
	}
	if expected := ids.Position(slotCount * slotBytes); state.shipped != expected {
		t.Fatalf("the sender shipped %d bytes, expected %d", state.shipped, expected)
	}
	for range slotCount {
		state.grantQuota(slotBytes)
	}
	if burst := state.quotaEnd - state.shipped; burst > maxFollowingBytes+slotBytes {
		t.Fatalf("a stalled sender may send a burst of %d bytes, expected at most %d", burst, maxFollowingBytes+slotBytes)
	}
}
