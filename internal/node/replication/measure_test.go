package replication

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func TestAverageRateIsSteadyUnderBurstsAndForgetsThem(t *testing.T) {
	var meter averageMeter
	now, position := time.Unix(1e9, 0), ids.Position(1<<30)
	for second := range 3600 {
		if second%10 == 5 && second < 1800 {
			position += 10_000
		}
		now = now.Add(time.Second)
		meter.observe(now, position)
		switch rate := meter.measureRate(now, position); {
		case second < 60:
			require.Equal(t, "rate in the first minute", rate, nil)
		case second < 1800 && (*rate < 900 || *rate > 1100):
			t.Fatalf("rate after %d s is %d, expected about 1000", second, *rate)
		case second > 2400:
			require.Equal(t, "rate ten minutes after the last write", *rate, 0)
		}
	}
}
