package traffic

import (
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
)

const (
	// fullShare is the part of a full device that is used. It leaves commits no queue to wait in.
	fullShare = 0.94
	// A probe has succeeded once probeExcess more has passed without a queue, which a shaper's burst rarely allows.
	probeExcess = minInterval / 4
)

// ceilingRetries delays the next ceiling after one that did not end the queue. Where jitter delays
// most commits, each would be measured under the one before, and the rate would fall step by step.
var ceilingRetries = backoff.Policy{Min: 4 * minInterval, Max: 2 * CommitTimeout}

// headroom keeps a full device a little below its capacity. The backlog alone uses all of that, and so
// keeps a standing queue, which each commit passes twice: to the standbys, and to its writer.
//
// A device is full after two windows in a row in which most commits queued, and requests waited.
type headroom struct {
	// ceiling is the limit in bytes a second, or 0. freeAt is when all bytes are within it.
	ceiling float64
	freeAt  time.Time
	// From probeAt until a commit queues, the ceiling is not applied. What exceeds it is paid back afterward.
	probeAt time.Time
	// failedProbeCount bounds the life of a ceiling that was measured too low.
	failedProbeCount int
	// The device has had a ceiling, with short gaps, from fullSince until fullAt.
	fullSince, fullAt time.Time
	// retryDelay is the time from fullAt until the next ceiling. It is 0 if the last one worked.
	retryDelay time.Duration

	// The current window began with start, when requests had waited for startWaitTime in all.
	start                    delivery
	startWaitTime            time.Duration
	sampleCount, queuedCount int
	// previousRate is that of the window before if that was full, and otherwise 0.
	previousRate float64
}

func (h *headroom) charge(now time.Time, byteCount int) {
	if h.ceiling > 0 {
		h.freeAt = advanceFreeTime(h.freeAt, now, byteCount, h.ceiling)
	}
}

func (h *headroom) getFreeTime(now time.Time) time.Time {
	if h.ceiling == 0 || !now.Before(h.probeAt) {
		return time.Time{}
	}
	if h.probeAt.Before(h.freeAt) {
		return h.probeAt
	}
	return h.freeAt
}

// scheduleProbe backs off, because each failed probe delays some commits. A capacity that
// returns goes unused for only a fraction of the time for which it was missing.
func (h *headroom) scheduleProbe(now time.Time) {
	h.probeAt = now.Add(min(3*minInterval+now.Sub(h.fullSince)/intervalCount, linkWindow))
}

// observe takes a commit, and the total time for which requests have waited. Under jitter the rate
// is unsteady, and a short queue hardly matters.
func (h *headroom) observe(now time.Time, latest delivery, waitTime, jitter time.Duration) {
	isQueued, isProbing := latest.passedAt.After(latest.enteredAt), !latest.enteredAt.Before(h.probeAt)
	switch {
	case h.ceiling == 0:
	case h.failedProbeCount > 2*intervalCount, jitter > probeExcess, isProbing && !isQueued && h.freeAt.Sub(now) > probeExcess:
		h.ceiling = 0
	case isProbing && isQueued:
		h.failedProbeCount, h.fullAt = h.failedProbeCount+1, now
		h.scheduleProbe(now)
	case now.Sub(h.probeAt) > linkWindow: // The demand has fallen.
		h.ceiling = 0
	}
	if h.sampleCount++; isQueued {
		h.queuedCount++
	}
	elapsed := latest.measureTimeSince(h.start)
	if elapsed < 2*minInterval || h.sampleCount < intervalCount {
		return
	}
	switch rate := float64(latest.totalBytes-h.start.totalBytes) / elapsed.Seconds(); {
	case 2*h.queuedCount < h.sampleCount:
		h.previousRate, h.retryDelay = 0, 0
	// A sender has no request while it uses its grant, so even a backlog waits for only part of the time.
	case waitTime-h.startWaitTime < elapsed/intervalCount:
		h.previousRate = 0
	case h.ceiling > 0: // The capacity has fallen, or the delay is no queue of ours.
		h.ceiling, h.retryDelay = 0, ceilingRetries.GetNextDelay(h.retryDelay)
	case h.previousRate == 0, now.Sub(h.fullAt) < h.retryDelay:
		h.previousRate = rate
	default:
		if now.Sub(h.fullAt) > CommitTimeout {
			h.fullSince = now
		}
		h.ceiling, h.freeAt = fullShare*max(rate, h.previousRate), now.Add(latest.passedAt.Sub(latest.enteredAt))
		h.fullAt, h.failedProbeCount, h.previousRate = now, 0, 0
		h.scheduleProbe(now)
	}
	h.start, h.startWaitTime, h.sampleCount, h.queuedCount = latest, waitTime, 0, 0
}

// advanceFreeTime returns when a rate limit has passed byteCount more. Timers are late, so it may catch up a little.
func advanceFreeTime(freeAt, now time.Time, byteCount int, bytesPerSecond float64) time.Time {
	return findLatest(freeAt, now.Add(-2*targetDelay)).Add(time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second)))
}
