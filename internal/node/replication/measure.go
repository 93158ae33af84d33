package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// timer limits how often something is done.
type timer struct {
	firedAt time.Time
}

// fire reports whether interval has passed since it last returned true.
func (t *timer) fire(now time.Time, interval time.Duration) bool {
	if now.Sub(t.firedAt) < interval {
		return false
	}
	t.firedAt = now
	return true
}

// rateMeterInterval is the period over which a rateMeter averages.
const rateMeterInterval = 500 * time.Millisecond

// rateMeter measures how fast a position advances.
type rateMeter struct {
	bytesPerSecond int64
	position       ids.Position
	sampledAt      time.Time
}

func (m *rateMeter) observe(now time.Time, position ids.Position) {
	elapsed := now.Sub(m.sampledAt)
	if elapsed < rateMeterInterval {
		return
	}
	if m.position > 0 {
		m.bytesPerSecond = int64(float64(measureDistance(m.position, position)) / elapsed.Seconds())
	}
	m.position, m.sampledAt = position, now
}

// An averageMeter covers from one to two averagePeriods, and gives no result before minAverageTime.
const (
	averagePeriod  = 5 * time.Minute
	minAverageTime = time.Minute
)

// averageMeter measures a rate for forecasts of hours, which bursts and pauses must not sway.
type averageMeter struct {
	start, nextStart positionSample
}

type positionSample struct {
	position  ids.Position
	sampledAt time.Time
}

func (m *averageMeter) observe(now time.Time, position ids.Position) {
	if sample := (positionSample{position, now}); m.start.sampledAt.IsZero() {
		m.start, m.nextStart = sample, sample
	} else if now.Sub(m.nextStart.sampledAt) >= averagePeriod {
		m.start, m.nextStart = m.nextStart, sample
	}
}

func (m *averageMeter) measureRate(now time.Time, position ids.Position) (bytesPerSecond *int64) {
	elapsed := now.Sub(m.start.sampledAt)
	if m.start.sampledAt.IsZero() || elapsed < minAverageTime {
		return nil
	}
	return new(int64(float64(measureDistance(m.start.position, position)) / elapsed.Seconds()))
}

// getFlushTime returns the longest of the last two flushes and the write in progress.
func (n *Node) getFlushTime(now time.Time) time.Duration {
	return max(n.disk.flushTimes[0], n.disk.flushTimes[1], n.getWriteDuration(now))
}

func findLatest(left, right time.Time) time.Time {
	if left.After(right) {
		return left
	}
	return right
}

func findEarliestPoint(left, right ids.Point) ids.Point {
	if left.Position < right.Position {
		return left
	}
	return right
}

// measureDistance returns the bytes from one position to a later one, or 0.
func measureDistance(from, to ids.Position) int64 { return int64(to - min(from, to)) }
