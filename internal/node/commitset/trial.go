package commitset

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// minGain is the smallest difference in commit latency that is worth a swap. A long sync_timeout
	// raises it to 1/syncTimeoutPerGain of itself, and so keeps the commit set stable.
	minGain            = 10 * time.Millisecond
	syncTimeoutPerGain = 50
	// The stall that decides a trial is between minStall and maxStall, depending on the other members'
	// jitter. maxStall is also the shortest retransmission timeout of TCP, so it shows a lossy link.
	minStall = 25 * time.Millisecond
	maxStall = 200 * time.Millisecond
	// A member's excess decides a trial once it is maxStall and the primary's jitter beyond excessRatio times that of the others.
	excessRatio = 3
	// A candidate stays warm for warmDuration after the last reason for it, and a replaced member for reviewDuration.
	warmDuration   = 100 * time.Millisecond
	reviewDuration = time.Second
)

// estimateBestDelay finds the latency of the fastest set. A commit waits for the slowest member of a set.
func (s *Selector) estimateBestDelay(incumbents []*Member) {
	fit := s.listStandbys(func(m *Member) bool { return m.Fitness <= Reserve })
	slices.SortFunc(fit, func(left, right *Member) int { return cmp.Compare(left.estimateDelay(), right.estimateDelay()) })
	s.bestDelay, s.minGain = s.Primary.estimateDelay(), max(minGain, s.cluster.Policy.SyncTimeout/syncTimeoutPerGain)
	if count := min(len(fit), s.cluster.Policy.SyncStandbys); count > 0 {
		s.bestDelay = max(s.bestDelay, fit[count-1].estimateDelay())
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
	if m == &s.Primary && delay > s.minGain {
		expected = m.getMedian()
	}
	return min(max(0, delay-expected-max(s.minGain, expected/2)), maxStall) // One incident alone decides nothing.
}

// runTrial warms a candidate for each late incumbent, and prefers the fewest that make commits clearly faster.
func (s *Selector) runTrial(now time.Time, incumbents []*Member) {
	isCautious := s.reviewSwap(now, incumbents)
	late := slices.DeleteFunc(slices.Clone(incumbents), func(m *Member) bool {
		return m.Fitness != Ready || s.measureExcess(m, max(m.getWait(now), m.getMedian())) == 0 && !s.isStalled(now, m)
	})
	slices.SortStableFunc(late, func(left, right *Member) int { return cmp.Compare(right.getPeak(now), left.getPeak(now)) })
	// A backlog adds to the queue of a full interface, which matters only while writes are being saved.
	mayLag := s.cluster.IsBlocked || slices.ContainsFunc(late, func(m *Member) bool { return s.isStalled(now, m) })
	candidates := s.listStandbys(func(m *Member) bool {
		return !m.IsIncumbent && (m.Fitness <= Reserve || m.Fitness == Lagging && mayLag)
	})
	for count := 1; count <= min(len(late), len(candidates)); count++ {
		if m := candidates[count-1]; !m.isOutpaced {
			m.warmUntil = now.Add(warmDuration)
		}
		losers, winners := late[:count], candidates[:count]
		next := slices.DeleteFunc(slices.Concat(incumbents, winners), func(m *Member) bool { return slices.Contains(losers, m) })
		// Stalls that coincide are likely to have one cause that passes, so they must last longer.
		tolerance := max(time.Duration(count)*minStall, s.minGain)
		if isCautious {
			tolerance = max(tolerance, maxStall)
		}
		if !s.cluster.HasWitnessContact && !s.cluster.IsBlocked || slices.ContainsFunc(losers, func(m *Member) bool { return s.findDefeat(now, m, next, tolerance) == "" }) {
			continue
		}
		for index, m := range losers {
			m.Fault, m.isOutpaced, m.warmUntil = s.findDefeat(now, m, next, tolerance), true, now.Add(reviewDuration)
			m.Fitness, winners[index].Fitness = Leaving, min(winners[index].Fitness, Preferred)
			m.verdictUntil, winners[index].verdictUntil = now.Add(maxStall), now.Add(maxStall)
		}
		return
	}
}

// IsTrialRunning reports whether an acknowledgement of a warm standby could change the result of Select.
func (s *Selector) IsTrialRunning(now time.Time) bool {
	return slices.ContainsFunc(s.cluster.Standbys, func(m *Member) bool { return m.IsIncumbent && s.measureExcess(m, m.getWait(now)) > 0 })
}

// isStalled does not depend on the candidates' estimates, which may be out of date until they are warm.
func (s *Selector) isStalled(now time.Time, m *Member) bool {
	return min(m.getWait(now), m.Stall)-m.RoundTrip >= max(minStall, s.minGain) && s.Primary.durable >= m.timedEnd
}

// findDefeat says why commits would be faster with next than with m, or returns "". It trusts no
// estimate alone: the primary and all of next must have flushed the batch that waits for m.
func (s *Selector) findDefeat(now time.Time, m *Member, next []*Member, tolerance time.Duration) string {
	for _, other := range append(slices.Clip(next), &s.Primary) {
		if !m.isPending() || other.durable < m.timedEnd {
			return ""
		}
		if tolerance = max(tolerance, 2*other.getPeak(now)); other.IsIncumbent || other == &s.Primary {
			tolerance = max(tolerance, other.jitter.getValue(now))
		}
	}
	switch wait := m.getWait(now); {
	case min(wait, m.Stall) >= tolerance:
		return fmt.Sprintf("stalled for %v", wait.Round(time.Millisecond))
	case s.measureExcess(m, wait) > 0 && s.hasExcess(now, m, next):
		return fmt.Sprintf("has a slow %s, which delays commits by %v", m.findResource(wait), wait.Round(time.Millisecond))
	default:
		return ""
	}
}

// hasExcess reports whether m has lately delayed commits far more than the primary, next and the other standbys.
func (s *Selector) hasExcess(now time.Time, m *Member, next []*Member) bool {
	getExcess := func(m *Member) time.Duration { return m.excess + s.measureExcess(m, m.getWait(now)) }
	noise := max(s.bestDelay, getExcess(&s.Primary))
	for _, other := range s.cluster.Standbys {
		// A member that is always late has a fault of its own. Any other shows what the machines and the load do.
		isFaulty := other.isOutpaced || other.IsIncumbent && s.measureExcess(other, other.getMedian()) > 0
		if other != m && (!isFaulty || slices.Contains(next, other)) {
			noise = max(noise, getExcess(other))
		}
	}
	return getExcess(m) >= maxStall+s.Primary.jitter.getValue(now)+excessRatio*noise
}

// reviewSwap goes on timing the members that lost a trial, and reports whether there is one. If
// one gains no excess, the swap was needless, and stalls up to maxStall are taken for jitter.
func (s *Selector) reviewSwap(now time.Time, incumbents []*Member) (isPending bool) {
	for _, m := range s.cluster.Standbys {
		switch {
		case !m.isOutpaced:
		case m.IsIncumbent:
			m.isOutpaced = now.Before(m.verdictUntil) // The swap is not committed yet.
		case m.Fitness == Unfit || m.getWait(now) > maxStall || s.hasExcess(now, m, incumbents):
			m.isOutpaced, m.warmUntil, m.excess = false, now, 0
		case m.IsWarm(now):
			isPending = true
		default:
			m.isOutpaced = false
			s.Primary.jitter.raise(now, maxStall, maxStall)
		}
	}
	return isPending
}
