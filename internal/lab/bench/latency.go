package bench

import "time"

// SummarizeLatency returns the percentiles of durations, none of which may be negative.
func SummarizeLatency(durations []time.Duration) Latency {
	recorded := newHistogram()
	for _, duration := range durations {
		recorded.record(duration)
	}
	return recorded.summarize()
}
