package admission

import "time"

const (
	// A pause lasts pauseFactor times as long as its window took to save, and at most maxPause.
	pauseFactor = 3
	maxPause    = 750 * time.Millisecond
	// A log yields for at most maxYieldDuration at a time, and earns that back creditDivisor times slower. So
	// a change that cannot finish costs under a tenth of the capacity.
	maxYieldDuration = time.Minute
	creditDivisor    = 10
)

// Yield makes an overloaded log pause after each full Window. Standbys outside the commit set get only what commits
// leave, which is otherwise nothing. It measures no rate, so its pauses shrink as soon as the capacity returns.
// Its zero value is ready for use.
type Yield struct {
	isActive bool
	// debt is the time of yielding that has not been earned back, as of reviewedAt.
	debt       time.Duration
	reviewedAt time.Time

	// A cycle starts at startedAt, when Window.sequencedBytes is startBytes. endBytes is 0 until its window is full.
	startedAt            time.Time
	startBytes, endBytes int64
	// resumeAt is zero until endBytes is saved.
	resumeAt time.Time
}

// Review starts or ends the yielding. isBounded says that the change has a timeout of its own.
func (y *Yield) Review(now time.Time, w *Window, isNeeded, isBounded bool) {
	elapsed := now.Sub(y.reviewedAt)
	if y.isActive {
		y.debt = min(y.debt+elapsed, maxYieldDuration)
	} else {
		y.debt = max(0, y.debt-elapsed/creditDivisor)
	}
	hasCredit := y.debt < maxYieldDuration/2 || y.isActive && y.debt < maxYieldDuration
	isActive := isNeeded && (hasCredit || isBounded)
	if isActive && !y.isActive {
		y.startCycle(now, w)
	}
	y.isActive, y.reviewedAt = isActive, now
}

func (y *Yield) startCycle(now time.Time, w *Window) {
	y.startedAt, y.startBytes, y.endBytes, y.resumeAt = now, w.sequencedBytes, 0, time.Time{}
}

// IsActive reports whether the log yields.
func (y *Yield) IsActive() bool { return y.isActive }

// Admit reports whether an append of byteCount may be sequenced now, if w has room. A few small ones pass during a pause.
func (y *Yield) Admit(now time.Time, w *Window, byteCount int, hasWaited bool) bool {
	if !y.isActive {
		return true
	}
	if y.endBytes == 0 && !hasWaited && w.getUnsavedBytes() < w.GetLimit()/2 {
		y.startCycle(now, w) // The log keeps up, so a pause would only prolong the overload.
	}
	if y.endBytes == 0 && w.sequencedBytes-y.startBytes >= minWindowBytes && w.sequencedBytes-y.startBytes+int64(byteCount) > w.GetLimit() {
		y.endBytes = w.sequencedBytes
	}
	if y.endBytes > 0 && y.resumeAt.IsZero() && w.savedBytes >= y.endBytes {
		y.resumeAt = now.Add(min(pauseFactor*now.Sub(y.startedAt), maxPause))
	}
	if !y.resumeAt.IsZero() && !now.Before(y.resumeAt) {
		y.startCycle(now, w)
	}
	return y.endBytes == 0 || w.sequencedBytes+int64(byteCount) <= y.endBytes+SmallAppendBytes
}
