package topology

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/units"
)

func TestRepeatedAdditionIsDoneOnlyIfItsSettingsHold(t *testing.T) {
	current := newRunningConfiguration(t)
	current.FindMemberByName("west-1").History = &HistoryWindow{Age: units.Day}
	repeatAddition := func(name string, isEligible bool, window *HistoryWindow) error {
		member := *current.FindMemberByName(name)
		member.SyncEligible, member.History = isEligible, window
		_, err := Apply(current, Change{Kind: KindAddStandby, Member: member})
		return err
	}
	require.ErrorIs(t, repeatAddition("west-1", false, &HistoryWindow{Age: units.Day}), ErrAlreadyDone)
	require.ErrorIs(t, repeatAddition("west-1", false, nil), ErrAlreadyDone)
	require.ErrorContains(t, repeatAddition("west-1", false, &HistoryWindow{UntilTrim: true}), "standby set west-1 history")
	require.ErrorContains(t, repeatAddition("east-1", true, &HistoryWindow{Age: units.Day}), "standby set east-1 history")
	require.ErrorContains(t, repeatAddition("east-1", false, nil), "standby set east-1 sync_eligible false")
	require.ErrorContains(t, repeatAddition("west-1", true, nil), "standby set west-1 sync_eligible true")
}
