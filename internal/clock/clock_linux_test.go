package clock

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestSuspendCountsAsElapsedTimeAndLeavesTheWallClock(t *testing.T) {
	uptime := readUptime()
	before, now := makeTime(time.Now(), uptime), time.Now()
	after := makeTime(now, uptime+3*time.Hour)
	require.Equal(t, "elapsed time", after.Sub(before), 3*time.Hour)
	require.Equal(t, "wall clock", after.UnixNano(), now.UnixNano())
	require.Equal(t, "a later time is after", after.After(before.Add(2*time.Hour)), true)
}

func TestNowAdvancesWithTheUptime(t *testing.T) {
	const pause = 10 * time.Millisecond
	uptime, start := readUptime(), Now()
	time.Sleep(pause)
	if elapsed, limit := Now().Sub(start), readUptime()-uptime; elapsed < pause || elapsed > limit {
		t.Errorf("elapsed time is %s, expected %s to %s", elapsed, pause, limit)
	}
}

func BenchmarkNow(b *testing.B) {
	for b.Loop() {
		Now()
	}
}
