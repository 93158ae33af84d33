package traffic

import (
	"slices"
	"time"
)

// chargeResolution bounds the length of backlog.unconfirmed.
const chargeResolution = 100 * time.Microsecond

// backlog predicts the device's queue from the bytes that entered it. The queue is first in,
// first out, so a commit that has passed confirms all bytes before it.
type backlog struct {
	// emptyAt is when all bytes will have passed.
	emptyAt time.Time
	// confirmed is the start of the latest commit that has passed, and the total of bytes before it.
	confirmed charge
	// confirmedEmptyAt is emptyAt for those bytes alone.
	confirmedEmptyAt time.Time
	unconfirmed      []charge
	// mergeStartedAt is the time of the first charge that the last of unconfirmed includes.
	mergeStartedAt time.Time
}

type charge struct {
	at        time.Time
	byteCount int64
}

func (b *backlog) add(now time.Time, byteCount int, rate *capacity) {
	if last := len(b.unconfirmed) - 1; last >= 0 && now.Sub(b.mergeStartedAt) < chargeResolution {
		// With the earlier time, a commit would confirm its own bytes, and those after it.
		b.unconfirmed[last] = charge{now, b.unconfirmed[last].byteCount + int64(byteCount)}
	} else {
		b.unconfirmed, b.mergeStartedAt = append(b.unconfirmed, charge{now, int64(byteCount)}), now
	}
	b.emptyAt = rate.predictEnd(b.emptyAt, charge{now, int64(byteCount)})
}

// confirm takes a commit that began at startedAt and was delayed by queueDelay, of which jitter is
// taken for no queue. It returns the part of queueDelay that the bytes up to the commit's own do not explain.
//
// Jitter only adds to a delay, so a sample can shorten the predicted queue, but never lengthens it.
func (b *backlog) confirm(startedAt time.Time, queueDelay, jitter time.Duration, rate *capacity) (unexplained time.Duration) {
	count := 0
	for ; count < len(b.unconfirmed) && b.unconfirmed[count].at.Before(startedAt); count++ {
		b.confirmedEmptyAt = rate.predictEnd(b.confirmedEmptyAt, b.unconfirmed[count])
		b.confirmed.byteCount += b.unconfirmed[count].byteCount
	}
	b.confirmed.at, b.unconfirmed = startedAt, slices.Delete(b.unconfirmed, 0, count)
	passedAt := startedAt.Add(queueDelay)
	if latest := startedAt.Add(max(0, queueDelay-jitter)); latest.Before(b.confirmedEmptyAt) {
		b.confirmedEmptyAt = latest
	}
	own := charge{at: startedAt}
	if len(b.unconfirmed) > 0 {
		own.byteCount = max(0, b.unconfirmed[0].byteCount)
	}
	return max(0, passedAt.Sub(rate.predictEnd(b.confirmedEmptyAt, own)))
}

// predict recomputes emptyAt after confirm.
func (b *backlog) predict(rate *capacity) {
	b.emptyAt = b.confirmedEmptyAt
	for _, next := range b.unconfirmed {
		b.emptyAt = rate.predictEnd(b.emptyAt, next)
	}
}

// measureBurstRate returns the highest rate that a commit from startedAt until endedAt proves. It precedes confirm.
func (b *backlog) measureBurstRate(startedAt, endedAt time.Time) (bytesPerSecond float64) {
	var byteCount int64
	for _, earlier := range slices.Backward(b.unconfirmed) {
		if startedAt.Sub(earlier.at) >= chargeResolution {
			byteCount += earlier.byteCount
			// The bound limits the error from grants that have not been sent yet.
			bytesPerSecond = max(bytesPerSecond, float64(byteCount)/max(endedAt.Sub(earlier.at), minInterval/2).Seconds())
		}
	}
	return bytesPerSecond
}
