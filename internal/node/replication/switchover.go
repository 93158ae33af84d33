package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// findSwitchoverChange returns the change that requests, completes or cancels a switchover, if one is due.
func (p *primary) findSwitchoverChange(now time.Time) (topology.Change, bool) {
	configuration := p.node.GetConfiguration()
	target := p.findStandby(configuration.SwitchoverTarget)
	if target != nil && target.ack.IsDraining {
		return topology.Change{Kind: topology.KindCancelSwitchover, Reason: target.member.Name + " is draining"}, true
	}
	if target == nil && p.node.isDraining {
		if successor := p.chooseSuccessor(now); successor != nil {
			return topology.Change{Kind: topology.KindOfferSwitchover, Name: successor.member.Name, Reason: p.node.self.Name + " is draining"}, true
		}
	}
	return p.switchover.FindChange(now, configuration, func(process topology.Process) bool {
		s := p.findStandby(process.Member)
		stopsWrites := s.isFull() && p.refusal == nil
		return s.isServing(now, process) && !s.ack.Impaired && !stopsWrites && p.checkReplication(now) == nil
	})
}

// chooseSuccessor returns the standby to which the primary would hand over of its own accord, or nil. That is a synchronous one,
// so the commit set keeps its members and sites. Only a primary without any takes another, of its own site if it can.
func (p *primary) chooseSuccessor(now time.Time) *standby {
	configuration := p.node.GetConfiguration()
	isFit := func(s *standby, process topology.Process) bool {
		return s.member.CanEnterCommitSet() && s.isServing(now, process) && !s.ack.IsDraining && !s.ack.Impaired && !s.isFull()
	}
	for _, process := range configuration.CommitSet[1:] {
		if s := p.findStandby(process.Member); isFit(s, process) {
			return s
		}
	}
	if configuration.Policy.SyncStandbys > 0 {
		return nil
	}
	fit := slices.DeleteFunc(slices.Clone(p.standbys), func(s *standby) bool { return !isFit(s, s.process) || !p.isCaughtUp(s) })
	if len(fit) == 0 {
		return nil
	}
	return fit[max(0, slices.IndexFunc(fit, func(s *standby) bool { return s.member.Site == p.node.member.Site }))]
}

// isResponsive reports whether the standby still answers, however slow its disk is.
func (s *standby) isResponsive(now time.Time) bool {
	return s.attached && now.Sub(findLatest(s.ackedAt, s.node.resumedAt)) < max(2*keepaliveInterval, s.node.getPolicy().SyncTimeout)
}
