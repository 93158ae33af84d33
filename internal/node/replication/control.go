package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// HandleControl handles this log's part of a message from a witness.
func (n *Node) HandleControl(now time.Time, from wire.Peer, message *wire.Control) {
	switch {
	case !from.IsWitness || n.halted:
	case message.Probe != nil && n.peers.IsMember(from.Name, true):
		n.handleProbe(now, from.Endpoint, message.Probe)
	case message.Probe != nil && n.peers.MayIntroduceMembers(from):
		n.sendControl(from.Endpoint, n.newPoll(wire.Nonce{}))
	case message.Poll != nil:
		n.handlePoll(from.Endpoint, message.Poll)
	case message.Announce != nil && n.peers.IsMember(from.Name, true):
		n.handleAnnounce(now, message.Announce)
	case message.Announce != nil && n.peers.MayIntroduceMembers(from) && n.peers.IsEndorsed(from.Name, message.Announce):
		n.adoptConfiguration(now, n.findOfferedView(message.Announce)) // The node knows no witness that could confirm it.
	case message.Announce != nil && n.GetConfiguration() == nil && n.peers.IsIsolated() && !n.hasWarnedOfSeeds:
		n.hasWarnedOfSeeds = true
		n.logger.Warn("the disk is empty, and no witness of the configuration file answers; if they were replaced, list the current ones under [[witnesses]] and restart", "unlisted_witness", from.Name)
	}
}

func (n *Node) handleProbe(now time.Time, from wire.Endpoint, probe *wire.Probe) {
	if probe.CanCommit {
		n.peers.RecordContact(now, from.Name)
	}
	if slices.Contains(probe.Logs, n.log.GetID()) {
		report := wire.LogReport{Log: n.log.GetID(), Report: n.getReport(now), StoredEpoch: n.disk.storedIdentity.getEpoch()}
		n.sendControl(from, &wire.Control{ProbeReply: &wire.ProbeReply{Nonce: probe.Nonce, Boot: n.boot, Reports: []wire.LogReport{report}}})
	}
}

func (n *Node) handlePoll(from wire.Endpoint, poll *wire.Poll) {
	switch knownEpoch, isAsked := poll.Epochs[n.log.GetID()]; {
	case !isAsked:
	case knownEpoch < n.getEpoch():
		// Witnesses whose disks were rolled back recover the configuration this way, or learn of their removal.
		announce := wire.NewAnnounce(n.view)
		announce.Nonce = poll.Nonce
		n.sendControl(from, &wire.Control{Announce: announce})
	case poll.Nonce != (wire.Nonce{}):
		n.sendControl(from, &wire.Control{Announce: &wire.Announce{Nonce: poll.Nonce}})
	}
}

func (n *Node) handleAnnounce(now time.Time, announce *wire.Announce) {
	offered := n.findOfferedView(announce)
	if offered == nil {
		return
	}
	if announce.IsHalted && n.peers.RecordHalt(offered) {
		n.assumeRole(now)
	}
	if announce.IsHalted {
		n.resolveConflict(now, now, offered)
	}
	if announce.Nonce.Boot != n.boot {
		n.learnConfiguration(now, offered)
		return
	}
	// The read decides between overrides. If its result is not adopted, that may still be a conflict.
	if n.adoptConfiguration(now, offered); !n.learnConfiguration(now, offered) {
		return
	}
	readTime := n.getStampTime(wire.Stamp(announce.Nonce.Count))
	n.resolveConflict(now, readTime, offered)
	if wasAbandoned := n.peers.IsAbandoned(); n.peers.HandleAnswer(offered.Epoch) || wasAbandoned {
		n.assumeRole(now)
		if pending := n.follower.pending; pending.link != nil {
			n.follower.pending = pendingAttach{}
			n.HandleMessage(now, pending.link, pending.attach)
		}
	}
	if n.primary != nil && offered.Term == n.primary.term {
		n.primary.confirmTerm(readTime)
	}
}

