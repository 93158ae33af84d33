package node

import (
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestScrubGivesEachDueLogItsStep(t *testing.T) {
	now := time.Now()
	replicas := []*Replica{{nextScrubAt: now.Add(-time.Minute)}, {nextScrubAt: now}}
	var order []int
	for range 4 {
		now = now.Add(scrubStepPause)
		due, _ := selectScrubbedReplica(replicas, now)
		order = append(order, slices.Index(replicas, due))
		due.scheduleScrubStep(now, due == replicas[1]) // The pass of the first never ends.
	}
	require.Equal(t, "the order of the steps", order, []int{0, 1, 0, 0})
}
