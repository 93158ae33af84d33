package traffic

import "time"

// Baseline is the delay of one operation without a queue: the minimum of its recent samples.
// The zero value has none.
type Baseline struct {
	// current is the minimum since windowStartedAt, and previous that of the window before.
	current, previous time.Duration
	windowStartedAt   time.Time
	// lowest is the minimum of all samples.
	lowest time.Duration
	// isChecked is true once current has been compared with lowest.
	isChecked bool
}

// Signal is what one delay sample says about a queue.
type Signal struct {
	// Duration is how long ago the operation began.
	Duration time.Duration
	// QueueDelay is the delay above the baseline, or 0 if that is within the tolerance.
	QueueDelay time.Duration
	// BaselineRise is set halfway through a window whose minimum is above the lowest delay so far,
	// and again while that minimum falls.
	// A standing queue looks the same as a slower peer until the lower classes pause.
	BaselineRise time.Duration
}

// Observe adds a sample. serviceTime is further time that the operation took and that is no
// part of delay, such as the peer's flush. A queue that is short beside it is tolerated.
func (b *Baseline) Observe(profile *Profile, now time.Time, delay, serviceTime time.Duration) (signal Signal) {
	if b.windowStartedAt.IsZero() {
		*b = Baseline{current: delay, previous: delay, windowStartedAt: now, lowest: delay}
	}
	isShrinking := delay < b.current
	b.current, b.lowest = min(b.current, delay), min(b.lowest, delay)
	baseline := min(b.current, b.previous)
	signal.Duration = delay + serviceTime
	tolerance := profile.getTolerance(baseline)
	if profile.isBuffered {
		tolerance = profile.getTolerance(b.lowest) // Otherwise a standing queue would compound.
	}
	if delay-baseline > tolerance+serviceTime/2 {
		signal.QueueDelay = delay - baseline
	}
	switch age := now.Sub(b.windowStartedAt); {
	case age >= profile.baselineWindow:
		b.previous, b.current, b.windowStartedAt, b.isChecked = b.current, delay, now, false
	case age >= profile.baselineWindow/2 && (!b.isChecked || isShrinking) && profile.isBuffered:
		if b.isChecked = true; b.current-b.lowest > tolerance {
			signal.BaselineRise = b.current - b.lowest
		}
	}
	return signal
}

func (p *Profile) getTolerance(baseline time.Duration) time.Duration {
	return p.minTolerance + time.Duration(p.toleratedShare*float64(baseline))
}
