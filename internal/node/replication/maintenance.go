package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// runMaintenance does the work that can wait for maintenanceInterval.
func (p *primary) runMaintenance(now time.Time) {
	p.copyStart = p.findCopyStart()
	p.reviewLogKind()
	p.restoreCommittedHolds(now)
	p.observeFaults(now)
	change, found := p.findMaintenanceChange(now)
	p.hasMaintenanceChange = found
	if found && p.proposal == nil {
		p.proposeChange(change)
	}
	p.sendDrainBlockers(now)
	p.loadProducers()
}

// findMaintenanceChange returns the most urgent change, other than of the commit
// set, that the primary should propose. It is derived afresh each time, so a
// lost or superseded proposal needs no bookkeeping.
func (p *primary) findMaintenanceChange(now time.Time) (topology.Change, bool) {
	if p.kindGuard.GetPendingKind() != topology.LogKindUnknown {
		return topology.Change{Kind: topology.KindSetLogKind, LogKind: p.kindGuard.GetPendingKind()}, true
	}
	if p.mustEnableConsumers() {
		return topology.Change{Kind: topology.KindEnableConsumers}, true
	}
	if change, found := p.findHoldRestoration(now); found {
		return change, true
	}
	if change, found := p.findArchiveChange(now); found {
		return change, true
	}
	if change, found := p.planner.FindChange(p.describeHistory(now)); found {
		return p.addReleasedRanges(change), true
	}
	for _, s := range p.standbys {
		if s.attached && s.member.State == topology.StateNeedsResync {
			if p.mayRejoin(now, s) {
				return topology.Change{Kind: topology.KindRejoin, Name: s.member.Name, Reason: "its link is faster than the write rate"}, true
			}
		} else if s.attached && s.member.State == topology.StateJoining && p.hasCopiedLog(s) {
			s.isFinishProposed = true
			return topology.Change{Kind: topology.KindFinishJoin, Name: s.member.Name, Reason: "it follows the end of the log"}, true
		}
	}
	return p.findSwitchoverChange(now) // Last, since the witnesses may hold it for long.
}

// hasCopiedLog does not wait for the term's start marker to be saved, because
// the joining standby may be the only one that can complete the commit set.
func (p *primary) hasCopiedLog(s *standby) bool {
	if p.node.saved.Position <= max(p.node.log.GetState().First.Position, s.start.Position) {
		return !s.hasLogGap // None of the log that it needs is known to be saved, so none is shipped to it.
	}
	return p.isCaughtUp(s) && s.ack.Durable != s.ack.First
}
