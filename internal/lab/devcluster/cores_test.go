package devcluster

import (
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestCorePlanGivesEveryPartAndTheGeneratorCoresOfTheirOwn(t *testing.T) {
	_, err := newCorePlan([]int{0, 1, 2, 3}, 3)
	require.ErrorContains(t, err, "need at least 5")
	for cores := []int{0, 2, 4, 6, 8}; len(cores) <= 128; cores = append(cores, 2*len(cores)) {
		for nodeCount := 1; nodeCount <= 12; nodeCount++ {
			plan, err := newCorePlan(cores, nodeCount)
			require.NoError(t, err)
			planned := slices.Concat(plan[:]...)
			require.Equal(t, "the planned cores", planned, cores[:len(planned)])
			require.Equal(t, "whether the generator has a core", len(planned) < len(cores), true)
			require.Equal(t, "whether a part has no core", slices.ContainsFunc(plan[:], func(part []int) bool { return len(part) == 0 }), false)
		}
	}
}
