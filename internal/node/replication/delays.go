package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	// The primary times one batch in each sampleInterval, and keeps sampleCount of them.
	sampleInterval = 10 * time.Millisecond
	sampleCount    = 64
	// A member's longest delay is kept for each of the last peakCount periods of peakInterval.
	peakInterval = 4 * time.Second
	peakCount    = 32
	// maxPeak separates jitter from a fault, which says nothing about normal delays.
	maxPeak = 200 * time.Millisecond
)

// batchSamples holds the latest timed batches. Every member is timed on the same ones, so
// the commit latency of any set of members is the maximum of their delays.
type batchSamples struct {
	// count numbers the next sample. Sample i is at index i % sampleCount.
	count    int
	ends     [sampleCount]ids.Position
	sealedAt [sampleCount]time.Time
}

func (b *batchSamples) getFirst() int { return max(0, b.count-sampleCount) }

func (b *batchSamples) getAge(now time.Time, sample int) time.Duration {
	return now.Sub(b.sealedAt[sample%sampleCount])
}

// delayMeter measures how long after their sealing batches become durable on one member.
type delayMeter struct {
	// The member was sent the samples from first to end at once, and has flushed those before next.
	first, next, end int
	delays           [sampleCount]time.Duration
	// peaks holds the longest delays beyond the round trip.
	peaks [peakCount]delayPeak
}

type delayPeak struct {
	period int64
	delay  time.Duration
}

// sampleBatch runs when a batch is sealed.
func (p *primary) sampleBatch(now time.Time) {
	b := &p.samples
	if b.count > 0 && b.getAge(now, b.count-1) < sampleInterval {
		return
	}
	b.ends[b.count%sampleCount], b.sealedAt[b.count%sampleCount] = p.sequencer.end.Position, now
	p.localMeter.addSample(b.count)
	for _, s := range p.standbys {
		if s.attached && s.isFedAtOnce() {
			s.meter.addSample(b.count)
		}
	}
	b.count++
}

func (m *delayMeter) addSample(sample int) {
	if m.end != sample {
		m.first, m.next = sample, sample
	}
	m.end = sample + 1
}

// observeDurable records the delays of the samples up to durable.
func (p *primary) observeDurable(now time.Time, m *delayMeter, durable ids.Position, roundTrip time.Duration) {
	b := &p.samples
	for m.next = max(m.next, b.getFirst()); m.next < m.end && b.ends[m.next%sampleCount] <= durable; m.next++ {
		delay := b.getAge(now, m.next)
		m.delays[m.next%sampleCount] = delay
		period := p.getPeakPeriod(now)
		if peak := &m.peaks[period%peakCount]; delay-roundTrip <= maxPeak && (peak.period != period || peak.delay < delay-roundTrip) {
			*peak = delayPeak{period, delay - roundTrip}
		}
	}
}

func (p *primary) getPeakPeriod(now time.Time) int64 {
	return int64(time.Duration(p.node.getStamp(now)) / peakInterval)
}

// getDelay returns a lower bound for a sample that is not durable yet.
func (p *primary) getDelay(now time.Time, m *delayMeter, sample int) time.Duration {
	if sample < m.next {
		return m.delays[sample%sampleCount]
	}
	return p.samples.getAge(now, sample)
}

// measureMedianDelay returns the median over the latest samples, at most maxCount of
// them, or 0 if there is none.
func (p *primary) measureMedianDelay(now time.Time, m *delayMeter, maxCount int) time.Duration {
	var buffer [sampleCount]time.Duration
	delays := buffer[:0]
	for sample := m.end - 1; sample >= max(m.first, p.samples.getFirst()) && len(delays) < maxCount; sample-- {
		// A recent sample that is still in progress would only lower the result.
		if delay := p.getDelay(now, m, sample); sample < m.next || m.next == m.first || delay > m.delays[(m.next-1)%sampleCount] {
			delays = append(delays, delay)
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}

// measureJitter returns how far beyond their round trips the primary and standbys are
// delayed when nothing is wrong with them: the longest delay among the current samples,
// or one that was reached in two periods of the last minutes. A single incident is soon
// forgotten, and a busy machine is not.
func (p *primary) measureJitter(now time.Time, standbys []*standby) (jitter time.Duration) {
	var peaks [peakCount]time.Duration
	period := p.getPeakPeriod(now)
	addMeter := func(m *delayMeter, roundTrip time.Duration) {
		for index, peak := range m.peaks {
			if period-peak.period < peakCount {
				peaks[index] = max(peaks[index], peak.delay)
			}
		}
		for sample := max(m.first, p.samples.getFirst()); sample < m.next && m.end == p.samples.count; sample++ {
			jitter = max(jitter, m.delays[sample%sampleCount]-roundTrip)
		}
	}
	addMeter(&p.localMeter, 0)
	for _, s := range standbys {
		addMeter(&s.meter, s.roundTrip)
		jitter = max(jitter, s.ack.FlushTime)
	}
	slices.Sort(peaks[:])
	return max(jitter, peaks[peakCount-2], p.node.getFlushTime(now))
}

// discountSharedStall runs at each tick. While a local write is slow, the standbys may wait for the same
// storage. That does not explain one that has also made no progress during all of the previous slow write.
func (p *primary) discountSharedStall(now time.Time) {
	duration, starts := p.node.getWriteDuration(now), &p.slowWriteStarts
	if duration <= localPauseThreshold {
		return
	}
	if startedAt := now.Add(-duration); !startedAt.Equal(starts[0]) {
		*starts = [2]time.Time{startedAt, starts[0]}
	}
	for _, s := range p.standbys {
		if s.progressedAt.After(starts[1]) {
			s.sharedStallAt = now
		}
	}
}

// getFlushTime returns the longest of the last two flushes and the write in progress.
func (n *Node) getFlushTime(now time.Time) time.Duration {
	return max(n.disk.flushTimes[0], n.disk.flushTimes[1], n.getWriteDuration(now))
}

// estimateDelay returns how long a commit would wait for s, from what any standby reports.
// A batch waits for the flush in progress and then for its own.
func (s *standby) estimateDelay(now time.Time) time.Duration {
	return s.linkDelay + 2*s.ack.FlushTime + max(0, s.measureStall(now)-IdleTickInterval)
}
