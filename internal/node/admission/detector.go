package admission

import "time"

const (
	// lateWait is the wait for the Window that no burst explains.
	lateWait = 100 * time.Millisecond
	// onsetDuration is how long appends must be late before any is refused. It outlasts a failover and a slow flush.
	onsetDuration = 3 * time.Second
	// Appends count as late for lateDuration, which outlasts a client's backoff.
	lateDuration = time.Second
	// recoveryDuration without a late append ends an overload. It outlasts the time in which a client's window grows again.
	recoveryDuration = 3 * time.Second
)

// Detector tells overload from a burst or a stall. Its zero value is ready for use.
type Detector struct {
	// firstLateAt and lastLateAt bound the latest period in which appends were late.
	firstLateAt, lastLateAt time.Time
}

// ObserveWait takes the wait of the oldest append for a full Window.
func (d *Detector) ObserveWait(now time.Time, wait time.Duration) {
	if wait < lateWait {
		return
	}
	if !d.IsLate(now) && !d.IsOverloaded(now) {
		d.firstLateAt = now
	}
	d.lastLateAt = now
}

// IsLate reports whether an append has lately waited for longer than a burst explains.
func (d *Detector) IsLate(now time.Time) bool {
	return !d.lastLateAt.IsZero() && now.Sub(d.lastLateAt) < lateDuration
}

// IsOverloaded reports whether the writers keep offering more than the log can save.
func (d *Detector) IsOverloaded(now time.Time) bool {
	return d.lastLateAt.Sub(d.firstLateAt) >= onsetDuration && now.Sub(d.lastLateAt) < recoveryDuration
}
