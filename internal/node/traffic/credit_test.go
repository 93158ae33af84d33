package traffic

import (
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestLinksShareTheCreditOfTheirPeer(t *testing.T) {
	for name, test := range map[string]struct {
		usedBytes []int64
		isOpen    []bool
	}{
		"one link below the limit":         {[]int64{99}, []bool{true}},
		"one link at the limit":            {[]int64{100}, []bool{false}},
		"idle links take no share":         {[]int64{99, 0, 0}, []bool{true, true, true}},
		"the sum is bounded":               {[]int64{50, 50}, []bool{false, false}},
		"a stuck link stops no other":      {[]int64{100, 0, 10}, []bool{false, true, true}},
		"but leaves them only their share": {[]int64{100, 34, 33}, []bool{false, false, true}},
	} {
		credit, windows := &Credit{LimitBytes: 100}, make([]Window, len(test.usedBytes))
		for index := range windows {
			windows[index].Credit = credit
			windows[index].SetUsed(7)
			windows[index].SetUsed(test.usedBytes[index])
		}
		for index := range windows {
			require.Equal(t, name, windows[index].IsOpen(), test.isOpen[index])
		}
		for index := range windows {
			windows[index].SetUsed(0)
		}
		require.Equal(t, name+": credit after the links have closed", *credit, Credit{LimitBytes: 100})
	}
}

func TestOnlyTheAcknowledgementThatUnblocksALinkWakesIt(t *testing.T) {
	window := Window{Credit: &Credit{LimitBytes: 100}}
	window.Start(1000)
	require.Equal(t, "wake-up of an open link", window.Extend(1010, 1050), false)
	require.Equal(t, "allowed at the limit", window.Allows(1150), false)
	require.Equal(t, "wake-up at the limit", window.Extend(1050, 1150), false)
	require.Equal(t, "wake-up below the limit", window.Extend(1051, 1150), true)
	require.Equal(t, "allowed behind a relay's log", window.Allows(500), true)
}
