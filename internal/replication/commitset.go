package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/topology"
	"github.com/epochlog/epochlog/internal/wire"
)

const (
	// candidateStallTimeout, plus two round trips, is how long writes wait for a
	// candidate that makes no progress.
	candidateStallTimeout = 100 * time.Millisecond
	// probation is how long a standby must stay healthy before it displaces a
	// healthy remote one, or is preferred again after it stalled as a candidate.
	probation = 2 * time.Second
	// A new primary gives its own site time to connect before it turns to
	// another. After a recovery those nodes are themselves just starting.
	failoverGrace = 20 * time.Millisecond
	recoveryGrace = time.Second
	// proposalRetryInterval is the period at which a proposal is repeated.
	proposalRetryInterval = 50 * time.Millisecond
)

// swapState is the progress of a change of the commit set. One mechanism serves
// a dead, slow, restarted, remote or retiring synchronous standby:
//
//  1. selectStandbys picks the best set.
//  2. Its new processes, the candidates, join the wait set.
//  3. Once they hold everything that may be saved, the set is proposed.
//  4. The wait set stays as it is until a later epoch is seen, because until
//     then either set may be the committed one. A timeout resolves nothing.
type swapState struct {
	// selected is the result of step 1.
	selected []topology.Process
	// proposal is the commit set change of step 4, or nil.
	proposal         *topology.Change
	proposalRetry    timer
	preferLocalUntil time.Time
}

// rank orders standbys by their claim to the commit set, best first.
type rank int

const (
	rankSwitchoverTarget rank = iota
	rankLocalIncumbent
	rankLocalProven
	rankRemoteIncumbent
	rankLocal
	rankRemote
	// A standby with a full disk stops writes, but its reserve holds the start
	// marker of a term, without which no node serves reads.
	rankFullIncumbent
	rankFull
	rankLeavingIncumbent
	// rankLastResort is for a standby that would delay writes. It is chosen only
	// while they are blocked anyway.
	rankLastResort
	rankUnfit
)

// reviewCommitSet advances the swap, and with it the state of the write path.
func (p *primary) reviewCommitSet(now time.Time) {
	if p.proposal == nil {
		p.selected = p.selectStandbys(now)
		p.setWaitSet(p.selected)
		p.proposeIfReady(p.selected)
		p.proposalRetry.firedAt = now
	} else if p.proposalRetry.fire(now, proposalRetryInterval) {
		p.node.sendToWitnesses(&wire.Control{Propose: p.proposal})
	}
	for _, s := range p.standbys {
		s.setAwaited(now, slices.Contains(p.waitSet, waitEntry{s.process, s}))
	}
	p.advanceSaved(now)
	p.updateRefusal(now)
}

