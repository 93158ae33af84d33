package sim

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/witness"
)

// drainTimeout is the default of --drain-timeout.
const drainTimeout = 25 * time.Second

// terminateProcess sends SIGTERM, and calls onExit when the process ends because of it.
func (h *host) terminateProcess(onExit func()) {
	p, deadline := h.process, h.sim.now+drainTimeout
	if !h.isRunning() || p.isStopping || p.shell == nil {
		return
	}
	h.sim.trace(h, "gets SIGTERM")
	p.isStopping, p.wasDrained = true, true
	if node := h.getShell(); node != nil {
		p.scheduleSoon(func() { node.hostCore.BeginStop(p.readClock()) })
	}
	p.repeat(witness.ResignInterval, func() {
		if p.shell.advanceStop() || h.sim.now >= deadline {
			h.killProcess()
			onExit()
		}
	})
}

func (p *hostShell) advanceStop() bool {
	status := p.hostCore.GetDrainStatus()
	if status == nil || !status.IsStopping || !p.hostCore.IsDrainOver() {
		return false
	}
	p.sim.trace(p.host, "ends its drain: %+v", *status)
	if status.RemainingCount == 0 {
		p.sim.count("node stopped after its drain")
	}
	return true
}

func (p *hostShell) handleRefused(target *host, _ time.Time) {
	p.hostCore.HandleRefused(target.Endpoint)
}

func (w *witnessShell) advanceStop() bool {
	isOver, _, err := w.core.Resign(w.readClock())
	w.exitOnError(err)
	return isOver && !w.hasEnded
}

// injectTermination stops one process, or all of a site.
func (s *logSimulation) injectTermination() {
	faultTargets := []*host{s.drawServer()}
	if s.drawChance(0.2) {
		faultTargets = s.listSite(faultTargets[0].site)
	}
	for _, h := range faultTargets {
		h.terminateProcess(func() { s.scheduleRestart(h) })
	}
}

func (h *host) describeDrain() topology.Change {
	h.process.wasDrained = true
	return topology.Change{Kind: topology.KindDrainNode, Name: h.Name, Boot: h.process.boot}
}

// cancelDrains is for a removal or a move that needs the drained node. Writes and all other work must finish without it.
func (s *logSimulation) cancelDrains() {
	lacksWrites := func(log *logSimulation) bool {
		return !log.isDeleted() && (log.lastSavedCall == nil || log.lastSavedCall.submittedAt < s.faultsEndAt)
	}
	if s.now < s.faultsEndAt+10*time.Second || slices.ContainsFunc(s.logs, lacksWrites) {
		return
	}
	isNeeded := slices.ContainsFunc(s.logs, (*logSimulation).needsDrainedNode)
	for _, member := range s.getNewest().Members {
		if target := s.drawRunningWitness(); isNeeded && target != nil && s.hostsByAddress[member.Address].isRunningAs(member.DrainedBoot) {
			s.count("move needed a drained node")
			s.submitChange(target, topology.Change{Kind: topology.KindDrainNode, Name: member.Name, Value: topology.CancelDrain})
		}
	}
}

// needsDrainedNode reports whether a pending move may need a replica on a drained node, or a drained member in the commit set.
func (s *logSimulation) needsDrainedNode() bool {
	newest := s.getNewest()
	isRetiring := func(member topology.Member) bool {
		return member.Retiring || s.getCluster().FindNode(member.Name).IsLeaving
	}
	if s.isDeleted() || !slices.ContainsFunc(newest.Members, isRetiring) && s.findMisplacement() == "" {
		return false
	}
	sites, candidateCount := map[string]bool{}, 0
	for _, member := range newest.Members {
		if member.CanEnterCommitSet() && !s.hostsByAddress[member.Address].isRunningAs(member.DrainedBoot) {
			sites[member.Site], candidateCount = true, candidateCount+1
		}
	}
	return s.id != ids.DefaultLog || candidateCount <= newest.Policy.SyncStandbys || len(sites) < newest.Policy.GetSyncSites()
}

func (s *logSimulation) drainRandomNode() {
	if drained := s.drawNode(); s.drawChance(0.3) || drained.process == nil {
		s.submitAnywhere(topology.Change{Kind: topology.KindDrainNode, Name: drained.Name, Value: topology.CancelDrain})
	} else {
		s.submitAnywhere(drained.describeDrain())
	}
}

// checkOffer requires a cause for each switchover that no operator has requested.
func (s *logSimulation) checkOffer(previous *topology.View, change topology.Change) {
	if change.NeedsReport {
		s.count("witnesses decided a " + string(change.Kind))
	}
	switch {
	case change.Kind != topology.KindOfferSwitchover:
	case change.Value == "" && !s.findOpening(previous.Primary()).wasDrained:
		s.fail(checkFailover, "the primary offered a switchover in epoch %d, and nobody had drained it", previous.Epoch)
	case change.Value != "" && !previous.Policy.AutomaticSwitchover:
		s.fail(checkFailover, "the primary offered a switchover in epoch %d, and automatic_switchover is off", previous.Epoch)
	case change.Value != "":
		s.count("automatic switchover: " + change.Value)
	}
}

// cutOffFromNodes leaves h its witnesses and clients.
func (s *logSimulation) cutOffFromNodes(h *host) (heal func()) {
	return s.partitionHosts([]*host{h}, selectElements(s.listHosts(kindNode), func(other *host) bool { return other != h }))
}

// injectPrimaryFault lasts long enough for a handover, which the policy or an operator may ask for.
func (s *logSimulation) injectPrimaryFault() {
	primary, duration := s.getPrimaryHost(), s.getNewest().FailureTimeout+s.drawDuration(time.Second, 4*time.Second)
	switch slowed := primary.disk; s.random.IntN(4) {
	case 0:
		slowed.extraSyncLatency = 300 * time.Millisecond
		s.scheduleUndoAfter(duration, func() { slowed.extraSyncLatency = 0 })
	case 1:
		s.linkFaults[primary] = linkFault{lossRate: 0.1}
		s.scheduleUndoAfter(duration, func() { delete(s.linkFaults, primary) })
	default:
		s.scheduleUndoAfter(duration, s.cutOffFromNodes(primary))
	}
	if s.drawChance(0.5) {
		s.submitAnywhere(topology.Change{Kind: topology.KindSetPolicy, Key: "automatic_switchover", Value: "true"})
	} else {
		s.changeMember(topology.KindRequestSwitchover, s.getMemberHost(drawElement(s.random, s.getNewest().CommitSet...).Member))
	}
}
