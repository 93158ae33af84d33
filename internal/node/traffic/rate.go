package traffic

import (
	"slices"
	"time"
)

const (
	rateInterval      = 20 * time.Millisecond
	rateIntervalCount = 32
	// The gain falls while fullRateShare of the highest rate meets a queue, since the device is
	// then full. Otherwise it rises.
	minGain, maxGain = 1.1, 1.3
	gainStep         = 0.05
	fullRateShare    = 0.85
	// unusedRateDecay is the part of the highest rate that an interval without a pause carries forward.
	unusedRateDecay = 0.9
	// A queue that grows beyond maxOvershoot shows that the limit is far above the capacity.
	maxOvershoot          = 4 * time.Millisecond
	initialBytesPerSecond = 16 << 20
	minBytesPerSecond     = 1 << 20
)

// rateLimit is a gain times the highest rate of all traffic in the last rateIntervalCount intervals.
type rateLimit struct {
	gain, highestRate float64
	rates             [rateIntervalCount]float64
	rateIndex         int
	// previousQueueDelay is that of the last interval.
	previousQueueDelay time.Duration
}

// interval is what happened on the device during one rateInterval, or longer if it was idle.
type interval struct {
	startedAt                time.Time
	totalBytes, grantedBytes int
	// hasPause is set by a queue, and hasClearSample by a commit that met none.
	hasPause, hasClearSample bool
	// isContended is true if there was a queue shortly before.
	isContended bool
}

func newRateLimit() rateLimit {
	return rateLimit{gain: maxGain, highestRate: initialBytesPerSecond, rates: [rateIntervalCount]float64{initialBytesPerSecond}}
}

func (r *rateLimit) getBytesPerSecond() float64 { return r.gain * r.highestRate }

func (r *rateLimit) getDuration(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) / r.getBytesPerSecond() * float64(time.Second))
}

// update ends an interval. queueDelay is its longest, or 0 if the queue has gone.
func (r *rateLimit) update(profile *Profile, now time.Time, ended interval, queueDelay time.Duration) {
	seconds := now.Sub(ended.startedAt).Seconds()
	rate := float64(ended.totalBytes) / seconds
	if !ended.hasClearSample && profile.isBuffered {
		rate = min(rate, r.highestRate) // Nothing shows that the device passed more.
	}
	if !ended.hasPause {
		rate = max(rate, unusedRateDecay*r.highestRate)
	}
	if !ended.isContended {
		rate = max(rate, initialBytesPerSecond)
	}
	r.rateIndex = (r.rateIndex + 1) % rateIntervalCount
	r.rates[r.rateIndex] = rate
	if overshoot := queueDelay - max(r.previousQueueDelay, maxOvershoot); overshoot > 0 {
		r.cutRates(float64(max(0, ended.totalBytes-ended.grantedBytes))/seconds, overshoot)
	}
	r.previousQueueDelay, r.highestRate = queueDelay, max(slices.Max(r.rates[:]), minBytesPerSecond)
	if ended.hasPause && rate >= fullRateShare*r.highestRate {
		r.gain = max(minGain, r.gain-2*gainStep)
	} else {
		r.gain = min(maxGain, r.gain+gainStep)
	}
}

// cutRates lowers only the part above commitRate, which is all that the lower classes can add.
func (r *rateLimit) cutRates(commitRate float64, overshoot time.Duration) {
	limit := commitRate + (slices.Max(r.rates[:])-commitRate)*float64(rateInterval)/float64(rateInterval+4*overshoot)
	for index := range r.rates {
		r.rates[index] = min(r.rates[index], limit)
	}
}
