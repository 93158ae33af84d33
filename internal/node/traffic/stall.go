package traffic

import (
	"math"
	"time"
)

const (
	// minStall is the delay of one operation that counts as a stall.
	minStall = 20 * time.Millisecond
	// A stall cuts the rate to stallFactor of that since the last one. It has doubled again after
	// stallDoubling, and grows ever faster, so only stalls that recur several times a second keep it low.
	stallFactor   = 0.8
	stallDoubling = 500 * time.Millisecond
)

// stallLimit limits a host without commits. A throttled disk, as in a cloud, is fast until its
// budget is spent and then stalls every user, so pauses alone would leave another process no more of it.
type stallLimit struct {
	stalledAt time.Time
	// bytesPerSecond is the limit at stalledAt, and byteCount what was granted since.
	bytesPerSecond float64
	byteCount      int
	// freeAt is when the next grant is within the limit.
	freeAt time.Time
}

func (l *stallLimit) observeStall(now time.Time) {
	rate := min(l.getBytesPerSecond(now), float64(l.byteCount)/now.Sub(l.stalledAt).Seconds())
	*l = stallLimit{stalledAt: now, bytesPerSecond: max(stallFactor*rate, minBytesPerSecond)}
}

func (l *stallLimit) charge(now time.Time, byteCount int) {
	if l.stalledAt.IsZero() {
		*l = stallLimit{stalledAt: now, bytesPerSecond: math.Inf(1)}
	}
	l.byteCount += byteCount
	l.freeAt = advanceFreeTime(l.freeAt, now, byteCount, l.getBytesPerSecond(now))
}

func (l *stallLimit) getBytesPerSecond(now time.Time) float64 {
	age := float64(now.Sub(l.stalledAt)) / float64(stallDoubling)
	return l.bytesPerSecond * math.Exp2(age*age)
}
