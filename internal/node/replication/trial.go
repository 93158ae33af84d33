package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// minGain is the smallest difference in commit latency that is worth a trial or a swap.
	minGain = 10 * time.Millisecond
	// A lag below sync_timeout / syncTimeoutPerLag starts no trial, so that a long sync_timeout
	// keeps the commit set stable. At the default, that is minGain.
	syncTimeoutPerLag = 50
	// warmDuration is how long a candidate stays warm after the last reason for it.
	warmDuration = 100 * time.Millisecond

	// A stall decides a trial once it has lasted for minStall and jitterFactor times the
	// jitter of the other members, and they have been ahead for minLead. Without that lead,
	// the last member to report after a common stall would be replaced.
	minStall     = 25 * time.Millisecond
	jitterFactor = 2
	minLead      = 5 * time.Millisecond

	// A gap decides a trial once it has lasted for minGapDuration and minGapSamples.
	minGapDuration = 400 * time.Millisecond
	minGapSamples  = 8

	// catchUpTimePerByte, about 1 Gbit/s, weighs a candidate's backlog against its delay.
	catchUpTimePerByte = 8 * time.Nanosecond

	// witnessContactTimeout is the age at which a probe no longer shows that a witness could commit a swap.
	witnessContactTimeout = 300 * time.Millisecond
)

// trialState is a standby's part in a trial, which replaces a synchronous standby that is
// slow but within sync_timeout. See journal/slow-members.md.
//
//  1. A synchronous standby that lags the primary's own flush is a laggard.
//  2. For each laggard, the best candidate becomes warm: it is sent unsaved log and flushes
//     at once, but no write waits for it. A healthy commit set has none, and pays nothing.
//  3. If the set would be clearly faster with the candidates, over one stall or a sustained
//     gap, they are selected, and the swap goes on like any other (commitset.go).
type trialState struct {
	meter delayMeter
	// behindSince is when the primary's flush passed this standby, or zero if it has not.
	behindSince time.Time
	// outrunSince is when a set without this standby passed it during its current stall, or zero.
	outrunSince time.Time
	// isOutpaced is true if the last trial selected a set without this standby.
	isOutpaced    bool
	decidingStall decidingStall
	isWarm        bool
	warmUntil     time.Time
}

// isFedAtOnce reports whether s is sent each batch as it is sealed.
func (s *standby) isFedAtOnce() bool { return s.isAwaited || s.isWarm }

// observeProgress runs when a flush ends here or on a standby of the wait set.
func (p *primary) observeProgress(now time.Time) {
	durable := p.node.log.GetState().Durable.Position
	p.observeDurable(now, &p.localMeter, durable, 0)
	for _, entry := range p.waitSet {
		if s := entry.standby; s.ack.Durable.Position >= durable {
			s.behindSince = time.Time{}
		} else if s.behindSince.IsZero() {
			s.behindSince = now
		}
	}
}

// measureBlocking returns how long, beyond its round trip, s has made no progress on log
// that the primary has flushed.
func (s *standby) measureBlocking(now time.Time) time.Duration {
	if s.behindSince.IsZero() {
		return 0
	}
	return min(now.Sub(s.behindSince), s.measureStall(now)) - s.roundTrip
}

func (p *primary) isBlockedByStandby(now time.Time) bool {
	return slices.ContainsFunc(p.waitSet, func(entry waitEntry) bool { return entry.standby.measureBlocking(now) >= minStall })
}

// reviewTrial returns selected, or a faster set if selected is the current one. The
// standbys must have been ranked.
func (p *primary) reviewTrial(now time.Time, selected []topology.Process) []topology.Process {
	current := p.node.GetConfiguration().CommitSet[1:]
	for _, s := range p.standbys {
		s.isOutpaced = false
		s.reviewDecidingStall(now)
		s.isWarm = s.isWarm && s.isTrialCandidate() && now.Before(s.warmUntil)
	}
	var incumbents []*standby
	for _, process := range selected {
		s := p.findStandby(process.Member)
		if len(selected) != len(current) || !slices.Contains(current, process) || !s.isServing(now, process) {
			return selected
		}
		incumbents = append(incumbents, s)
	}
	laggards, candidates := p.warmCandidates(now, incumbents)
	for count := 1; count <= len(candidates); count++ {
		replaced := laggards[:count]
		next := slices.DeleteFunc(slices.Clone(incumbents), func(s *standby) bool { return slices.Contains(replaced, s) })
		next = append(next, candidates[:count]...)
		if (p.hasOutrun(now, next, replaced) || p.hasSustainedGap(now, next, incumbents)) && p.hasWitnessContact(now) {
			for _, s := range replaced {
				s.isOutpaced = true
			}
			return listProcesses(next)
		}
	}
	return selected
}

func (s *standby) isTrialCandidate() bool {
	return s.rank == rankLocalProven || s.rank == rankLocal || s.rank == rankRemote || s.rank == rankIncomplete || s.rank == rankProbation || s.rank == rankLagging
}

