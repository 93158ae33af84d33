package devcluster

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/affinity"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestAvailableTimeOmitsOnlyTheShareOfOtherProcesses(t *testing.T) {
	previous := coreSample{takenAt: time.Unix(0, 0), totalTicks: 1000, idleTicks: 500, ticksByPID: map[int]int64{1: 40, 2: 30}}
	for name, test := range map[string]struct {
		idleTicks  int64
		ticksByPID map[int]int64
		expected   time.Duration
	}{
		"idle cores":          {700, map[int]int64{1: 40, 2: 30}, time.Second},
		"only own load":       {500, map[int]int64{1: 140, 2: 130}, time.Second},
		"other load":          {500, map[int]int64{1: 65, 2: 55}, time.Second / 4},
		"a restarted process": {550, map[int]int64{1: 40, 3: 50}, time.Second / 2},
	} {
		current := coreSample{takenAt: time.Unix(1, 0), totalTicks: 1200, idleTicks: test.idleTicks, ticksByPID: test.ticksByPID}
		require.Equal(t, "available time with "+name, current.measureAvailableTime(previous), test.expected)
	}
}

func TestAvailableTimeoutExpiresUnderOwnLoad(t *testing.T) {
	cluster := new(Cluster)
	ctx, cancel := cluster.WithAvailableTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	for ctx.Err() == nil || readProcessTicks(os.Getpid()) == 0 {
		require.Equal(t, "presence of counters", cluster.sampleCores(affinity.ListCores()).totalTicks > 0, true)
	}
	require.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded)
}
