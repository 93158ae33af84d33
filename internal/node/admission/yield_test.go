package admission

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestChangeThatNeverFinishesCostsATenthOfTheTime(t *testing.T) {
	const secondCount = 100_000
	var yield Yield
	activeCount := 0
	for second := range secondCount {
		yield.Review(startTime.Add(time.Duration(second)*time.Second), new(Window), true, false)
		if yield.IsActive() {
			activeCount++
		}
	}
	require.Equal(t, "percent of the time", activeCount*100/secondCount, 9)
}

func TestLogThatKeepsUpDoesNotPause(t *testing.T) {
	var yield Yield
	var window Window
	yield.Review(startTime, &window, true, false)
	for now := startTime; now.Before(startTime.Add(time.Minute)); now = now.Add(10 * time.Millisecond) {
		require.Equal(t, "whether an append is admitted", yield.Admit(now, &window, largeBytes, false), true)
		window.RecordSaved(now.Add(time.Millisecond), window.Add(now, largeBytes), MaxWait, 0)
	}
}