// selectStandbys returns the processes that should follow the primary in the
// commit set, or the current ones if too few are fit.
func (p *primary) selectStandbys(now time.Time) []topology.Process {
	configuration := p.node.GetConfiguration()
	current := configuration.CommitSet[1:]
	isBlocked := slices.ContainsFunc(current, func(process topology.Process) bool {
		return !p.findStandby(process.Member).isServing(now, process)
	})
	var fit []*standby
	for _, s := range p.standbys {
		s.rank = p.rankStandby(now, s)
		if s.rank < rankLastResort || (s.rank == rankLastResort && isBlocked) {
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
	isLeaving := s.member.Retiring || !s.member.SyncEligible
	if !s.isServing(now, s.process) {
		s.healthySince = now
		return rankUnfit
	}
	if s.isFull() {
		s.healthySince = now
	}
	if !isIncumbent {
		if s.isAwaited && s.measureStall(now) > candidateStallTimeout+2*s.roundTrip {
			s.healthySince, s.penalizedUntil = now, now.Add(probation)
		}
		switch {
		case isLeaving && !configuration.IsInCommitSet(s.member.ID), s.member.State != topology.StateActive, s.ack.Impaired, !isLocal && now.Before(p.preferLocalUntil):
			return rankUnfit
		case s.isFull() && p.refusal == nil:
			return rankUnfit
		case isLeaving, now.Before(s.penalizedUntil), !s.isAwaited && !p.isCaughtUp(s):
			return rankLastResort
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
	case isLocal && now.Sub(s.healthySince) >= probation:
		return rankLocalProven
	case isIncumbent:
		return rankRemoteIncumbent
	case isLocal:
		return rankLocal
	default:
		return rankRemote
	}
}

func compareStandbys(left, right *standby) int {
	switch {
	case left.rank != right.rank:
		return cmp.Compare(left.rank, right.rank)
	case left.rank == rankLastResort:
		return cmp.Or(left.penalizedUntil.Compare(right.penalizedUntil),
			cmp.Compare(right.ack.Received.Position, left.ack.Received.Position))
	case left.isAwaited && !right.isAwaited:
		return -1 // A candidate is not dropped for an equal.
	case right.isAwaited && !left.isAwaited:
		return 1
	default:
		return cmp.Compare(left.roundTrip, right.roundTrip)
	}
}

// setWaitSet makes writes wait for the commit set and for selected.
func (p *primary) setWaitSet(selected []topology.Process) {
	p.waitSet = p.waitSet[:0]
	for _, process := range slices.Concat(p.node.GetConfiguration().CommitSet[1:], selected) {
		if entry := (waitEntry{process, p.findStandby(process.Member)}); !slices.Contains(p.waitSet, entry) {
			p.waitSet = append(p.waitSet, entry)
		}
	}
}

// proposeIfReady proposes selected once its candidates hold the saved log and
// the start marker. The marker covers what earlier terms may have saved.
func (p *primary) proposeIfReady(selected []topology.Process) {
	current := p.node.GetConfiguration().CommitSet
	isChanged := len(selected) != len(current)-1
	for _, process := range selected {
		if slices.Contains(current, process) {
			continue
		}
		if p.findStandby(process.Member).ack.Durable.Position < max(p.node.saved.Position, p.markerEnd) {
			return
		}
		isChanged = true
	}
	if isChanged {
		p.proposal = p.propose(topology.Change{Kind: topology.KindSetCommitSet, CommitSet: slices.Concat(current[:1], selected)})
	}
}

// checkSpace returns a refusal if the disk of the primary, or of a standby that
// has no better replacement, is down to its reserve.
func (p *primary) checkSpace() *wire.Error {
	name := p.node.self.Name
	if p.node.log.GetFreeBytes() > 0 {
		index := slices.IndexFunc(p.selected, func(process topology.Process) bool { return p.findStandby(process.Member).isFull() })
		if index < 0 {
			return nil
		}
		name = p.findStandby(p.selected[index].Member).member.Name
	}
	return wire.NewError(wire.CodeDiskFull, "the disk of %s is full down to its reserve; free log with "+
		"`epochlog standby remove`, `epochlog trim` or `epochlog policy set history_bytes`", name)
}

// checkWaitSet returns a refusal if a process that cannot be dropped from the
// wait set is not serving.
func (p *primary) checkWaitSet(now time.Time) *wire.Error {
	for _, entry := range p.waitSet {
		isFixed := p.proposal != nil || slices.Contains(p.node.GetConfiguration().CommitSet, entry.process)
		if !isFixed || entry.standby.isServing(now, entry.process) {
			continue
		}
		remedy := "no other standby can replace it yet; start one, add one with `epochlog standby add`, " +
			"or lower the guarantee with `epochlog policy set sync_standbys`"
		if p.proposal != nil {
			remedy = "its replacement waits for a majority of the witnesses"
		} else if len(p.waitSet) >= len(p.node.GetConfiguration().CommitSet) {
			remedy = "its replacement is catching up"
		}
		return wire.NewError(wire.CodeUnavailable, "the synchronous set is not met: %s %s, and %s",
			entry.standby.member.Name, entry.standby.describeFault(entry.process), remedy)
	}
	return nil
}
