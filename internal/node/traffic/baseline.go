package traffic

import "time"

const (
	// A link's delay counts as a queue from quantumTime plus its lowest delay over linkToleranceDivisor.
	linkToleranceDivisor = 8
	// A lasting rise of that delay becomes the baseline after one to two linkWindows.
	linkWindow = time.Second
)

// recentMinimum is the minimum of the current window and of the one before. The zero value has no sample.
type recentMinimum struct {
	current, previous time.Duration
	startedAt         time.Time
}

// observe adds a sample, and returns the minimum.
func (m *recentMinimum) observe(now time.Time, sample, window time.Duration) time.Duration {
	if m.startedAt.IsZero() {
		*m = recentMinimum{sample, sample, now}
	} else if now.Sub(m.startedAt) >= window {
		*m = recentMinimum{sample, m.current, now}
	}
	m.current = min(m.current, sample)
	return min(m.current, m.previous)
}

// Baseline is a link's round trip without a queue. The zero value has no sample.
type Baseline struct {
	recent recentMinimum
	// lowest is the minimum of all samples.
	lowest time.Duration
	// checkedAt is when the window's minimum was last compared with lowest.
	checkedAt time.Time
	transit   recentMinimum
}

// Signal is what one delay sample says about a queue.
type Signal struct {
	// StartedAt is when the operation began. It is absolute, because the scheduler gets the signal later.
	StartedAt time.Time
	// QueueDelay is the delay above the baseline, or 0 if that is within the tolerance.
	QueueDelay time.Duration
	// BaselineRise is set halfway through a window whose minimum is above the lowest delay so far, and
	// again while that minimum falls. A standing queue looks the same as a slower peer until the lower classes pause.
	BaselineRise time.Duration
}

// Observe adds a sample. serviceTime is further time that the operation took and that is no
// part of delay, such as the peer's flush. A queue that is short beside it is tolerated.
func (b *Baseline) Observe(now time.Time, delay, serviceTime time.Duration) Signal {
	if b.recent.startedAt.IsZero() || delay < b.lowest {
		b.lowest = delay
	}
	isShrinking := delay < b.recent.current
	baseline := b.recent.observe(now, delay, linkWindow)
	tolerance := quantumTime + b.lowest/linkToleranceDivisor // With baseline, a standing queue would compound.
	signal := Signal{StartedAt: now.Add(-delay - serviceTime)}
	if delay-baseline > tolerance+serviceTime/2 {
		signal.QueueDelay = delay - baseline
	}
	if halfway := b.recent.startedAt.Add(linkWindow / 2); now.After(halfway) && (isShrinking || b.checkedAt.Before(halfway)) {
		if b.checkedAt = now; b.recent.current-b.lowest > tolerance {
			signal.BaselineRise = b.recent.current - b.lowest
		}
	}
	return signal
}

// ExcludeReturnPath takes the peer's own queue out of signal. transit is the arrival on the peer's clock
// less the departure on ours. Their offset cancels out, and their drift is negligible within a window.
func (b *Baseline) ExcludeReturnPath(now time.Time, signal Signal, transit time.Duration) Signal {
	return signal.LimitTo(transit - b.transit.observe(now, transit, linkWindow))
}

// LimitTo returns the signal, given another measurement by which the queue is at most maxDelay.
func (s Signal) LimitTo(maxDelay time.Duration) Signal {
	if maxDelay <= quantumTime {
		maxDelay = 0
	}
	s.QueueDelay = min(s.QueueDelay, maxDelay)
	return s
}
