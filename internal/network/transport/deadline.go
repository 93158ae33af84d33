package transport

import "time"

// RollingDeadline keeps a deadline about one timeout ahead. Moving a connection's
// deadline changes a runtime timer, which costs too much for every small message.
type RollingDeadline struct {
	deadline time.Time
}

// Extend calls set, if it has to, so that the deadline is at least timeout away,
// and at most a sixteenth more.
func (r *RollingDeadline) Extend(timeout time.Duration, set func(time.Time) error) error {
	maxTimeout := timeout + timeout/16
	if remaining := time.Until(r.deadline); timeout <= remaining && remaining <= maxTimeout {
		return nil
	}
	r.deadline = time.Now().Add(maxTimeout)
	return set(r.deadline)
}
