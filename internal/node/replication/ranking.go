package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// candidateStallTimeout, plus two round trips, is how long writes wait for a
	// candidate that makes no progress.
	candidateStallTimeout = 100 * time.Millisecond
	// stabilizationPeriod is how long a standby must stay healthy before it displaces a
	// healthy remote one, or is preferred again after it stalled as a candidate.
	stabilizationPeriod = 2 * time.Second
	// flushTimeLifetime is how long after the last batch a slow flush keeps a local standby
	// out. An idle log causes no newer flush that could show its recovery.
	flushTimeLifetime = 10 * time.Second
	// A new primary gives its own site time to connect before it uses
	// another. After a recovery those nodes are themselves just starting.
	failoverGrace = 20 * time.Millisecond
	recoveryGrace = time.Second
)

// rank orders standbys by their claim to the commit set, best first.
type rank int

const (
	rankSwitchoverTarget rank = iota
	rankLocalIncumbent
	rankLocalProven
	rankRemoteIncumbent
	rankLocal
	rankRemote
	// rankIncomplete is for a standby that is still copying history.
	rankIncomplete
	rankProbation
	// A standby with a full disk stops writes, but its reserve holds the start
	// marker of a term, without which no node serves reads.
	rankFullIncumbent
	rankFull
	rankLeavingIncumbent
	// rankLagging and rankLastResort are for a standby that would delay writes. It is
	// chosen only while they are blocked anyway.
	rankLagging
	rankLastResort
	// rankSlowIncumbent has exceeded sync_timeout, but answers. It stays unless
	// another standby is clearly faster.
	rankSlowIncumbent
	rankUnfit
)

// selectStandbys returns the processes that should follow the primary in the
// commit set, or the current ones if too few are fit.
func (p *primary) selectStandbys(now time.Time) []topology.Process {
	configuration := p.node.GetConfiguration()
	current := configuration.CommitSet[1:]
	isBlocked := slices.ContainsFunc(current, func(process topology.Process) bool {
		return !p.findStandby(process.Member).isServing(now, process)
	})
	var stalledDelay time.Duration
	for _, s := range p.standbys {
		if s.rank = p.rankStandby(now, s); s.rank == rankSlowIncumbent {
			stalledDelay = max(stalledDelay, s.getReportedDelay())
		}
	}
	var fit []*standby
	for _, s := range p.standbys {
		isSlowAlike := stalledDelay > 0 && !s.isInCommitSet() && 3*s.getReportedDelay() > stalledDelay
		if !isSlowAlike && (s.rank < rankLagging || (s.rank < rankUnfit && isBlocked)) {
			fit = append(fit, s)
		}
	}
	count := configuration.Policy.SyncStandbys
	if len(fit) < count {
		return current
	}
	slices.SortStableFunc(fit, compareStandbys)
	selected := make([]topology.Process, count)
	for index := range selected {
		selected[index] = fit[index].process
	}
	return selected
}

