package node

import (
	"fmt"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestMemoryIsReleasedOnceManyLogsAreSuspended(t *testing.T) {
	var peak activityPeak
	for index, step := range []struct {
		activeCount int
		expected    bool
	}{{10, false}, {0, false}, {1000, false}, {600, false}, {500, true}, {500, false}, {50, true}, {0, false}} {
		require.Equal(t, fmt.Sprint("a release at step ", index), peak.hasHalved(step.activeCount), step.expected)
	}
}
