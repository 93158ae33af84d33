package commitset

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	// A member's recent delays are sampleCount samples, at least sampleInterval apart.
	sampleInterval = 40 * time.Millisecond
	sampleCount    = 16
	// excessLifetime is the time constant, under load, with which a member's excess is forgotten.
	excessLifetime = 8 * time.Second
	// idleTimeout is how long after the last batch the measurements still count.
	idleTimeout = 10 * time.Second
)

// meter times one batch at a time, from its sealing until a member has flushed it.
type meter struct {
	// isTimed is true while the member is sent each batch at once.
	isTimed bool
	durable ids.Position
	// The batch that is being timed ends at timedEnd. The first one includes a backlog, so isCatchingUp keeps it from the samples.
	timedEnd     ids.Position
	timedSince   time.Time
	isCatchingUp bool

	samples   []sample
	sampledAt time.Time
	// excess adds up the time for which batches waited clearly longer than they would have for the fastest set.
	excess time.Duration
	// jitter is twice the delays that the member has repeatedly recovered from.
	jitter backoff
}

// sample holds the first and the longest delay of its interval.
type sample struct{ delay, peak time.Duration }

// RecordBatch reports that the log was sealed up to end.
func (s *Selector) RecordBatch(now time.Time, end ids.Position) {
	if end == s.end {
		return
	}
	retention := 1 - float64(min(now.Sub(s.sealedAt), maxStall))/float64(excessLifetime)
	s.end, s.sealedAt = end, now
	s.Primary.addBatch(now, end, retention)
	for _, m := range s.cluster.Standbys {
		m.addBatch(now, end, retention)
	}
}

func (m *meter) addBatch(now time.Time, end ids.Position, retention float64) {
	m.excess = time.Duration(float64(m.excess) * retention)
	if !m.isPending() {
		m.timedEnd, m.timedSince, m.isCatchingUp = end, now, false
	}
}

// RecordFlush reports that a member, which may be the primary, has flushed the log up to durable.
func (s *Selector) RecordFlush(now time.Time, m *Member, durable ids.Position) {
	wasPending := m.isPending()
	if m.durable = durable; !wasPending || m.isPending() {
		return
	}
	delay := now.Sub(m.timedSince)
	excess := s.measureExcess(m, delay)
	if m.excess += excess; !m.isCatchingUp {
		if excess > 0 && delay <= maxStall {
			m.jitter.raise(now, minStall, min(2*delay, maxStall))
		}
		m.addSample(now, delay)
	}
	m.timedEnd, m.timedSince, m.isCatchingUp = s.end, s.sealedAt, false
}

func (m *meter) addSample(now time.Time, delay time.Duration) {
	if now.Sub(m.sampledAt) >= sampleInterval {
		m.samples = slices.Delete(m.samples, 0, max(0, len(m.samples)+1-sampleCount))
		m.samples, m.sampledAt = append(m.samples, sample{delay: delay}), now
	}
	latest := &m.samples[len(m.samples)-1]
	latest.peak = max(latest.peak, delay)
}

// setTimed keeps only the excess of a member that is no longer timed.
func (m *meter) setTimed(now time.Time, end ids.Position, isTimed bool) {
	if isTimed != m.isTimed {
		*m = meter{isTimed: isTimed, durable: m.durable, excess: m.excess, timedEnd: end, timedSince: now, isCatchingUp: true}
	}
}

func (m *meter) isPending() bool { return m.isTimed && m.durable < m.timedEnd }

// getWait returns the age of the batch that is being timed, or 0.
func (m *meter) getWait(now time.Time) time.Duration {
	if !m.isPending() {
		return 0
	}
	return now.Sub(m.timedSince)
}

// getMedian returns 0 without a sample.
func (m *meter) getMedian() time.Duration {
	var buffer [sampleCount]sample
	sorted := buffer[:max(1, copy(buffer[:], m.samples))]
	slices.SortFunc(sorted, func(left, right sample) int { return cmp.Compare(left.delay, right.delay) })
	return sorted[(len(sorted)-1)/2].delay
}

// getPeak returns the longest that a commit would lately have waited for m.
func (m *Member) getPeak(now time.Time) time.Duration {
	peak := max(m.LinkDelay+m.FlushTime, m.getWait(now))
	for _, recent := range m.samples {
		peak = max(peak, recent.peak)
	}
	return peak
}
