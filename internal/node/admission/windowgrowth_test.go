package admission

import (
	"testing"
	"time"
)

// The disk saves 1 MB/s. An append that is sequenced just before the end of a flush sees its bytes saved in a millisecond.
func TestOneFastSampleAtMostDoublesTheWindow(t *testing.T) {
	const flushBytes, flushDuration = 250_000, 250 * time.Millisecond
	var window Window
	now := time.Unix(0, 0)
	save := func(ticket Ticket, duration time.Duration) {
		now = now.Add(duration)
		window.RecordSaved(now, ticket, time.Second, 0)
	}
	save(window.Add(now, 2*flushBytes), 2*flushDuration)
	for range 20 {
		save(window.Add(now, flushBytes), flushDuration)
	}
	previousLimit := window.GetLimit()
	first := window.Add(now, 100)
	window.Add(now, flushBytes)
	save(first, flushDuration)
	save(window.Add(now, 100), time.Millisecond)
	if limit := window.GetLimit(); limit > 2*previousLimit+200 {
		t.Errorf("the window grew from %d to %d bytes, expected at most twice as many", previousLimit, limit)
	}
}
