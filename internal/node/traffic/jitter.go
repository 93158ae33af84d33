package traffic

import "time"

const (
	// maxJitterTolerance bounds the queue that can pass for jitter.
	maxJitterTolerance = 12 * time.Millisecond
	jitterFactor       = 3
	sampleGapDivisor   = 10
	// jitterDecay applies at each rateInterval, so that pauses recur and measure the jitter anew.
	jitterDecay = 0.99
	// stallRecovery is the time within which the samples that a stall held up have all arrived.
	stallRecovery = 2 * time.Millisecond
)

// jitterFilter hides the delay that commits have without the lower classes. During a pause
// our own queue can only shrink, so it measures by how much the delay rises then.
type jitterFilter struct {
	jitter    time.Duration
	sampledAt time.Time
	// pausedAt is the time of the sample that began the current pause.
	pausedAt time.Time
	// lowestDelay is the minimum among the operations that began after pausedAt, or 0.
	lowestDelay time.Duration
}

// observe reports whether signal shows a queue.
func (f *jitterFilter) observe(now time.Time, signal Signal, isPaused bool) (isQueue bool) {
	delay := signal.QueueDelay
	switch {
	case !isPaused:
		f.pausedAt, f.lowestDelay = now, 0
	case f.lowestDelay > 0:
		f.lowestDelay = min(f.lowestDelay, delay)
		f.jitter += max(0, min(delay-f.lowestDelay, maxJitterTolerance)-f.jitter) / 8
	case now.Sub(f.pausedAt) > signal.Duration:
		f.lowestDelay = delay
	}
	// Rare samples miss the pauses, and the queue can grow by more than this between two of them anyway.
	tolerance := max(jitterFactor*f.jitter, now.Sub(f.sampledAt)/sampleGapDivisor)
	f.sampledAt = now
	return delay > min(tolerance, maxJitterTolerance)
}

func (f *jitterFilter) decay() { f.jitter = time.Duration(jitterDecay * float64(f.jitter)) }

// peakMeter finds the longest delay that lasted. A queue drains gradually, whereas the delay
// of a stalled peer or process is gone as soon as it resumes.
type peakMeter struct {
	peak time.Duration
	// pending is the minimum since pendingSince, which is zero without a sample.
	pending      time.Duration
	pendingSince time.Time
}

func (m *peakMeter) observe(now time.Time, delay time.Duration) {
	if m.settle(now); m.pendingSince.IsZero() {
		m.pending, m.pendingSince = delay, now
	}
	m.pending = min(m.pending, delay)
}

func (m *peakMeter) settle(now time.Time) {
	if now.Sub(m.pendingSince) >= stallRecovery {
		*m = peakMeter{peak: max(m.peak, m.pending)}
	}
}

// takePeak returns the peak since the last call.
func (m *peakMeter) takePeak(now time.Time) (peak time.Duration) {
	m.settle(now)
	peak, m.peak = m.peak, 0
	return peak
}
