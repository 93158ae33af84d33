package traffic

import (
	"slices"
	"time"
)

const (
	// minInterval is the shortest time over which a rate is measured. A shaper passes shorter
	// bursts at any rate, and bursts of commits cause shorter delays that look like jitter.
	minInterval   = 20 * time.Millisecond
	intervalCount = 8
	// usableShare makes predictions err on the long side, which the next sample corrects.
	usableShare = 0.9
	// A capacity that is not in use may be gone, so it counts only up to maxGrowth times the recent rate.
	maxGrowth = 1.5

	initialBytesPerSecond = 16 << 20
	minBytesPerSecond     = 1 << 20
)

// delivery says that the first totalBytes had entered the device at enteredAt, and left it at passedAt.
type delivery struct {
	enteredAt, passedAt time.Time
	totalBytes          int64
	// isLate is true if neither the backlog nor the jitter explains the time between the two.
	isLate bool
}

// measureTimeSince returns how long the bytes between two deliveries took to enter or to pass, whichever is longer.
func (d delivery) measureTimeSince(start delivery) time.Duration {
	return max(d.enteredAt.Sub(start.enteredAt), d.passedAt.Sub(start.passedAt))
}

// capacity is the highest rate at which the device has passed bytes on. Only late deliveries
// make it forget one, so it returns quickly after low demand.
type capacity struct {
	bytesPerSecond float64
	// starts holds the first delivery of each recent interval, newest first.
	starts [intervalCount]delivery
	// rates holds the highest rate of each interval that counted, newest first.
	rates [intervalCount]float64
	// recentRate is the highest rate too, but falls to usableShare in each interval without a pause.
	recentRate float64
	// isLimiting is true if a request has waited in this interval.
	isLimiting bool
	// onTime is the latest delivery that was not late, and lateDelay the longest delay since.
	onTime    delivery
	lateDelay time.Duration
	lateAt    time.Time
}

func newCapacity(bytesPerSecond float64) capacity {
	return capacity{bytesPerSecond: bytesPerSecond, recentRate: bytesPerSecond, rates: [intervalCount]float64{bytesPerSecond}}
}

// predictEnd returns when next has passed a queue that would otherwise be empty at emptyAt.
func (c *capacity) predictEnd(emptyAt time.Time, next charge) time.Time {
	seconds := float64(next.byteCount) / (usableShare * c.bytesPerSecond)
	return findLatest(emptyAt, next.at).Add(time.Duration(seconds * float64(time.Second)))
}

// observeRate takes a rate at which the device has passed bytes on.
func (c *capacity) observeRate(bytesPerSecond float64) {
	c.rates[0], c.recentRate = max(c.rates[0], bytesPerSecond), max(c.recentRate, bytesPerSecond)
}

func (c *capacity) observe(latest delivery, jitter time.Duration) {
	if latest.isLate {
		c.lateAt, c.lateDelay = latest.enteredAt, max(c.lateDelay, latest.passedAt.Sub(latest.enteredAt))
	} else {
		// A queue that shrank during the pause kept the device busy, unless it was far shorter than that.
		elapsed := latest.measureTimeSince(c.onTime)
		if c.isLimiting && jitter < minInterval && elapsed >= minInterval && elapsed < intervalCount*c.lateDelay {
			*c = newCapacity(min(c.bytesPerSecond, float64(latest.totalBytes-c.onTime.totalBytes)/elapsed.Seconds()))
		}
		c.onTime, c.lateDelay = latest, 0
	}

	interval := max(minInterval, jitter)
	for index, start := range c.starts {
		elapsed := latest.passedAt.Sub(start.enteredAt) // Neither a queue nor jitter can inflate this rate.
		if index >= intervalCount/2-1 {
			// That one is too low by the queue at start. Over a longer time, the jitter at start is the lesser error.
			elapsed = latest.measureTimeSince(start)
		}
		if start.totalBytes > 0 && latest.enteredAt.Sub(start.enteredAt) >= interval {
			c.observeRate(float64(latest.totalBytes-start.totalBytes) / elapsed.Seconds())
		}
	}
	c.bytesPerSecond = min(max(slices.Max(c.rates[:]), minBytesPerSecond), max(maxGrowth*c.recentRate, initialBytesPerSecond))
	if latest.enteredAt.Sub(c.starts[0].enteredAt) < interval {
		return
	}
	copy(c.starts[1:], c.starts[:])
	if !latest.isLate {
		c.recentRate *= usableShare
	}
	// A low rate says nothing while demand is low or paused, or while all predictions hold.
	if c.isLimiting && !latest.isLate && latest.enteredAt.Sub(c.lateAt) < (intervalCount+1)*interval {
		copy(c.rates[1:], c.rates[:])
		c.rates[0] = 0
	}
	c.starts[0], c.isLimiting = latest, latest.isLate && c.isLimiting
}
