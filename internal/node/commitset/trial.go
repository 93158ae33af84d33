package commitset

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// IsWarm reports whether the standby should be sent unsaved log and flush it at once, although no write waits for it.
func (m *Member) IsWarm(now time.Time) bool {
	return (now.Before(m.warmUntil) || m.isUnderReview(now)) && !m.isIncumbent && m.fitness != unfit
}

// IsTrialRunning reports whether an acknowledgement of a warm standby could change the result of Select.
func (s *Selector) IsTrialRunning(now time.Time) bool {
	return slices.ContainsFunc(s.cluster.Standbys, func(m *Member) bool { return m.isIncumbent && s.measureExcess(m, m.getWait(now)) > 0 })
}

// runTrial warms a candidate for each late incumbent, and prefers the fewest that make commits clearly faster.
func (s *Selector) runTrial(now time.Time, incumbents []*Member) {
	// isStalled does not depend on the candidates' estimates, which may be out of date until they are warm.
	isStalled := func(m *Member) bool {
		return min(m.getWait(now), m.Stall)-m.RoundTrip >= max(minStall, s.minGain) && s.primary.flushedEnd >= m.timedEnd
	}
	late := slices.DeleteFunc(slices.Clone(incumbents), func(m *Member) bool {
		return m.fitness != ready || s.measureExcess(m, max(m.getWait(now), m.getMedian())) == 0 && !isStalled(m)
	})
	slices.SortStableFunc(late, func(left, right *Member) int { return cmp.Compare(right.getPeak(now), left.getPeak(now)) })
	// A backlog adds to the queue of a full interface, which matters only while writes are being saved.
	mayLag := s.isBlocked || slices.ContainsFunc(late, isStalled)
	candidates := s.listStandbys(func(m *Member) bool {
		return !m.isIncumbent && (m.fitness <= reserve || m.fitness == lagging && mayLag)
	})
	for count := 1; count <= min(len(late), len(candidates)); count++ {
		losers := late[:count]
		kept := slices.DeleteFunc(slices.Clone(incumbents), func(m *Member) bool { return slices.Contains(losers, m) })
		winners, isComplete := s.completeSet(kept, candidates, count)
		if !isComplete {
			continue
		}
		for _, m := range winners {
			m.warmUntil = now.Add(candidateTimeout)
		}
		next := slices.Concat(kept, winners)
		var faults []string
		for _, m := range losers {
			faults = append(faults, s.findFault(now, m, next, count))
		}
		if slices.Contains(faults, "") || !s.cluster.HasWitnessContact && !s.isBlocked {
			continue
		}
		for index, m := range losers {
			m.assessment, m.lostAt, m.verdictUntil = assessment{leaving, faults[index]}, now, now.Add(maxStall)
			winners[index].fitness, winners[index].verdictUntil = min(winners[index].fitness, preferred), m.verdictUntil
		}
		return
	}
}

// findFault says why commits would be faster with next than with m, or returns "". It trusts no
// estimate alone: the primary and all of next must have flushed the batch that waits for m.
func (s *Selector) findFault(now time.Time, m *Member, next []*Member, lateCount int) string {
	var jitter time.Duration
	for _, other := range s.cluster.Standbys {
		switch age := now.Sub(other.lostAt); {
		case age >= swapCooldown:
		case other.Stall >= age:
			lateCount++
		default: // A loser has recovered, so its swap may have been needless.
			jitter = maxStall
		}
	}
	// Stalls that coincide are likely to have one cause that passes, so they must last longer.
	tolerance := max(time.Duration(lateCount)*minStall, s.minGain)
	if slices.ContainsFunc(next, func(other *Member) bool { return !other.isLocal && !other.isIncumbent }) {
		tolerance += remoteBias // A needless swap would take a second one to undo.
	}
	tolerance = max(tolerance, jitter)
	wait, nextDelay := m.getWait(now), time.Duration(0)
	for _, other := range append(slices.Clip(next), &s.primary) {
		if !m.isPending() || other.flushedEnd < m.timedEnd {
			return ""
		}
		tolerance, nextDelay = max(tolerance, 2*other.getPeak(now)), max(nextDelay, other.lastDelay)
	}
	switch {
	case min(wait, m.Stall) >= tolerance:
		return fmt.Sprintf("stalled for %v", wait.Round(time.Millisecond))
	case wait >= nextDelay+s.minGain && s.measureExcess(m, wait) > 0 && s.measureOwnExcess(now, m, next) >= maxStall+jitter:
		if resource := m.findResource(wait); resource != wire.ResourceUnknown {
			return fmt.Sprintf("has a slow %s, which delays commits by %v", resource, wait.Round(time.Millisecond))
		}
		return fmt.Sprintf("is slow, which delays commits by %v", wait.Round(time.Millisecond))
	default:
		return ""
	}
}

