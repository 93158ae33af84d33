package traffic

import "time"

const (
	// minSuspension is the lateness of a timer from which the process counts as suspended. While
	// requests wait, the timer expires at least that often.
	minSuspension = 5 * time.Millisecond
	// shortageTimeout is how long two suspensions count as a shortage.
	shortageTimeout = time.Second
)

// processorShortage finds the times in which this process did not run, from the lateness of the
// scheduler's own timer. Unlike the delay of a commit, no queue can cause that.
type processorShortage struct {
	// dueAt is when the timer expires, or zero.
	dueAt time.Time
	// suspensions holds the latest ones, newest first.
	suspensions [intervalCount]suspension
}

type suspension struct{ startedAt, endedAt time.Time }

// startTimer returns when the timer for retryAt must expire, or zero if retryAt is.
func (p *processorShortage) startTimer(now, retryAt time.Time) time.Time {
	if p.dueAt = retryAt; retryAt.Sub(now) > minSuspension {
		p.dueAt = now.Add(minSuspension)
	}
	return p.dueAt
}

// observeRunning reports that the process runs at now.
func (p *processorShortage) observeRunning(now time.Time) {
	if !p.dueAt.IsZero() && now.Sub(p.dueAt) >= minSuspension {
		copy(p.suspensions[1:], p.suspensions[:])
		p.suspensions[0], p.dueAt = suspension{p.dueAt, now}, time.Time{}
	}
}

func (p *processorShortage) isActive(now time.Time) bool {
	return now.Sub(p.suspensions[1].endedAt) < shortageTimeout
}

// getAllowance returns the predicted queue that the lower classes may add just after a suspension, to make up for it.
func (p *processorShortage) getAllowance(now time.Time) time.Duration {
	latest := p.suspensions[0]
	if !p.isActive(now) || now.Sub(latest.endedAt) >= minInterval {
		return 0
	}
	return min(latest.endedAt.Sub(latest.startedAt), minInterval)
}

// measureSuspendedTime returns for how long the process has not run since startedAt.
func (p *processorShortage) measureSuspendedTime(startedAt time.Time) (total time.Duration) {
	for _, past := range p.suspensions {
		total += max(0, past.endedAt.Sub(findLatest(past.startedAt, startedAt)))
	}
	return total
}
