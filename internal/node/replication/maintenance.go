package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// switchoverNotice is how long clients get to connect to the next primary
	// while this one still takes their writes.
	switchoverNotice = time.Second
	// switchoverTimeout is how long an unfit target is waited for.
	switchoverTimeout = 30 * time.Second
)

// runMaintenance does the work that can wait for maintenanceInterval.
func (p *primary) runMaintenance(now time.Time) {
	p.copyStart = p.findCopyStart()
	p.reviewLogKind()
	if change, found := p.findMaintenanceChange(now); found && p.proposal == nil {
		p.proposeChange(change)
	}
	p.loadProducers()
}

// findMaintenanceChange returns the most urgent change, other than of the commit
// set, that the primary should propose. It is derived afresh each time, so a
// lost or superseded proposal needs no bookkeeping.
func (p *primary) findMaintenanceChange(now time.Time) (topology.Change, bool) {
	if p.pendingLogKind != topology.LogKindUnknown {
		return topology.Change{Kind: topology.KindSetLogKind, LogKind: p.pendingLogKind}, true
	}
	if change, found := p.findArchiveConfirmation(now); found {
		return change, true
	}
	if change, found := p.findRetentionChange(now); found {
		return change, true
	}
	if change, found := p.findSwitchoverChange(now); found {
		return change, true
	}
	for _, s := range p.standbys {
		if s.attached && s.member.State == topology.StateNeedsResync {
			if change, found := p.findRejoinChange(now, s); found {
				return change, true
			}
		} else if s.attached && s.member.State == topology.StateJoining && p.hasCopiedLog(s) {
			s.isFinishProposed = true
			return topology.Change{Kind: topology.KindFinishJoin, Name: s.member.Name, Reason: "it follows the end of the log"}, true
		}
	}
	return topology.Change{}, false
}

// hasCopiedLog does not wait for the term's start marker to be saved, because
// the joining standby may be the only one that can complete the commit set.
func (p *primary) hasCopiedLog(s *standby) bool {
	if p.node.saved.Position <= p.node.log.GetState().First.Position {
		return !s.hasLogGap // No log is known to be saved, so none is shipped to it.
	}
	return p.isCaughtUp(s) && s.ack.Durable != s.ack.First
}

// findSwitchoverChange hands the term over when an operator asked for that or
// retired this node. Writes go on meanwhile: the successor fences this process
// just as in a failover.
func (p *primary) findSwitchoverChange(now time.Time) (topology.Change, bool) {
	if p.switchoverSince.IsZero() {
		return topology.Change{}, false
	}
	configuration := p.node.GetConfiguration()
	target := p.findSuccessor(now)
	waited := now.Sub(p.switchoverSince)
	switch {
	case target != nil && p.checkReplication(now) == nil && waited >= switchoverNotice:
		return topology.Change{Kind: topology.KindSwitchover, Successor: target.process}, true
	case configuration.SwitchoverTarget != 0 && waited >= switchoverTimeout:
		return topology.Change{Kind: topology.KindCancelSwitchover, Reason: "the target did not become a healthy synchronous standby"}, true
	}
	return topology.Change{}, false
}

// findSuccessor returns the synchronous standby to hand over to, or nil.
func (p *primary) findSuccessor(now time.Time) *standby {
	configuration := p.node.GetConfiguration()
	index := slices.IndexFunc(configuration.CommitSet[1:], func(process topology.Process) bool {
		s := p.findStandby(process.Member)
		isRequested := configuration.SwitchoverTarget == 0 || configuration.SwitchoverTarget == process.Member
		stopsWrites := s.isFull() && p.refusal == nil
		return isRequested && s.isServing(now, process) && !s.ack.Impaired && !stopsWrites && !s.member.Retiring
	})
	if index < 0 {
		return nil
	}
	return p.findStandby(configuration.CommitSet[1+index].Member)
}