// measureOwnExcess returns the excess of m beyond what the primary, next and the other standbys show to be noise.
func (s *Selector) measureOwnExcess(now time.Time, m *Member, next []*Member) time.Duration {
	getExcess := func(m *Member) time.Duration { return m.excess + s.measureExcess(m, m.getWait(now)) }
	noise := max(s.bestDelay, getExcess(&s.primary))
	for _, other := range s.cluster.Standbys {
		// A member that is always late has a fault of its own. Any other shows what the machines and the load do.
		isFaulty := other.isUnderReview(now) || other.isIncumbent && s.measureExcess(other, other.getMedian()) > 0
		if other != m && (!isFaulty || slices.Contains(next, other)) {
			noise = max(noise, getExcess(other))
		}
	}
	return getExcess(m) - excessRatio*noise
}

// isUnderReview is true while the loser of a trial is still timed.
func (m *Member) isUnderReview(now time.Time) bool { return now.Sub(m.lostAt) < probationBackoff.Min }

// reviewSwaps clears lostAt if the fault of a loser lasts, or if it is not replaced after all.
func (s *Selector) reviewSwaps(now time.Time, incumbents []*Member) {
	for _, m := range s.cluster.Standbys {
		switch {
		case !m.isUnderReview(now):
		case m.isIncumbent:
			if !now.Before(m.verdictUntil) {
				m.lostAt = time.Time{}
			}
		case m.fitness == unfit || m.getWait(now) > maxStall || s.isFaultLasting(now, m, incumbents):
			m.lostAt, m.excess = time.Time{}, 0
		}
	}
}

// isFaultLasting judges the excess of a loser. On busy machines, a few pauses of one member add up to maxStall by chance, so one that is mostly on time needs more.
func (s *Selector) isFaultLasting(now time.Time, m *Member, incumbents []*Member) bool {
	excess := s.measureOwnExcess(now, m, incumbents)
	return excess >= excessRatio*maxStall || excess >= maxStall && s.measureExcess(m, m.getMedian()) > 0
}

// returnToSite prefers a local standby to a remote incumbent, if it is as fast and sync_sites allows that.
func (s *Selector) returnToSite(now time.Time, incumbents []*Member) {
	remote := slices.DeleteFunc(slices.Clone(incumbents), func(m *Member) bool { return !s.isNeedlesslyRemote(m) || m.fitness != ready })
	if len(remote) == 0 {
		return
	}
	slowest := remote[len(remote)-1]
	commitDelay := max(s.primary.estimateDelay(), slowest.estimateDelay(), slowest.getMedian())
	for _, m := range s.listStandbys(func(m *Member) bool { return m.isLocal && !m.isIncumbent && m.fitness == ready }) {
		delay := m.estimateDelay()
		if now.Sub(s.sealedAt) > measurementLifetime {
			delay = m.LinkDelay // No newer flush could show that its disk has recovered.
		}
		if now.Sub(m.healthySince) >= probationBackoff.Min && (m.IsAwaited || s.cluster.HasWitnessContact && delay <= commitDelay+minGain/2) {
			m.fitness, slowest.fault = preferred, "is in another site than the primary"
			return
		}
	}
}
