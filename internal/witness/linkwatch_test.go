package witness

import (
	"testing"
	"time"
)

// newTimedWatch has 80 probes from start, of which the first lateCount are late.
func newTimedWatch(start time.Time, lateCount int) *linkWatch {
	watch := &linkWatch{since: start}
	for index := range 80 {
		sentAt, roundTrip := start.Add(time.Duration(index)*25*time.Millisecond), time.Millisecond
		if index < lateCount {
			roundTrip = 200 * time.Millisecond
		}
		watch.probes = append(watch.probes, timedProbe{sentAt: sentAt, repliedAt: sentAt.Add(roundTrip)})
	}
	return watch
}

func TestLateProbesCountOnlyIfChanceCannotExplainThem(t *testing.T) {
	start := time.Unix(1e9, 0)
	for _, test := range []struct {
		primaryCount  int
		controlCounts []int
		expected      bool
	}{
		{8, []int{0}, false},
		{16, []int{0}, true},
		{16, []int{1}, false},
		{8, []int{0, 0, 0, 0, 0}, true},
		{8, []int{0, 3, 2, 4, 3}, false},
	} {
		var controls []*linkWatch
		for _, count := range test.controlCounts {
			controls = append(controls, newTimedWatch(start, count))
		}
		actual := isSignificant(start.Add(3*time.Second), newTimedWatch(start, test.primaryCount), controls...)
		if actual != test.expected {
			t.Errorf("%d late probes against %v: isSignificant is %v, expected %v", test.primaryCount, test.controlCounts, actual, test.expected)
		}
	}
}
