package bench

import (
	"testing"
	"time"
)

func TestStallExcludesBacklogAndIdleTime(t *testing.T) {
	c := newCollector(Options{Connections: 2}.withDefaults())
	for index, step := range []struct {
		connection                    uint32
		dueMs, endMs, expectedStallMs float64
	}{
		{0, 100, 101, 1},
		{0, 200, 500, 300},
		{0, 210, 600, 100},
		{1, 220, 610, 390},
		{0, 900, 902, 2},
	} {
		c.add(sample{
			first: recordID{connection: step.connection, serial: uint64(index)},
			due:   time.Duration(step.dueMs) * time.Millisecond, end: time.Duration(step.endMs) * time.Millisecond,
		})
		if actual := c.collect(0).MaxStallMs; actual != step.expectedStallMs {
			t.Errorf("%+v gives a stall of %g ms", step, actual)
		}
	}
}
