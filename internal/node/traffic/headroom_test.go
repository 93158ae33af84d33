package traffic

import (
	"slices"
	"testing"
	"time"
)

// The interface is a shaper that passes a short burst at once, so commits alone never queue in it.
func TestFullInterfaceKeepsNoStandingQueue(t *testing.T) {
	m := newInterfaceModel(ClassStandby)
	m.burst = time.Millisecond
	m.runFor(time.Second)
	var delays []time.Duration
	var share float64
	for range 10_000 {
		delay, shares := m.runFor(time.Millisecond)
		delays, share = append(delays, delay), share+shares[ClassStandby]/10_000
	}
	slices.Sort(delays)
	if delay := delays[len(delays)*3/4]; delay > 0 || share < 0.42 {
		t.Fatalf("a quarter of the commits queue for %v and the share is %.2f of a spare 0.5, expected no queue and at least 0.42", delay, share)
	}
}

func TestCeilingAppliesOnlyWhileItEndsTheQueue(t *testing.T) {
	for _, isJitter := range []bool{false, true} {
		var h headroom
		limitedCount := 0
		for step := range 10_000 {
			elapsed := time.Duration(step) * time.Millisecond
			now := time.Unix(1, 0).Add(elapsed)
			latest := delivery{enteredAt: now, passedAt: now, totalBytes: int64(step) * 100_000}
			if isJitter || h.getFreeTime(now).IsZero() {
				latest.passedAt = now.Add(time.Millisecond)
			}
			if h.observe(now, latest, elapsed/2, 0); h.ceiling > 0 {
				limitedCount++
			}
		}
		if isJitter && limitedCount > 500 || !isJitter && limitedCount < 9500 {
			t.Errorf("with isJitter %v, the ceiling applied to %d of 10000 commits", isJitter, limitedCount)
		}
	}
}