func (p *primary) rankStandby(now time.Time, s *standby) rank {
	configuration := p.node.GetConfiguration()
	isLocal := s.member.Site == p.node.member.Site
	isIncumbent := slices.Contains(configuration.CommitSet, s.process)
	// A retiring member that still has log for others is a better member than one that lacks it.
	isNeeded := s.member.Retiring && isIncumbent && (len(p.node.backfill.missing) > 0 || !p.mayLeaveAfterSwap(now, s))
	isLeaving := (s.member.Retiring || !s.member.SyncEligible) && !isNeeded
	if !s.isServing(now, s.process) {
		s.healthySince = now
		isAnswering := s.attached && !s.hasLogGap && now.Sub(s.ackedAt) < 2*keepaliveInterval
		if isIncumbent && isAnswering && s.getReportedDelay() > configuration.Policy.SyncTimeout/2 {
			return rankSlowIncumbent
		}
		return rankUnfit
	}
	if s.isFull() {
		s.healthySince = now
	}
	if !isIncumbent {
		s.reviewProbation(now)
		if s.isAwaited && s.measureStall(now) > candidateStallTimeout+2*s.roundTrip {
			s.healthySince, s.penalizedUntil = now, now.Add(stabilizationPeriod)
		}
		switch {
		case isLeaving && !configuration.IsInCommitSet(s.member.ID), s.member.State != topology.StateActive, s.ack.Impaired, p.isAwaitingBetter(now, s):
			return rankUnfit
		case s.isFull() && p.refusal == nil:
			return rankUnfit
		case isLeaving, now.Before(s.penalizedUntil):
			return rankLastResort
		case !s.isAwaited && !p.isCaughtUp(s):
			return rankLagging
		}
	}
	switch {
	case isLeaving:
		return rankLeavingIncumbent
	case s.isFull() && isIncumbent:
		return rankFullIncumbent
	case s.isFull():
		return rankFull
	case s.member.ID == configuration.SwitchoverTarget:
		return rankSwitchoverTarget
	case isLocal && isIncumbent:
		return rankLocalIncumbent
	case isIncumbent:
		return rankRemoteIncumbent
	case s.isOnProbation:
		return rankProbation
	case s.lacksSharedLog:
		return rankIncomplete
	case isLocal && now.Sub(s.healthySince) >= stabilizationPeriod && p.mayDisplaceRemote(now, s):
		return rankLocalProven
	case isLocal:
		return rankLocal
	default:
		return rankRemote
	}
}

func (s *standby) getReportedDelay() time.Duration { return s.linkDelay + s.ack.FlushTime }

// isAwaitingBetter reports whether a standby with a better claim than s may be about to
// attach to this new primary: a member of the commit set, or one in its own site.
func (p *primary) isAwaitingBetter(now time.Time, s *standby) bool {
	site := p.node.member.Site
	return now.Before(p.preferLocalUntil) && slices.ContainsFunc(p.standbys, func(other *standby) bool {
		isBetter := other.member.Site == site && (s.member.Site != site || other.isInCommitSet() && !s.isInCommitSet())
		return isBetter && !other.attached && other.member.SyncEligible && other.member.ID != p.failedMember
	})
}

// mayDisplaceRemote reports whether s would not make commits slower, and the swap not stall them.
func (p *primary) mayDisplaceRemote(now time.Time, s *standby) bool {
	var commitDelay time.Duration
	for _, process := range p.node.GetConfiguration().CommitSet[1:] {
		incumbent := p.findStandby(process.Member)
		if incumbent.member.Site != p.node.member.Site {
			commitDelay = max(commitDelay, incumbent.roundTrip+2*incumbent.ack.FlushTime, p.measureMedianDelay(now, &incumbent.meter, sampleCount))
		}
	}
	delay := s.estimateDelay(now)
	if b := &p.samples; b.count == 0 || b.getAge(now, b.count-1) >= flushTimeLifetime {
		delay -= 2 * s.ack.FlushTime
	}
	return commitDelay == 0 || s.isAwaited || delay <= max(commitDelay, 2*p.node.getFlushTime(now))+minGain/2 && p.hasWitnessContact(now)
}

func compareStandbys(left, right *standby) int {
	switch {
	case left.rank != right.rank:
		return cmp.Compare(left.rank, right.rank)
	case left.rank == rankLagging, left.rank == rankLastResort:
		return cmp.Or(left.penalizedUntil.Compare(right.penalizedUntil),
			cmp.Compare(right.ack.Received.Position, left.ack.Received.Position))
	case left.isInCommitSet() != right.isInCommitSet():
		return right.enteredAt.Compare(left.enteredAt) // After a restart, its members keep their roles.
	case left.isAwaited && !right.isAwaited:
		return -1 // A candidate is not dropped for an equal.
	case right.isAwaited && !left.isAwaited:
		return 1
	default:
		return cmp.Compare(left.roundTrip, right.roundTrip)
	}
}
