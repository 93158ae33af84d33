package bench

import (
	"context"
	"maps"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func (m *memoryTarget) countSizes() map[int]int64 {
	counts := map[int]int64{}
	for _, data := range m.records {
		counts[len(data)]++
	}
	return counts
}

func TestBurstsKeepTheMeanRate(t *testing.T) {
	bursts := Bursts{Period: time.Second, Length: 100 * time.Millisecond, RateFactor: 11}
	counts, previous := make([]int, 20), time.Duration(0)
	for index := range 4000 {
		due := bursts.getDueTime((time.Duration(index)*time.Second + time.Second/2) / 2000)
		if due < previous {
			t.Fatalf("append %d is due at %v, before its predecessor at %v", index, due, previous)
		}
		previous = due
		counts[due/bursts.Length]++
	}
	period := []int{1100, 100, 100, 100, 100, 100, 100, 100, 100, 100}
	require.Equal(t, "appends in each 100 ms", counts, append(period, period...))
}

func TestBurstsOfSizeAreVerified(t *testing.T) {
	options := Options{Rate: 10_000, Duration: 20 * time.Millisecond, Size: 100,
		Bursts: Bursts{Period: 10 * time.Millisecond, Length: time.Millisecond, RateFactor: 1, Size: 5000}}
	target := new(memoryTarget)
	report, err := Run(t.Context(), options, target)
	require.NoError(t, err)
	require.Equal(t, "mismatched", report.Mismatched, 0)
	if actual, expected := target.countSizes(), (map[int]int64{100: 180, 5000: 20}); !maps.Equal(actual, expected) {
		t.Fatalf("the counts of each size are %v, expected %v", actual, expected)
	}
}

func TestLargeWritersAreReportedAndVerifiedSeparately(t *testing.T) {
	options := Options{Rate: 1000, Duration: 20 * time.Millisecond, Connections: 2, BatchSize: 2, Size: 100, LargeWriters: 3, LargeSize: 4096}
	runVerified := func(ctx context.Context, target *memoryTarget) *Report {
		report, err := Run(ctx, options, target)
		require.NoError(t, err)
		require.Equal(t, "mismatched", report.Mismatched, 0)
		counts := target.countSizes()
		require.Equal(t, "counts of small, large and all records", []int64{counts[100], counts[4096], int64(len(target.records))},
			[]int64{report.Saved, report.Large.Saved, report.Saved + report.Large.Saved})
		return report
	}
	require.Equal(t, "small records", runVerified(t.Context(), new(memoryTarget)).Saved, 20)

	// A busy machine may start no large writer within Duration, so these runs end at the tenth append, which is a large one.
	options.Rate, options.BatchSize, options.Duration = 1, 1, 0
	ctx, stop := context.WithCancel(t.Context())
	report := runVerified(ctx, &memoryTarget{misbehave: func(m *memoryTarget, data []byte) (uint64, error) {
		stop()
		return m.store(data), nil
	}})
	require.Equal(t, "whether a large record was saved", report.Large.Saved > 0, true)

	ctx, stop = context.WithCancel(t.Context())
	options.LargeSize = headerBytes
	report, err := Run(ctx, options, &memoryTarget{misbehave: func(*memoryTarget, []byte) (uint64, error) {
		stop()
		return 0, nil
	}})
	require.NoError(t, err)
	require.Equal(t, "mismatched after a lost record", report.Mismatched, 1)
}