// warmCandidates returns the laggards, slowest first, and a warm candidate for as many of
// them as have one.
func (p *primary) warmCandidates(now time.Time, incumbents []*standby) (laggards, candidates []*standby) {
	getLag := func(s *standby) time.Duration {
		return max(s.measureBlocking(now), p.measureMedianDelay(now, &s.meter, minGapSamples))
	}
	localDelay := p.measureMedianDelay(now, &p.localMeter, minGapSamples)
	minLag := max(minGain, p.node.getPolicy().SyncTimeout/syncTimeoutPerLag)
	for _, s := range incumbents {
		if s.rank != rankSwitchoverTarget && (s.measureBlocking(now) >= minLag || getLag(s) >= localDelay+minLag) {
			laggards = append(laggards, s)
		}
	}
	if len(laggards) == 0 {
		return nil, nil
	}
	slices.SortStableFunc(laggards, func(left, right *standby) int { return cmp.Compare(getLag(right), getLag(left)) })
	for index, s := range p.listCandidates(now) {
		if index == len(laggards) {
			break
		}
		// A queue at the primary's own interface delays the candidate too, and a trial would add to
		// it. So would a candidate's backlog. Neither matters while no write is saved anyway.
		stall := laggards[index].measureBlocking(now)
		isPromising := stall >= minGain+s.linkDelay-s.roundTrip || getLag(laggards[index]) >= s.linkDelay+s.ack.FlushTime+minGain
		if stall >= minStall || isPromising && s.rank != rankLagging && !p.hasOwnQueue(now) {
			s.warmUp(now)
		} else if !s.isWarm {
			break
		}
		candidates = append(candidates, s)
	}
	return laggards, candidates
}

// listCandidates returns the standbys that could enter the commit set, fastest first. Among
// those that are nearly as fast, a warm or local one comes first.
func (p *primary) listCandidates(now time.Time) []*standby {
	getCost := func(s *standby) time.Duration {
		cost := s.estimateDelay(now)
		if s.rank == rankProbation {
			cost += p.node.getPolicy().SyncTimeout
		}
		cost += time.Duration(measureDistance(s.ack.Received.Position, p.node.saved.Position)) * catchUpTimePerByte
		if s.member.Site != p.node.member.Site {
			cost += 2 * minGain
		}
		if !s.isWarm {
			cost += minGain
		}
		return cost
	}
	candidates := slices.DeleteFunc(slices.Clone(p.standbys), func(s *standby) bool { return !s.isTrialCandidate() })
	slices.SortStableFunc(candidates, func(left, right *standby) int { return cmp.Compare(getCost(left), getCost(right)) })
	return candidates
}

func (s *standby) warmUp(now time.Time) {
	if !s.isWarm {
		s.link.markDue()
	}
	s.isWarm, s.warmUntil = true, now.Add(warmDuration)
}

// hasOutrun reports whether next would have saved log during a stall of all of replaced.
func (p *primary) hasOutrun(now time.Time, next, replaced []*standby) bool {
	stalled := slices.MinFunc(replaced, func(left, right *standby) int {
		return cmp.Compare(left.measureBlocking(now), right.measureBlocking(now))
	})
	blocking := stalled.measureBlocking(now)
	if blocking < minGain || slices.ContainsFunc(next, func(s *standby) bool { return !s.isAheadOf(stalled) }) {
		return false
	}
	if stalled.outrunSince.Before(findLatest(stalled.progressedAt, stalled.behindSince)) {
		stalled.outrunSince = now
	}
	if now.Sub(stalled.outrunSince) < minLead || blocking < p.getStallThreshold(now, next) {
		return false
	}
	stalled.decidingStall = decidingStall{startedAt: now.Add(-blocking), durable: stalled.ack.Durable.Position}
	return true
}

// isAheadOf is false for a standby that has flushed more only because it stalled a moment later.
func (s *standby) isAheadOf(other *standby) bool {
	return s.ack.Durable.Position > other.ack.Durable.Position &&
		(s.ack.Durable.Position >= s.node.log.GetState().Durable.Position || s.progressedAt.Sub(other.progressedAt) >= minGain)
}

// hasSustainedGap reports whether three in four recent commits would have been faster with
// next than with current, by minGain and by a third.
func (p *primary) hasSustainedGap(now time.Time, next, current []*standby) bool {
	first := p.samples.getFirst()
	for _, s := range slices.Concat(next, current) {
		if s.meter.end != p.samples.count {
			return false
		}
		first = max(first, s.meter.first)
	}
	flushTime := p.node.getFlushTime(now)
	for _, s := range next {
		flushTime = max(flushTime, s.ack.FlushTime)
	}
	minGap := minGain + flushTime // Equal disks can be out of phase by one flush.
	var comparedCount, fasterCount int
	var newestAge time.Duration
	for sample := p.samples.count - 1; sample >= first; sample-- {
		age := p.samples.getAge(now, sample)
		nextDelay, currentDelay := p.getCommitDelay(now, next, sample), p.getCommitDelay(now, current, sample)
		if min(nextDelay, currentDelay) == age {
			continue // Neither set has saved it yet.
		}
		if comparedCount++; currentDelay-nextDelay >= max(minGap, currentDelay/3) {
			fasterCount++
		}
		if newestAge = cmp.Or(newestAge, age); comparedCount >= minGapSamples && age-newestAge >= minGapDuration {
			return 4*fasterCount >= 3*comparedCount
		}
	}
	return false
}

// getCommitDelay returns the latency of a sample if writes had waited for standbys.
func (p *primary) getCommitDelay(now time.Time, standbys []*standby, sample int) time.Duration {
	delay := p.getDelay(now, &p.localMeter, sample)
	for _, s := range standbys {
		delay = max(delay, p.getDelay(now, &s.meter, sample))
	}
	return delay
}

// hasWitnessContact reports whether a proposal would be committed soon. Until it is, writes
// wait for old and new members alike, so no optional swap starts without that.
func (p *primary) hasWitnessContact(now time.Time) bool {
	configuration, count := p.node.GetConfiguration(), 0
	for _, witness := range configuration.Witnesses {
		if !witness.Learner && now.Sub(p.node.witnessContacts[witness.Name]) < witnessContactTimeout {
			count++
		}
	}
	return count >= configuration.GetMajority()
}

func listProcesses(standbys []*standby) []topology.Process {
	processes := make([]topology.Process, len(standbys))
	for index, s := range standbys {
		processes[index] = s.process
	}
	return processes
}
