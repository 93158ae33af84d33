package bench

import (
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
	target := new(memoryTarget)
	report, err := Run(t.Context(), options, target)
	require.NoError(t, err)
	require.Equal(t, "mismatched", report.Mismatched, 0)
	require.Equal(t, "small records", report.Saved, 20)
	require.Equal(t, "counts of each size", target.countSizes(), map[int]int64{100: report.Saved, 4096: report.Large.Saved})

	target = &memoryTarget{misbehave: func(*memoryTarget, []byte) (uint64, error) { return 0, nil }}
	options.Rate, options.BatchSize, options.Duration = 1, 1, time.Second/2 // The tenth append is a large one.
	options.LargeSize = headerBytes
	report, err = Run(t.Context(), options, target)
	require.NoError(t, err)
	require.Equal(t, "mismatched after a lost record", report.Mismatched, 1)
}
