package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/commitset"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// A new primary gives its own site time to connect before it uses
	// another. After a recovery those nodes are themselves just starting.
	failoverGrace = 20 * time.Millisecond
	recoveryGrace = time.Second
	// witnessContactTimeout is the age at which a probe no longer shows that a witness could commit a swap.
	witnessContactTimeout = 300 * time.Millisecond
)

// selectStandbys runs package commitset. It keeps the commit set if too few standbys are fit.
func (p *primary) selectStandbys(now time.Time) {
	node, current := p.node, p.node.GetConfiguration().CommitSet[1:]
	cluster := commitset.Cluster{Policy: node.getPolicy(), HasWitnessContact: p.hasWitnessContact(now)}
	for _, s := range p.standbys {
		status := commitset.Status{
			Process: s.process, Name: s.member.Name, IsLocal: s.member.Site == node.member.Site,
			IsInCommitSet: s.isInCommitSet(), IsIncumbent: slices.Contains(current, s.process), IsAwaited: s.isAwaited,
			LinkDelay: s.linkDelay, RoundTrip: s.roundTrip, FlushTime: s.ack.FlushTime, Stall: s.measureStall(now),
			BacklogBytes: measureDistance(s.ack.Received.Position, node.saved.Position),
		}
		if status.IsIncumbent {
			status.Fitness, status.Fault = p.assessIncumbent(now, s)
		} else {
			status.Fitness, status.Fault = p.assessCandidate(now, s), "has a new process"
		}
		if !s.attached {
			status.Fault = "is not connected"
		}
		s.estimate.Update(now, status)
		p.selector.RecordFlush(now, &s.estimate, s.ack.Durable.Position) // It may have attached since its last acknowledgement.
		cluster.Standbys = append(cluster.Standbys, &s.estimate)
		cluster.IsBlocked = cluster.IsBlocked || status.IsInCommitSet && (!status.IsIncumbent || !s.isServing(now, s.process))
	}
	p.selector.Primary.Status = commitset.Status{Name: node.self.Name, FlushTime: node.getFlushTime(now)}
	p.selector.RecordBatch(now, p.sequencer.end.Position) // A start marker is not sealed like a batch.
	selected, reason := p.selector.Select(now, cluster)
	if p.selected, p.reason = nil, reason; selected == nil {
		p.selected = current
	}
	for _, m := range selected {
		p.selected = append(p.selected, m.Process)
	}
	for _, s := range p.standbys {
		wasWarm := s.isWarm
		if s.isWarm = s.estimate.IsWarm(now); s.isWarm && !wasWarm {
			s.link.markDue()
		}
	}
}

func (p *primary) assessIncumbent(now time.Time, s *standby) (fitness commitset.Fitness, fault string) {
	// One that has exceeded sync_timeout but answers may be no slower than the others, which only a trial shows.
	isOnlySlow := s.attached && !s.hasLogGap && now.Sub(s.ackedAt) < 2*keepaliveInterval &&
		s.linkDelay+s.ack.FlushTime > p.node.getPolicy().SyncTimeout/2
	// A retiring member that still has log for others is a better member than one that lacks it.
	isNeeded := s.member.Retiring && (len(p.node.backfill.missing) > 0 || !p.mayLeaveAfterSwap(now, s))
	switch {
	case !s.isServing(now, s.process) && !isOnlySlow:
		return commitset.Unfit, s.describeFault(s.process)
	case (s.member.Retiring || !s.member.SyncEligible) && !isNeeded:
		return commitset.Leaving, "is retiring or not sync_eligible"
	case s.isFull():
		return commitset.Full, "has a full disk"
	case s.member.ID == p.node.GetConfiguration().SwitchoverTarget:
		return commitset.Requested, ""
	default:
		return commitset.Ready, ""
	}
}

// assessCandidate also covers a member of the commit set whose process has changed.
func (p *primary) assessCandidate(now time.Time, s *standby) commitset.Fitness {
	switch isLeaving := s.member.Retiring || !s.member.SyncEligible; {
	case !s.isServing(now, s.process), isLeaving && !s.isInCommitSet(), s.member.State != topology.StateActive, s.ack.Impaired,
		s.isFull() && p.refusal == nil, p.isAwaitingBetter(now, s):
		return commitset.Unfit
	case isLeaving, !s.isAwaited && !p.isCaughtUp(s):
		return commitset.Lagging
	case s.isFull():
		return commitset.Full
	case s.member.ID == p.node.GetConfiguration().SwitchoverTarget:
		return commitset.Requested
	case s.lacksSharedLog:
		return commitset.Reserve
	default:
		return commitset.Ready
	}
}

// isAwaitingBetter reports whether a standby with a better claim than s may be about to
// attach to this new primary: a member of the commit set, or one in its own site.
func (p *primary) isAwaitingBetter(now time.Time, s *standby) bool {
	site := p.node.member.Site
	return now.Before(p.preferLocalUntil) && slices.ContainsFunc(p.standbys, func(other *standby) bool {
		isBetter := other.member.Site == site && (s.member.Site != site || other.isInCommitSet() && !s.isInCommitSet())
		return isBetter && !other.attached && other.member.SyncEligible && other.member.ID != p.failedMember
	})
}

func (p *primary) hasWitnessContact(now time.Time) bool {
	configuration, count := p.node.GetConfiguration(), 0
	for _, witness := range configuration.Witnesses {
		if !witness.Learner && now.Sub(p.node.witnessContacts[witness.Name]) < witnessContactTimeout {
			count++
		}
	}
	return count >= configuration.GetMajority()
}
