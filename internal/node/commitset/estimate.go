package commitset

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// remoteBias is how much slower a standby of the primary's site may be, and still be chosen first.
const remoteBias = 2 * minGain

// estimateDelay returns how long a commit would wait for m: for its link, the flush in progress and its own.
func (m *Member) estimateDelay() time.Duration { return m.LinkDelay + 2*m.FlushTime }

// estimateEntryCost adds any silence beyond that between heartbeats.
// Among standbys that are nearly as fast, it prefers a local one and one that is already timed.
func (m *Member) estimateEntryCost() time.Duration {
	cost := m.estimateDelay() + max(0, m.Stall-candidateTimeout/2-m.RoundTrip)
	if !m.isLocal {
		cost += remoteBias
	}
	if !m.isTimed {
		cost += minGain
	}
	return cost
}

// isDoubtful reports whether m is a last resort among the standbys that are fit.
func (m *Member) isDoubtful() bool {
	return m.fitness == reserve || m.IsDraining || m.probation > 0 || !m.droppedUntil.IsZero() || m.Stall > candidateTimeout+m.RoundTrip
}

// estimateBestDelay finds the latency of the fastest set. A commit waits for the slowest member of a set.
func (s *Selector) estimateBestDelay(incumbents []*Member) {
	policy, fit := &s.cluster.Configuration.Policy, s.listStandbys(func(m *Member) bool { return m.fitness <= reserve })
	slices.SortFunc(fit, func(left, right *Member) int { return cmp.Compare(left.estimateDelay(), right.estimateDelay()) })
	s.bestDelay, s.minGain = s.primary.estimateDelay(), max(minGain, policy.SyncTimeout*2/100)
	if fastest, _ := s.completeSet(nil, fit, policy.SyncStandbys); len(fastest) > 0 {
		s.bestDelay = max(s.bestDelay, fastest[len(fastest)-1].estimateDelay())
	}
	if len(incumbents) > 1 { // A queue on all their links is the primary's own. It would delay any set, and a warm candidate would add to it.
		getQueueDelay := func(m *Member) time.Duration { return m.LinkDelay - m.RoundTrip }
		s.bestDelay += getQueueDelay(slices.MinFunc(incumbents, func(left, right *Member) int { return cmp.Compare(getQueueDelay(left), getQueueDelay(right)) }))
	}
}

// measureExcess returns the part of delay that the fastest set would clearly have saved. Every set
// includes the primary, so that is compared with its own median: its excess shows a busy machine.
func (s *Selector) measureExcess(m *Member, delay time.Duration) time.Duration {
	expected := s.bestDelay
	if m == &s.primary && delay > s.minGain {
		expected = m.getMedian()
	}
	return min(max(0, delay-expected-max(s.minGain, expected/2)), maxStall) // One incident alone decides nothing.
}

// meter times one batch at a time, from its sealing until a member has flushed it.
type meter struct {
	// isTimed is true while the member is sent each batch at once.
	isTimed    bool
	flushedEnd ids.Position
	// The batch that is being timed ends at timedEnd. The first one includes a backlog, so isCatchingUp keeps it from the samples.
	timedEnd     ids.Position
	timedSince   time.Time
	isCatchingUp bool

	lastDelay time.Duration
	samples   []sample
	sampledAt time.Time
	// excess adds up the results of measureExcess.
	excess time.Duration
}

// sample holds the first and the longest delay of its interval, and the cause of the first.
type sample struct {
	delay, peak time.Duration
	resource    wire.Resource
}

// RecordBatch reports that the log was sealed up to end.
func (s *Selector) RecordBatch(now time.Time, end ids.Position) {
	if end == s.end {
		return
	}
	decay := 1 - float64(min(now.Sub(s.sealedAt), maxStall))/float64(measurementLifetime)
	s.end, s.sealedAt = end, now
	s.primary.addBatch(now, end, decay)
	for _, m := range s.cluster.Standbys {
		m.addBatch(now, end, decay)
	}
}

func (m *meter) addBatch(now time.Time, end ids.Position, decay float64) {
	m.excess = time.Duration(float64(m.excess) * decay)
	if !m.isPending() {
		m.timedEnd, m.timedSince, m.isCatchingUp = end, now, false
	}
}

// RecordOwnFlush is RecordFlush for the primary.
func (s *Selector) RecordOwnFlush(now time.Time, end ids.Position) {
	s.RecordFlush(now, &s.primary, end)
}

// RecordFlush reports that m has flushed the log up to end.
func (s *Selector) RecordFlush(now time.Time, m *Member, end ids.Position) {
	wasPending := m.isPending()
	if m.flushedEnd = end; !wasPending || m.isPending() {
		return
	}
	m.lastDelay = now.Sub(m.timedSince)
	if m.excess += s.measureExcess(m, m.lastDelay); !m.isCatchingUp {
		m.addSample(now, m.lastDelay)
	}
	m.timedEnd, m.timedSince, m.isCatchingUp = s.end, s.sealedAt, false
}

func (m *Member) addSample(now time.Time, delay time.Duration) {
	if now.Sub(m.sampledAt) >= minStall {
		m.samples = slices.Delete(m.samples, 0, max(0, len(m.samples)+1-sampleCount))
		m.samples, m.sampledAt = append(m.samples, sample{delay: delay, resource: m.findResource(delay)}), now
	}
	latest := &m.samples[len(m.samples)-1]
	latest.peak = max(latest.peak, delay)
}

// setTimed keeps only the excess of a member that is no longer timed.
func (m *meter) setTimed(now time.Time, end ids.Position, isTimed bool) {
	if isTimed != m.isTimed {
		*m = meter{isTimed: isTimed, flushedEnd: m.flushedEnd, excess: m.excess, timedEnd: end, timedSince: now, isCatchingUp: true}
	}
}

func (m *meter) isPending() bool { return m.isTimed && m.flushedEnd < m.timedEnd }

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
