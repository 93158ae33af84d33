package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// While a primary takes writes, a lagging standby or reader gets the write rate
// plus a catch-up rate. Without writes there is no limit. journal/catch-up-pacing.md has
// the measurements.
const (
	// minCatchUpBytesPerSecond ends every lag, whatever that costs the writes.
	minCatchUpBytesPerSecond     = 8 << 20
	initialCatchUpBytesPerSecond = 16 << 20
	// catchUpBytesPerSecond is the highest rate for a standby.
	catchUpBytesPerSecond = 64 << 20
	catchUpBytesPerTick   = catchUpBytesPerSecond / ids.Position(time.Second/TickInterval)
	maxReadBytesPerSecond = 4 << 30

	pacingInterval = 100 * time.Millisecond
	// latencyTolerance keeps jitter from counting as a queue.
	latencyTolerance    = 250 * time.Microsecond
	baselineSampleCount = 200
	// pacedReadInterval is the time's worth of log in one message to a paced reader.
	pacedReadInterval = 2 * time.Millisecond
	// maxFollowingBytes is the lag up to which a standby or reader is not catching up.
	maxFollowingBytes = 8 << 20
)

// catchUpPacer finds the catch-up rate that the primary's disk and network have
// to spare: it lowers the rate whenever the commit latency is a fifth above its
// baseline, and otherwise raises it by a thirty-second.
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
	switch baseline := c.baseline.observe(latency); {
	case latency > baseline*3/2+latencyTolerance:
		c.bytesPerSecond /= 2
	case latency > baseline*6/5+latencyTolerance:
		c.bytesPerSecond -= c.bytesPerSecond / 4
	default:
		c.bytesPerSecond += c.bytesPerSecond / 32
	}
	c.bytesPerSecond = max(minCatchUpBytesPerSecond, min(c.bytesPerSecond, highestRate))
}

// latencyBaseline is the lower quartile of the latest samples. A mean would take a
// standing queue for the normal latency, and a minimum would take jitter for a queue.
type latencyBaseline struct {
	samples     [baselineSampleCount]time.Duration
	sampleCount int
}

// observe adds a sample and returns the baseline.
func (b *latencyBaseline) observe(latency time.Duration) time.Duration {
	b.samples[b.sampleCount%baselineSampleCount] = latency
	b.sampleCount++
	samples := b.samples
	sorted := samples[:min(b.sampleCount, baselineSampleCount)]
	slices.Sort(sorted)
	return sorted[len(sorted)/4]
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

// ReadPace is the rate of one reader. Its zero value sets no limit.
type ReadPace struct {
	bytesPerSecond int64
	// lowestLagBytes is the reader's best lag, as of updatedAt, since it began to
	// catch up or last paused.
	lowestLagBytes int64
	updatedAt      time.Time
}

// getReadRate includes the write rate, or the release of log would overtake a
// reader that starts at the first offset.
func (p *primary) getReadRate() (bytesPerSecond int64) {
	if p.writeRate.bytesPerSecond == 0 {
		return 0
	}
	return p.writeRate.bytesPerSecond + p.pacer.bytesPerSecond
}

// HandleLaggingReader reports that a reader is being paced.
func (n *Node) HandleLaggingReader() {
	if n.primary != nil {
		n.primary.pacer.hasLaggingReader = true
	}
}

// Adjust updates the pace of cursor, and reports whether it is paced.
func (p *ReadPace) Adjust(now time.Time, cursor *Cursor, view *ReadView) (isPaced bool) {
	lagBytes := cursor.GetPendingBytes(view)
	if view.readBytesPerSecond == 0 || lagBytes <= maxFollowingBytes {
		*p = ReadPace{}
		return false
	}
	p.update(now, lagBytes, view.readBytesPerSecond)
	return true
}

// update lifts the limit while the reader's lag is growing: the measured write
// rate trails a burst, and pacing must never be why a reader falls out of the log.
func (p *ReadPace) update(now time.Time, lagBytes, bytesPerSecond int64) {
	if lagBytes < p.lowestLagBytes || now.Sub(p.updatedAt) > 2*wire.ReadHeartbeatInterval {
		p.lowestLagBytes = lagBytes
	}
	p.bytesPerSecond, p.updatedAt = bytesPerSecond, now
	if lagBytes > p.lowestLagBytes+maxFollowingBytes {
		p.bytesPerSecond = 0
	}
}

// LimitMessage returns the log for one message, at most maxBytes. A longer burst
// would queue ahead of a synchronous batch.
func (p *ReadPace) LimitMessage(maxBytes int) int {
	if p.bytesPerSecond == 0 {
		return maxBytes
	}
	return min(maxBytes, max(minShipBytes, int(float64(p.bytesPerSecond)*pacedReadInterval.Seconds())))
}

// ScheduleNext returns when the message after one of byteCount is due, which was
// itself due at dueAt.
func (p *ReadPace) ScheduleNext(now, dueAt time.Time, byteCount int) time.Time {
	if p.bytesPerSecond == 0 {
		return time.Time{}
	}
	// The credit makes up for sleeps that end late, and a longer silence than a
	// heartbeat's would make the client reconnect.
	duration := time.Duration(byteCount) * time.Second / time.Duration(p.bytesPerSecond)
	return findLatest(dueAt, now.Add(-2*pacedReadInterval)).Add(min(duration, wire.ReadHeartbeatInterval))
}
