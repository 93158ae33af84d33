package backoff

import (
	"math"
	"testing"
	"time"
)

func TestDelayDoublesFromMinToMax(t *testing.T) {
	for _, test := range []struct {
		policy   Policy
		expected []time.Duration
	}{
		{Policy{Min: 5, Max: 35}, []time.Duration{5, 10, 20, 35, 35}},
		{Policy{Min: 5, Max: 41}, []time.Duration{5, 10, 20, 40, 41}},
		{Policy{Min: 5, Max: 3}, []time.Duration{3, 3}},
		{Policy{Min: 1 << 61, Max: math.MaxInt64}, []time.Duration{1 << 61, 1 << 62, math.MaxInt64, math.MaxInt64}},
	} {
		var delay time.Duration
		for failureCount, expected := range test.expected {
			delay = test.policy.GetNextDelay(delay)
			if counted := test.policy.GetDelay(failureCount); delay != expected || counted != expected {
				t.Errorf("%+v after %d failures: GetNextDelay = %d and GetDelay = %d, expected %d", test.policy, failureCount, delay, counted, expected)
			}
		}
		if delay := test.policy.GetDelay(1000); delay != test.policy.Max {
			t.Errorf("%+v: GetDelay(1000) = %d, expected Max", test.policy, delay)
		}
	}
}
