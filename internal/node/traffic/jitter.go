package traffic

import "time"

// jitterStepDivisor is the part of an error that one measurement or one jitterTimeout corrects.
const (
	jitterStepDivisor = 4
	jitterTimeout     = 250 * time.Millisecond
)

// jitterMeter measures the unexplained delay that a pause does not remove.
//
// It takes one sample for each round trip without a grant. The first has all granted bytes ahead
// of it. A queue of those is shorter at each later one, so a delay that is not has another cause.
type jitterMeter struct {
	jitter time.Duration
	// roundStartedAt is the time of the last grant, or of the last sample that counted after it.
	roundStartedAt time.Time
	// roundDelay is that sample, if hasRound.
	roundDelay time.Duration
	hasRound   bool
	// The jitter falls unless a jump of the delay from previousDelay confirms it. A queue grows gradually.
	previousDelay time.Duration
	confirmedAt   time.Time
}

func (m *jitterMeter) observeGrant(now time.Time) { m.roundStartedAt, m.hasRound = now, false }

// observe takes the unexplained delay of a commit that began at startedAt.
func (m *jitterMeter) observe(now, startedAt time.Time, delay time.Duration) {
	if !startedAt.Before(m.roundStartedAt) {
		if m.hasRound && delay >= m.roundDelay {
			// The lower of two samples is about half of the highest.
			m.jitter += max(0, 2*m.roundDelay-m.jitter) / jitterStepDivisor
		}
		m.roundStartedAt, m.roundDelay, m.hasRound = now, delay, true
	}
	switch step := m.jitter / jitterStepDivisor; {
	case delay > m.jitter-step && delay-m.previousDelay > step:
		m.confirmedAt = now
	case now.Sub(m.confirmedAt) >= jitterTimeout:
		m.jitter, m.confirmedAt = m.jitter-step, now
	}
	m.previousDelay = delay
}
