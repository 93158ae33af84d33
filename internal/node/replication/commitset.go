package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/commitset"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// swapState is the progress of a change of the commit set. One mechanism serves
// a dead, slow, restarted, remote or retiring synchronous standby:
//
//  1. Package commitset selects the best set.
//  2. Its new processes, the candidates, join the wait set.
//  3. Once they hold everything that may be saved, the set is proposed.
//  4. The wait set stays as it is until a later epoch is seen, because until
//     then either set may be the committed one. A timeout resolves nothing.
type swapState struct {
	selector commitset.Selector
	// selected is the result of step 1, and reason says why it differs from the commit set.
	reason   string
	selected []topology.Process
	// proposal is the commit set change of step 4, or nil.
	proposal      *topology.Change
	proposalRetry timer
}

// reviewCommitSet advances the swap, and with it the state of the write path.
func (p *primary) reviewCommitSet(now time.Time) {
	if p.proposal == nil {
		p.selectStandbys(now)
		p.setWaitSet(p.selected)
		p.proposeIfReady(now, p.selected)
		p.proposalRetry.firedAt = now
	} else if p.proposalRetry.fire(now, heartbeatInterval) {
		p.node.sendProposal(*p.proposal)
	}
	for _, s := range p.standbys {
		s.setAwaited(now, slices.Contains(p.waitSet, waitEntry{s.process, s}))
	}
	p.advanceSaved(now)
	p.updateRefusal(now)
}

// isSwapAwaiting reports whether an acknowledgement of s may let a swap go on that writes
// wait for, and that should therefore not wait for the next tick.
func (p *primary) isSwapAwaiting(now time.Time, s *standby) bool {
	return p.proposal == nil && (s.isCandidate() || s.isWarm && p.selector.IsTrialRunning(now))
}

// setWaitSet makes writes wait for the commit set and for selected.
func (p *primary) setWaitSet(selected []topology.Process) {
	if p.node.period != nil && !p.isCommitSet(selected) {
		p.node.endQuiescence()
	}
	p.waitSet, p.lacksSites = p.waitSet[:0], p.node.GetConfiguration().LacksSyncSites()
	for _, process := range slices.Concat(p.node.GetConfiguration().CommitSet[1:], selected) {
		if entry := (waitEntry{process, p.findStandby(process.Member)}); !slices.Contains(p.waitSet, entry) {
			p.waitSet = append(p.waitSet, entry)
		}
	}
}

// isCommitSet reports whether selected has the standbys of the commit set, in any order.
func (p *primary) isCommitSet(selected []topology.Process) bool {
	current := p.node.GetConfiguration().CommitSet[1:]
	return len(selected) == len(current) &&
		!slices.ContainsFunc(selected, func(process topology.Process) bool { return !slices.Contains(current, process) })
}

// proposeIfReady proposes selected once its candidates hold the saved log and
// the start marker. The marker covers what earlier terms may have saved.
func (p *primary) proposeIfReady(now time.Time, selected []topology.Process) {
	current := p.node.GetConfiguration().CommitSet
	for _, process := range selected {
		if slices.Contains(current, process) {
			continue
		}
		s := p.findStandby(process.Member)
		// The partition that has stalled a member may have silenced the candidate a moment later. Its next acknowledgement repeats this review.
		isSilent := now.Sub(s.ackedAt) > p.node.getPolicy().SyncTimeout/2
		if isSilent || s.ack.Durable.Position < max(p.node.saved.Position, p.markerEnd) {
			return
		}
	}
	if !p.isCommitSet(selected) && p.canWitnessesCommit(now) {
		reason := p.reason[:min(len(p.reason), topology.MaxTextBytes)]
		p.node.logger.Info("proposing a commit set", "reason", reason)
		p.proposal = p.proposeChange(topology.Change{
			Kind: topology.KindSetCommitSet, CommitSet: slices.Concat(current[:1], selected), Retained: p.planner.ListRetained(p.describeHistory(now)), Reason: reason,
		})
	}
}

// canWitnessesCommit reports whether a witness, or the appointment itself, has lately shown that the witnesses can commit.
// A proposal cannot be withdrawn, so without them it would make writes depend on its candidates too.
func (p *primary) canWitnessesCommit(now time.Time) bool {
	return p.node.countContacts(now) > 0 || now.Sub(p.startedAt) < maxEarlySequencing
}

// selectStandbys runs package commitset.
func (p *primary) selectStandbys(now time.Time) {
	node := p.node
	cluster := commitset.Cluster{
		Configuration: node.GetConfiguration(), FlushTime: node.getFlushTime(now), IsWritable: p.refusal == nil,
		HasWitnessContact: node.countContacts(now) >= node.cluster.GetMajority(), TermAge: now.Sub(p.startedAt), IsRestart: p.isRestart,
	}
	for _, s := range p.standbys {
		readiness := p.assessReadiness(now, s)
		s.estimate.Status = commitset.Status{
			Member: s.member, Process: s.process, Durable: s.ack.Durable.Position,
			IsConnected: s.attached, HasFailed: s.redialDelay > 0 || s.member.ID == p.silentMember, IsAwaited: s.isAwaited,
			IsServing: s.isServing(now, s.process), IsResponsive: !s.hasLogGap && now.Sub(s.ackedAt) < 2*keepaliveInterval,
			IsFull: s.isFull(), IsImpaired: s.ack.Impaired, IsDraining: s.ack.IsDraining, LacksHistory: s.order.LacksSharedLog,
			LacksHistorySpace: readiness.LacksHistorySpace, LacksLogin: readiness.LacksLogin,
			HasUniqueLog: s.member.Retiring && (len(node.backfill.Missing) > 0 || !p.planner.MayLeave(p.describeHistory(now), s.member, true)),
			LinkDelay:    s.linkDelay, RoundTrip: s.roundTrip, FlushTime: s.ack.FlushTime, Stall: s.measureStall(now),
		}
		if !p.isCaughtUp(s) {
			s.estimate.BacklogBytes = measureDistance(s.ack.Received.Position, node.saved.Position)
		}
		cluster.Standbys = append(cluster.Standbys, &s.estimate)
	}
	p.selector.RecordBatch(now, p.sequencer.end.Position) // A start marker is not sealed like a batch.
	p.selected, p.reason = p.selector.Select(now, cluster)
	for _, s := range p.standbys {
		wasWarm := s.isWarm
		if s.isWarm = s.estimate.IsWarm(now); s.isWarm && !wasWarm {
			s.link.markDue()
		}
	}
}
