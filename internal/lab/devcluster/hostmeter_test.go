package devcluster

import (
	"testing"
	"time"
)

func TestOnlyAShortageOfTheHostCountsAsItsDelay(t *testing.T) {
	for name, test := range map[string]struct {
		ticks             []coreTicks
		elapsed, expected time.Duration
	}{
		"idle cores":           {[]coreTicks{{total: 10, idle: 10}, {total: 10, idle: 9}}, 101 * time.Millisecond, 0},
		"one busy core":        {[]coreTicks{{total: 10}, {total: 10, idle: 9}}, 105 * time.Millisecond, 0},
		"saturated cores":      {[]coreTicks{{total: 10}, {total: 10, idle: 1}}, 105 * time.Millisecond, 105 * time.Millisecond},
		"one stolen core":      {[]coreTicks{{total: 10, stolen: 7}, {total: 10, idle: 10}}, 101 * time.Millisecond, 70 * time.Millisecond},
		"a stalled flush":      {[]coreTicks{{total: 90, idle: 90}, {total: 90, idle: 90}}, 900 * time.Millisecond, 800 * time.Millisecond},
		"a suspended machine":  {[]coreTicks{{}, {}}, 2100 * time.Millisecond, 2 * time.Second},
		"no counters in /proc": {[]coreTicks{{}, {}}, 101 * time.Millisecond, 0},
	} {
		if actual := measureSampleDelay(make([]coreTicks, 2), test.ticks, test.elapsed); actual != test.expected {
			t.Errorf("%s: the delay is %v, expected %v", name, actual, test.expected)
		}
	}
}
