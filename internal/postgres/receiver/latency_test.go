package receiver

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestLatencyPairsOverlappingRequestsAndFollowsAChange(t *testing.T) {
	var meter latencyMeter
	expectLatency := func(commit, roundTrip time.Duration) {
		t.Helper()
		actualCommit, actualRoundTrip := meter.getLatency()
		require.Equal(t, "the latency and the round trip", [2]time.Duration{actualCommit, actualRoundTrip}, [2]time.Duration{commit, roundTrip})
	}
	const interval, roundTrip = 250 * time.Millisecond, 600 * time.Millisecond
	start := time.Now()
	for index := range 3 {
		meter.noteRequest(start.Add(time.Duration(index) * interval))
	}
	for index := range 3 {
		meter.noteReply(start.Add(time.Duration(index)*interval + roundTrip))
	}
	expectLatency(0, roundTrip)
	for _, duration := range []time.Duration{time.Second, time.Millisecond} {
		for range appendSampleCount {
			meter.noteAppend(duration)
		}
		meter.noteAppend(time.Hour)
		expectLatency(roundTrip+duration, roundTrip)
	}
	meter.reset()
	expectLatency(0, 0)
}