func (n *Node) getReport(now time.Time) topology.Report {
	state := n.log.GetState()
	report := topology.Report{
		Process:     n.getProcess(),
		Epoch:       n.getEpoch(),
		Confirmed:   n.member != nil,
		Healthy:     n.isHealthy(now),
		Damaged:     n.isDamaged(),
		HasReceiver: n.receiverCount > 0,
		LastTerm:    state.Terms.LastTerm(),
		First:       state.First,
		End:         state.End,
	}
	if replacement := n.identity.DiskReplacement; replacement.New == n.diskID {
		report.ReplacedDisk = replacement.Old
	}
	if configuration := n.GetConfiguration(); configuration != nil {
		report.ForcedTerm, report.IsAdoption = configuration.ForcedTerm, configuration.IsAdoption
	}
	if from := n.follower.discardedFrom; n.follower.isDiscarding && from.Position < state.End.Position {
		report.End, report.LastTerm = from, state.Terms.FindTermBefore(from.Position)
	}
	if last, lastTerm, isFound := n.follower.findReattachable(); isFound && report.End.Position == 0 { // An appointment reattaches it.
		report.First, report.End, report.LastTerm = last.First, last.End, lastTerm
	}
	report.DamageStart, _, _ = n.log.GetDamage()
	for _, to := range n.iterateDamage(0) {
		report.DamageEnd = to
	}
	for _, to := range n.iterateDamage(state.LastCheckpoint.Position) {
		report.TailDamageEnd = to
	}
	if _, isUncertain := n.log.FindUncertainTerms(); isUncertain {
		report.TailDamageEnd = ids.UnboundedPoint.Position
	}
	if end := n.follower.intactEnd; report.TailDamageEnd > 0 && end.Position > 0 && end.Position == n.findTailCut() {
		report.IntactEnd, report.IntactTerm = end, state.Terms.FindTermBefore(end.Position)
	} else if report.Damaged && report.TailDamageEnd > 0 && n.primary == nil {
		report.IsIntactEndPending = n.findTailCut() > 0
	}
	if configuration := n.GetConfiguration(); configuration == nil || configuration.KeepsSavedLogOf(state.Terms.LastTerm()) {
		report.Saved = n.saved
	}
	return report
}

func (n *Node) isHealthy(now time.Time) bool {
	if n.primary != nil && n.primary.isStuckAtDamage() {
		return false
	}
	return n.member == nil || n.getOldestWriteDuration(now) <= n.getFailureTimeout()
}

// proposeChange sends a change that is valid only at the current epoch. It returns
// nil, and sends nothing, if the witnesses would refuse it.
func (p *primary) proposeChange(change topology.Change) *topology.Change {
	view := p.node.view
	change.Log, change.IfEpoch, change.Proposer = view.Log, view.Epoch, p.node.getProcess()
	if _, err := topology.Apply(view, change); err != nil {
		p.node.logger.Error("cannot propose a change", "kind", change.Kind, "error", err)
		return nil
	}
	p.node.sendProposal(change)
	return &change
}

func (n *Node) pollWitnesses(now time.Time) {
	needsConfirmation := n.primary != nil && n.primary.barriers.NeedsWitnesses(now, n.primary.refusal != nil)
	targets, needsNonce := n.peers.PlanPoll(now, needsConfirmation, n.follower.link != nil, n.hasAttachedLink())
	var nonce wire.Nonce
	if needsNonce {
		nonce = wire.Nonce{Boot: n.boot, Count: uint64(n.getStamp(now))}
	}
	for _, target := range targets {
		n.sendControl(target, n.newPoll(nonce))
	}
}

func (n *Node) sendProposal(change topology.Change) {
	message := &wire.Control{Propose: []topology.Change{change}}
	for _, endpoint := range n.peers.ListWitnesses() {
		n.sendControl(endpoint, message)
	}
}
