package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/ids"
)

// While a primary takes writes, a lagging standby or reader gets the write rate
// plus a catch-up rate. Without writes there is no limit. journal/scale.md has
// the measurements.
const (
	// minCatchUpBytesPerSecond ends every lag, whatever that costs the writes.
	minCatchUpBytesPerSecond     = 8 << 20
	initialCatchUpBytesPerSecond = 32 << 20
	// catchUpBytesPerSecond is the highest rate for a standby.
	catchUpBytesPerSecond = 64 << 20
	catchUpBytesPerTick   = catchUpBytesPerSecond / ids.Position(time.Second/TickInterval)
	maxReadBytesPerSecond = 4 << 30

	pacingInterval = 100 * time.Millisecond
	// latencyTolerance keeps jitter from counting as a queue.
	latencyTolerance    = 2 * time.Millisecond
	baselineSampleCount = 100
	// maxFollowingBytes is the lag up to which a standby or reader is not catching up.
	maxFollowingBytes = 8 << 20
)

// catchUpPacer finds the catch-up rate that the primary's disk and network have
// to spare: it halves the rate whenever the commit latency is half above
// its baseline, and otherwise raises it by a sixteenth.
type catchUpPacer struct {
	bytesPerSecond int64
	baseline       latencyBaseline

	// One batch at a time is timed: it ends at timedEnd, or that is zero.
	timedEnd ids.Position
	sealedAt time.Time

	// The current interval.
	startedAt                           time.Time
	totalLatency                        time.Duration
	sampleCount                         int
	hasLaggingStandby, hasLaggingReader bool
}

func (c *catchUpPacer) handleSealed(now time.Time, end ids.Position) {
	if c.timedEnd == 0 {
		c.timedEnd, c.sealedAt = end, now
	}
}

func (c *catchUpPacer) handleSaved(now time.Time, saved ids.Position) {
	if c.timedEnd == 0 || saved < c.timedEnd {
		return
	}
	c.totalLatency += now.Sub(c.sealedAt)
	c.sampleCount++
	c.timedEnd = 0
	if now.Sub(c.startedAt) >= pacingInterval {
		c.adjustRate(c.totalLatency / time.Duration(c.sampleCount))
		*c = catchUpPacer{bytesPerSecond: c.bytesPerSecond, baseline: c.baseline, startedAt: now}
	}
}

func (c *catchUpPacer) adjustRate(latency time.Duration) {
	highestRate := int64(initialCatchUpBytesPerSecond)
	if c.hasLaggingStandby {
		highestRate = catchUpBytesPerSecond
	} else if c.hasLaggingReader {
		highestRate = maxReadBytesPerSecond
	}
	if latency > c.baseline.observe(latency)*3/2+latencyTolerance {
		c.bytesPerSecond /= 2
	} else {
		c.bytesPerSecond += c.bytesPerSecond / 16
	}
	c.bytesPerSecond = max(minCatchUpBytesPerSecond, min(c.bytesPerSecond, highestRate))
}

// latencyBaseline is the lowest latency of the last baselineSampleCount samples
// or more. A mean would take a standing queue for the normal latency.
type latencyBaseline struct {
	previous, current time.Duration
	sampleCount       int
}

// observe adds a sample and returns the baseline.
func (b *latencyBaseline) observe(latency time.Duration) time.Duration {
	if b.sampleCount%baselineSampleCount == 0 {
		b.previous, b.current = cmp.Or(b.current, latency), latency
	}
	b.sampleCount++
	b.current = min(b.current, latency)
	return min(b.previous, b.current)
}

// paceStandby returns the catch-up rate of s. A local standby that could relieve
// a remote one of the wait set is not slowed, because writes gain from its return.
func (p *primary) paceStandby(s *standby) (bytesPerSecond int64) {
	site := p.node.member.Site
	isRemote := func(entry waitEntry) bool { return entry.standby.member.Site != site }
	if s.member.Site == site && s.member.SyncEligible && slices.ContainsFunc(p.waitSet, isRemote) {
		return catchUpBytesPerSecond
	}
	if s.isFedInSlots() && measureDistance(s.shipped, p.node.saved.Position) > maxFollowingBytes {
		p.pacer.hasLaggingStandby = true
	}
	return min(p.pacer.bytesPerSecond, catchUpBytesPerSecond)
}

// PaceRead returns the time that a reader must allow for the byteCount bytes
// that it has just read through cursor. It includes the write rate, or the
// release of log would overtake a reader that starts at the first offset.
func (n *Node) PaceRead(cursor *Cursor, byteCount int) time.Duration {
	p := n.primary
	if p == nil || p.writeRate.bytesPerSecond == 0 || measureDistance(cursor.position, n.saved.Position) <= maxFollowingBytes {
		return 0
	}
	p.pacer.hasLaggingReader = true
	return time.Duration(byteCount) * time.Second / time.Duration(p.writeRate.bytesPerSecond+p.pacer.bytesPerSecond)
}
