package traffic

import "time"

// One measurement, or one jitterTimeout without any, moves the jitter by an error over jitterStepDivisor.
const (
	jitterStepDivisor = 4
	jitterTimeout     = 250 * time.Millisecond
)

// jitterMeter measures the unexplained delay that is no queue of the lower classes. Such a queue
// shrinks with each round trip of a pause, and does not return once the capacity has been lowered.
type jitterMeter struct {
	jitter time.Duration
	// roundStartedAt is the time of the last grant, or of the last sample that began after it.
	roundStartedAt time.Time
	// roundDelay is that sample, or 0.
	roundDelay time.Duration
	// peak is the longest delay of the current run of late samples, and previousFall how far the run before fell from its own.
	peak, previousFall time.Duration
	// The jitter falls unless a jump from previousDelay confirms it. A queue grows gradually.
	previousDelay time.Duration
	confirmedAt   time.Time
}

func (m *jitterMeter) observeGrant(now time.Time) { m.roundStartedAt, m.roundDelay = now, 0 }

// observe takes the unexplained delay of a commit that began at startedAt, and reports whether it exceeds the jitter.
func (m *jitterMeter) observe(now, startedAt time.Time, delay time.Duration) (isLate bool) {
	if !startedAt.Before(m.roundStartedAt) {
		if delay >= m.roundDelay {
			m.raiseJitter(m.roundDelay)
		}
		m.roundStartedAt, m.roundDelay = now, delay
	}
	if isLate = delay > targetDelay+m.jitter; isLate {
		m.peak = max(m.peak, delay)
	} else if m.peak > 0 {
		m.raiseJitter(min(m.peak-delay, m.previousFall))
		m.peak, m.previousFall = 0, m.peak-delay
	}
	switch step := m.jitter / jitterStepDivisor; {
	case isLate, delay > m.jitter-step && delay-m.previousDelay > step:
		m.confirmedAt = now
	case now.Sub(m.confirmedAt) >= jitterTimeout:
		m.jitter, m.previousFall, m.confirmedAt = m.jitter-step, 0, now
	}
	m.previousDelay = delay
	return isLate
}

// raiseJitter takes the lower of two samples, which is about half of the highest.
func (m *jitterMeter) raiseJitter(delay time.Duration) {
	m.jitter += max(0, 2*delay-m.jitter) / jitterStepDivisor
}
