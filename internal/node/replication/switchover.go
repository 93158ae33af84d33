package replication

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// findSwitchoverChange returns the change that requests, completes or cancels a switchover, if one is due.
func (p *primary) findSwitchoverChange(now time.Time) (topology.Change, bool) {
	configuration := p.node.GetConfiguration()
	switch target := p.findStandby(configuration.SwitchoverTarget); {
	case target == nil:
		if change, found := p.findOffer(now); found {
			return change, true
		}
	case target.ack.IsDraining:
		return topology.Change{Kind: topology.KindCancelSwitchover, Reason: target.member.Name + " is draining"}, true
	case p.switchover.IsObstacleFinal(now) && p.findHandoverObstacle(now, target) != "":
		return topology.Change{Kind: topology.KindCancelSwitchover, Reason: target.member.Name + " " + p.findHandoverObstacle(now, target)}, true
	case p.hasLasted(now, p.cutOffSince) && !configuration.IsInCommitSet(target.member.ID) && !target.isResponsive(now):
		reason := target.member.Name + " is not synchronous, and the primary cannot reach it"
		return topology.Change{Kind: topology.KindCancelSwitchover, Reason: reason}, true
	case p.node.isDraining && p.hasBetterSuccessor(now, target):
		reason := target.member.Name + " cannot take over, and the draining primary has another successor"
		return topology.Change{Kind: topology.KindCancelSwitchover, Reason: reason}, true
	}
	change, found := p.switchover.FindChange(now, configuration, func(process topology.Process) bool {
		s := p.findStandby(process.Member)
		return s.isServing(now, process) && !s.ack.Impaired && p.findHandoverObstacle(now, s) == "" && p.checkReplication(now) == nil
	})
	if found || !p.isBlockedWithoutSwap(now) {
		return change, found
	}
	// Writes wait anyway, and the fault may be this node's. The witnesses check what it cannot see.
	change, found = p.switchover.FindChange(now, configuration, func(process topology.Process) bool {
		s := p.findStandby(process.Member)
		return process.Boot != "" && (!s.isResponsive(now) || s.isServing(now, process) && !s.ack.Impaired)
	})
	change.NeedsReport = true
	return change, found
}

func (p *primary) findOffer(now time.Time) (topology.Change, bool) {
	reason := p.node.self.Name + " is draining"
	if !p.node.isDraining {
		isUnfit := func(s *standby) bool { return p.findHandoverObstacle(now, s) != "" }
		if !p.node.member.MustLeaveCommitSet() || len(p.node.GetConfiguration().CommitSet) == 1 || !p.isEverySyncStandby(isUnfit) {
			return p.findAutomaticOffer(now)
		}
		reason = "no synchronous standby can take over from " + p.node.self.Name
	}
	successor := p.chooseSuccessor(now)
	if successor == nil {
		return topology.Change{}, false
	}
	return topology.Change{Kind: topology.KindOfferSwitchover, Name: successor.member.Name, Reason: reason}, true
}

// chooseSuccessor returns the standby to which the primary would hand over of its own accord, or nil. It prefers its own
// site, and then the order of succession. An asynchronous standby first enters the commit set, as for an operator's request.
func (p *primary) chooseSuccessor(now time.Time) *standby {
	configuration := p.node.GetConfiguration()
	var remote *standby
	for _, member := range configuration.ListMembersInOrder()[1:] {
		s := p.findStandby(member.ID)
		mayEnter := p.refusal == nil && p.isCaughtUp(s) && !s.order.LacksSharedLog && !p.switchover.WasCanceledLately(now, member.ID)
		isFit := member.CanEnterCommitSet() && s.isServing(now, s.process) && !s.ack.IsDraining && !s.ack.Impaired && !s.isFull() &&
			p.findHandoverObstacle(now, s) == ""
		switch isSynchronous := slices.Contains(configuration.CommitSet, s.process); {
		case !isFit || !isSynchronous && !mayEnter:
		case member.Site == p.node.member.Site:
			return s
		case isSynchronous || configuration.Policy.SyncStandbys == 0:
			remote = cmp.Or(remote, s)
		}
	}
	return cmp.Or(remote, p.chooseUnreachableSuccessor(now))
}

// hasBetterSuccessor reports whether target is silent or has an unfit disk, and another standby could take over now.
// The timeout of a switchover is longer than that of a drain.
func (p *primary) hasBetterSuccessor(now time.Time, target *standby) bool {
	if target.isResponsive(now) && !target.ack.Impaired && !target.isFull() && p.findHandoverObstacle(now, target) == "" {
		return false
	}
	other := p.chooseSuccessor(now)
	return other != nil && other != target && other.isResponsive(now)
}

// chooseUnreachableSuccessor returns nil unless the primary is cut off. After a cancellation it takes the next in the commit set.
func (p *primary) chooseUnreachableSuccessor(now time.Time) *standby {
	if p.cutOffSince.IsZero() {
		return nil
	}
	for _, process := range p.node.GetConfiguration().CommitSet[1:] {
		s := p.findStandby(process.Member)
		if process.Boot != "" && s.member.CanEnterCommitSet() && !s.ack.IsDraining && !p.switchover.WasCanceledLately(now, process.Member) {
			return s
		}
	}
	return nil
}

// isResponsive reports whether the standby still answers, however slow its disk is.
func (s *standby) isResponsive(now time.Time) bool {
	return s.attached && s.measureSilence(now, s.ackedAt) < max(2*keepaliveInterval, s.node.getPolicy().SyncTimeout)
}
