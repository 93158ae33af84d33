// Package backoff computes exponentially growing delays. It has no clock and no state: the caller
// keeps the last delay or a count of failures, and resets it to zero after a success.
package backoff

import "time"

// Policy is the sequence Min, 2*Min, 4*Min and so on, limited to Max. Min must be positive.
type Policy struct{ Min, Max time.Duration }

// GetNextDelay returns the delay that follows previous, and Min if previous is 0.
func (p Policy) GetNextDelay(previous time.Duration) time.Duration {
	if previous > p.Max/2 {
		return p.Max
	}
	return min(max(2*previous, p.Min), p.Max)
}

// GetDelay returns Min doubled failureCount times, and at most Max.
func (p Policy) GetDelay(failureCount int) time.Duration {
	failureCount = max(failureCount, 0)
	if p.Min > p.Max>>failureCount {
		return p.Max
	}
	return p.Min << failureCount
}
